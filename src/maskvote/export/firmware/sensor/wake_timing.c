#include "wake_timing.h"

#include "maskvote_internal.h"

#define TIMING_RECORD "wake_timing"
#define MAX_SLEEP_S 86400.0f
#define INVITED_SLEEP_PERIODS 2
#define MIN_SLEEP_PERIODS (1.0f / 128)
#define OUTAGE_BACKOFF_SHARE (1.0f / 16) /* The retry interval is at least this share of the outage so far. */
#define MAX_BACKOFF_FACTOR 48
#define RETRY_JITTER 0.25f
/* After a wake without budget, a forged retry interval causes no busy loop, and no idle budget. */
#define MIN_BUDGET_DELAY_S 60.0f
#define MAX_BUDGET_DELAY_S 3660.0f
/* A gateway's limit on the sleep is not signed, so it counts as at least this, or two longest periods if less. */
#define MIN_ANNOUNCED_LIMIT_S 600.0f
#define FIRST_TIME_MS 60000

int64_t maskvote_get_time_ms(const maskvote_wake_timing *timing)
{
    return maskvote_read_counter_ms(timing->models->storage) + timing->offset_ms;
}

int32_t maskvote_convert_to_ms(float duration_s)
{
    return (int32_t)ceilf(clamp_value(1000 * duration_s, -2e9f, 2e9f));
}

bool maskvote_load_timing(maskvote_wake_timing *timing, const maskvote_models *models)
{
    timing->models = models;
    const bool is_stored = maskvote_load_record(models->storage, TIMING_RECORD, &timing->record, sizeof timing->record);
    const int64_t counter_ms = maskvote_read_counter_ms(models->storage);
    if (!is_stored) {
        timing->record.counter_ms = counter_ms;
        timing->record.time_ms = counter_ms + FIRST_TIME_MS;
        timing->record.round_period_s = models->config->round_period_s;
        timing->record.retry_periods = 1;
    }
    const uint32_t sleep_ms = timing->record.sleep_ms;
    const int64_t downtime_ms =
        counter_ms < timing->record.counter_ms ? sleep_ms : counter_ms - timing->record.counter_ms;
    timing->next_wake_ms = timing->record.time_ms + downtime_ms;
    timing->offset_ms = timing->next_wake_ms - counter_ms;
    timing->skipped_sleep_s = (float)(uint32_t)MASKVOTE_MAX(sleep_ms - downtime_ms, 0) / 1000;
    timing->is_paced = true;
    timing->record.longest_period_s = get_maximum(timing->record.longest_period_s, models->config->round_period_s);
    return is_stored;
}

void maskvote_save_timing(maskvote_wake_timing *timing)
{
    maskvote_save_record(timing->models->storage, TIMING_RECORD, &timing->record, sizeof timing->record);
}

void maskvote_save_clock(maskvote_wake_timing *timing, uint32_t sleep_ms)
{
    timing->record.counter_ms = maskvote_read_counter_ms(timing->models->storage);
    timing->record.time_ms = timing->record.counter_ms + timing->offset_ms;
    timing->record.sleep_ms = sleep_ms;
    maskvote_save_timing(timing);
}

static float get_signed_limit_s(const maskvote_wake_timing *timing)
{
    return timing->models->version.max_sleep_s ? (float)timing->models->version.max_sleep_s : MAX_SLEEP_S;
}

float maskvote_get_max_sleep_s(const maskvote_wake_timing *timing)
{
    const float signed_s = get_signed_limit_s(timing), announced_s = timing->record.announced_limit_s;
    return announced_s > 0 && announced_s < signed_s ? announced_s : signed_s;
}

/* Return 0 unless `section` is valid. */
static float read_announced_limit_s(const maskvote_wake_timing *timing, maskvote_span section)
{
    maskvote_reader reader = MASKVOTE_READER(section);
    const float limit_s = (float)maskvote_read_varint(&reader);
    const float min_s = MASKVOTE_MIN(MIN_ANNOUNCED_LIMIT_S, INVITED_SLEEP_PERIODS * timing->record.longest_period_s);
    return maskvote_is_read_complete(&reader) ? get_maximum(limit_s, min_s) : 0.0f;
}

bool maskvote_is_in_outage(const maskvote_wake_timing *timing)
{
    return timing->record.outage_length >= 2;
}

static float get_retry_interval_s(const maskvote_wake_timing *timing)
{
    return MASKVOTE_MIN((float)timing->record.retry_periods * timing->record.round_period_s, MAX_SLEEP_S);
}

static float draw_share(const maskvote_wake_timing *timing)
{
    const maskvote_board *board = timing->models->storage->board;
    uint8_t random[2];
    board->fill_random(board->context, random, sizeof random);
    return (float)(random[0] << 8 | random[1]) * 0x1p-16f;
}

void maskvote_advance_wake(maskvote_wake_timing *timing, int64_t delay_ms)
{
    const int64_t wake_ms = maskvote_get_time_ms(timing) + delay_ms;
    timing->next_wake_ms = MASKVOTE_MIN(timing->next_wake_ms, wake_ms);
}

