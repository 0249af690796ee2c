/* Groups scored clips into the journal's batches; the references are maskvote.sensor.batching and clip_history.
 * Both functions overwrite the sensor's workspace. */
#ifndef MASKVOTE_RECORDER_H
#define MASKVOTE_RECORDER_H

#include "state.h"

/* Read a clip from board->read_audio, score it, store it, and add it to the open batch. */
maskvote_status maskvote_add_recording(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_label label,
                                       maskvote_result *result);

/* Score recent batches again if there is a new release, and close the open batch if it is due. With
 * board->can_power_off it always is, since only a token of its own boot dates it. */
void maskvote_update_batches(maskvote_sensor *sensor);

#endif
