/* Shared by the library's files; not part of its interface. */
#ifndef MASKVOTE_INTERNAL_H
#define MASKVOTE_INTERNAL_H

#include <math.h>
#include <string.h>

#include "maskvote.h"

#define MASKVOTE_PI 3.141592653589793f
#define MASKVOTE_HIDDEN_LAYER (MASKVOTE_LAYER_COUNT - 2)
#define MASKVOTE_IS_WEIGHT_POSITIVE(index) (maskvote_positive_weights[(index) / 8] >> (index) % 8 & 1)

static inline float get_maximum(float first, float second)
{
    return first > second ? first : second;
}

static inline float clamp_value(float value, float lowest, float highest)
{
    return value > highest ? highest : get_maximum(value, lowest);
}

/* The logistic function. With tanhf, the library would need another 0.8 kB. */
static inline float compute_probability(float logit)
{
    return 1.0f / (1.0f + expf(-logit));
}

static inline float compute_mean(const float *values, uint32_t count)
{
    /* Kahan summation: an offset or a pop makes the sum so large that it would round the signal away. */
    float sum = 0.0f, error = 0.0f;
    for (uint32_t index = 0; index < count; index++) {
        const float term = values[index] - error, next_sum = sum + term;
        error = (next_sum - sum) - term;
        sum = next_sum;
    }
    return sum / (float)count;
}

/* maskvote_fft.c. A `length` divides MASKVOTE_BLOCK_FRAME_COUNT * frame_length, and is a multiple of 2. */
void maskvote_build_roots(maskvote_clip *clip);
/* `angle` is from 0 to pi / 2. */
float maskvote_compute_sine(float angle);
/* Return cos(2 pi index / frame_length). */
float maskvote_get_cosine(const maskvote_clip *clip, uint32_t index);
/* Replace real `values` by their spectrum, and back. Bins 0 and length / 2 are real, and share the first pair. */
void maskvote_transform(const maskvote_clip *clip, float *values, uint32_t length);
void maskvote_invert_transform(const maskvote_clip *clip, float *values, uint32_t length);
float maskvote_get_power(const float *spectrum, uint32_t length, uint32_t bin);
void maskvote_scale_bin(float *spectrum, uint32_t length, uint32_t bin, float gain);

/* maskvote_statistics.c. Each frame is added to clip->view.statistics. */
void maskvote_add_long_frame(maskvote_clip *clip, const float *samples, bool is_steady);
void maskvote_add_short_frame(maskvote_clip *clip, const float *samples);
float maskvote_get_feature(const maskvote_statistics *statistics, int index);

/* maskvote_filters.c. Each filters the first `count` of clip->buffer.samples, and returns the new count. */
uint32_t maskvote_repair_block(maskvote_clip *clip, uint32_t count, float *background_amplitude);
uint32_t maskvote_limit_transients(maskvote_clip *clip, uint32_t count);
uint32_t maskvote_limit_tones(maskvote_clip *clip, uint32_t count);

/* maskvote_network.c */
float maskvote_compute_dot_product(const float *first, const float *second, uint32_t count);
/* Subtract the offsets from one view, and extrapolate the used bands above the clip's Nyquist frequency.
 * `centered` may be `view`. */
void maskvote_center_view(const float *view, float *centered);
/* Write the masked weights of one output of `layer`; the last MASKVOTE_BIAS_ROW_COUNT multiply a constant 1. */
void maskvote_generate_column(const uint8_t *levels, int layer, uint32_t column, float *weights);
/* Return the output of a unit of `layer` whose input is not positive. */
float maskvote_get_inactive_output(int layer);
/* Return the logit of one view. If not NULL, `is_odd_larger` [pair][channel] records the pairs' maxima. */
float maskvote_run_forward(const uint8_t *levels, const float *view, float *activations, bool *is_odd_larger);
float maskvote_score_views(const uint8_t *levels, const float *features, float *activations);

/* maskvote_assessment.c. `workspace` has MASKVOTE_ACTIVATION_COUNT floats. */
int maskvote_find_recording_causes(const maskvote_clip *clip);
maskvote_result maskvote_assess_features(const float *features, int recording_causes, const maskvote_release *release,
                                         float *workspace);

/* maskvote_decoder.c. Return the first weight from `index` on in a layer where `vote_starts` rises, or in any layer
 * if that is NULL. Return MASKVOTE_WEIGHT_COUNT if there is none. */
uint32_t maskvote_find_coded_weight(uint32_t index, const uint32_t *vote_starts);

#endif
