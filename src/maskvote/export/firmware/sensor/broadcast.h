/* Follows announced broadcast windows (docs/reference/broadcast.md); the reference is maskvote.sensor.broadcast_listener. */
#ifndef MASKVOTE_BROADCAST_H
#define MASKVOTE_BROADCAST_H

#include "client.h"
#include "reception.h"
#include "signal_frames.h"
#include "updates.h"

/* Holds a key set, a version and a teacher, with the code's padding and a byte per fragment. */
#define MASKVOTE_FRAGMENT_BUFFER_BYTES (2 * MASKVOTE_MAX_REPLY_BYTES)
#define MASKVOTE_MAX_CHECKED_FRAGMENT_COUNT 64u
#define MASKVOTE_NO_FALLBACK 0xFFu

/* Fragments of different origins are never joined, since anyone can forge a window's, and a gateway its own. */
enum { MASKVOTE_WINDOW_ORIGIN, MASKVOTE_ROUND_ORIGIN, MASKVOTE_SIGNAL_ORIGIN /* plus the gateway's slot */ };

typedef struct {
    uint32_t origin;
    maskvote_broadcast_object content; /* For the object of the checks, only the layout is not 0. */
    maskvote_fragment_set fragments;
    uint32_t duration_ms, postponement_s; /* of the window whose fragments are awaited */
    uint8_t datagram[MASKVOTE_MAX_DATAGRAM_BYTES], buffer[MASKVOTE_FRAGMENT_BUFFER_BYTES];
    union {
        maskvote_header_buffer header; /* of the wake-up signal, until the fragments are complete */
        maskvote_update_workspace update;
    } stage;
} maskvote_broadcast_workspace;

/* Only `fallback_slot` is stored, since the counter may restart at a reset. */
typedef struct {
    maskvote_models *models;
    uint64_t window_ms, fragments_ms; /* on the board's counter */
    uint32_t interval_ms, allowance_ms;
    uint32_t checked_duration_ms; /* of a window without beacons; 0 unless `checks` is valid */
    maskvote_layout checked_layout;
    uint8_t checks[MASKVOTE_CHECK_KEY_BYTES + MASKVOTE_CHECK_BYTES * MASKVOTE_MAX_CHECKED_FRAGMENT_COUNT];
    bool ignores_beacons;
    uint8_t slot, window_count, silent_count;
    uint8_t fallback_slot; /* The next fetch tries this gateway first, unless a cross-check is due. */
    bool awaits_fragments; /* A beacon has announced them for `fragments_ms`. */
    bool has_fragments;    /* Clear it whenever anything else uses the workspace. */
} maskvote_listener;

typedef struct {
    uint32_t listening_ms;
    uint32_t fallback_delay_ms; /* If it is not 0, fetch within this time. */
    bool has_new_release;
} maskvote_window_result;

void maskvote_load_listener(maskvote_listener *listener, maskvote_models *models);

/* Call before each fetch. Return whether to set MASKVOTE_FLAG_BROADCAST. */
bool maskvote_prefers_broadcast(maskvote_listener *listener, uint32_t slot);

/* Call after each verified reply that was not resumed. The gateway sent its header at `header_ms`. */
void maskvote_plan_windows(maskvote_listener *listener, uint32_t slot, const maskvote_fetch_reply *reply,
                           uint64_t header_ms, bool was_asked);

/* Return the counter's value at which maskvote_run_window is due, or UINT64_MAX. */
uint64_t maskvote_get_window_ms(const maskvote_listener *listener);

/* Listen to a window's beacon, or to its fragments; the board may sleep in between. `limit_ms` is the
 * part of `allowance_ms` that the budget has reserved. */
maskvote_window_result maskvote_run_window(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                                           uint32_t limit_ms);

/* The wake-up signal and the rounds share the rest. */
bool maskvote_can_listen(const maskvote_models *models, uint32_t slot);
/* Return the listening time for three receptions of a release. */
uint32_t maskvote_compute_allowance_ms(const maskvote_config *config);
/* Return whether `content` is a newer release that fits the workspace. */
bool maskvote_can_use_object(const maskvote_listener *listener, const maskvote_broadcast_object *content);
/* Prepare workspace->fragments for `content`. They stay if they are of that object and `origin`. */
void maskvote_select_object(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                            const maskvote_broadcast_object *content, uint32_t origin);
/* Listen until the selected object is complete. If that has only a layout, take only fragments that pass `checks`, and
 * return whether any has. */
bool maskvote_receive_fragments(maskvote_broadcast_workspace *workspace, maskvote_reception *reception,
                                const uint8_t *checks, uint32_t duration_ms);
/* Return whether the complete fragments are a certified release, which is then stored. Nothing else is. */
bool maskvote_apply_object(maskvote_listener *listener, maskvote_broadcast_workspace *workspace);
/* Call when the release has arrived outside the windows. */
void maskvote_discard_windows(maskvote_listener *listener);

#endif
