/* The memory of a vote. Only one model, one finished clip and the layers of one pass are in RAM at a time. */
#ifndef MASKVOTE_VOTE_WORKSPACE_H
#define MASKVOTE_VOTE_WORKSPACE_H

#include "clip_store.h"
#include "maskvote_vote_gradient.h"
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
    float values[MASKVOTE_PASS_VALUE_COUNT];
    union {
        maskvote_gradient gradient;
        struct {
            uint8_t gradient_state[offsetof(maskvote_gradient, scratch)];
            maskvote_vote_scratch scratch; /* Adding a clip to the gradient overwrites it. */
        } between_clips;
    } memory;
} maskvote_voting_workspace;

static inline maskvote_vote_scratch *maskvote_get_scratch(maskvote_voting_workspace *workspace)
{
    return &workspace->memory.between_clips.scratch;
}

#endif
