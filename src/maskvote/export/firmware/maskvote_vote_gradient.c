/* From features to an expected vote; the reference is maskvote.training.local_training. */
#include "maskvote_vote_gradient.h"

#include "maskvote_internal.h"

void maskvote_begin_gradient(maskvote_gradient *gradient, const uint8_t *levels, uint32_t step, int first_layer,
                             float *values, uint32_t value_count)
{
    int end_layer = first_layer;
    while (end_layer < MASKVOTE_LAYER_COUNT &&
           maskvote_vote_starts[end_layer + 1] - maskvote_vote_starts[first_layer] <= value_count)
        end_layer++;
    memset(gradient, 0, offsetof(maskvote_gradient, scratch));
    memset(values, 0, value_count * sizeof *values);
    gradient->values = values;
    gradient->levels = levels;
    gradient->step = step;
    gradient->first_layer = first_layer;
    gradient->end_layer = end_layer;
}

void maskvote_shift_frequencies(const float *view, int shift, float *shifted)
{
    if (!(view[MASKVOTE_USED_BAND_COUNT - 1] > MASKVOTE_COVERED_LEVEL)) {
        memcpy(shifted, view, MASKVOTE_VIEW_SIZE * sizeof(float));
        return;
    }
    for (int feature = 0; feature < MASKVOTE_VIEW_SIZE; feature++) {
        const bool is_level = feature < MASKVOTE_FINE_BAND_COUNT;
        const int group_size = is_level ? 1 : MASKVOTE_BANDS_PER_COARSE_BAND;
        const int group = is_level ? feature : (feature - MASKVOTE_FINE_BAND_COUNT) % MASKVOTE_COARSE_BAND_COUNT;
        const int band = group * group_size + group_size / 2 + shift;
        const int used_band = band < 0 ? 0 : band < MASKVOTE_USED_BAND_COUNT ? band : MASKVOTE_USED_BAND_COUNT - 1;
        const int source = feature - group + used_band / group_size;
        shifted[feature] = view[source] - maskvote_feature_offsets[source] + maskvote_feature_offsets[feature];
    }
}

static float *locate_error(maskvote_gradient *gradient, uint32_t activation_index)
{
    return gradient->scratch.network.errors + (activation_index - MASKVOTE_FIRST_ERROR);
}

float maskvote_get_output_error(const maskvote_gradient *gradient, int layer, uint32_t output)
{
    const uint32_t index = maskvote_layer_outputs[layer] + output;
    const bool is_active = layer == MASKVOTE_LAYER_COUNT - 1 ||
                           gradient->scratch.network.activations[index] > maskvote_get_inactive_output(layer);
    return is_active ? gradient->scratch.network.errors[index - MASKVOTE_FIRST_ERROR] : 0.0f;
}

static bool is_layer_in_pass(const maskvote_gradient *gradient, int layer)
{
    return layer < gradient->end_layer && maskvote_vote_starts[layer] < maskvote_vote_starts[layer + 1];
}

/* Add the layer's gradient if the pass has it, and pass the errors of its outputs to its inputs if those are needed. */
static void propagate_layer(maskvote_gradient *gradient, int layer, bool adds_gradient)
{
    const uint32_t input_count = maskvote_layer_rows[layer] - MASKVOTE_BIAS_ROW_COUNT;
    const uint32_t column_count = maskvote_layer_columns[layer];
    const bool is_voted = adds_gradient && is_layer_in_pass(gradient, layer);
    float *activations = gradient->scratch.network.activations, *weights = activations + MASKVOTE_SCRATCH_START;
    for (uint32_t column = 0; column < column_count; column++) {
        bool has_weights = false;
        for (uint32_t position = 0; position < maskvote_layer_positions[layer]; position++) {
            const uint32_t output = position * column_count + column;
            const float error = maskvote_get_output_error(gradient, layer, output);
            if (error == 0.0f)
                continue;
            uint32_t input = maskvote_layer_inputs[layer] + position * maskvote_layer_strides[layer];
            if (layer == 0) {
                input += gradient->scratch.network.is_odd_larger[output] * input_count;
            } else if (layer > gradient->first_layer) {
                if (!has_weights)
                    maskvote_generate_column(gradient->levels, layer, column, weights);
                has_weights = true;
                maskvote_add_multiple(locate_error(gradient, input), 1, weights, error, input_count);
            }
            if (is_voted) {
                float *values = maskvote_get_layer_values(gradient, layer) + column;
                maskvote_add_multiple(values, column_count, activations + input, error, input_count);
                for (uint32_t row = input_count; row < maskvote_layer_rows[layer]; row++)
                    values[row * column_count] += error;
            }
        }
    }
}

