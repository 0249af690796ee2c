/* The expected vote of consecutive layers. It is private to the library; maskvote_vote.h has the interface. */
#ifndef MASKVOTE_VOTE_GRADIENT_H
#define MASKVOTE_VOTE_GRADIENT_H

#include "maskvote.h"

/* Each activation has an error, except the network's inputs. */
#define MASKVOTE_FIRST_ERROR (MASKVOTE_POSITION_COUNT * MASKVOTE_INPUT_COUNT)
#define MASKVOTE_ERROR_COUNT (MASKVOTE_SCRATCH_START - MASKVOTE_FIRST_ERROR)

/* It holds nothing between two calls. */
typedef union {
    struct {
        float activations[MASKVOTE_ACTIVATION_COUNT];
        float errors[MASKVOTE_ERROR_COUNT > MASKVOTE_VIEW_SIZE ? MASKVOTE_ERROR_COUNT : MASKVOTE_VIEW_SIZE];
        bool is_odd_larger[MASKVOTE_PAIR_OUTPUT_COUNT];
#if MASKVOTE_FITTED_MATRIX_ORDER /* The model whitens each version anew. */
        float matrix[MASKVOTE_FITTED_MATRIX_ORDER * MASKVOTE_FITTED_MATRIX_ORDER];
#endif
    } network;
#if !MASKVOTE_FITTED_MATRIX_ORDER
    struct {
        int16_t triangle[MASKVOTE_MAX_MATRIX_ORDER * (MASKVOTE_MAX_MATRIX_ORDER + 1) / 2];
        float copy[MASKVOTE_MAX_MATRIX_ORDER];
    } whitening;
#endif
} maskvote_gradient_scratch;

/* Each layer of a vote is whitened and scaled by itself. A vote can thus be computed in several passes over the same
 * clips, each for the layers from `first_layer` to before `end_layer`. */
typedef struct {
    float *values; /* one per voted weight of those layers */
    const uint8_t *levels;
    int first_layer, end_layer;
    uint32_t step, clip_count, leak_count;
    float squared_errors;
    bool has_invalid_clip;
    maskvote_gradient_scratch scratch;
} maskvote_gradient;

/* The pass covers as many layers from `first_layer` on as fit the `value_count` floats of `values`. That count must be
 * at least MASKVOTE_PASS_VALUE_COUNT. `levels` must stay valid until the gradient is finished. */
void maskvote_begin_gradient(maskvote_gradient *gradient, const uint8_t *levels, uint32_t step, int first_layer,
                             float *values, uint32_t value_count);

/* Each returns the logit of the variation that it trains on. Only a labelled clip can count in `leak_count`. */
float maskvote_add_soft_clip(maskvote_gradient *gradient, const float *features, float leak_probability);
float maskvote_add_labelled_clip(maskvote_gradient *gradient, const float *features, bool is_leak);

/* Turn `values` into the expected vote, for any number of clips. */
maskvote_status maskvote_finish_gradient(maskvote_gradient *gradient);

/* Write the bits of `payload` from `first_bit` to before `end_bit`. values[0] is the expected vote of `first_bit`.
 * The earlier bits must have been written. */
void maskvote_encode_vote_bits(const float *values, uint32_t first_bit, uint32_t end_bit, uint32_t round_number,
                               uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES]);

uint64_t maskvote_derive_key(uint64_t stream, uint32_t round_number);
/* Move the view's deviation from the offsets along the frequency axis, repeating the edge bands. */
void maskvote_shift_frequencies(const float *view, int shift, float *shifted);
void maskvote_run_backward(maskvote_gradient *gradient, float logit_error, bool adds_gradient);
float maskvote_get_output_error(const maskvote_gradient *gradient, int layer, uint32_t output);
void maskvote_whiten_gradient(maskvote_gradient *gradient, int layer);

static inline float *maskvote_get_layer_values(const maskvote_gradient *gradient, int layer)
{
    return gradient->values + (maskvote_vote_starts[layer] - maskvote_vote_starts[gradient->first_layer]);
}

static inline void maskvote_add_multiple(float *targets, uint32_t stride, const float *values, float factor,
                                         uint32_t count)
{
    for (uint32_t index = 0; count--; index += stride)
        targets[index] += factor * *values++;
}

#endif
