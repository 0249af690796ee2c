/* From labelled features to a vote; the references are in maskvote.training. */
#include "maskvote_vote.h"

#include "maskvote_internal.h"

#define CLIPS_HEADER_SIZE_BYTES 12
#define CLIP_SIZE_BYTES (4 * MASKVOTE_FEATURE_COUNT)

#if MASKVOTE_SHARED_CLIPS_PER_CLASS != 1
#error "add_substitute_clip selects one clip"
#endif

void maskvote_begin_vote(maskvote_vote *vote, const uint8_t levels[MASKVOTE_WEIGHT_COUNT], uint32_t step)
{
    memset(vote, 0, sizeof *vote);
    vote->levels = levels;
    vote->step = step;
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

static float *locate_error(maskvote_vote *vote, uint32_t activation_index)
{
    return vote->errors + (activation_index - MASKVOTE_FIRST_ERROR);
}

float maskvote_get_output_error(const maskvote_vote *vote, int layer, uint32_t output)
{
    const uint32_t index = maskvote_layer_outputs[layer] + output;
    const bool is_active = layer == MASKVOTE_LAYER_COUNT - 1 || vote->activations[index] > maskvote_get_inactive_output(layer);
    return is_active ? vote->errors[index - MASKVOTE_FIRST_ERROR] : 0.0f;
}

/* Add the layer's gradient to the vote if it is voted, and pass the errors of its outputs to its inputs. */
static void propagate_layer(maskvote_vote *vote, int layer, bool adds_gradient)
{
    const uint32_t input_count = maskvote_layer_rows[layer] - MASKVOTE_BIAS_ROW_COUNT;
    const uint32_t column_count = maskvote_layer_columns[layer];
    const bool is_voted = adds_gradient && maskvote_vote_starts[layer] < maskvote_vote_starts[layer + 1];
    float *weights = vote->activations + MASKVOTE_SCRATCH_START;
    for (uint32_t column = 0; column < column_count; column++) {
        bool has_weights = false;
        for (uint32_t position = 0; position < maskvote_layer_positions[layer]; position++) {
            const uint32_t output = position * column_count + column;
            const float error = maskvote_get_output_error(vote, layer, output);
            if (error == 0.0f)
                continue;
            uint32_t input = maskvote_layer_inputs[layer] + position * maskvote_layer_strides[layer];
            if (layer == 0) {
                input += vote->is_odd_larger[output] * input_count;
            } else {
                if (!has_weights)
                    maskvote_generate_column(vote->levels, layer, column, weights);
                has_weights = true;
                maskvote_add_multiple(locate_error(vote, input), 1, weights, error, input_count);
            }
            if (is_voted) {
                float *gradient = vote->values + maskvote_vote_starts[layer] + column;
                maskvote_add_multiple(gradient, column_count, vote->activations + input, error, input_count);
                for (uint32_t row = input_count; row < maskvote_layer_rows[layer]; row++)
                    gradient[row * column_count] += error;
            }
        }
    }
}

/* Pass each pooled channel's error to the position of its maximum. */
static void propagate_pooling(maskvote_vote *vote)
{
    const uint32_t channel_count = maskvote_layer_columns[MASKVOTE_HIDDEN_LAYER - 1];
    const uint32_t start = maskvote_layer_outputs[MASKVOTE_HIDDEN_LAYER - 1];
    const uint32_t end = start + channel_count * maskvote_layer_positions[MASKVOTE_HIDDEN_LAYER - 1];
    for (uint32_t channel = 0; channel < channel_count; channel++) {
        uint32_t highest = start + channel;
        for (uint32_t index = highest; index < end; index += channel_count)
            highest = vote->activations[index] > vote->activations[highest] ? index : highest;
        *locate_error(vote, highest) = *locate_error(vote, maskvote_layer_inputs[MASKVOTE_HIDDEN_LAYER] + channel);
    }
}

void maskvote_run_backward(maskvote_vote *vote, float logit_error, bool adds_gradient)
{
    for (uint32_t index = 0; index < MASKVOTE_ERROR_COUNT; index++)
        vote->errors[index] = 0.0f;
    *locate_error(vote, maskvote_layer_outputs[MASKVOTE_LAYER_COUNT - 1]) = logit_error;
    for (int layer = MASKVOTE_LAYER_COUNT - 1; layer >= 0; layer--) {
        propagate_layer(vote, layer, adds_gradient);
        if (layer == MASKVOTE_HIDDEN_LAYER)
            propagate_pooling(vote);
    }
}

static float run_view(maskvote_vote *vote, const float *view, int shift)
{
    float *shifted = vote->errors; /* unused until the backward pass */
    maskvote_shift_frequencies(view, shift, shifted);
    return maskvote_run_forward(vote->levels, shifted, vote->activations, vote->is_odd_larger);
}

float maskvote_add_soft_clip(maskvote_vote *vote, const float *features, float leak_probability)
{
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++)
        vote->has_invalid_clip |= !isfinite(features[feature]);
    const int shift = (int)((vote->clip_count + vote->step) % (2 * MASKVOTE_MAX_SHIFT + 1)) - MASKVOTE_MAX_SHIFT;
    float logit = -INFINITY;
    int highest_view = 0;
    for (int view = MASKVOTE_VIEW_COUNT - 1; view >= 0; view--) {
        const float view_logit = run_view(vote, features + view * MASKVOTE_VIEW_SIZE, shift);
        if (view_logit >= logit) {
            logit = view_logit;
            highest_view = view;
        }
    }
    if (highest_view != 0) /* Only the last view's activations are kept, to save RAM. */
        run_view(vote, features + highest_view * MASKVOTE_VIEW_SIZE, shift);

    const float error = 0.5f * tanhf(0.5f * logit) + (0.5f - leak_probability);
    maskvote_run_backward(vote, error, true);
    vote->squared_errors += error * error;
    vote->clip_count++;
    return logit;
}

