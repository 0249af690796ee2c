/* The large buffers. Scoring, voting and the radio never overlap, so each overwrites the others' memory. */
#ifndef MASKVOTE_WORKSPACE_H
#define MASKVOTE_WORKSPACE_H

#include "broadcast.h"
#include "client.h"
#include "scoring.h"
#include "updates.h"
#include "voting.h"

typedef union {
    struct {
        maskvote_client client;
        maskvote_download download, query_download; /* A query leaves the fetch's download as it is. */
        maskvote_update_workspace update;
        uint8_t report[MASKVOTE_MAX_DATAGRAM_BYTES];
    } radio;
    maskvote_broadcast_workspace broadcast;
    maskvote_scoring_workspace scoring;
    maskvote_voting_workspace voting;
} maskvote_workspace;

#endif
