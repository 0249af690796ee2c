/* Learns each gateway's signal clock from its replies, and decides when to check for its wake-up signal; the reference
 * is maskvote.sensor.signal_listener. A start forgets all of it, except the settings for a scan. */
#ifndef MASKVOTE_SIGNAL_LISTENER_H
#define MASKVOTE_SIGNAL_LISTENER_H

#include "signal_scan.h"

typedef struct {
    maskvote_signal_track track;
    int64_t savings_start_ms; /* The samples have earned their share of the budget since then. */
    int64_t used_check;       /* `used_ms` is the listening since this regular check. */
    uint32_t used_ms;
    uint8_t settings_id[MASKVOTE_SIGNAL_SETTINGS_ID_SIZE_BYTES];
    bool is_known; /* Otherwise only `savings_start_ms` is valid. */
} maskvote_signal_source;

typedef struct {
    const maskvote_models *models;
    maskvote_signal_scan scan;
    bool has_scanned; /* since this start, and no reply has had a signal clock */
    maskvote_signal_source sources[MASKVOTE_MAX_GATEWAY_COUNT]; /* by slot */
    float sample_cost_ms; /* the time in which one sample is earned; 0 if the sensor only polls */
    bool is_asking;       /* The last fetch had MASKVOTE_REQUEST_SIGNAL. */
} maskvote_signal_listener;

typedef struct {
    uint32_t slot;
    maskvote_sample_plan samples; /* `first_ms` is INT64_MAX if there is no check. */
} maskvote_check_plan;

/* `listener` must be all 0. If the board can listen, take the samples' share out of `budget`. */
void maskvote_start_signal_listener(maskvote_signal_listener *listener, maskvote_budget *budget);

/* Call at a start that has no urgent report. Return whether the sensor listens first, and if so, set the next wake. */
bool maskvote_scan_before_fetch(maskvote_signal_listener *listener, maskvote_budget *budget,
                                maskvote_wake_timing *timing);

/* Ask for that gateway's signal clock, if that fits. */
void maskvote_attach_signal_request(maskvote_signal_listener *listener, uint32_t slot, maskvote_fetch_request *request,
                                    size_t max_size_bytes);
/* Call after each verified reply that was not resumed. The gateway sent its header at `header_ms`. */
void maskvote_apply_signal_sections(maskvote_signal_listener *listener, uint32_t slot,
                                    const maskvote_fetch_reply *reply, int64_t header_ms);

/* During a scan, only `first_ms` is set. */
maskvote_check_plan maskvote_plan_next_check(const maskvote_signal_listener *listener);
/* Pay for the samples of `plan`, and return true. If it is late or unaffordable, move it to a later occasion. */
bool maskvote_begin_check(maskvote_signal_listener *listener, const maskvote_check_plan *plan, int64_t now_ms);

#endif
