/* Receives a round's version from the broadcast that a reply has announced (docs/reference/broadcast.md); the reference
 * is maskvote.sensor.round_listener. Nothing is stored, since a sensor fetches at each start. */
#ifndef MASKVOTE_ROUND_LISTENER_H
#define MASKVOTE_ROUND_LISTENER_H

#include "broadcast.h"
#include "budget.h"

#define MASKVOTE_MAX_ROUND_FRAGMENT_COUNT 256u

/* The board's loop runs between two stages, so that it turns the receiver off before the sensor computes. */
typedef enum {
    MASKVOTE_ROUND_ABSENT,
    MASKVOTE_ROUND_ANNOUNCED, /* The listening is due at `start_ms`. */
    MASKVOTE_ROUND_LISTENED,  /* The decoding and the vote's computation are due. */
    MASKVOTE_ROUND_COMPUTED   /* The stored vote is due at `slot_ms`. */
} maskvote_round_stage;

/* The times are on the board's counter. */
typedef struct {
    maskvote_round_stage stage;
    int64_t start_ms, end_ms;
    int64_t slot_ms; /* of the vote, or of the next fetch if the version has not arrived */
    uint32_t gateway_slot;
    maskvote_layout layout; /* All 0 if the object exceeds this build's buffers. It then counts as missed. */
    uint8_t checks[MASKVOTE_CHECK_KEY_BYTES + MASKVOTE_CHECK_BYTES * MASKVOTE_MAX_ROUND_FRAGMENT_COUNT];
} maskvote_round_plan;

/* Replace `plan` after a verified reply, whose header the gateway sent at `header_ms`. No gateway can make the sensor
 * wait for more than the period of `timing`. */
void maskvote_plan_round(maskvote_round_plan *plan, const maskvote_wake_timing *timing, uint32_t gateway_slot,
                         const maskvote_fetch_reply *reply, int64_t header_ms);

/* Collect the fragments in `workspace`. */
void maskvote_listen_to_round(const maskvote_round_plan *plan, maskvote_listener *listener, maskvote_budget *budget,
                              maskvote_broadcast_workspace *workspace);

/* Return false unless `workspace` still has all fragments, and they have a version. The `sections` are not verified. */
bool maskvote_decode_round(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                           maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT]);

#endif
