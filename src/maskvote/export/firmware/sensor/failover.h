/* Which gateway a sensor asks first; the reference is maskvote.sensor.failover. A sensor cannot tell that a gateway
 * withholds an update, so it fetches from each of them at intervals. */
#ifndef MASKVOTE_FAILOVER_H
#define MASKVOTE_FAILOVER_H

#include "state.h"

/* Also initializes the sessions. */
void maskvote_load_contacts(maskvote_sensor *sensor);
void maskvote_save_contacts(maskvote_sensor *sensor);

uint32_t maskvote_get_preferred_slot(const maskvote_sensor *sensor);
int64_t maskvote_get_check_time_ms(const maskvote_sensor *sensor, uint32_t slot);
bool maskvote_is_check_due(const maskvote_sensor *sensor, uint32_t slot);
void maskvote_record_failure(maskvote_sensor *sensor, uint32_t slot);

/* With one gateway, the result is `slot`. */
static inline uint32_t maskvote_get_other_slot(const maskvote_sensor *sensor, uint32_t slot)
{
    return sensor->config.gateway_count - 1 - slot;
}

#endif
