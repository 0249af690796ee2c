#include "fetching.h"
#include "pending_votes.h"
#include "recorder.h"
#include "startup.h"

static maskvote_status get_storage_status(const maskvote_sensor *sensor)
{
    return sensor->storage.has_failed ? MASKVOTE_FLASH_FAILED : MASKVOTE_OK;
}

maskvote_status maskvote_start_sensor(maskvote_sensor *sensor, const maskvote_board *board, const uint8_t *image,
                                      size_t image_size_bytes)
{
    const maskvote_status status = maskvote_load_sensor(sensor, board, MASKVOTE_SPAN(image, image_size_bytes));
    if (status != MASKVOTE_OK)
        return status;
    const bool is_first_start = !maskvote_load_timing(&sensor->timing, &sensor->models);
    maskvote_load_budget(&sensor->budget, &sensor->config, &sensor->storage, is_first_start);
    maskvote_save_timing(&sensor->timing);
    maskvote_load_contacts(sensor);
    maskvote_load_acknowledged_round(sensor);
    return get_storage_status(sensor);
}

static void schedule_alarm_report(maskvote_sensor *sensor)
{
    if (maskvote_is_any_report_urgent(&sensor->reporter) && !maskvote_is_in_outage(&sensor->timing))
        maskvote_schedule_report(&sensor->timing);
}

maskvote_status maskvote_record_clip(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_label label,
                                     maskvote_result *result)
{
    maskvote_result unused_result;
    if (sensor->storage.has_failed)
        return MASKVOTE_FLASH_FAILED;
    const maskvote_status status =
        maskvote_add_recording(sensor, sample_rate_hz, label, result ? result : &unused_result);
    schedule_alarm_report(sensor);
    return sensor->storage.has_failed ? MASKVOTE_FLASH_FAILED : status;
}

/* The pacing that one gateway causes delays the other's cross-check by at most a longest sleep. */
static void pace_wake(maskvote_sensor *sensor, int64_t wake_ms)
{
    maskvote_wake_timing *timing = &sensor->timing;
    int64_t paced_ms = maskvote_compute_paced_wake_ms(timing, &sensor->budget);
    const uint32_t cheapest = maskvote_get_used_bytes(&sensor->budget, 1) < maskvote_get_used_bytes(&sensor->budget, 0);
    const int64_t check_ms =
        maskvote_get_check_time_ms(sensor, cheapest) + maskvote_convert_to_ms(maskvote_get_max_sleep_s(timing));
    if (sensor->config.gateway_count > 1 && check_ms > wake_ms)
        paced_ms = MASKVOTE_MIN(paced_ms, MASKVOTE_MAX(check_ms, timing->next_wake_ms));
    if (timing->is_paced)
        timing->next_wake_ms = paced_ms;
}

maskvote_status maskvote_run_wake(maskvote_sensor *sensor)
{
    maskvote_fetch_reply reply;
    uint32_t slot;
    if (sensor->storage.has_failed)
        return MASKVOTE_FLASH_FAILED;
    const int64_t wake_ms = maskvote_get_time_ms(&sensor->timing);
    maskvote_update_batches(sensor);
    if (maskvote_fetch_updates(sensor, &slot, &reply) == MASKVOTE_LINK_DONE) {
        maskvote_handle_round(sensor, slot, &reply);
        maskvote_update_batches(sensor);
        schedule_alarm_report(sensor);
    }
    pace_wake(sensor, wake_ms);
    maskvote_save_timing(&sensor->timing);
    maskvote_save_counter(&sensor->journal);
    maskvote_save_budget(&sensor->budget);
    return get_storage_status(sensor);
}

uint32_t maskvote_get_sleep_ms(const maskvote_sensor *sensor)
{
    const int64_t sleep_ms =
        sensor->storage.has_failed ? 0 : sensor->timing.next_wake_ms - maskvote_get_time_ms(&sensor->timing);
    return (uint32_t)MASKVOTE_MAX(sleep_ms, 0);
}

uint32_t maskvote_get_release_number(const maskvote_sensor *sensor)
{
    return sensor->models.release_number;
}
