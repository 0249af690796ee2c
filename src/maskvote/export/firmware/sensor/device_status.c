#include "device_status.h"

#define DEVICE_RECORD "device"
#define MIN_BATTERY_CHANGE_PERCENT 2 /* A gauge's last digit is noise. */
#define REFRESH_INTERVAL_MS (INT64_C(30) * 86400000)

void maskvote_attach_device_status(maskvote_device_status *status, const maskvote_wake_timing *timing,
                                   maskvote_fetch_request *request, size_t max_size_bytes)
{
    const maskvote_board *board = timing->models->storage->board;
    maskvote_device_status sent;
    size_t length = 0;
    memset(status, 0, sizeof *status);
    if (!board->read_battery_percent && !board->software_version)
        return;
    const uint8_t percent = board->read_battery_percent ? board->read_battery_percent(board->context) : UINT8_MAX;
    status->battery_percent = percent <= 100 ? percent : UINT8_MAX;
    for (; board->software_version && board->software_version[length]; length++) /* The start has checked it. */
        status->version[length] = board->software_version[length];
    const bool is_stored = maskvote_load_record(timing->models->storage, DEVICE_RECORD, &sent, sizeof sent);
    const int change_percent = status->battery_percent - sent.battery_percent;
    if (is_stored && !memcmp(status->version, sent.version, sizeof sent.version) &&
        MASKVOTE_MAX(change_percent, -change_percent) < MIN_BATTERY_CHANGE_PERCENT &&
        maskvote_get_time_ms(timing) - sent.time_ms < REFRESH_INTERVAL_MS)
        return;
    const maskvote_span section =
        MASKVOTE_SPAN((const uint8_t *)status + offsetof(maskvote_device_status, battery_percent), 1 + length);
    status->is_attached = maskvote_attach_section(request, MASKVOTE_REQUEST_DEVICE, section, max_size_bytes);
}

void maskvote_confirm_device_status(maskvote_device_status *status, const maskvote_wake_timing *timing)
{
    if (status->is_attached) {
        status->is_attached = false;
        status->time_ms = maskvote_get_time_ms(timing);
        maskvote_save_record(timing->models->storage, DEVICE_RECORD, status, sizeof *status);
    }
}
