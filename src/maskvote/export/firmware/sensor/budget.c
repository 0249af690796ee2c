#include "budget.h"

#include "maskvote_internal.h"

#define LISTENING_BYTES 38u
#define MAX_CAPACITY_BYTES 0x1p19f /* It bounds the size of the ledger's record. */
#define DOWNTIME_SHARE 0.2f        /* of the budget, from which on missed time matters */
#define PROBE_SHARE 0.6f           /* at which unanswered requests then level out */
/* The pacer is a leaky bucket. */
#define PACING_WINDOW_S 3900.0f
#define SUSTAINED_SHARE 0.8f /* of the budget; the rest is for bursts and reservations */
#define MIN_BURST_SHARE 0.1f
#define GOLDEN_RATIO_FRACTION 0x9E3779B9u

uint32_t maskvote_get_used_bytes(maskvote_budget *budget, uint32_t slot)
{
    maskvote_update_ledger(&budget->ledger);
    return maskvote_sum_charges(&budget->ledger, slot);
}

static uint32_t sum_used_bytes(maskvote_budget *budget)
{
    return maskvote_get_used_bytes(budget, 0) + maskvote_sum_charges(&budget->ledger, 1);
}

void maskvote_load_budget(maskvote_budget *budget, const maskvote_wake_timing *timing, bool is_first_start)
{
    const maskvote_config *config = timing->models->config;
    maskvote_ledger *ledger = &budget->ledger;
    budget->timing = timing;
    budget->copy_count = 1 + config->max_duplicates;
    budget->capacity_bytes =
        (uint32_t)clamp_value(config->seconds_per_hour * config->bits_per_second / 8, 1.0f, MAX_CAPACITY_BYTES);
    /* A small budget gets small blocks, so that a few lost replies do not reserve all of it. */
    const uint32_t affordable_bytes = budget->capacity_bytes / (8 * budget->copy_count);
    budget->max_datagram_bytes =
        MASKVOTE_MAX(MASKVOTE_MIN(config->max_datagram_bytes, affordable_bytes), MASKVOTE_MIN_DATAGRAM_BYTES);
    /* The end of the budget only ever pays for reservations. */
    budget->paced_bytes = get_maximum(
        1.0f, (float)budget->capacity_bytes - (float)maskvote_get_cost_bytes(budget, budget->max_datagram_bytes));

    const bool is_stored = maskvote_load_ledger(ledger, timing->models->storage);
    budget->has_missed_time = !is_stored || maskvote_read_counter_ms(ledger->storage) <= ledger->header.counter_ms;
    maskvote_update_ledger(ledger);
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT && !is_stored && !is_first_start; slot++)
        maskvote_add_charge(ledger, slot, maskvote_get_expiry_interval(ledger, MASKVOTE_RESERVATION_LIFETIME_MS),
                            (int32_t)budget->capacity_bytes);
    /* The pacer's clock may have stopped, so the ledger limits its level. */
    const float used_share = (float)sum_used_bytes(budget) / (float)budget->capacity_bytes;
    const int64_t max_empty_ms =
        maskvote_get_time_ms(timing) + maskvote_convert_to_ms(used_share / SUSTAINED_SHARE * PACING_WINDOW_S);
    ledger->header.pacer_empty_ms = MASKVOTE_MIN(ledger->header.pacer_empty_ms, max_empty_ms);
    maskvote_save_ledger(ledger);
}

/* A sensor cannot see what the link duplicates. */
uint32_t maskvote_get_cost_bytes(const maskvote_budget *budget, size_t size_bytes)
{
    return budget->copy_count * ((uint32_t)size_bytes + MASKVOTE_DATAGRAM_OVERHEAD_BYTES);
}

bool maskvote_needs_clock(maskvote_budget *budget)
{
    return budget->has_missed_time && (float)sum_used_bytes(budget) > DOWNTIME_SHARE * (float)budget->capacity_bytes;
}

int64_t maskvote_get_required_uptime_ms(maskvote_budget *budget)
{
    maskvote_update_ledger(&budget->ledger);
    return MASKVOTE_MAX(budget->ledger.header.probe_time_ms - budget->ledger.header.time_ms, 0);
}

