/* Stores a vote before it is sent, and sends only those bytes in its round. */
#ifndef MASKVOTE_PENDING_VOTES_H
#define MASKVOTE_PENDING_VOTES_H

#include "link.h"

void maskvote_load_acknowledged_round(maskvote_sensor *sensor);

/* Record the last vote's outcome, and vote if the `reply` of that gateway asks for it. */
void maskvote_handle_round(maskvote_sensor *sensor, uint32_t slot, const maskvote_fetch_reply *reply);

#endif
