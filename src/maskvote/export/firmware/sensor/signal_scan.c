#include "signal_scan.h"

#include "reception.h"

#define SCAN_RECORD "fetch_scan"

void maskvote_save_scan_settings(const maskvote_models *models, const maskvote_signal_settings *settings,
                                 const uint8_t *settings_id)
{
    const bool is_needed = settings && settings->scan_length;
    maskvote_scan_record record;
    memset(&record, 0, sizeof record); /* With equal padding, an unchanged record is not written again. */
    if (is_needed) {
        record.gateway_index = models->config->gateways[0].index;
        memcpy(&record.settings, settings, sizeof *settings);
        memcpy(record.settings_id, settings_id, sizeof record.settings_id);
    }
    maskvote_save_record(models->storage, SCAN_RECORD, &record, is_needed ? sizeof record : 0);
}

static uint32_t compute_spacing_ms(const maskvote_signal_scan *scan)
{
    return MASKVOTE_SIGNAL_POSITION_GAPS * maskvote_compute_sample_gap_ms(&scan->record.settings);
}

bool maskvote_start_scan(maskvote_signal_scan *scan, maskvote_budget *budget)
{
    const maskvote_models *models = budget->timing->models;
    const maskvote_signal_settings *settings = &scan->record.settings;
    if (!maskvote_load_record(models->storage, SCAN_RECORD, &scan->record, sizeof scan->record) ||
        !maskvote_save_record(models->storage, SCAN_RECORD, NULL, 0) ||
        scan->record.gateway_index != models->config->gateways[0].index)
        return false;
    const uint32_t duration_ms =
        MASKVOTE_MIN((settings->scan_length + 1u) * 1000 * settings->interval_s, MASKVOTE_SIGNAL_MAX_SCAN_MS);
    const uint32_t size_bytes =
        MASKVOTE_SIGNAL_SAMPLE_BYTES * (duration_ms / compute_spacing_ms(scan) + MASKVOTE_SIGNAL_STEP_SAMPLE_COUNT);
    uint32_t limit_ms;
    const maskvote_reservation reservation = maskvote_reserve_listening(
        budget, 0, maskvote_compute_airtime_ms(models->config, size_bytes), MASKVOTE_MAX_LISTENING_SHARE, &limit_ms);
    scan->next_ms = maskvote_read_counter_ms(models->storage);
    scan->is_active = reservation.size_bytes >= size_bytes;
    return scan->is_active;
}

maskvote_sample_plan maskvote_start_scan_step(maskvote_signal_scan *scan, int64_t now_ms)
{
    scan->next_ms = now_ms + MASKVOTE_SIGNAL_STEP_SAMPLE_COUNT * compute_spacing_ms(scan);
    return (maskvote_sample_plan){now_ms, maskvote_compute_sample_gap_ms(&scan->record.settings), 1,
                                  MASKVOTE_SIGNAL_STEP_SAMPLE_COUNT};
}

void maskvote_record_silent_step(maskvote_signal_scan *scan, maskvote_wake_timing *timing)
{
    const maskvote_board *board = timing->models->storage->board;
    const uint32_t step_ms = MASKVOTE_SIGNAL_STEP_SAMPLE_COUNT * compute_spacing_ms(scan);
    const uint32_t interval_ms = 1000 * scan->record.settings.interval_s, length = scan->record.settings.scan_length;
    const uint32_t remaining_count = length - MASKVOTE_MIN(scan->silent_ms / interval_ms, length);
    uint8_t random[4];
    board->fill_random(board->context, random, sizeof random);
    const uint64_t draw = maskvote_read_integer(&MASKVOTE_READER(MASKVOTE_SPAN(random, sizeof random)), sizeof random);
    const uint64_t delay_ms = draw * interval_ms >> (32 - remaining_count);
    scan->silent_ms += step_ms;
    if (!remaining_count || delay_ms < step_ms) {
        scan->is_active = false;
        maskvote_advance_wake(timing, (int64_t)delay_ms);
    }
}
