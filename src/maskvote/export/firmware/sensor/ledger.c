#include "ledger.h"

#define LEDGER_RECORD "ledger"
#define CHECKPOINT_RECORD "checkpoint"
#define INTERVAL_MS 240000
#define MIN_MISSED_MS 60000 /* A stopped clock gains less than this between two starts. */
#define MAX_RECORD_BYTES (64 + 5 * sizeof(maskvote_charges) / sizeof(uint32_t))

/* As varints, the charges stay small enough to share a flash block with other records. */
static bool save_charges(maskvote_storage *storage, const char *name, maskvote_span header,
                         const maskvote_charges *charges)
{
    uint8_t data[MAX_RECORD_BYTES];
    maskvote_writer writer = MASKVOTE_WRITER(data, sizeof data);
    maskvote_write_bytes(&writer, header);
    maskvote_write_varint(&writer, charges->first_interval);
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++) {
        for (uint32_t index = 0; index < MASKVOTE_LEDGER_INTERVAL_COUNT; index++)
            maskvote_write_varint(&writer, charges->sizes_bytes[slot][index]);
    }
    return maskvote_save_record(storage, name, data, writer.size_bytes);
}

static bool load_charges(maskvote_storage *storage, const char *name, void *header, size_t header_bytes,
                         maskvote_charges *charges)
{
    uint8_t data[MAX_RECORD_BYTES];
    const bool is_stored = maskvote_load_record(storage, name, data, sizeof data);
    maskvote_reader reader = MASKVOTE_READER(MASKVOTE_SPAN(data + header_bytes, sizeof data - header_bytes));
    memcpy(header, data, header_bytes);
    charges->first_interval = maskvote_read_varint(&reader);
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++) {
        for (uint32_t index = 0; index < MASKVOTE_LEDGER_INTERVAL_COUNT; index++)
            charges->sizes_bytes[slot][index] = maskvote_read_varint(&reader);
    }
    return is_stored;
}

bool maskvote_load_ledger(maskvote_ledger *ledger, maskvote_storage *storage)
{
    ledger->storage = storage;
    if (!load_charges(storage, LEDGER_RECORD, &ledger->header, sizeof ledger->header, &ledger->charges))
        return false;
    load_charges(storage, CHECKPOINT_RECORD, &ledger->checkpoint, sizeof ledger->checkpoint,
                 &ledger->checkpoint_charges);
    return true;
}

/* In this order, a power cut cannot make the ledger count missed time twice. */
bool maskvote_save_ledger(maskvote_ledger *ledger)
{
    maskvote_update_ledger(ledger);
    save_charges(ledger->storage, LEDGER_RECORD, MASKVOTE_SPAN(&ledger->header, sizeof ledger->header),
                 &ledger->charges);
    return save_charges(ledger->storage, CHECKPOINT_RECORD,
                        MASKVOTE_SPAN(&ledger->checkpoint, sizeof ledger->checkpoint), &ledger->checkpoint_charges);
}

/* Return NULL for an interval that has expired, or is beyond the last. */
static uint32_t *find_charge(maskvote_charges *charges, uint32_t slot, uint32_t interval)
{
    const uint32_t index = interval - charges->first_interval;
    return index < MASKVOTE_LEDGER_INTERVAL_COUNT ? &charges->sizes_bytes[slot][index] : NULL;
}

uint32_t maskvote_get_expiry_interval(const maskvote_ledger *ledger, uint32_t lifetime_ms)
{
    return (uint32_t)((uint64_t)(ledger->header.time_ms + lifetime_ms) / INTERVAL_MS);
}

void maskvote_add_charge(maskvote_ledger *ledger, uint32_t slot, uint32_t interval, int32_t size_bytes)
{
    const uint32_t last_interval = ledger->charges.first_interval + MASKVOTE_LEDGER_INTERVAL_COUNT - 1;
    uint32_t *charge = find_charge(&ledger->charges, slot, MASKVOTE_MIN(interval, last_interval));
    if (charge)
        *charge = (uint32_t)MASKVOTE_MAX((int32_t)*charge + size_bytes, 0);
}

