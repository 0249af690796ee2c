/* The stored record of a sensor's recent airtime; the reference is maskvote.sensor.ledger.
 *
 * Its clock counts only time that the board's counter has measured, so it never runs ahead of real time. Time without
 * power expires a charge only if a cloud node's clock shows it, or both a gateway's and the sensor's own.
 * A `slot` is that of a maskvote_gateway. */
#ifndef MASKVOTE_LEDGER_H
#define MASKVOTE_LEDGER_H

#include "storage.h"

#define MASKVOTE_LEDGER_INTERVAL_COUNT 33
#define MASKVOTE_CLOUD_SLOT MASKVOTE_MAX_GATEWAY_COUNT /* only for a clock reading */
#define MASKVOTE_CHARGE_LIFETIME_MS 3660000 /* an hour, and a margin for a fast counter */
/* A missing reply may still come within an hour. */
#define MASKVOTE_RESERVATION_LIFETIME_MS (3600000 + MASKVOTE_CHARGE_LIFETIME_MS)

/* Each gateway's charges, by the interval in which they expire. */
typedef struct {
    uint32_t first_interval, sizes_bytes[MASKVOTE_MAX_GATEWAY_COUNT][MASKVOTE_LEDGER_INTERVAL_COUNT];
} maskvote_charges;

/* Each offset is a clock's reading less the ledger's time. */
typedef struct {
    int64_t offset_ms; /* at the checkpoint, or at a later reading if `is_late` */
    uint32_t clock_id;
    bool is_known, is_late;
} maskvote_gateway_clock;

typedef struct {
    maskvote_storage *storage;
    struct {
        int64_t time_ms, counter_ms; /* simultaneous readings */
        int64_t probe_time_ms;       /* Unanswered requests are paid for at this time. */
        int64_t pacer_empty_ms;      /* as maskvote_get_time_ms counts */
    } header;
    struct {
        int64_t own_offset_ms;
        maskvote_gateway_clock clocks[MASKVOTE_CLOUD_SLOT + 1];
    } checkpoint;
    maskvote_charges charges, checkpoint_charges;
} maskvote_ledger;

/* A gateway's clock was at least `time_ms` when the sensor's own was `own_time_ms`, and below that plus `error_ms`. */
typedef struct {
    int64_t time_ms, error_ms, own_time_ms;
    uint32_t clock_id;
} maskvote_clock_reading;

/* Return false if it is absent or damaged. */
bool maskvote_load_ledger(maskvote_ledger *ledger, maskvote_storage *storage);
bool maskvote_save_ledger(maskvote_ledger *ledger);

/* Count the time since the last call. The functions below work at that time. */
void maskvote_update_ledger(maskvote_ledger *ledger);

uint32_t maskvote_get_expiry_interval(const maskvote_ledger *ledger, uint32_t lifetime_ms);
uint32_t maskvote_sum_charges(const maskvote_ledger *ledger, uint32_t slot);

/* A negative `size_bytes` releases a reservation, unless that has expired. */
void maskvote_add_charge(maskvote_ledger *ledger, uint32_t slot, uint32_t interval, int32_t size_bytes);

/* A gateway that has answered the latest request answers no earlier one, so those reservations count from now. */
void maskvote_close_reservations(maskvote_ledger *ledger, uint32_t slot);

/* Count the time that the ledger has missed since its checkpoint. Return whether the sensor's own clock shows no missed
 * time, as if it had stopped. */
bool maskvote_apply_clock_reading(maskvote_ledger *ledger, uint32_t slot, const maskvote_clock_reading *reading);

#endif
