/* A sensor's vote in either kind of round; the reference is maskvote.sensor.votes. */
#ifndef MASKVOTE_VOTING_H
#define MASKVOTE_VOTING_H

#include "vote_workspace.h"

/* The round, the epoch, the hash prefix, the bits and the threshold statistic. */
#define MASKVOTE_MAX_UPLOAD_BYTES (12 + MASKVOTE_VOTE_SIZE_BYTES + 2)

/* A vote on fewer clips would reveal too much of each. */
bool maskvote_has_enough_clips(const maskvote_clip_store *store, bool is_review);

/* False in a labelled round, or if the gateway has withheld the round's teacher. */
bool maskvote_has_teacher(const maskvote_models *models);

/* Write the request that votes on models->version, and return its size. Return 0 if there are too few clips, or a
 * record is damaged. The caller stores the request before it is sent. */
size_t maskvote_compute_vote(maskvote_models *models, maskvote_clip_store *store, maskvote_voting_workspace *workspace,
                             uint8_t upload[MASKVOTE_MAX_UPLOAD_BYTES]);

#endif