/* A charge that the checkpoint lacks expires `delay_count` intervals later. */
static void advance_time(maskvote_ledger *ledger, int64_t elapsed_ms, uint32_t delay_count)
{
    const maskvote_charges previous = ledger->charges;
    ledger->header.time_ms += elapsed_ms;
    ledger->charges = (maskvote_charges){.first_interval = maskvote_get_expiry_interval(ledger, 0)};
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++) {
        for (uint32_t index = 0; index < MASKVOTE_LEDGER_INTERVAL_COUNT; index++) {
            const uint32_t interval = previous.first_interval + index, size_bytes = previous.sizes_bytes[slot][index];
            if (!size_bytes)
                continue;
            const uint32_t *earlier = find_charge(&ledger->checkpoint_charges, slot, interval);
            const uint32_t earlier_bytes = earlier ? MASKVOTE_MIN(size_bytes, *earlier) : 0;
            maskvote_add_charge(ledger, slot, interval, (int32_t)earlier_bytes);
            maskvote_add_charge(ledger, slot, interval + delay_count, (int32_t)(size_bytes - earlier_bytes));
        }
    }
}

/* A lower counter has restarted, and has measured only the time since then. */
void maskvote_update_ledger(maskvote_ledger *ledger)
{
    const int64_t counter_ms = maskvote_read_counter_ms(ledger->storage);
    advance_time(ledger, counter_ms - (counter_ms < ledger->header.counter_ms ? 0 : ledger->header.counter_ms), 0);
    ledger->header.counter_ms = counter_ms;
}

uint32_t maskvote_sum_charges(const maskvote_ledger *ledger, uint32_t slot)
{
    uint32_t total_bytes = 0;
    for (uint32_t index = 0; index < MASKVOTE_LEDGER_INTERVAL_COUNT; index++)
        total_bytes += ledger->charges.sizes_bytes[slot][index];
    return total_bytes;
}

void maskvote_close_reservations(maskvote_ledger *ledger, uint32_t slot)
{
    const uint32_t last_interval = maskvote_get_expiry_interval(ledger, MASKVOTE_CHARGE_LIFETIME_MS);
    uint32_t *charge;
    for (uint32_t interval = last_interval + 1; (charge = find_charge(&ledger->charges, slot, interval)); interval++) {
        uint32_t *earlier = find_charge(&ledger->checkpoint_charges, slot, interval);
        if (earlier && *charge)
            *earlier = 0;
        maskvote_add_charge(ledger, slot, last_interval, (int32_t)*charge);
        *charge = 0;
    }
}

bool maskvote_apply_clock_reading(maskvote_ledger *ledger, uint32_t slot, const maskvote_clock_reading *reading)
{
    maskvote_gateway_clock *clocks = ledger->checkpoint.clocks, *clock = clocks + slot;
    const int64_t own_gain_ms = reading->own_time_ms - ledger->header.time_ms - ledger->checkpoint.own_offset_ms;
    const int64_t gain_ms = reading->time_ms - ledger->header.time_ms - clock->offset_ms;
    bool is_late = clocks[0].is_known || clocks[1].is_known || clocks[MASKVOTE_CLOUD_SLOT].is_known;
    if (clock->is_known && clock->clock_id == reading->clock_id && gain_ms > -MIN_MISSED_MS) {
        const int64_t missed_ms = slot == MASKVOTE_CLOUD_SLOT ? gain_ms : MASKVOTE_MIN(own_gain_ms, gain_ms);
        if (missed_ms < MIN_MISSED_MS)
            return own_gain_ms < MIN_MISSED_MS;
        advance_time(ledger, missed_ms, (uint32_t)((uint64_t)(missed_ms + INTERVAL_MS - 1) / INTERVAL_MS));
        /* The other clocks' new offsets are known if two clocks have covered the whole interval. */
        const bool are_offsets_known = !clock->is_late && own_gain_ms >= missed_ms;
        for (maskvote_gateway_clock *other = clocks; other <= clocks + MASKVOTE_CLOUD_SLOT; other++) {
            other->is_known &= are_offsets_known;
            other->offset_ms += MASKVOTE_MAX(own_gain_ms, gain_ms) - missed_ms;
            other->is_late = false;
        }
        is_late = false;
    }
    if (!is_late) {
        ledger->checkpoint_charges = ledger->charges;
        ledger->checkpoint.own_offset_ms = reading->own_time_ms - ledger->header.time_ms;
    }
    clock->offset_ms = reading->time_ms + reading->error_ms - ledger->header.time_ms;
    clock->clock_id = reading->clock_id;
    clock->is_known = true;
    clock->is_late = is_late;
    return own_gain_ms < MIN_MISSED_MS;
}