void maskvote_spread_wake(maskvote_wake_timing *timing, float start_s, float duration_s)
{
    const float max_sleep_s = maskvote_get_max_sleep_s(timing);
    start_s = MASKVOTE_MIN(start_s, max_sleep_s / 2);
    const float delay_s = start_s + MASKVOTE_MIN(duration_s, max_sleep_s - start_s) * draw_share(timing);
    timing->next_wake_ms = maskvote_get_time_ms(timing) + maskvote_convert_to_ms(delay_s);
}

void maskvote_schedule_paged_wake(maskvote_wake_timing *timing, int64_t counter_ms)
{
    if (counter_ms + timing->offset_ms < timing->next_wake_ms) {
        timing->next_wake_ms = counter_ms + timing->offset_ms;
        timing->record.retry_periods = 1;
    }
}

void maskvote_schedule_report(maskvote_wake_timing *timing)
{
    maskvote_advance_wake(timing, maskvote_convert_to_ms(get_retry_interval_s(timing) * draw_share(timing)));
}

bool maskvote_schedule_after_reply(maskvote_wake_timing *timing, const maskvote_fetch_reply *reply)
{
    const float max_sleep_s = get_signed_limit_s(timing);
    const float period_s = MASKVOTE_MIN(reply->round_period_s, max_sleep_s / INVITED_SLEEP_PERIODS);
    const int64_t now_ms = maskvote_get_time_ms(timing);
    /* An honest gateway sends its version, and so the limit that it follows, on request or invitation. */
    const bool knows_limit = timing->record.was_sleep_limited || reply->sections[MASKVOTE_SECTION_VERSION].data ||
                             reply->participation != MASKVOTE_PARTICIPATION_NOT_INVITED;
    timing->record.round_period_s = period_s;
    timing->record.longest_period_s = get_maximum(timing->record.longest_period_s, period_s);
    timing->record.retry_periods = (uint32_t)MASKVOTE_MIN((float)reply->retry_periods, max_sleep_s / period_s);
    timing->record.outage_length = 0.0f;
    if (reply->sections[MASKVOTE_SECTION_VERSION].data || !reply->sections[MASKVOTE_SECTION_RELEASE].data)
        timing->record.announced_limit_s = read_announced_limit_s(timing, reply->sections[MASKVOTE_SECTION_SLEEP_LIMIT]);
    timing->record.was_sleep_limited = reply->sleep_s > max_sleep_s;
    timing->record.deadline_ms = now_ms + maskvote_convert_to_ms(reply->remaining_s);
    timing->next_wake_ms =
        now_ms + maskvote_convert_to_ms(clamp_value(reply->sleep_s, MIN_SLEEP_PERIODS * period_s, max_sleep_s));
    timing->is_paced = true;
    maskvote_save_timing(timing);
    return timing->record.was_sleep_limited && knows_limit;
}

void maskvote_schedule_after_failure(maskvote_wake_timing *timing, int64_t wake_ms, bool is_unreachable)
{
    const float period_s = timing->record.round_period_s, longest_period_s = timing->record.longest_period_s;
    const float factor = clamp_value(OUTAGE_BACKOFF_SHARE * timing->record.outage_length, 1.0f,
                                     MAX_BACKOFF_FACTOR * longest_period_s / period_s);
    timing->record.outage_length += is_unreachable ? factor : 0.0f;
    const bool is_in_outage = maskvote_is_in_outage(timing);
    float jitter = is_in_outage ? RETRY_JITTER : 0.0f;
    if (is_unreachable && timing->record.retry_periods > 1) /* A whole district may have booted together. */
        jitter = is_in_outage ? 0.5f : 1.0f;
    float delay_s = clamp_value(factor * get_retry_interval_s(timing), 0.0f, maskvote_get_max_sleep_s(timing));
    delay_s *= 1 - jitter * draw_share(timing);
    if (!is_unreachable)
        delay_s = clamp_value(delay_s, MASKVOTE_MIN(MIN_BUDGET_DELAY_S, longest_period_s), MAX_BUDGET_DELAY_S);
    const int64_t now_ms = maskvote_get_time_ms(timing), delay_ms = maskvote_convert_to_ms(delay_s);
    timing->next_wake_ms = (wake_ms + delay_ms > now_ms ? wake_ms : now_ms) + delay_ms;

    const int64_t deadline_ms = timing->record.deadline_ms;
    timing->is_paced = true;
    if (!is_unreachable || is_in_outage || !timing->models->version.is_training || timing->record.retry_periods > 1 ||
        !deadline_ms || deadline_ms > wake_ms)
        return;
    const uint64_t period_ms = (uint64_t)maskvote_convert_to_ms(period_s);
    const int64_t remaining_ms =
        wake_ms + (int64_t)(period_ms - 1 - (period_ms - 1 + (uint64_t)(wake_ms - deadline_ms)) % period_ms) - now_ms;
    timing->is_paced = remaining_ms <= 0;
    if (!timing->is_paced) /* The round of `wake_ms` has had no reply. */
        maskvote_advance_wake(timing, remaining_ms / 2);
}

void maskvote_schedule_vote_retry(maskvote_wake_timing *timing)
{
    const int64_t remaining_ms = timing->record.deadline_ms - maskvote_get_time_ms(timing);
    if (remaining_ms > 0 && timing->record.retried_round != timing->models->version.number + 1) {
        timing->record.retried_round = timing->models->version.number + 1;
        maskvote_save_timing(timing);
        maskvote_advance_wake(timing, remaining_ms / 2);
    }
}
