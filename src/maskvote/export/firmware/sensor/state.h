/* All of a sensor's RAM. */
#ifndef MASKVOTE_STATE_H
#define MASKVOTE_STATE_H

#include "client.h"
#include "clip_store.h"
#include "models.h"
#include "reporter.h"
#include "wake_timing.h"
#include "workspace.h"

/* One gateway's last complete reply to a fetch, and its last failure, which is 0 if it has answered since. */
typedef struct {
    int64_t checked_ms, failed_ms;
    uint32_t gateway_index, generation;
    bool is_due;
} maskvote_contact;

typedef struct {
    const maskvote_board *board;
    maskvote_config config;
    maskvote_storage storage;
    maskvote_models models;
    maskvote_clip_store clips;
    maskvote_journal journal;
    maskvote_reporter reporter;
    maskvote_report sent_report; /* in the last fetch's request */
    maskvote_wake_timing timing;
    maskvote_budget budget;
    uint32_t acknowledged_round;
    maskvote_contact contacts[MASKVOTE_MAX_GATEWAY_COUNT];
    maskvote_session sessions[MASKVOTE_MAX_GATEWAY_COUNT];
    maskvote_listener listener;
    maskvote_workspace workspace;
} maskvote_sensor;

#endif
