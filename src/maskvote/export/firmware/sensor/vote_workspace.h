/* The memory of a vote. Only one model and one finished clip are in RAM at a time. */
#ifndef MASKVOTE_VOTE_WORKSPACE_H
#define MASKVOTE_VOTE_WORKSPACE_H

#include "clip_store.h"
#include "maskvote_vote.h"
#include "models.h"

typedef struct {
    union {
        maskvote_clip_page page;
        maskvote_any_model_record models;
    } record;
    union {
        float clip[MASKVOTE_FEATURE_COUNT];
        float activations[MASKVOTE_ACTIVATION_COUNT];
        float band_levels[MASKVOTE_USED_BAND_COUNT][MASKVOTE_REVIEW_MAX_CLIP_COUNT];
    } values;
} maskvote_vote_scratch;

typedef struct {
    uint8_t levels[MASKVOTE_WEIGHT_COUNT];
    float features[MASKVOTE_FEATURE_COUNT];
    union {
        maskvote_vote vote;
        struct {
            uint8_t vote_state[offsetof(maskvote_vote, activations)];
            maskvote_vote_scratch scratch; /* Adding a clip to the vote overwrites it. */
        } between_clips;
    } memory;
} maskvote_voting_workspace;

static inline maskvote_vote_scratch *maskvote_get_scratch(maskvote_voting_workspace *workspace)
{
    return &workspace->memory.between_clips.scratch;
}

#endif
