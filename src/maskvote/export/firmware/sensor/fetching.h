/* Fetches from one gateway after the other, until one's reply is verified and current. The reference is
 * maskvote.sensor.fetching. */
#ifndef MASKVOTE_FETCHING_H
#define MASKVOTE_FETCHING_H

#include "link.h"

/* Send the due reports, apply a reply, and schedule the next wake. Write that `reply` and its gateway's `slot`. */
maskvote_link_result maskvote_fetch_updates(maskvote_sensor *sensor, uint32_t *slot, maskvote_fetch_reply *reply);

/* Verify and store the models among `sections`. If one is refused, count that gateway as failed, and return false. */
bool maskvote_apply_models(maskvote_sensor *sensor, uint32_t slot, const maskvote_span *sections,
                           maskvote_update_workspace *workspace);

#endif
