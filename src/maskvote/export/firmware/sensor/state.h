/* All of a sensor's RAM. */
#ifndef MASKVOTE_STATE_H
#define MASKVOTE_STATE_H

#include "budget.h"
#include "clip_store.h"
#include "device_status.h"
#include "models.h"
#include "reporter.h"
#include "round_listener.h"
#include "signal_listener.h"
#include "unanswered_airtime.h"
#include "workspace.h"

#define MASKVOTE_MAX_UNLOGGED_VOTE_COUNT 8

/* What a sensor stores about one gateway. Times are those of maskvote_get_time_ms. */
typedef struct {
    int64_t checked_ms; /* of the last complete reply to a fetch */
    int64_t failed_ms;  /* 0 if it has answered since */
    uint32_t gateway_index, generation, round_trip_ms;
    bool is_due;
} maskvote_contact;

/* The datagram limit on a gateway's link, which drops larger ones. */
typedef struct {
    int64_t expiry_ms;
    uint16_t limit_bytes;
    uint8_t timeout_counts[2]; /* of fetches and of votes, each since its last success */
    bool is_lossy;
} maskvote_path;

/* What this boot knows of one gateway's last operation. */
typedef struct {
    maskvote_report sent_report;
    uint8_t error_code;
    bool is_refusal_authentic;
    bool is_consulted; /* The ledger has its usage. */
} maskvote_gateway_state;

/* See maskvote.sensor.state.VoteRecord. `status` is 0 until the stored vote is acknowledged. */
typedef struct {
    uint32_t acknowledged_round, unlogged_rounds[MASKVOTE_MAX_UNLOGGED_VOTE_COUNT + 1];
    uint8_t unlogged_count, status, pending_reply_count;
} maskvote_vote_record;

/* A copy of the stored vote. `size_bytes` is 0 if there is none. */
typedef struct {
    uint32_t round_number;
    size_t size_bytes;
    uint8_t data[MASKVOTE_MAX_UPLOAD_BYTES];
} maskvote_upload;

typedef struct {
    const maskvote_board *board;
    maskvote_vote_record votes;
    struct {
        maskvote_contact contacts[MASKVOTE_MAX_GATEWAY_COUNT];
        bool is_base_refused; /* A delta against the held version has failed. */
    } link;
    maskvote_path paths[MASKVOTE_MAX_GATEWAY_COUNT];
    maskvote_gateway_state gateways[MASKVOTE_MAX_GATEWAY_COUNT];
    int64_t header_counter_ms; /* at which a gateway sent the header of the last fetch reply */
    int64_t fetch_ms;          /* at which the last fetch began, as maskvote_get_time_ms counts */
    bool is_over_budget;       /* The last wake was. */
    bool awaits_first_wake;    /* No report advances it, since it waits only for the budget. */
    maskvote_wake_timing timing;
    maskvote_listener listener;
    maskvote_signal_listener signal;
    maskvote_round_plan round;
    maskvote_models models;
    maskvote_config config;
    maskvote_reporter reporter;
    maskvote_session sessions[MASKVOTE_MAX_GATEWAY_COUNT];
    maskvote_budget budget;
    maskvote_unanswered_airtime unanswered;
    maskvote_device_status device;
    maskvote_storage storage;
    maskvote_clip_store clips;
    maskvote_journal journal;
    maskvote_upload upload;
    maskvote_workspace workspace;
} maskvote_sensor;

#endif
