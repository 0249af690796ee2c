#include "windows.h"

#define WINDOWS_RECORD "windows"
#define BOOT_LEAD_MS 2000 /* A board that powers off starts this long before a window. */

typedef struct {
    maskvote_listener listener;
    int64_t counter_ms, next_wake_ms;
} windows_record;

/* The windows' times are lost if the counter has restarted. */
bool maskvote_load_windows(maskvote_sensor *sensor)
{
    maskvote_listener *listener = &sensor->listener;
    windows_record record;
    maskvote_load_listener(listener, &sensor->models);
    if (!maskvote_load_record(&sensor->storage, WINDOWS_RECORD, &record, sizeof record) ||
        maskvote_read_counter_ms(&sensor->storage) <= record.counter_ms || !sensor->board->receive_broadcast ||
        record.listener.slot >= sensor->config.gateway_count ||
        record.listener.fallback_slot != listener->fallback_slot)
        return false;
    *listener = record.listener;
    listener->models = &sensor->models;
    const int64_t delay_ms = (int64_t)listener->window_ms - maskvote_read_counter_ms(&sensor->storage);
    if (delay_ms <= -(int64_t)listener->interval_ms || delay_ms > 2 * BOOT_LEAD_MS)
        return false;
    sensor->timing.next_wake_ms = record.next_wake_ms;
    return true;
}

void maskvote_save_windows(maskvote_sensor *sensor)
{
    windows_record record = {sensor->listener, maskvote_read_counter_ms(&sensor->storage), sensor->timing.next_wake_ms};
    record.listener.models = NULL;
    record.listener.awaits_fragments = record.listener.has_fragments = false;
    maskvote_save_record(&sensor->storage, WINDOWS_RECORD, &record, record.listener.window_count ? sizeof record : 0);
}

int64_t maskvote_get_window_delay_ms(const maskvote_sensor *sensor)
{
    const uint64_t window_ms = maskvote_get_window_ms(&sensor->listener);
    const int64_t wake_ms = sensor->timing.next_wake_ms - sensor->timing.offset_ms;
    if (window_ms == UINT64_MAX || ((int64_t)window_ms >= wake_ms && !sensor->listener.awaits_fragments))
        return INT64_MAX;
    return (int64_t)window_ms - maskvote_read_counter_ms(&sensor->storage);
}

int64_t maskvote_get_power_off_ms(const maskvote_sensor *sensor)
{
    const int64_t delay_ms = maskvote_get_window_delay_ms(sensor);
    if (delay_ms == INT64_MAX)
        return MASKVOTE_MAX(sensor->timing.next_wake_ms - maskvote_get_time_ms(&sensor->timing), 0);
    return delay_ms > 2 * BOOT_LEAD_MS && !sensor->listener.has_fragments ? delay_ms - BOOT_LEAD_MS : 0;
}

void maskvote_receive_window(maskvote_sensor *sensor)
{
    maskvote_listener *listener = &sensor->listener;
    const uint32_t slot = listener->slot;
    uint32_t limit_ms;
    const maskvote_reservation reservation = maskvote_reserve_listening(&sensor->budget, slot, listener->allowance_ms,
                                                                        MASKVOTE_MAX_LISTENING_SHARE, &limit_ms);
    const maskvote_window_result result = maskvote_run_window(listener, &sensor->workspace.broadcast, limit_ms);
    maskvote_settle_listening(&sensor->budget, slot, reservation, result.listening_ms);
    if (result.has_new_release)
        maskvote_discard_downloads(&sensor->storage);
    if (result.fallback_delay_ms)
        maskvote_advance_wake(&sensor->timing, result.fallback_delay_ms);
}
