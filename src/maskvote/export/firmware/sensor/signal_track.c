#include "signal_track.h"

#define BILLION 1000000000

/* Round toward negative infinity, like the reference. `divisor` is positive. */
static int64_t divide_down(int64_t dividend, int64_t divisor)
{
    return dividend < 0 ? ~(int64_t)((uint64_t)~dividend / (uint64_t)divisor)
                        : (int64_t)((uint64_t)dividend / (uint64_t)divisor);
}

static int64_t apply_rate(int64_t duration_ms, int32_t rate_ppb)
{
    return divide_down(duration_ms * rate_ppb, BILLION);
}

int64_t maskvote_convert_ticks(int64_t ticks)
{
    return divide_down(ticks * 1000, MASKVOTE_TICKS_PER_SECOND);
}

/* Return the first check from `occasion` on. */
static int64_t find_check(const maskvote_signal_settings *settings, int64_t occasion)
{
    return settings->check_phase -
           divide_down(settings->check_phase - occasion, settings->check_length) * settings->check_length;
}

/* Return the first occasion after `now_ms`. */
static int64_t find_occasion(const maskvote_signal_track *track, int64_t now_ms)
{
    const int64_t age_ms = now_ms - track->reading_ms;
    const int64_t clock_ms = track->clock_ms + age_ms + apply_rate(age_ms, track->rate_ppb);
    return divide_down(clock_ms, 1000 * track->settings.interval_s) + 1;
}

static void restart_track(maskvote_signal_track *track, int64_t now_ms, int64_t clock_ms)
{
    track->reading_ms = track->anchor_ms = now_ms;
    track->clock_ms = track->anchor_clock_ms = clock_ms;
    track->rate_ppb = 0;
    track->drift_ppb = MASKVOTE_SIGNAL_MAX_DRIFT_PPB;
    track->is_calibrated = false;
    track->occasion = track->check = find_check(&track->settings, find_occasion(track, now_ms));
    track->failure_count = track->backoff_level = 0;
    track->due_occasion = -MASKVOTE_SIGNAL_DUE_OCCASION_COUNT;
}

void maskvote_init_track(maskvote_signal_track *track, const maskvote_signal_settings *settings, int64_t now_ms,
                         int64_t clock_ms)
{
    memcpy(&track->settings, settings, sizeof *settings);
    track->news_id = MASKVOTE_NO_NEWS;
    restart_track(track, now_ms, clock_ms);
}

static void calibrate_track(maskvote_signal_track *track, int64_t baseline_ms)
{
    const int64_t gain_ms = track->clock_ms - track->anchor_clock_ms - baseline_ms;
    const int64_t measured_ppb = divide_down(gain_ms * BILLION, baseline_ms);
    const int32_t rate_ppb =
        (int32_t)MASKVOTE_MAX(-MASKVOTE_SIGNAL_MAX_RATE_PPB, MASKVOTE_MIN(measured_ppb, MASKVOTE_SIGNAL_MAX_RATE_PPB));
    /* A rate that has changed, as with the temperature, may do so again. */
    const int32_t change_ppb = track->is_calibrated ? rate_ppb - track->rate_ppb : 0;
    const int32_t drift_ppb =
        MASKVOTE_MAX(MASKVOTE_SIGNAL_CALIBRATED_DRIFT_PPB, MASKVOTE_MAX(change_ppb, -change_ppb)) +
        (int32_t)divide_down((int64_t)MASKVOTE_SIGNAL_READING_ERROR_MS * BILLION, baseline_ms);
    track->rate_ppb = rate_ppb;
    track->drift_ppb = MASKVOTE_MIN(drift_ppb, MASKVOTE_SIGNAL_MAX_DRIFT_PPB);
    track->anchor_ms = track->reading_ms;
    track->anchor_clock_ms = track->clock_ms;
    track->is_calibrated = true;
}

void maskvote_record_signal_clock(maskvote_signal_track *track, int64_t now_ms, int64_t clock_ms)
{
    const int64_t age_ms = now_ms - track->reading_ms, error_ms = clock_ms - track->clock_ms - age_ms;
    const int64_t max_error_ms =
        10 * MASKVOTE_SIGNAL_READING_ERROR_MS + apply_rate(age_ms, MASKVOTE_SIGNAL_MAX_RATE_PPB);
    if (MASKVOTE_MAX(error_ms, -error_ms) > max_error_ms) { /* The gateway's clock has stepped. */
        restart_track(track, now_ms, clock_ms);
        return;
    }
    track->reading_ms = now_ms;
    track->clock_ms = clock_ms;
    if (now_ms - track->anchor_ms >= MASKVOTE_SIGNAL_MIN_BASELINE_MS)
        calibrate_track(track, now_ms - track->anchor_ms);
}

