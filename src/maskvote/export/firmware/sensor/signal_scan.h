/* After a restart in a large district, a sensor listens before it fetches (docs/reference/wake-signal.md); the
 * reference is maskvote.sensor.signal_scan. */
#ifndef MASKVOTE_SIGNAL_SCAN_H
#define MASKVOTE_SIGNAL_SCAN_H

#include "budget.h"
#include "signal_track.h"

/* The primary's settings, while they ask for a scan. */
typedef struct {
    uint32_t gateway_index;
    maskvote_signal_settings settings;
    uint8_t settings_id[MASKVOTE_SIGNAL_SETTINGS_ID_SIZE_BYTES];
} maskvote_scan_record;

typedef struct {
    maskvote_scan_record record;
    int64_t next_ms; /* of the next step, on the board's counter */
    uint32_t silent_ms;
    bool is_active;
} maskvote_signal_scan;

/* Store the primary's `settings` if they ask for a scan. Otherwise, or if they are NULL, delete the stored ones. */
void maskvote_save_scan_settings(const maskvote_models *models, const maskvote_signal_settings *settings,
                                 const uint8_t *settings_id);

/* Start the scan that the primary has asked for, if the budget pays for all its samples. It deletes the settings until
 * the next reply, so restarts alone cannot keep a sensor from fetching. */
bool maskvote_start_scan(maskvote_signal_scan *scan, maskvote_budget *budget);

/* Return the next samples. A signal contains at least one of consecutive steps. */
maskvote_sample_plan maskvote_start_scan_step(maskvote_signal_scan *scan, int64_t now_ms);

/* End a step that has found no header. The probability that this ends the scan, and advances the next wake, doubles
 * with each occasion interval. */
void maskvote_record_silent_step(maskvote_signal_scan *scan, maskvote_wake_timing *timing);

#endif
