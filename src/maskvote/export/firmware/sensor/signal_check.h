/* One check of a gateway's wake-up signal: the samples, the signal, the header, the sensor's page and the release. The
 * references are maskvote.sensor.signal_check and signal_listener. */
#ifndef MASKVOTE_SIGNAL_CHECK_H
#define MASKVOTE_SIGNAL_CHECK_H

#include "state.h"

/* Return whether the sensor has listened, and so has a ledger to store. A silent check writes nothing. */
bool maskvote_run_check(maskvote_sensor *sensor, const maskvote_check_plan *plan);

#endif
