/* A sensor's vote for one round. Firmware that only detects can omit maskvote_vote*.c.
 *
 *     static maskvote_vote vote;
 *     maskvote_begin_vote(&vote, version_levels, version_step);
 *     maskvote_add_vote_clip(&vote, features, is_leak);          for each labelled clip
 *     if (maskvote_finish_vote(&vote, shared_clips, shared_size_bytes, sensor_index) == MASKVOTE_OK)
 *         maskvote_encode_vote(vote.values, round_number, sensor_index, payload);
 */
#ifndef MASKVOTE_VOTE_H
#define MASKVOTE_VOTE_H

#include "maskvote.h"

#ifdef __cplusplus
extern "C" {
#endif

/* Each activation has an error, except the network's inputs. */
#define MASKVOTE_FIRST_ERROR (MASKVOTE_POSITION_COUNT * MASKVOTE_INPUT_COUNT)
#define MASKVOTE_ERROR_COUNT (MASKVOTE_SCRATCH_START - MASKVOTE_FIRST_ERROR)

typedef struct {
    /* One per voted weight: the gradient, which maskvote_finish_vote turns into the expected vote. */
    float values[MASKVOTE_VOTE_BIT_COUNT];
    /* The other fields are private. */
    const uint8_t *levels;
    uint32_t step, clip_count, leak_count;
    float squared_errors;
    bool has_invalid_clip;
    /* The further fields hold nothing between two calls. */
    float activations[MASKVOTE_ACTIVATION_COUNT];
    float errors[MASKVOTE_ERROR_COUNT > MASKVOTE_VIEW_SIZE ? MASKVOTE_ERROR_COUNT : MASKVOTE_VIEW_SIZE];
    bool is_odd_larger[MASKVOTE_PAIR_OUTPUT_COUNT];
#if MASKVOTE_FITTED_MATRIX_ORDER /* The model whitens each version anew. */
    float matrix[MASKVOTE_FITTED_MATRIX_ORDER * MASKVOTE_FITTED_MATRIX_ORDER];
#endif
} maskvote_vote;

/* `levels` and `step` are those of the round's version. `levels` must stay valid until the vote is finished. */
void maskvote_begin_vote(maskvote_vote *vote, const uint8_t levels[MASKVOTE_WEIGHT_COUNT], uint32_t step);

/* Add the gradient of one of the sensor's own clips. Return the logit of the variation that it trains on. */
float maskvote_add_vote_clip(maskvote_vote *vote, const float features[MASKVOTE_FEATURE_COUNT], bool is_leak);

/* `shared_clips` is that field of the enrollment file; it supplies a label that the sensor's clips lack. */
maskvote_status maskvote_finish_vote(maskvote_vote *vote, const uint8_t *shared_clips, size_t shared_size_bytes,
                                     uint32_t sensor_index);

void maskvote_encode_vote(const float expected_vote[MASKVOTE_VOTE_BIT_COUNT], uint32_t round_number,
                          uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES]);

/* The rest is private to the library. */
uint64_t maskvote_derive_key(uint64_t stream, uint32_t round_number);
/* Move the view's deviation from the offsets along the frequency axis, repeating the edge bands. */
void maskvote_shift_frequencies(const float *view, int shift, float *shifted);
float maskvote_add_soft_clip(maskvote_vote *vote, const float *features, float leak_probability);
/* Finish a vote on any number of clips, without a substitute clip. */
maskvote_status maskvote_finish_gradient(maskvote_vote *vote);
void maskvote_run_backward(maskvote_vote *vote, float logit_error, bool adds_gradient);
float maskvote_get_output_error(const maskvote_vote *vote, int layer, uint32_t output);
void maskvote_whiten_gradient(maskvote_vote *vote, int layer);

static inline void maskvote_add_multiple(float *targets, uint32_t stride, const float *values, float factor, uint32_t count)
{
    for (uint32_t index = 0; count--; index += stride)
        targets[index] += factor * *values++;
}

#ifdef __cplusplus
}
#endif
#endif
