/* Each gateway's unfinished fetch reply. No gateway continues or discards the other's. */
#ifndef MASKVOTE_DOWNLOADS_H
#define MASKVOTE_DOWNLOADS_H

#include "state.h"

/* Return whether that gateway has one. */
bool maskvote_load_download(maskvote_sensor *sensor, uint32_t slot, maskvote_download *download);

/* Store the workspace's. This overwrites its query_download. */
void maskvote_save_download(maskvote_sensor *sensor, uint32_t slot);

void maskvote_discard_downloads(maskvote_sensor *sensor);

#endif
