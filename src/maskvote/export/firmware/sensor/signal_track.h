/* When a sensor samples one gateway's carrier; the reference is maskvote.sensor.signal_track. Times are on the board's
 * counter, unless they are named as the gateway's clock. */
#ifndef MASKVOTE_SIGNAL_TRACK_H
#define MASKVOTE_SIGNAL_TRACK_H

#include "signal_frames.h"

#define MASKVOTE_NO_NEWS UINT32_MAX

typedef struct {
    int64_t occasion; /* of the next check */
    int64_t check;    /* the last regular one up to `occasion`; `failure_count` occasions have failed since */
    int64_t due_occasion, reading_ms, clock_ms, anchor_ms, anchor_clock_ms;
    int32_t rate_ppb, drift_ppb;
    uint32_t failure_count;
    uint32_t backoff_level; /* rises with each failed check, so that a forged signal costs few attempts */
    uint32_t news_id; /* of the news that the sensor has received whole */
    bool is_calibrated;
    maskvote_signal_settings settings;
} maskvote_signal_track;

/* Groups of `group_size` samples. The signal contains one group if the clocks differ by their bound at most. */
typedef struct {
    int64_t first_ms;
    uint32_t gap_ms, group_size, sample_count;
} maskvote_sample_plan;

/* The result is rounded down. */
int64_t maskvote_convert_ticks(int64_t ticks);

/* Each takes a reading: the gateway's clock showed `clock_ms` at `now_ms`. */
void maskvote_init_track(maskvote_signal_track *track, const maskvote_signal_settings *settings, int64_t now_ms,
                         int64_t clock_ms);
void maskvote_record_signal_clock(maskvote_signal_track *track, int64_t now_ms, int64_t clock_ms);

/* Return when the sensor expects the middle of the next check's signal. */
int64_t maskvote_get_occasion_ms(const maskvote_signal_track *track);
uint32_t maskvote_compute_sample_gap_ms(const maskvote_signal_settings *settings);
maskvote_sample_plan maskvote_plan_samples(const maskvote_signal_track *track, uint32_t group_size);
int64_t maskvote_get_sample_ms(const maskvote_sample_plan *plan, uint32_t index);

/* Each ends the check at `occasion`. A skipped one moves to the first occasion after `now_ms`. */
void maskvote_skip_occasion(maskvote_signal_track *track, int64_t now_ms);
void maskvote_record_silence(maskvote_signal_track *track);
void maskvote_record_news(maskvote_signal_track *track, uint32_t news_id, uint32_t due_occasions);
void maskvote_record_missed_news(maskvote_signal_track *track);

#endif