int64_t maskvote_get_occasion_ms(const maskvote_signal_track *track)
{
    const int64_t elapsed_ms = track->occasion * (1000 * track->settings.interval_s) - track->clock_ms;
    return track->reading_ms + elapsed_ms - apply_rate(elapsed_ms, track->rate_ppb);
}

uint32_t maskvote_compute_sample_gap_ms(const maskvote_signal_settings *settings)
{
    return (uint32_t)maskvote_convert_ticks(settings->signal_ticks) / MASKVOTE_SIGNAL_SAMPLE_GAPS_PER_SIGNAL;
}

maskvote_sample_plan maskvote_plan_samples(const maskvote_signal_track *track, uint32_t group_size)
{
    const int64_t occasion_ms = maskvote_get_occasion_ms(track);
    const int64_t age_ms = MASKVOTE_MAX(occasion_ms - track->reading_ms, 0);
    const uint32_t uncertainty_ms = MASKVOTE_SIGNAL_READING_ERROR_MS + (uint32_t)apply_rate(age_ms, track->drift_ppb);
    const uint32_t gap_ms = maskvote_compute_sample_gap_ms(&track->settings);
    const uint32_t group_count = MASKVOTE_MIN((2 * uncertainty_ms - 1) / (MASKVOTE_SIGNAL_POSITION_GAPS * gap_ms) + 1,
                                              MASKVOTE_SIGNAL_MAX_POSITION_COUNT);
    const uint32_t duration_ms = (MASKVOTE_SIGNAL_POSITION_GAPS * (group_count - 1) + group_size - 1) * gap_ms;
    return (maskvote_sample_plan){occasion_ms - duration_ms / 2, gap_ms, group_size, group_count * group_size};
}

int64_t maskvote_get_sample_ms(const maskvote_sample_plan *plan, uint32_t index)
{
    const uint32_t gap_count = MASKVOTE_SIGNAL_POSITION_GAPS * (index / plan->group_size) + index % plan->group_size;
    return plan->first_ms + gap_count * plan->gap_ms;
}

static void set_occasion(maskvote_signal_track *track, int64_t occasion)
{
    const int64_t check = find_check(&track->settings, occasion + 1) - track->settings.check_length;
    if (check != track->check)
        track->failure_count = 0;
    track->check = check;
    track->occasion = occasion;
}

void maskvote_skip_occasion(maskvote_signal_track *track, int64_t now_ms)
{
    const int64_t occasion = find_occasion(track, now_ms);
    set_occasion(track, MASKVOTE_MAX(track->occasion + 1, occasion));
}

void maskvote_record_silence(maskvote_signal_track *track)
{
    const int64_t due = MASKVOTE_MAX(track->occasion + 1, track->due_occasion);
    const int64_t check = find_check(&track->settings, track->occasion + 1);
    const bool is_release_due = due < track->due_occasion + MASKVOTE_SIGNAL_DUE_OCCASION_COUNT;
    track->backoff_level -= track->backoff_level > 0;
    set_occasion(track, is_release_due ? MASKVOTE_MIN(check, due) : check);
}

void maskvote_record_news(maskvote_signal_track *track, uint32_t news_id, uint32_t due_occasions)
{
    track->news_id = news_id;
    track->backoff_level = 0;
    track->due_occasion =
        due_occasions == MASKVOTE_NOT_DUE ? -MASKVOTE_SIGNAL_DUE_OCCASION_COUNT : track->occasion + due_occasions;
    maskvote_record_silence(track);
}

void maskvote_record_missed_news(maskvote_signal_track *track)
{
    const uint32_t step = MASKVOTE_SIGNAL_BACKOFF_STEP, max_level = MASKVOTE_SIGNAL_MAX_BACKOFF_LEVEL;
    if (++track->failure_count < MASKVOTE_SIGNAL_MAX_FAILURE_COUNT && track->backoff_level <= step) {
        set_occasion(track, track->occasion + 1);
        return;
    }
    track->backoff_level = MASKVOTE_MIN(track->backoff_level + step, max_level);
    const int64_t skipped_count = (1 << (track->backoff_level / step - 1)) - 1;
    set_occasion(track,
                 find_check(&track->settings, track->occasion + 1) + skipped_count * track->settings.check_length);
}
