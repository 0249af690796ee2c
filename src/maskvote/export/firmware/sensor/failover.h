/* Which gateway a sensor asks first; the reference is maskvote.sensor.failover. A sensor cannot tell that a gateway
 * withholds an update, so it fetches from each of them at intervals. */
#ifndef MASKVOTE_FAILOVER_H
#define MASKVOTE_FAILOVER_H

#include "state.h"

#define MASKVOTE_NO_SLOT MASKVOTE_NO_FALLBACK

/* Also initializes the sessions. */
void maskvote_load_contacts(maskvote_sensor *sensor);
void maskvote_save_contacts(maskvote_sensor *sensor);

uint32_t maskvote_get_preferred_slot(const maskvote_sensor *sensor);
int64_t maskvote_get_check_time_ms(const maskvote_sensor *sensor, uint32_t slot);
bool maskvote_is_check_due(const maskvote_sensor *sensor, uint32_t slot);

/* Return the gateway whose cross-check is the most overdue, or MASKVOTE_NO_SLOT. After missed wakes, only the daily
 * check is due. */
uint32_t maskvote_find_due_slot(const maskvote_sensor *sensor);

void maskvote_record_failure(maskvote_sensor *sensor, uint32_t slot);
/* Call after a complete reply. With `is_suspect`, the other gateway's check is due at once. */
void maskvote_record_check(maskvote_sensor *sensor, uint32_t slot, bool is_suspect);

static inline bool maskvote_has_failed(const maskvote_sensor *sensor, uint32_t slot)
{
    return sensor->link.contacts[slot].failed_ms;
}

/* With one gateway, the result is `slot`. */
static inline uint32_t maskvote_get_other_slot(const maskvote_sensor *sensor, uint32_t slot)
{
    return sensor->config.gateway_count - 1 - slot;
}

#endif
