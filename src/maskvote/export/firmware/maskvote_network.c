/* The masked network; the reference is maskvote.model.network. Weights are generated, never stored. */
#include "maskvote.h"

typedef float activation_row[MASKVOTE_MAX_CHANNEL_COUNT];

uint64_t maskvote_generate_word(uint64_t key, uint64_t counter)
{
    uint64_t word = key + (counter + 1) * UINT64_C(0x9E3779B97F4A7C15);
    word = (word ^ (word >> 30)) * UINT64_C(0xBF58476D1CE4E5B9);
    word = (word ^ (word >> 27)) * UINT64_C(0x94D049BB133111EB);
    return word ^ (word >> 31);
}

static float get_maximum(float first, float second)
{
    return first > second ? first : second;
}

static float compute_mean(const float *values, int count)
{
    float sum = 0.0f;
    for (int index = 0; index < count; index++)
        sum += values[index];
    return sum / (float)count;
}

/* Subtract the offsets, and extrapolate the used bands that lie above the clip's Nyquist frequency. */
static void center_features(const float *features, float *centered)
{
    const int group_size = MASKVOTE_FINE_BAND_COUNT / MASKVOTE_COARSE_BAND_COUNT;
    int covered_count = 0;
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++) {
        centered[feature] = features[feature] - maskvote_feature_offsets[feature];
        covered_count += feature < MASKVOTE_FINE_BAND_COUNT && features[feature] > MASKVOTE_COVERED_LEVEL;
    }
    if (covered_count >= MASKVOTE_USED_BAND_COUNT)
        return;
    int start = covered_count - MASKVOTE_ROLLOFF_BAND_COUNT;
    if (start < MASKVOTE_EXTRAPOLATION_BAND_COUNT)
        start = MASKVOTE_EXTRAPOLATION_BAND_COUNT;
    start -= start % group_size;
    const float level =
        compute_mean(centered + start - MASKVOTE_EXTRAPOLATION_BAND_COUNT, MASKVOTE_EXTRAPOLATION_BAND_COUNT);
    for (int band = start; band < MASKVOTE_USED_BAND_COUNT; band++) {
        centered[band] = level;
        for (int feature = MASKVOTE_FINE_BAND_COUNT + band / group_size; feature < MASKVOTE_FEATURE_COUNT;
             feature += MASKVOTE_COARSE_BAND_COUNT)
            centered[feature] = 0.0f;
    }
}

/* Write the network's MASKVOTE_INPUT_COUNT inputs at one position; see maskvote.model.scaling. */
static void scale_patch(const float *centered, float mean_level, uint32_t position, float *inputs)
{
    float patch[MASKVOTE_PATCH_SIZE], *next = patch;
    for (int index = 0; index < MASKVOTE_PATCH_FEATURE_COUNT; index++) {
        const int feature = maskvote_patch_features[position * MASKVOTE_PATCH_FEATURE_COUNT + index];
        *next++ = centered[feature] - (feature < MASKVOTE_USED_BAND_COUNT ? mean_level : 0.0f);
    }
    *next++ = mean_level;
    for (int index = 0; index < MASKVOTE_POSITION_CODE_COUNT; index++)
        *next++ = maskvote_position_codes[position * MASKVOTE_POSITION_CODE_COUNT + index];
    for (int input = 0; input < MASKVOTE_INPUT_COUNT; input++) {
        float sum = 0.0f;
        for (int index = 0; index < MASKVOTE_PATCH_SIZE; index++)
            sum += patch[index] * maskvote_patch_projection[index * MASKVOTE_INPUT_COUNT + input];
        inputs[input] = sum > MASKVOTE_INPUT_LIMIT ? MASKVOTE_INPUT_LIMIT : get_maximum(sum, -MASKVOTE_INPUT_LIMIT);
    }
}

