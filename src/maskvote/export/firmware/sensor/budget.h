/* The hourly airtime budget; the references are maskvote.sensor.budget, ledger and pacing.
 *
 * The ledger counts only time that the board's counter has measured, so it never runs ahead of real time. */
#ifndef MASKVOTE_BUDGET_H
#define MASKVOTE_BUDGET_H

#include "client.h"
#include "storage.h"

#define MASKVOTE_LEDGER_INTERVAL_COUNT 32
#define MASKVOTE_PACING_WINDOW_MS 3900000

/* One gateway's charges, by the interval in which they expire. The board's counter was `counter_ms` at `time_ms`. */
typedef struct {
    uint64_t counter_ms;
    uint32_t time_ms; /* since the start of interval 0 */
    uint32_t charged_bytes[MASKVOTE_LEDGER_INTERVAL_COUNT];
} maskvote_ledger;

typedef struct {
    maskvote_storage *storage;
    uint32_t capacity_bytes, copy_count, max_datagram_bytes;
    int32_t unpaced_bytes;                               /* charged since the pacing last cleared this */
    uint32_t expired_counts[MASKVOTE_MAX_GATEWAY_COUNT]; /* of intervals, in this boot */
    maskvote_ledger ledgers[MASKVOTE_MAX_GATEWAY_COUNT];
} maskvote_budget;

/* `size_bytes` is 0 if the budget has refused. */
typedef struct {
    uint32_t interval, size_bytes;
} maskvote_reservation;

/* Unless `is_first_start`, an absent ledger is damaged. It is then full for as long as a lost charge can count. */
void maskvote_load_budget(maskvote_budget *budget, const maskvote_config *config, maskvote_storage *storage,
                          bool is_first_start);
void maskvote_save_budget(maskvote_budget *budget);

uint32_t maskvote_get_cost_bytes(const maskvote_budget *budget, size_t size_bytes);
uint32_t maskvote_get_used_bytes(maskvote_budget *budget, uint32_t slot);

/* Durably charge the datagram that `client` has built, and reserve its reply, if `spare_bytes` then remain. */
maskvote_reservation maskvote_reserve_exchange(maskvote_budget *budget, const maskvote_client *client,
                                               size_t request_bytes, uint32_t spare_bytes);

/* Charge an authenticated reply in place of its reservation. A gateway that has answered the latest request answers no
 * earlier one, so with `is_latest` their reservations count from now. */
void maskvote_settle_reply(maskvote_budget *budget, uint32_t slot, maskvote_reservation reservation, size_t reply_bytes,
                           bool is_latest);

#endif