float maskvote_add_vote_clip(maskvote_vote *vote, const float features[MASKVOTE_FEATURE_COUNT], bool is_leak)
{
    vote->leak_count += is_leak;
    return maskvote_add_soft_clip(vote, features, is_leak);
}

static uint32_t read_little_endian(const uint8_t *bytes)
{
    return bytes[0] | (uint32_t)bytes[1] << 8 | (uint32_t)bytes[2] << 16 | (uint32_t)bytes[3] << 24;
}

/* Add shared clip number sensor_index % count among those with the label `is_leak`, if there are any. */
static void add_substitute_clip(maskvote_vote *vote, const uint8_t *clips, uint32_t sensor_index, bool is_leak)
{
    const uint32_t clip_count = read_little_endian(clips + 8);
    const uint8_t *labels = clips + CLIPS_HEADER_SIZE_BYTES + clip_count * CLIP_SIZE_BYTES;
    uint32_t match_count = 0, row = 0;
    for (uint32_t index = 0; index < clip_count; index++)
        match_count += (labels[index] & 1) == is_leak;
    if (!match_count)
        return;
    for (uint32_t skipped_count = sensor_index % match_count; (labels[row] & 1) != is_leak || skipped_count--;)
        row++;
    float features[MASKVOTE_FEATURE_COUNT];
    for (uint32_t feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++) {
        const uint32_t bits = read_little_endian(clips + CLIPS_HEADER_SIZE_BYTES + row * CLIP_SIZE_BYTES + 4 * feature);
        memcpy(features + feature, &bits, sizeof bits);
    }
    maskvote_add_vote_clip(vote, features, is_leak);
}

static bool are_clips_valid(const uint8_t *clips, size_t size_bytes)
{
    return size_bytes >= CLIPS_HEADER_SIZE_BYTES && memcmp(clips, "MVCL", 4) == 0 &&
           read_little_endian(clips + 4) == ((uint32_t)MASKVOTE_VIEW_SIZE << 16 | MASKVOTE_FEATURE_VERSION) &&
           size_bytes - CLIPS_HEADER_SIZE_BYTES == (uint64_t)read_little_endian(clips + 8) * (CLIP_SIZE_BYTES + 1);
}

/* Turn one layer's gradient into its expected vote. */
static void finish_layer(maskvote_vote *vote, int layer, float vote_rms)
{
    const uint32_t size = maskvote_layer_rows[layer] * maskvote_layer_columns[layer];
    float *values = vote->values + maskvote_vote_starts[layer];
    maskvote_whiten_gradient(vote, layer);
    const float gain = vote_rms / (sqrtf(maskvote_compute_dot_product(values, values, size) / (float)size) + 1e-12f);
    for (uint32_t index = 0; index < size; index++) {
        const float descent_gain = MASKVOTE_IS_WEIGHT_POSITIVE(maskvote_layer_starts[layer] + index) ? -gain : gain;
        values[index] = clamp_value(descent_gain * values[index], -1.0f, 1.0f);
    }
}

maskvote_status maskvote_finish_vote(maskvote_vote *vote, const uint8_t *shared_clips, size_t shared_size_bytes,
                                     uint32_t sensor_index)
{
    if (vote->clip_count < MASKVOTE_MIN_VOTE_CLIP_COUNT)
        return MASKVOTE_TOO_FEW_CLIPS;
    if (!are_clips_valid(shared_clips, shared_size_bytes))
        return MASKVOTE_INVALID_CLIPS;
    if (vote->leak_count == 0 || vote->leak_count == vote->clip_count)
        add_substitute_clip(vote, shared_clips, sensor_index, vote->leak_count == 0);
    return maskvote_finish_gradient(vote);
}

maskvote_status maskvote_finish_gradient(maskvote_vote *vote)
{
    if (vote->has_invalid_clip)
        return MASKVOTE_INVALID_CLIPS;
    const float strength = sqrtf(vote->squared_errors / (float)vote->clip_count) / MASKVOTE_FULL_VOTE_ERROR;
    for (int layer = 0; layer < MASKVOTE_LAYER_COUNT; layer++) {
        if (maskvote_vote_starts[layer] < maskvote_vote_starts[layer + 1])
            finish_layer(vote, layer, MASKVOTE_VOTE_RMS * clamp_value(strength, 0.0f, 1.0f));
    }
    return MASKVOTE_OK;
}

uint64_t maskvote_derive_key(uint64_t stream, uint32_t round_number)
{
    return maskvote_generate_word(maskvote_generate_word(MASKVOTE_SEED, stream), round_number);
}

void maskvote_encode_vote(const float expected_vote[MASKVOTE_VOTE_BIT_COUNT], uint32_t round_number,
                          uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES])
{
    const uint64_t slot = maskvote_generate_word(maskvote_derive_key(MASKVOTE_SLOT_STREAM, round_number), sensor_index);
    const uint64_t dither_key = maskvote_derive_key(MASKVOTE_DITHER_STREAM, round_number);
    const uint32_t dither_row = (uint32_t)(slot >> 32) % MASKVOTE_DITHER_ROW_COUNT;
    memset(payload, 0, MASKVOTE_VOTE_SIZE_BYTES);
    for (uint32_t bit = 0; bit < MASKVOTE_VOTE_BIT_COUNT; bit++) {
        const int dither = (int)(maskvote_generate_word(dither_key, dither_row + bit) >> 56);
        if (expected_vote[bit] * MASKVOTE_VALUE_SCALE > (float)(2 * dither + 1 - MASKVOTE_VALUE_SCALE))
            payload[bit / 8] |= (uint8_t)(0x80u >> bit % 8);
    }
}