/* A training schedule of less than an hour may use the whole hour's budget. */
static float get_pacing_window_s(const maskvote_budget *budget)
{
    const maskvote_wake_timing *timing = budget->timing;
    return MASKVOTE_MIN(PACING_WINDOW_S, (float)timing->models->config->round_count * timing->record.longest_period_s);
}

static void add_paced_charge(maskvote_budget *budget, uint32_t slot, uint32_t interval, int32_t size_bytes)
{
    int64_t *empty_ms = &budget->ledger.header.pacer_empty_ms;
    const int64_t now_ms = maskvote_get_time_ms(budget->timing);
    const float duration_s = (float)size_bytes / budget->paced_bytes * get_pacing_window_s(budget) / SUSTAINED_SHARE;
    *empty_ms = MASKVOTE_MAX(*empty_ms, now_ms) + maskvote_convert_to_ms(duration_s - 0.0005f); /* rounds to nearest */
    maskvote_add_charge(&budget->ledger, slot, interval, size_bytes);
}

static void charge_airtime(maskvote_budget *budget, uint32_t slot, uint32_t size_bytes)
{
    add_paced_charge(budget, slot, maskvote_get_expiry_interval(&budget->ledger, MASKVOTE_CHARGE_LIFETIME_MS),
                     (int32_t)size_bytes);
}

static maskvote_reservation reserve_airtime(maskvote_budget *budget, uint32_t slot, uint32_t size_bytes)
{
    const uint32_t interval = maskvote_get_expiry_interval(&budget->ledger, MASKVOTE_RESERVATION_LIFETIME_MS);
    add_paced_charge(budget, slot, interval, (int32_t)size_bytes);
    return (maskvote_reservation){interval, size_bytes, size_bytes};
}

maskvote_reservation maskvote_reserve_exchange(maskvote_budget *budget, const maskvote_client *client,
                                               size_t request_bytes, uint32_t spare_bytes)
{
    const maskvote_reservation refusal = {0, 0, 0};
    const uint32_t slot = client->session->gateway->slot;
    const uint32_t request_cost = budget->copy_count * LISTENING_BYTES +
                                  budget->timing->models->config->reply_delay_bytes +
                                  maskvote_get_cost_bytes(budget, request_bytes);
    /* A gateway answers a protected request once, but sends an unprotected error for each copy. */
    const uint32_t error_cost = budget->copy_count * maskvote_get_cost_bytes(budget, MASKVOTE_MAX_SHORT_REPLY_BYTES);
    const uint32_t share_bytes = maskvote_get_cost_bytes(budget, maskvote_get_reply_limit_bytes(client));
    const uint32_t reply_cost =
        MASKVOTE_MAX(share_bytes, error_cost) + MASKVOTE_UNANSWERED_LISTENING_BYTES - LISTENING_BYTES;
    if (!client->session->is_open) /* A hello is wasted unless the exchange after it is affordable. */
        spare_bytes += maskvote_get_cost_bytes(budget, budget->max_datagram_bytes + 2 * MASKVOTE_MIN_DATAGRAM_BYTES);
    if (sum_used_bytes(budget) + request_cost + reply_cost + spare_bytes > budget->capacity_bytes)
        return refusal;
    charge_airtime(budget, slot, request_cost);
    maskvote_reservation reservation = reserve_airtime(budget, slot, reply_cost);
    reservation.share_bytes = share_bytes;
    if (maskvote_needs_clock(budget)) {
        const float share = (float)(request_cost + reply_cost) / (PROBE_SHARE * (float)budget->capacity_bytes);
        const int64_t start_ms = maskvote_get_required_uptime_ms(budget) + budget->ledger.header.time_ms;
        budget->ledger.header.probe_time_ms =
            start_ms + maskvote_convert_to_ms(MASKVOTE_RESERVATION_LIFETIME_MS / 1000 * share);
    }
    return maskvote_save_ledger(&budget->ledger) ? reservation : refusal;
}

