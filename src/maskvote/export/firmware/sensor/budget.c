#include "budget.h"

#define INTERVAL_MS 240000u
#define CHARGE_LIFETIME_MS 3660000u                             /* an hour, and a margin for a fast counter */
#define RESERVATION_LIFETIME_MS (3600000u + CHARGE_LIFETIME_MS) /* A missing reply may still come within an hour. */
#define DATAGRAM_OVERHEAD_BYTES 48u
#define LISTENING_BYTES 38u
#define UNANSWERED_LISTENING_BYTES 88u
#define MAX_CAPACITY_BYTES 0x1p30f

static const char *const record_names[] = {"ledger_0", "ledger_1"};

static maskvote_ledger *update_ledger(maskvote_budget *budget, uint32_t slot)
{
    const maskvote_board *board = budget->storage->board;
    const uint64_t counter_ms = board->read_counter_ms(board->context);
    maskvote_ledger *ledger = &budget->ledgers[slot];
    const uint64_t passed_ms = counter_ms - (counter_ms < ledger->counter_ms ? 0 : ledger->counter_ms);
    ledger->counter_ms = counter_ms;
    ledger->time_ms += (uint32_t)MASKVOTE_MIN(passed_ms, MASKVOTE_LEDGER_INTERVAL_COUNT * INTERVAL_MS);
    for (; ledger->time_ms >= INTERVAL_MS; ledger->time_ms -= INTERVAL_MS) {
        memmove(ledger->charged_bytes, ledger->charged_bytes + 1, sizeof ledger->charged_bytes - sizeof(uint32_t));
        ledger->charged_bytes[MASKVOTE_LEDGER_INTERVAL_COUNT - 1] = 0;
        budget->expired_counts[slot]++;
    }
    return ledger;
}

static bool save_ledger(maskvote_budget *budget, uint32_t slot)
{
    return maskvote_save_record(budget->storage, record_names[slot], &budget->ledgers[slot], sizeof(maskvote_ledger));
}

static uint32_t get_interval(const maskvote_ledger *ledger, uint32_t lifetime_ms)
{
    return (ledger->time_ms + lifetime_ms) / INTERVAL_MS;
}

void maskvote_load_budget(maskvote_budget *budget, const maskvote_config *config, maskvote_storage *storage,
                          bool is_first_start)
{
    budget->storage = storage;
    budget->copy_count = 1 + config->max_duplicates;
    budget->capacity_bytes =
        (uint32_t)MASKVOTE_MIN(config->seconds_per_hour * config->bits_per_second / 8, MAX_CAPACITY_BYTES);
    /* A small budget gets small blocks, so that a few lost replies do not reserve all of it. */
    const uint32_t affordable_bytes = budget->capacity_bytes / (8 * budget->copy_count);
    budget->max_datagram_bytes =
        MASKVOTE_MAX(MASKVOTE_MIN(config->max_datagram_bytes, affordable_bytes), MASKVOTE_MIN_DATAGRAM_BYTES);
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++) {
        if (maskvote_load_record(storage, record_names[slot], &budget->ledgers[slot], sizeof(maskvote_ledger)))
            continue;
        maskvote_ledger *ledger = update_ledger(budget, slot);
        ledger->charged_bytes[get_interval(ledger, RESERVATION_LIFETIME_MS)] =
            is_first_start ? 0 : budget->capacity_bytes;
        save_ledger(budget, slot);
    }
    maskvote_save_budget(budget);
}

void maskvote_save_budget(maskvote_budget *budget)
{
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++) {
        update_ledger(budget, slot);
        save_ledger(budget, slot);
    }
}

/* A sensor cannot see what the link duplicates. */
uint32_t maskvote_get_cost_bytes(const maskvote_budget *budget, size_t size_bytes)
{
    return budget->copy_count * ((uint32_t)size_bytes + DATAGRAM_OVERHEAD_BYTES);
}

uint32_t maskvote_get_used_bytes(maskvote_budget *budget, uint32_t slot)
{
    const maskvote_ledger *ledger = update_ledger(budget, slot);
    uint32_t used_bytes = 0;
    for (int interval = 0; interval < MASKVOTE_LEDGER_INTERVAL_COUNT; interval++)
        used_bytes += ledger->charged_bytes[interval];
    return used_bytes;
}

maskvote_reservation maskvote_reserve_exchange(maskvote_budget *budget, const maskvote_client *client,
                                               size_t request_bytes, uint32_t spare_bytes)
{
    const uint32_t slot = client->session->gateway->slot;
    const uint32_t request_cost = budget->copy_count * LISTENING_BYTES + maskvote_get_cost_bytes(budget, request_bytes);
    /* A gateway answers a protected request once, but sends an unprotected error for each copy. */
    const uint32_t error_cost = budget->copy_count * maskvote_get_cost_bytes(budget, MASKVOTE_MAX_SHORT_REPLY_BYTES);
    const uint32_t answer_cost = maskvote_get_cost_bytes(budget, maskvote_get_reply_limit_bytes(client));
    const uint32_t reply_cost = MASKVOTE_MAX(answer_cost, error_cost) + UNANSWERED_LISTENING_BYTES - LISTENING_BYTES;
    if (!client->session->is_open) /* A hello is wasted unless the exchange after it is affordable. */
        spare_bytes += maskvote_get_cost_bytes(budget, budget->max_datagram_bytes + 2 * MASKVOTE_MIN_DATAGRAM_BYTES);
    const uint32_t used_bytes = maskvote_get_used_bytes(budget, 0) + maskvote_get_used_bytes(budget, 1);
    if (used_bytes + request_cost + reply_cost + spare_bytes > budget->capacity_bytes)
        return (maskvote_reservation){0, 0};
    maskvote_ledger *ledger = &budget->ledgers[slot];
    const uint32_t interval = get_interval(ledger, RESERVATION_LIFETIME_MS);
    ledger->charged_bytes[get_interval(ledger, CHARGE_LIFETIME_MS)] += request_cost;
    ledger->charged_bytes[interval] += reply_cost;
    budget->unpaced_bytes += (int32_t)(request_cost + reply_cost);
    return (maskvote_reservation){budget->expired_counts[slot] + interval, save_ledger(budget, slot) ? reply_cost : 0};
}

void maskvote_settle_reply(maskvote_budget *budget, uint32_t slot, maskvote_reservation reservation, size_t reply_bytes,
                           bool is_latest)
{
    maskvote_ledger *ledger = update_ledger(budget, slot);
    const uint32_t reserved = reservation.interval - budget->expired_counts[slot];
    const uint32_t charged = get_interval(ledger, CHARGE_LIFETIME_MS),
                   cost = maskvote_get_cost_bytes(budget, reply_bytes);
    if (reserved < MASKVOTE_LEDGER_INTERVAL_COUNT)
        ledger->charged_bytes[reserved] -= reservation.size_bytes;
    ledger->charged_bytes[charged] += cost;
    budget->unpaced_bytes += (int32_t)cost - (int32_t)reservation.size_bytes;
    for (uint32_t interval = charged + 1; interval < MASKVOTE_LEDGER_INTERVAL_COUNT && is_latest; interval++) {
        ledger->charged_bytes[charged] += ledger->charged_bytes[interval];
        ledger->charged_bytes[interval] = 0;
    }
    save_ledger(budget, slot);
}
