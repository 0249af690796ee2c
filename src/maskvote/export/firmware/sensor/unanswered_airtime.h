/* The airtime of attempts that a gateway never answered; the reference is maskvote.sensor.unanswered_airtime. */
#ifndef MASKVOTE_UNANSWERED_AIRTIME_H
#define MASKVOTE_UNANSWERED_AIRTIME_H

#include "messages.h"
#include "wake_timing.h"

#define MASKVOTE_UNANSWERED_MINUTE_COUNT 60

typedef struct {
    const maskvote_wake_timing *timing;
    struct {
        uint32_t minute;
        uint16_t sizes_bytes[MASKVOTE_UNANSWERED_MINUTE_COUNT]; /* by the minutes before `minute` */
        uint8_t serial;
    } record;
    uint8_t section[5];
    bool is_attached;
} maskvote_unanswered_airtime;

void maskvote_load_unanswered(maskvote_unanswered_airtime *airtime, const maskvote_wake_timing *timing);

/* A gateway infers the lost requests before one that it answers. `size_bytes` are those after the last. */
void maskvote_add_unanswered(maskvote_unanswered_airtime *airtime, uint32_t size_bytes);

/* Attach the last hour's unreported airtime, if there is any and it fits. */
void maskvote_attach_unanswered(maskvote_unanswered_airtime *airtime, maskvote_fetch_request *request,
                                size_t max_size_bytes);
/* Call when a gateway has accepted that request. */
void maskvote_confirm_unanswered(maskvote_unanswered_airtime *airtime);

#endif
