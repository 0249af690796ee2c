/* All of a sensor's RAM. */
#ifndef MASKVOTE_STATE_H
#define MASKVOTE_STATE_H

#include "client.h"
#include "clip_store.h"
#include "models.h"
#include "reporter.h"
#include "workspace.h"

typedef struct {
    const maskvote_board *board;
    maskvote_config config;
    maskvote_storage storage;
    maskvote_models models;
    maskvote_clip_store clips;
    maskvote_journal journal;
    maskvote_reporter reporter;
    maskvote_session sessions[MASKVOTE_MAX_GATEWAY_COUNT];
    maskvote_workspace workspace;
} maskvote_sensor;

#endif
