#include "failover.h"

#define CONTACTS_RECORD "contacts"
#define CROSS_CHECK_SLEEP_COUNT 2.9f
#define MAX_CROSS_CHECK_INTERVAL_S 86400
#define FAILBACK_PERIODS 3.5f /* until a failed primary is tried first again */

static float get_interval_s(const maskvote_sensor *sensor)
{
    const float interval_s = CROSS_CHECK_SLEEP_COUNT * maskvote_get_max_sleep_s(&sensor->timing);
    return MASKVOTE_MIN(interval_s, MAX_CROSS_CHECK_INTERVAL_S);
}

void maskvote_load_contacts(maskvote_sensor *sensor)
{
    maskvote_load_record(&sensor->storage, CONTACTS_RECORD, &sensor->link, sizeof sensor->link);
    if (sensor->link.is_base_refused)
        sensor->models.base_number = 0;
    for (uint32_t slot = 0; slot < sensor->config.gateway_count; slot++) {
        const maskvote_gateway *gateway = &sensor->config.gateways[slot];
        maskvote_contact *contact = &sensor->link.contacts[slot];
        if (contact->checked_ms && contact->gateway_index == gateway->index) {
            /* Planned sleeps count toward the daily check, if the counter is slow. */
            contact->checked_ms -= maskvote_convert_to_ms(sensor->timing.skipped_sleep_s * get_interval_s(sensor) /
                                                          MAX_CROSS_CHECK_INTERVAL_S);
        } else {
            memset(contact, 0, sizeof *contact);
            contact->checked_ms = maskvote_get_time_ms(&sensor->timing);
            contact->gateway_index = gateway->index;
        }
        maskvote_init_session(&sensor->sessions[slot], sensor->board, &sensor->config, gateway, contact->generation);
    }
}

void maskvote_save_contacts(maskvote_sensor *sensor)
{
    sensor->link.is_base_refused = sensor->models.base_number < sensor->models.version.number;
    maskvote_save_record(&sensor->storage, CONTACTS_RECORD, &sensor->link, sizeof sensor->link);
}

uint32_t maskvote_get_preferred_slot(const maskvote_sensor *sensor)
{
    const int64_t primary_ms = sensor->link.contacts[0].failed_ms;
    const int64_t standby_ms = sensor->link.contacts[maskvote_get_other_slot(sensor, 0)].failed_ms;
    const int64_t failback_ms =
        primary_ms + maskvote_convert_to_ms(FAILBACK_PERIODS * sensor->timing.record.round_period_s);
    return standby_ms < primary_ms && (standby_ms || maskvote_get_time_ms(&sensor->timing) < failback_ms);
}

int64_t maskvote_get_check_time_ms(const maskvote_sensor *sensor, uint32_t slot)
{
    const maskvote_contact *contact = &sensor->link.contacts[slot];
    return MASKVOTE_MAX(contact->checked_ms, contact->failed_ms ? contact->failed_ms : INT64_MIN) +
           maskvote_convert_to_ms(get_interval_s(sensor));
}

bool maskvote_is_check_due(const maskvote_sensor *sensor, uint32_t slot)
{
    return sensor->config.gateway_count > 1 &&
           (sensor->link.contacts[slot].is_due ||
            maskvote_get_check_time_ms(sensor, slot) <= maskvote_get_time_ms(&sensor->timing));
}

uint32_t maskvote_find_due_slot(const maskvote_sensor *sensor)
{
    const int64_t now_ms = maskvote_get_time_ms(&sensor->timing);
    const uint32_t standby = maskvote_get_other_slot(sensor, 0);
    const uint32_t first = maskvote_get_check_time_ms(sensor, standby) < maskvote_get_check_time_ms(sensor, 0);
    const uint32_t second = maskvote_get_other_slot(sensor, first);
    const int64_t daily_check_ms = maskvote_get_check_time_ms(sensor, first) +
                                   maskvote_convert_to_ms(MAX_CROSS_CHECK_INTERVAL_S - get_interval_s(sensor));
    if (maskvote_get_check_time_ms(sensor, second) <= now_ms && now_ms < daily_check_ms)
        return MASKVOTE_NO_SLOT;
    if (maskvote_is_check_due(sensor, first))
        return first;
    return maskvote_is_check_due(sensor, second) ? second : MASKVOTE_NO_SLOT;
}

void maskvote_record_failure(maskvote_sensor *sensor, uint32_t slot)
{
    sensor->link.contacts[slot].failed_ms = maskvote_get_time_ms(&sensor->timing);
    sensor->link.contacts[slot].is_due = false;
    maskvote_save_contacts(sensor);
}

void maskvote_record_check(maskvote_sensor *sensor, uint32_t slot, bool is_suspect)
{
    sensor->link.contacts[maskvote_get_other_slot(sensor, slot)].is_due |= is_suspect;
    sensor->link.contacts[slot].is_due = false;
    sensor->link.contacts[slot].checked_ms = maskvote_get_time_ms(&sensor->timing);
    maskvote_save_contacts(sensor);
}