static void settle_reservation(maskvote_budget *budget, uint32_t slot, maskvote_reservation reservation,
                               uint32_t used_bytes)
{
    maskvote_update_ledger(&budget->ledger);
    add_paced_charge(budget, slot, reservation.interval, -(int32_t)reservation.size_bytes);
    charge_airtime(budget, slot, used_bytes);
}

void maskvote_settle_reply(maskvote_budget *budget, const maskvote_client *client, maskvote_reservation reservation,
                           size_t reply_bytes)
{
    const uint32_t slot = client->session->gateway->slot;
    if (client->has_changed_update)
        reservation.size_bytes = reservation.share_bytes;
    settle_reservation(budget, slot, reservation, maskvote_get_cost_bytes(budget, reply_bytes));
    if (client->authenticated_id == client->session->message_id)
        maskvote_close_reservations(&budget->ledger, slot);
    budget->ledger.header.probe_time_ms = 0;
}

static float get_bytes_per_ms(const maskvote_budget *budget)
{
    return budget->timing->models->config->bits_per_second / 8000;
}

maskvote_reservation maskvote_reserve_listening(maskvote_budget *budget, uint32_t slot, uint32_t duration_ms,
                                                float max_share, uint32_t *limit_ms)
{
    const uint32_t limit_bytes = (uint32_t)(max_share * (float)budget->capacity_bytes);
    const uint32_t used_bytes = sum_used_bytes(budget);
    const float room_bytes = (float)(limit_bytes - MASKVOTE_MIN(used_bytes, limit_bytes));
    const float size_bytes = (float)duration_ms * get_bytes_per_ms(budget);
    maskvote_reservation reservation = reserve_airtime(budget, slot, (uint32_t)MASKVOTE_MIN(size_bytes, room_bytes));
    if (!maskvote_save_ledger(&budget->ledger))
        reservation.size_bytes = 0;
    *limit_ms = (uint32_t)((float)reservation.size_bytes / get_bytes_per_ms(budget));
    return reservation;
}

void maskvote_settle_listening(maskvote_budget *budget, uint32_t slot, maskvote_reservation reservation,
                               uint32_t listening_ms)
{
    const float used_bytes =
        MASKVOTE_MIN((float)listening_ms * get_bytes_per_ms(budget), (float)budget->capacity_bytes);
    settle_reservation(budget, slot, reservation, (uint32_t)used_bytes + 1);
}

void maskvote_apply_usage(maskvote_budget *budget, uint32_t slot, uint32_t size_bytes)
{
    maskvote_ledger *ledger = &budget->ledger;
    const uint32_t used_bytes = maskvote_get_used_bytes(budget, slot);
    if (size_bytes > used_bytes) {
        maskvote_add_charge(ledger, slot, maskvote_get_expiry_interval(ledger, MASKVOTE_CHARGE_LIFETIME_MS),
                            (int32_t)(size_bytes - used_bytes));
        maskvote_record_event(ledger->storage->board, "ledger_corrected", size_bytes - used_bytes, 0);
    }
}

int64_t maskvote_compute_paced_wake_ms(const maskvote_budget *budget)
{
    const maskvote_wake_timing *timing = budget->timing;
    /* Sensors with equal traffic get different burst sizes, so that they skip different rounds. */
    const float burst_share =
        MIN_BURST_SHARE * (1 + (float)(timing->models->config->sensor_index * GOLDEN_RATIO_FRACTION) * 0x1p-32f);
    const int64_t drained_ms = budget->ledger.header.pacer_empty_ms -
                               maskvote_convert_to_ms(burst_share / SUSTAINED_SHARE * get_pacing_window_s(budget));
    const int32_t period_ms = maskvote_convert_to_ms(MASKVOTE_MIN(timing->record.round_period_s, PACING_WINDOW_S));
    const int32_t excess_ms = (int32_t)MASKVOTE_MIN(MASKVOTE_MAX(drained_ms - timing->next_wake_ms, 0), INT32_MAX / 2);
    return timing->next_wake_ms + (excess_ms + period_ms - 1) / period_ms * period_ms;
}
