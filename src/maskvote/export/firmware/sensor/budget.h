/* Decides whether the hourly airtime budget pays for an exchange, and charges it to the ledger. The references are
 * maskvote.sensor.budget and pacing. */
#ifndef MASKVOTE_BUDGET_H
#define MASKVOTE_BUDGET_H

#include "client.h"
#include "ledger.h"
#include "wake_timing.h"

#define MASKVOTE_DATAGRAM_OVERHEAD_BYTES 48u
#define MASKVOTE_UNANSWERED_LISTENING_BYTES 88u
#define MASKVOTE_MAX_LISTENING_SHARE 0.4f /* Releases fill the ledger only this far, so a fetch can still start. */

typedef struct {
    const maskvote_wake_timing *timing;
    uint32_t capacity_bytes; /* without the share of the carrier samples */
    uint32_t copy_count, max_datagram_bytes;
    float paced_bytes;
    /* The ledger has not counted all the time before this start, and no gateway has replied since. */
    bool has_missed_time;
    maskvote_ledger ledger;
} maskvote_budget;

/* `size_bytes` is 0 if the budget has refused. Of them, `share_bytes` are for the reply's datagram. */
typedef struct {
    uint32_t interval, size_bytes, share_bytes;
} maskvote_reservation;

/* Unless `is_first_start`, an absent ledger is damaged. It is then full for as long as a lost charge can count. */
void maskvote_load_budget(maskvote_budget *budget, const maskvote_wake_timing *timing, bool is_first_start);

uint32_t maskvote_get_cost_bytes(const maskvote_budget *budget, size_t size_bytes);
uint32_t maskvote_get_used_bytes(maskvote_budget *budget, uint32_t slot);

/* Whether the sensor asks for the gateways' clocks, and pays for its unanswered requests with uptime. */
bool maskvote_needs_clock(maskvote_budget *budget);
/* Return how long to run before the next wake. Without a gateway, nothing else drains the ledger. */
int64_t maskvote_get_required_uptime_ms(maskvote_budget *budget);

/* Durably charge the datagram that `client` has built, and reserve its reply, if `spare_bytes` then remain. */
maskvote_reservation maskvote_reserve_exchange(maskvote_budget *budget, const maskvote_client *client,
                                               size_t request_bytes, uint32_t spare_bytes);
/* Charge the reply that `client` has authenticated, in place of its reservation. */
void maskvote_settle_reply(maskvote_budget *budget, const maskvote_client *client, maskvote_reservation reservation,
                           size_t reply_bytes);

/* Durably reserve up to `duration_ms` for broadcasts, while the ledger stays within `max_share` of the budget.
 * Write the reserved time to `limit_ms`. */
maskvote_reservation maskvote_reserve_listening(maskvote_budget *budget, uint32_t slot, uint32_t duration_ms,
                                                float max_share, uint32_t *limit_ms);
void maskvote_settle_listening(maskvote_budget *budget, uint32_t slot, maskvote_reservation reservation,
                               uint32_t listening_ms);

/* Charge what that gateway has metered in the last hour and the ledger lacks, as after a restore. */
void maskvote_apply_usage(maskvote_budget *budget, uint32_t slot, uint32_t size_bytes);

/* Return the next wake plus the whole periods that spread a scarce budget evenly over the rounds. */
int64_t maskvote_compute_paced_wake_ms(const maskvote_budget *budget);

#endif
