/* The wake-up signal's settings, frames and header (docs/reference/wake-signal.md); the references are
 * maskvote.protocol.signals and signal_headers. Each parser returns false if `data` is something else. */
#ifndef MASKVOTE_SIGNAL_FRAMES_H
#define MASKVOTE_SIGNAL_FRAMES_H

#include "broadcast_frames.h"
#include "config.h"

#define MASKVOTE_HEADER_DOMAIN "maskvote header 1"
#define MASKVOTE_HEADER_PREFIX_BYTES (sizeof MASKVOTE_HEADER_DOMAIN - 1 + MASKVOTE_CLUSTER_ID_SIZE_BYTES + 4)
#define MASKVOTE_NOT_DUE UINT32_MAX
#define MASKVOTE_NOT_PAGED UINT32_MAX

/* Occasion n is at n * `interval_s` on the signal clock, and a check if n % `check_length` is `check_phase`. */
typedef struct {
    uint32_t interval_s, check_length, check_phase, signal_ticks;
    uint8_t key_hash[MASKVOTE_SIGNAL_KEY_HASH_SIZE_BYTES];
    uint8_t scan_length; /* A restarted sensor listens for up to so many occasions before it fetches. */
} maskvote_signal_settings;

/* The header starts `delay_ticks` after this frame's start, and its copies take `header_ticks`. */
typedef struct {
    uint32_t gateway_index, news_id, delay_ticks, header_ticks;
} maskvote_signal_frame;

typedef struct {
    uint32_t gateway_index, index, count;
    maskvote_span data;
} maskvote_header_part;

/* Frames that start evenly spaced from `start_ticks` after the header's start. An absent run has no frames. */
typedef struct {
    uint32_t start_ticks, duration_ticks, frame_count;
    const uint8_t *hashes;
} maskvote_run;

typedef struct {
    uint32_t occasion, news_id;
    maskvote_span nonce;
    maskvote_broadcast_object release;
    maskvote_run fragments, pages;
    uint32_t due_occasions; /* until an expected release, or MASKVOTE_NOT_DUE */
    uint32_t access_s;      /* Restarted sensors spread their fetches over this time, unless it is 0. */
    bool pages_standby;
} maskvote_signal_header;

/* The parts of a header as they arrive, and the bytes that its signature covers. */
typedef struct {
    uint32_t part_count, received_mask;
    uint16_t sizes_bytes[MASKVOTE_SIGNAL_MAX_PART_COUNT];
    uint8_t parts[MASKVOTE_SIGNAL_MAX_PART_COUNT][MASKVOTE_MAX_DATAGRAM_BYTES];
    uint8_t content[MASKVOTE_HEADER_PREFIX_BYTES + MASKVOTE_SIGNAL_MAX_HEADER_BYTES];
} maskvote_header_buffer;

bool maskvote_parse_signal_settings(maskvote_span data, maskvote_signal_settings *settings);
bool maskvote_parse_signal_frame(maskvote_span data, maskvote_signal_frame *frame);
bool maskvote_parse_header_part(maskvote_span data, maskvote_header_part *part);
/* `delay_s` becomes the time from the occasion to the wake of the sensor at `rank`, or MASKVOTE_NOT_PAGED. */
bool maskvote_parse_page(maskvote_span data, uint32_t rank, uint32_t *delay_s);
/* `data` is a header between its key and its signature. The result refers to it. */
bool maskvote_parse_header_fields(maskvote_span data, maskvote_signal_header *header);

/* Clear `part_count` of `buffer` before the first part. Return whether it has all parts; a later one replaces an
 * earlier one, which may be forged. */
bool maskvote_add_header_part(maskvote_header_buffer *buffer, const maskvote_header_part *part);
/* Return whether the key of `settings` has signed the parts. `header` refers to `buffer`. */
bool maskvote_verify_header(maskvote_header_buffer *buffer, const maskvote_config *config, uint32_t gateway_index,
                            const maskvote_signal_settings *settings, maskvote_signal_header *header);

/* Return whether the datagram `frame` has one of the `count` hashes of `run` from `first_index` on. */
bool maskvote_is_frame_listed(const maskvote_signal_header *header, const maskvote_run *run, uint32_t first_index,
                              uint32_t count, maskvote_span frame);

#endif