/* Multiply one row of inputs by a layer's masked weights; all layers but the last apply the activation. */
static void apply_layer(const uint8_t *levels, int layer, const float *inputs, float *outputs)
{
    const uint64_t key = maskvote_generate_word(MASKVOTE_SEED, MASKVOTE_WEIGHT_STREAM);
    const uint32_t row_count = maskvote_layer_rows[layer], column_count = maskvote_layer_columns[layer];
    for (uint32_t column = 0; column < column_count; column++) {
        float sum = 0.0f;
        for (uint32_t row = 0; row < row_count; row++) {
            const uint32_t index = maskvote_layer_starts[layer] + row * column_count + column;
            const float input = row + MASKVOTE_BIAS_ROW_COUNT < row_count ? inputs[row] : 1.0f;
            const int kept = levels[index] - MASKVOTE_ZERO_LEVEL;
            if (kept)
                sum += (float)kept * (maskvote_generate_word(key, index) >> 63 ? input : -input);
        }
        sum *= maskvote_layer_magnitudes[layer] / MASKVOTE_LEVELS_PER_WEIGHT;
        outputs[column] =
            layer == MASKVOTE_LAYER_COUNT - 1 ? sum : get_maximum(sum, 0.0f) - MASKVOTE_ACTIVATION_OFFSET;
    }
}

/* Write the patch layer's output for each pair of positions to `values`. */
static void apply_patch_layer(const uint8_t *levels, const float *features, activation_row *values)
{
    float centered[MASKVOTE_FEATURE_COUNT];
    center_features(features, centered);
    const float mean_level = compute_mean(centered, MASKVOTE_USED_BAND_COUNT);
    for (uint32_t pair = 0; pair < MASKVOTE_POSITION_COUNT / 2; pair++) {
        float inputs[MASKVOTE_INPUT_COUNT];
        activation_row outputs[2];
        for (uint32_t member = 0; member < 2; member++) {
            scale_patch(centered, mean_level, 2 * pair + member, inputs);
            apply_layer(levels, 0, inputs, outputs[member]);
        }
        for (uint32_t channel = 0; channel < maskvote_layer_columns[0]; channel++)
            values[pair][channel] = get_maximum(outputs[0][channel], outputs[1][channel]) - MASKVOTE_PAIR_OFFSET;
    }
}

/* Convolve with stride 2 and return the new position count. In place: no later output reads position q. */
static uint32_t apply_convolution(const uint8_t *levels, int layer, activation_row *values, uint32_t count)
{
    const uint32_t channel_count = maskvote_layer_columns[layer - 1];
    for (uint32_t center = 0; center < count; center += 2) {
        float inputs[MASKVOTE_KERNEL_SIZE * MASKVOTE_MAX_CHANNEL_COUNT], *next = inputs;
        for (uint32_t tap = 0; tap < MASKVOTE_KERNEL_SIZE; tap++) {
            const uint32_t position = center + tap - 1; /* -1 wraps to a value above `count` */
            for (uint32_t channel = 0; channel < channel_count; channel++)
                *next++ = position < count ? values[position][channel] : 0.0f;
        }
        apply_layer(levels, layer, inputs, values[center / 2]);
    }
    return (count + 1) / 2;
}

float maskvote_compute_score(const float features[MASKVOTE_FEATURE_COUNT],
                             const uint8_t levels[MASKVOTE_WEIGHT_COUNT])
{
    const int hidden_layer = MASKVOTE_LAYER_COUNT - 2;
    activation_row values[MASKVOTE_POSITION_COUNT / 2], hidden, output = {0.0f};
    uint32_t position_count = MASKVOTE_POSITION_COUNT / 2;
    apply_patch_layer(levels, features, values);
    for (int layer = 1; layer < hidden_layer; layer++)
        position_count = apply_convolution(levels, layer, values, position_count);
    for (uint32_t channel = 0; channel < maskvote_layer_columns[hidden_layer - 1]; channel++) {
        for (uint32_t position = 1; position < position_count; position++)
            values[0][channel] = get_maximum(values[0][channel], values[position][channel]);
        values[0][channel] -= MASKVOTE_POOL_OFFSET;
    }
    apply_layer(levels, hidden_layer, values[0], hidden);
    apply_layer(levels, hidden_layer + 1, hidden, output);
    return output[0];
}
