/* The fetches and the vote of a wake or a broadcast round; the references are maskvote.sensor.agent and schedule. */
#ifndef MASKVOTE_EXCHANGES_H
#define MASKVOTE_EXCHANGES_H

#include "state.h"

/* Fetch, vote if invited, and schedule the next wake. */
void maskvote_run_exchanges(maskvote_sensor *sensor);

/* Return the time until the next stage of a broadcast round, or INT64_MAX. Windows and checks wait for it, and once the
 * sensor has listened, fetches do too. */
int64_t maskvote_get_round_delay_ms(const maskvote_sensor *sensor);
void maskvote_run_round_stage(maskvote_sensor *sensor);

/* Advance the next wake if a gateway lacks a batch that could start an alarm. */
void maskvote_schedule_alarm_report(maskvote_sensor *sensor);
/* Store the ledger, the time and the planned sleep. */
void maskvote_save_clocks(maskvote_sensor *sensor);

#endif
