/* Sends the battery level and the software version when they change, and once a month. The reference is
 * maskvote.sensor.device_status. */
#ifndef MASKVOTE_DEVICE_STATUS_H
#define MASKVOTE_DEVICE_STATUS_H

#include "messages.h"
#include "wake_timing.h"

/* A section, and the time at which a gateway accepted it. */
typedef struct {
    int64_t time_ms;
    uint8_t battery_percent;
    char version[MASKVOTE_MAX_VERSION_LENGTH];
    bool is_attached;
} maskvote_device_status;

/* Attach the board's status, if it is due and fits. `request` then refers to `status`. */
void maskvote_attach_device_status(maskvote_device_status *status, const maskvote_wake_timing *timing,
                                   maskvote_fetch_request *request, size_t max_size_bytes);
/* Call when a gateway has accepted that request. */
void maskvote_confirm_device_status(maskvote_device_status *status, const maskvote_wake_timing *timing);

#endif