/* Pass each pooled channel's error to the position of its maximum. */
static void propagate_pooling(maskvote_gradient *gradient)
{
    const uint32_t channel_count = maskvote_layer_columns[MASKVOTE_HIDDEN_LAYER - 1];
    const uint32_t start = maskvote_layer_outputs[MASKVOTE_HIDDEN_LAYER - 1];
    const uint32_t end = start + channel_count * maskvote_layer_positions[MASKVOTE_HIDDEN_LAYER - 1];
    const float *activations = gradient->scratch.network.activations;
    for (uint32_t channel = 0; channel < channel_count; channel++) {
        uint32_t highest = start + channel;
        for (uint32_t index = highest; index < end; index += channel_count)
            highest = activations[index] > activations[highest] ? index : highest;
        *locate_error(gradient, highest) =
            *locate_error(gradient, maskvote_layer_inputs[MASKVOTE_HIDDEN_LAYER] + channel);
    }
}

void maskvote_run_backward(maskvote_gradient *gradient, float logit_error, bool adds_gradient)
{
    for (uint32_t index = 0; index < MASKVOTE_ERROR_COUNT; index++)
        gradient->scratch.network.errors[index] = 0.0f;
    *locate_error(gradient, maskvote_layer_outputs[MASKVOTE_LAYER_COUNT - 1]) = logit_error;
    for (int layer = MASKVOTE_LAYER_COUNT - 1; layer >= gradient->first_layer; layer--) {
        propagate_layer(gradient, layer, adds_gradient);
        if (layer == MASKVOTE_HIDDEN_LAYER)
            propagate_pooling(gradient);
    }
}

static float run_view(maskvote_gradient *gradient, const float *view, int shift)
{
    float *shifted = gradient->scratch.network.errors; /* unused until the backward pass */
    maskvote_shift_frequencies(view, shift, shifted);
    return maskvote_run_forward(gradient->levels, shifted, gradient->scratch.network.activations,
                                gradient->scratch.network.is_odd_larger);
}

float maskvote_add_soft_clip(maskvote_gradient *gradient, const float *features, float leak_probability)
{
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++)
        gradient->has_invalid_clip |= !isfinite(features[feature]);
    const int shift =
        (int)((gradient->clip_count + gradient->step) % (2 * MASKVOTE_MAX_SHIFT + 1)) - MASKVOTE_MAX_SHIFT;
    float logit = -INFINITY;
    int highest_view = 0;
    for (int view = MASKVOTE_VIEW_COUNT - 1; view >= 0; view--) {
        const float view_logit = run_view(gradient, features + view * MASKVOTE_VIEW_SIZE, shift);
        if (view_logit >= logit) {
            logit = view_logit;
            highest_view = view;
        }
    }
    if (highest_view != 0) /* Only the last view's activations are kept, to save RAM. */
        run_view(gradient, features + highest_view * MASKVOTE_VIEW_SIZE, shift);

    const float error = compute_probability(logit) - leak_probability;
    maskvote_run_backward(gradient, error, true);
    gradient->squared_errors += error * error;
    gradient->clip_count++;
    return logit;
}

float maskvote_add_labelled_clip(maskvote_gradient *gradient, const float *features, bool is_leak)
{
    gradient->leak_count += is_leak;
    return maskvote_add_soft_clip(gradient, features, is_leak);
}

/* Turn one layer's gradient into its expected vote. */
static void finish_layer(maskvote_gradient *gradient, int layer, float vote_rms)
{
    const uint32_t size = maskvote_layer_rows[layer] * maskvote_layer_columns[layer];
    float *values = maskvote_get_layer_values(gradient, layer);
    maskvote_whiten_gradient(gradient, layer);
    const float gain = vote_rms / (sqrtf(maskvote_compute_dot_product(values, values, size) / (float)size) + 1e-12f);
    for (uint32_t index = 0; index < size; index++) {
        const float descent_gain = MASKVOTE_IS_WEIGHT_POSITIVE(maskvote_layer_starts[layer] + index) ? -gain : gain;
        values[index] = clamp_value(descent_gain * values[index], -1.0f, 1.0f);
    }
}

maskvote_status maskvote_finish_gradient(maskvote_gradient *gradient)
{
    if (gradient->has_invalid_clip)
        return MASKVOTE_INVALID_CLIPS;
    const float strength = sqrtf(gradient->squared_errors / (float)gradient->clip_count) / MASKVOTE_FULL_VOTE_ERROR;
    for (int layer = gradient->first_layer; layer < gradient->end_layer; layer++) {
        if (is_layer_in_pass(gradient, layer))
            finish_layer(gradient, layer, MASKVOTE_VOTE_RMS * clamp_value(strength, 0.0f, 1.0f));
    }
    return MASKVOTE_OK;
}
