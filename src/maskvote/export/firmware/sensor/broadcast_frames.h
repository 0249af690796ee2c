/* The announcement, beacons and fragments of a broadcast; the reference is maskvote.protocol.broadcasts. */
#ifndef MASKVOTE_BROADCAST_FRAMES_H
#define MASKVOTE_BROADCAST_FRAMES_H

#include "erasure_decoder.h"

#define MASKVOTE_WINDOW_COUNT 10u
#define MASKVOTE_FRAGMENT_OVERHEAD_BYTES 11u

typedef struct {
    uint32_t lead_ms, interval_s, window_count, listening_ms;
    bool replaces_download;
    maskvote_layout layout;
    maskvote_span checks; /* the key and the values; empty if there are none */
} maskvote_announcement;

/* The fragments start `lead_ms` before the reply's next fetch, and the vote slot is `slot_ms` after that. */
typedef struct {
    uint32_t lead_ms, duration_ms, slot_ms;
    maskvote_layout layout;
    maskvote_span checks;
} maskvote_round_announcement;

/* It has no padding, so memcmp compares it. */
typedef struct {
    uint32_t object_id, kind, number;
    maskvote_layout layout;
} maskvote_broadcast_object;

typedef struct {
    uint32_t gateway_index, postponement_s;
    maskvote_broadcast_object content; /* all 0 if the window has no fragments */
    uint32_t delay_ms, duration_ms;
} maskvote_beacon;

typedef struct {
    uint32_t object_id, index;
    maskvote_span data;
} maskvote_fragment;

/* Return a reader of the payload. It has failed unless the frame has `code`, and no token or options. */
maskvote_reader maskvote_open_frame(maskvote_span data, uint8_t code);
/* Read an object's size and its fragments' size. Return false unless they are valid. */
bool maskvote_read_layout(maskvote_reader *reader, maskvote_layout *layout);

/* Each returns false if `data` is something else. */
bool maskvote_parse_announcement(maskvote_span data, maskvote_announcement *announcement);
bool maskvote_parse_round_announcement(maskvote_span data, maskvote_round_announcement *announcement);
bool maskvote_parse_beacon(maskvote_span data, maskvote_beacon *beacon);
bool maskvote_parse_fragment(maskvote_span data, maskvote_fragment *fragment);

#endif
