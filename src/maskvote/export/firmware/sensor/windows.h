/* Joins the broadcast listener to the budget and the wakes, and keeps its plan while the power is off. */
#ifndef MASKVOTE_WINDOWS_H
#define MASKVOTE_WINDOWS_H

#include "state.h"

/* If this start is for a window, also restore the next wake, and return true. */
bool maskvote_load_windows(maskvote_sensor *sensor);
void maskvote_save_windows(maskvote_sensor *sensor);

/* Return the time until a window that precedes the next fetch, or INT64_MAX. It is negative if that is overdue. */
int64_t maskvote_get_window_delay_ms(const maskvote_sensor *sensor);

/* Return for how long the next fetch and window let the board power off. It stays on while it holds fragments. */
int64_t maskvote_get_power_off_ms(const maskvote_sensor *sensor);

/* Listen to the due beacon or fragments. */
void maskvote_receive_window(maskvote_sensor *sensor);

#endif
