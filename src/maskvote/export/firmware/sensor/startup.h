/* Checks the board and the image, and loads the models, the clips and the journal. */
#ifndef MASKVOTE_STARTUP_H
#define MASKVOTE_STARTUP_H

#include "maskvote_sensor.h"

/* The first step of maskvote_start_sensor. All other fields of `sensor` become 0. */
maskvote_status maskvote_load_sensor(maskvote_sensor *sensor, const maskvote_board *board, maskvote_span image);

#endif
