/* Fetches from one gateway after the other; the references are maskvote.sensor.fetching and report_queries. */
#ifndef MASKVOTE_FETCHING_H
#define MASKVOTE_FETCHING_H

#include "link.h"

/* Send the due reports, apply a reply, and schedule the next wake. The sections of `reply` are no longer valid. */
maskvote_link_result maskvote_fetch_updates(maskvote_sensor *sensor, uint32_t *slot, maskvote_fetch_reply *reply);

#endif
