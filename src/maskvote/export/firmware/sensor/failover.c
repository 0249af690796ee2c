#include "failover.h"

#define CONTACTS_RECORD "contacts"
#define CROSS_CHECK_SLEEP_COUNT 2.9f
#define MAX_CROSS_CHECK_INTERVAL_S 86400.0f
#define FAILBACK_PERIODS 3.5f /* until a failed primary is tried first again */

void maskvote_load_contacts(maskvote_sensor *sensor)
{
    maskvote_load_record(&sensor->storage, CONTACTS_RECORD, sensor->contacts, sizeof sensor->contacts);
    for (uint32_t slot = 0; slot < sensor->config.gateway_count; slot++) {
        const maskvote_gateway *gateway = &sensor->config.gateways[slot];
        maskvote_contact *contact = &sensor->contacts[slot];
        if (!contact->checked_ms || contact->gateway_index != gateway->index)
            *contact = (maskvote_contact){.checked_ms = maskvote_get_time_ms(&sensor->timing),
                                          .gateway_index = gateway->index};
        maskvote_init_session(&sensor->sessions[slot], sensor->board, &sensor->config, gateway, contact->generation);
    }
}

void maskvote_save_contacts(maskvote_sensor *sensor)
{
    maskvote_save_record(&sensor->storage, CONTACTS_RECORD, sensor->contacts, sizeof sensor->contacts);
}

uint32_t maskvote_get_preferred_slot(const maskvote_sensor *sensor)
{
    const int64_t primary_ms = sensor->contacts[0].failed_ms;
    const int64_t standby_ms = sensor->contacts[maskvote_get_other_slot(sensor, 0)].failed_ms;
    const int64_t failback_ms =
        primary_ms + maskvote_convert_to_ms(FAILBACK_PERIODS * sensor->timing.record.round_period_s);
    return standby_ms < primary_ms && (standby_ms || maskvote_get_time_ms(&sensor->timing) < failback_ms);
}

int64_t maskvote_get_check_time_ms(const maskvote_sensor *sensor, uint32_t slot)
{
    const float interval_s = CROSS_CHECK_SLEEP_COUNT * maskvote_get_max_sleep_s(&sensor->timing);
    return MASKVOTE_MAX(sensor->contacts[slot].checked_ms, sensor->contacts[slot].failed_ms) +
           maskvote_convert_to_ms(MASKVOTE_MIN(interval_s, MAX_CROSS_CHECK_INTERVAL_S));
}

bool maskvote_is_check_due(const maskvote_sensor *sensor, uint32_t slot)
{
    return sensor->config.gateway_count > 1 &&
           (sensor->contacts[slot].is_due ||
            maskvote_get_check_time_ms(sensor, slot) <= maskvote_get_time_ms(&sensor->timing));
}

void maskvote_record_failure(maskvote_sensor *sensor, uint32_t slot)
{
    sensor->contacts[slot].failed_ms = maskvote_get_time_ms(&sensor->timing);
    sensor->contacts[slot].is_due = false;
    maskvote_save_contacts(sensor);
}
