/* The interface, which selects the work of each wake; the references are maskvote.sensor.schedule and process. */
#include "exchanges.h"
#include "pending_votes.h"
#include "recorder.h"
#include "signal_check.h"
#include "startup.h"
#include "windows.h"

maskvote_status maskvote_start_sensor(maskvote_sensor *sensor, const maskvote_board *board, const uint8_t *image,
                                      size_t image_size_bytes)
{
    const maskvote_status status = maskvote_load_sensor(sensor, board, MASKVOTE_SPAN(image, image_size_bytes));
    if (status != MASKVOTE_OK)
        return status;
    const bool is_first_start = !maskvote_load_timing(&sensor->timing, &sensor->models);
    maskvote_load_budget(&sensor->budget, &sensor->timing, is_first_start);
    maskvote_start_signal_listener(&sensor->signal, &sensor->budget);
    maskvote_save_timing(&sensor->timing);
    maskvote_load_unanswered(&sensor->unanswered, &sensor->timing);
    maskvote_load_contacts(sensor);
    maskvote_load_paths(sensor);
    maskvote_load_vote_record(sensor);
    sensor->awaits_first_wake = !maskvote_load_windows(sensor) &&
                                (maskvote_is_any_report_urgent(&sensor->reporter) ||
                                 !maskvote_scan_before_fetch(&sensor->signal, &sensor->budget, &sensor->timing));
    if (sensor->awaits_first_wake)
        sensor->timing.next_wake_ms += maskvote_get_required_uptime_ms(&sensor->budget);
    maskvote_schedule_alarm_report(sensor);
    return sensor->storage.failure;
}

maskvote_status maskvote_record_clip(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_label label,
                                     maskvote_result *result)
{
    maskvote_result unused_result;
    if (sensor->storage.failure)
        return sensor->storage.failure;
    sensor->listener.has_fragments = false;
    const maskvote_status status =
        maskvote_add_recording(sensor, sample_rate_hz, label, result ? result : &unused_result);
    maskvote_schedule_alarm_report(sensor);
    return sensor->storage.failure ? sensor->storage.failure : status;
}

/* Return the time until the next window or fetch. It is negative if that is overdue. */
static int64_t get_exchange_delay_ms(const maskvote_sensor *sensor)
{
    const int64_t delay_ms = maskvote_get_window_delay_ms(sensor);
    return delay_ms == INT64_MAX ? sensor->timing.next_wake_ms - maskvote_get_time_ms(&sensor->timing) : delay_ms;
}

/* Return the time until `check` if that precedes the next window and fetch, or else INT64_MAX. */
static int64_t get_check_delay_ms(const maskvote_sensor *sensor, const maskvote_check_plan *check)
{
    if (check->samples.first_ms == INT64_MAX || sensor->listener.awaits_fragments)
        return INT64_MAX;
    const int64_t delay_ms = check->samples.first_ms - maskvote_read_counter_ms(&sensor->storage);
    return delay_ms < get_exchange_delay_ms(sensor) ? delay_ms : INT64_MAX;
}

maskvote_status maskvote_run_wake(maskvote_sensor *sensor)
{
    if (sensor->storage.failure)
        return sensor->storage.failure;
    const uint32_t release_number = sensor->models.release_number;
    const maskvote_check_plan check = maskvote_plan_next_check(&sensor->signal);
    if (maskvote_get_round_delay_ms(sensor) <= 0) {
        maskvote_run_round_stage(sensor);
    } else if (get_check_delay_ms(sensor, &check) <= 0) {
        const int64_t wake_ms = sensor->timing.next_wake_ms;
        if (maskvote_run_check(sensor, &check))
            maskvote_save_clocks(sensor);
        if (sensor->timing.next_wake_ms > wake_ms) /* A header has spread the fetches after a restart. */
            maskvote_schedule_alarm_report(sensor);
    } else if (maskvote_get_window_delay_ms(sensor) <= 0) {
        maskvote_receive_window(sensor);
        if (!sensor->listener.awaits_fragments) /* They follow within a second. */
            maskvote_save_clocks(sensor);
    } else {
        sensor->listener.has_fragments = sensor->awaits_first_wake = false;
        maskvote_update_batches(sensor);
        maskvote_run_exchanges(sensor);
    }
    if (sensor->models.release_number != release_number) {
        const bool was_urgent = maskvote_is_any_report_urgent(&sensor->reporter);
        maskvote_update_batches(sensor); /* The new release scores them again. */
        if (!was_urgent)
            maskvote_schedule_alarm_report(sensor);
    }
    return sensor->storage.failure;
}

uint32_t maskvote_get_sleep_ms(const maskvote_sensor *sensor)
{
    if (sensor->storage.failure)
        return 0;
    const maskvote_check_plan check = maskvote_plan_next_check(&sensor->signal);
    int64_t sleep_ms = maskvote_get_round_delay_ms(sensor);
    if (sleep_ms == INT64_MAX)
        sleep_ms = get_check_delay_ms(sensor, &check);
    if (sleep_ms == INT64_MAX)
        sleep_ms = get_exchange_delay_ms(sensor);
    return (uint32_t)MASKVOTE_MAX(sleep_ms, 0);
}

uint32_t maskvote_prepare_power_off(maskvote_sensor *sensor)
{
    const bool needs_uptime = sensor->is_over_budget && !sensor->journal.has_same_counter; /* to drain the ledger */
    if (sensor->storage.failure || !sensor->board->can_power_off || needs_uptime ||
        maskvote_get_round_delay_ms(sensor) != INT64_MAX ||
        maskvote_get_required_uptime_ms(&sensor->budget) || !maskvote_get_power_off_ms(sensor))
        return 0;
    maskvote_save_clocks(sensor);
    return sensor->storage.failure ? 0 : sensor->timing.record.sleep_ms;
}

uint32_t maskvote_get_release_number(const maskvote_sensor *sensor)
{
    return sensor->models.release_number;
}
