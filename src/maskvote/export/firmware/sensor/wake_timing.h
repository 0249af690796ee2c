/* When a sensor wakes next; the references are maskvote.sensor.wake_timing and persistent_clock. */
#ifndef MASKVOTE_WAKE_TIMING_H
#define MASKVOTE_WAKE_TIMING_H

#include "messages.h"
#include "models.h"

/* Times are those of maskvote_get_time_ms. */
typedef struct {
    const maskvote_models *models;
    int64_t offset_ms, next_wake_ms;
    float skipped_sleep_s; /* the part of the planned sleep that the counter has not measured */
    bool is_paced; /* false while the next wake must not wait for the pacing */
    struct {
        int64_t time_ms, counter_ms; /* simultaneous readings, before a planned sleep of `sleep_ms` */
        int64_t deadline_ms;
        uint32_t sleep_ms;
        float round_period_s, longest_period_s;
        float outage_length; /* in retry intervals */
        uint32_t retry_periods, retried_round;
        bool was_sleep_limited;
        float announced_limit_s; /* the longest sleep of the gateway's newer version, or 0, as in a record of 0.4.0 */
    } record;
} maskvote_wake_timing;

/* Return false if nothing is stored. The first wake is due at once. */
bool maskvote_load_timing(maskvote_wake_timing *timing, const maskvote_models *models);
void maskvote_save_timing(maskvote_wake_timing *timing);
/* If the counter restarts, the next boot's time starts `sleep_ms` from now. */
void maskvote_save_clock(maskvote_wake_timing *timing, uint32_t sleep_ms);

/* Return a positive time that continues across resets, from the last maskvote_save_clock on. */
int64_t maskvote_get_time_ms(const maskvote_wake_timing *timing);
/* The result is limited to 24 days. */
int32_t maskvote_convert_to_ms(float duration_s);

/* Return the bound on the sleeps that the sensor chooses itself. A gateway can only lower it. */
float maskvote_get_max_sleep_s(const maskvote_wake_timing *timing);
/* Whether at least two consecutive wakes have reached no gateway. */
bool maskvote_is_in_outage(const maskvote_wake_timing *timing);

/* Return whether the reply's sleep is forged. */
bool maskvote_schedule_after_reply(maskvote_wake_timing *timing, const maskvote_fetch_reply *reply);
/* Schedule the repetition of a fetch that began at `wake_ms`. */
void maskvote_schedule_after_failure(maskvote_wake_timing *timing, int64_t wake_ms, bool is_unreachable);
/* Add one wake per round, halfway to the deadline. */
void maskvote_schedule_vote_retry(maskvote_wake_timing *timing);
/* The delay is random, since many sensors record at the same hour. */
void maskvote_schedule_report(maskvote_wake_timing *timing);
void maskvote_advance_wake(maskvote_wake_timing *timing, int64_t delay_ms);
/* Move the next wake to a random time in `duration_s` from `start_s` on, within the longest sleep. */
void maskvote_spread_wake(maskvote_wake_timing *timing, float start_s, float duration_s);
/* Advance the next wake to the board's `counter_ms`, and repeat it each period if it fails, as for any vote. */
void maskvote_schedule_paged_wake(maskvote_wake_timing *timing, int64_t counter_ms);

#endif
