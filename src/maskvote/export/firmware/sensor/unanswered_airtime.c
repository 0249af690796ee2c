#include "unanswered_airtime.h"

#define UNANSWERED_RECORD "unanswered"
#define MAX_TOTAL_BYTES 0x1FFFFFu

void maskvote_load_unanswered(maskvote_unanswered_airtime *airtime, const maskvote_wake_timing *timing)
{
    airtime->timing = timing;
    maskvote_load_record(timing->models->storage, UNANSWERED_RECORD, &airtime->record, sizeof airtime->record);
}

static void save_unanswered(maskvote_unanswered_airtime *airtime)
{
    airtime->is_attached = false;
    maskvote_save_record(airtime->timing->models->storage, UNANSWERED_RECORD, &airtime->record, sizeof airtime->record);
}

/* After a power cut, the time may be before the stored minute. */
static void expire_minutes(maskvote_unanswered_airtime *airtime)
{
    const uint32_t minute = (uint32_t)((uint64_t)maskvote_get_time_ms(airtime->timing) / 60000);
    uint16_t previous[MASKVOTE_UNANSWERED_MINUTE_COUNT];
    memcpy(previous, airtime->record.sizes_bytes, sizeof previous);
    for (uint32_t age = 0; age < MASKVOTE_UNANSWERED_MINUTE_COUNT; age++) {
        const uint32_t previous_age = age + airtime->record.minute - minute;
        airtime->record.sizes_bytes[age] = previous_age < MASKVOTE_UNANSWERED_MINUTE_COUNT ? previous[previous_age] : 0;
    }
    airtime->record.minute = minute;
}

void maskvote_add_unanswered(maskvote_unanswered_airtime *airtime, uint32_t size_bytes)
{
    if (!size_bytes)
        return;
    expire_minutes(airtime);
    airtime->record.sizes_bytes[0] = (uint16_t)MASKVOTE_MIN(airtime->record.sizes_bytes[0] + size_bytes, UINT16_MAX);
    save_unanswered(airtime);
}

void maskvote_attach_unanswered(maskvote_unanswered_airtime *airtime, maskvote_fetch_request *request,
                                size_t max_size_bytes)
{
    maskvote_writer writer = MASKVOTE_WRITER(airtime->section, sizeof airtime->section);
    uint32_t total_bytes = 0, age_sum = 0;
    expire_minutes(airtime);
    for (uint32_t age = 0; age < MASKVOTE_UNANSWERED_MINUTE_COUNT; age++) {
        total_bytes += airtime->record.sizes_bytes[age];
        age_sum += age * airtime->record.sizes_bytes[age];
    }
    maskvote_write_integer(&writer, 256u * airtime->record.serial + age_sum / MASKVOTE_MAX(total_bytes, 1), 2);
    maskvote_write_varint(&writer, MASKVOTE_MIN(total_bytes, MAX_TOTAL_BYTES));
    airtime->is_attached = total_bytes && maskvote_attach_section(request, MASKVOTE_REQUEST_UNANSWERED,
                                                                  MASKVOTE_WRITTEN(writer), max_size_bytes);
}

void maskvote_confirm_unanswered(maskvote_unanswered_airtime *airtime)
{
    if (airtime->is_attached) {
        memset(airtime->record.sizes_bytes, 0, sizeof airtime->record.sizes_bytes);
        airtime->record.serial++;
        save_unanswered(airtime);
    }
}
