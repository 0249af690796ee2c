/* The masked network; the reference is maskvote.model.network. A frozen weight is stored as its sign.
 *
 * The activations of each layer are [position][channel], between two rows of zeros. The inputs of a convolution
 * at one position are therefore contiguous. */
#include "maskvote_internal.h"

uint64_t maskvote_generate_word(uint64_t key, uint64_t counter)
{
    uint64_t word = key + (counter + 1) * UINT64_C(0x9E3779B97F4A7C15);
    word = (word ^ (word >> 30)) * UINT64_C(0xBF58476D1CE4E5B9);
    word = (word ^ (word >> 27)) * UINT64_C(0x94D049BB133111EB);
    return word ^ (word >> 31);
}

float maskvote_compute_dot_product(const float *first, const float *second, uint32_t count)
{
    float sum = 0.0f;
    for (; count >= 4; count -= 4, first += 4, second += 4)
        sum = sum + first[0] * second[0] + first[1] * second[1] + first[2] * second[2] + first[3] * second[3];
    while (count--)
        sum += *first++ * *second++;
    return sum;
}

void maskvote_center_view(const float *view, float *centered)
{
    int covered_count = 0;
    for (int feature = 0; feature < MASKVOTE_VIEW_SIZE; feature++) {
        covered_count += feature < MASKVOTE_FINE_BAND_COUNT && view[feature] > MASKVOTE_COVERED_LEVEL;
        centered[feature] = view[feature] - maskvote_feature_offsets[feature];
    }
    if (covered_count >= MASKVOTE_USED_BAND_COUNT)
        return;
    int start = covered_count - MASKVOTE_ROLLOFF_BAND_COUNT;
    if (start < MASKVOTE_EXTRAPOLATION_BAND_COUNT)
        start = MASKVOTE_EXTRAPOLATION_BAND_COUNT;
    start -= start % MASKVOTE_BANDS_PER_COARSE_BAND;
    const float level =
        compute_mean(centered + start - MASKVOTE_EXTRAPOLATION_BAND_COUNT, MASKVOTE_EXTRAPOLATION_BAND_COUNT);
    for (int band = start; band < MASKVOTE_USED_BAND_COUNT; band++) {
        centered[band] = level;
        for (int feature = MASKVOTE_FINE_BAND_COUNT + band / MASKVOTE_BANDS_PER_COARSE_BAND;
             feature < MASKVOTE_VIEW_SIZE; feature += MASKVOTE_COARSE_BAND_COUNT)
            centered[feature] = 0.0f;
    }
}

/* Write the network's MASKVOTE_INPUT_COUNT inputs at each position; see maskvote.model.scaling. */
static void scale_patches(const float *centered, float *inputs)
{
    const float mean_level = compute_mean(centered, MASKVOTE_USED_BAND_COUNT);
    for (uint32_t position = 0; position < MASKVOTE_POSITION_COUNT; position++) {
        float patch[MASKVOTE_PATCH_SIZE], *next = patch;
        for (int index = 0; index < MASKVOTE_PATCH_FEATURE_COUNT; index++) {
            const int feature = maskvote_patch_features[position * MASKVOTE_PATCH_FEATURE_COUNT + index];
            *next++ = centered[feature] - (feature < MASKVOTE_USED_BAND_COUNT ? mean_level : 0.0f);
        }
        *next++ = mean_level;
        for (int index = 0; index < MASKVOTE_POSITION_CODE_COUNT; index++)
            *next++ = maskvote_position_codes[position * MASKVOTE_POSITION_CODE_COUNT + index];
        for (int input = 0; input < MASKVOTE_INPUT_COUNT; input++) {
            const float *projection = maskvote_patch_projection + input * MASKVOTE_PATCH_SIZE;
            const float value = maskvote_compute_dot_product(patch, projection, MASKVOTE_PATCH_SIZE);
            *inputs++ = clamp_value(value, -MASKVOTE_INPUT_LIMIT, MASKVOTE_INPUT_LIMIT);
        }
    }
}

void maskvote_generate_column(const uint8_t *levels, int layer, uint32_t column, float *weights)
{
    const float unit = maskvote_layer_magnitudes[layer] / MASKVOTE_LEVELS_PER_WEIGHT;
    const uint32_t row_count = maskvote_layer_rows[layer], column_count = maskvote_layer_columns[layer];
    uint32_t index = maskvote_layer_starts[layer] + column;
    for (uint32_t row = 0; row < row_count; row++, index += column_count) {
        const int kept = levels[index] - MASKVOTE_ZERO_LEVEL;
        weights[row] = unit * (float)(MASKVOTE_IS_WEIGHT_POSITIVE(index) ? kept : -kept);
    }
}

float maskvote_get_inactive_output(int layer)
{
    return -(MASKVOTE_ACTIVATION_OFFSET + (layer == 0 ? MASKVOTE_PAIR_OFFSET : 0.0f));
}

/* Add the products of two input rows with two columns to sums[2 * column + row]; each load serves two products. */
static void multiply_block(const float *row, uint32_t row_step, const float *column, uint32_t count, float *sums)
{
    const float *end = row + count, *next_row = row + row_step;
    const float *next_column = column + count + MASKVOTE_BIAS_ROW_COUNT;
    float first = sums[0], second = sums[1], third = sums[2], fourth = sums[3];
    do {
        const float input = *row++, next_input = *next_row++, weight = *column++, next_weight = *next_column++;
        first += input * weight, second += next_input * weight;
        third += input * next_weight, fourth += next_input * next_weight;
    } while (row < end);
    sums[0] = first, sums[1] = second, sums[2] = third, sums[3] = fourth;
}

/* Columns go in pairs, and so do positions; an odd last one is paired with itself. The patch layer keeps the larger
 * output of each pair of positions. The last layer has no activation function. */
static void apply_layer(const uint8_t *levels, int layer, float *activations, bool *is_odd_larger)
{
    const uint32_t row_count = maskvote_layer_rows[layer], input_count = row_count - MASKVOTE_BIAS_ROW_COUNT;
    const uint32_t column_count = maskvote_layer_columns[layer], stride = maskvote_layer_strides[layer];
    const uint32_t position_count = maskvote_layer_positions[layer];
    const bool is_last = layer == MASKVOTE_LAYER_COUNT - 1;
    const float lowest = is_last ? -INFINITY : 0.0f, offset = is_last ? 0.0f : maskvote_get_inactive_output(layer);
    float *weights = activations + MASKVOTE_SCRATCH_START, *outputs = activations + maskvote_layer_outputs[layer];
    for (uint32_t column = 0; column < column_count; column += 2) {
        const uint32_t columns[2] = {column, column + (column + 1 < column_count)};
        float biases[2];
        for (int member = 0; member < 2; member++) {
            float *values = weights + member * row_count;
            maskvote_generate_column(levels, layer, columns[member], values);
            biases[member] = MASKVOTE_BIAS_ROW_COUNT * compute_mean(values + input_count, MASKVOTE_BIAS_ROW_COUNT);
        }
        for (uint32_t position = 0; position < position_count; position += layer == 0 ? 1 : 2) {
            const bool has_next = layer > 0 && position + 1 < position_count;
            const float *inputs = activations + maskvote_layer_inputs[layer] + position * stride;
            float sums[4] = {biases[0], biases[0], biases[1], biases[1]};
            multiply_block(inputs, layer == 0 ? input_count : has_next * stride, weights, input_count, sums);
            for (int member = 0; member < 2; member++) {
                const uint32_t output = position * column_count + columns[member];
                const bool is_odd_kept = layer == 0 && sums[2 * member + 1] > sums[2 * member];
                outputs[output] = get_maximum(sums[2 * member + is_odd_kept], lowest) + offset;
                if (has_next)
                    outputs[output + column_count] = get_maximum(sums[2 * member + 1], lowest) + offset;
                else if (layer == 0 && is_odd_larger)
                    is_odd_larger[output] = is_odd_kept;
            }
        }
    }
}

static void pool_positions(float *activations)
{
    const uint32_t channel_count = maskvote_layer_columns[MASKVOTE_HIDDEN_LAYER - 1];
    const float *values = activations + maskvote_layer_outputs[MASKVOTE_HIDDEN_LAYER - 1];
    for (uint32_t channel = 0; channel < channel_count; channel++) {
        float highest = values[channel];
        for (uint32_t position = 1; position < maskvote_layer_positions[MASKVOTE_HIDDEN_LAYER - 1]; position++)
            highest = get_maximum(highest, values[position * channel_count + channel]);
        activations[maskvote_layer_inputs[MASKVOTE_HIDDEN_LAYER] + channel] = highest - MASKVOTE_POOL_OFFSET;
    }
}

float maskvote_run_forward(const uint8_t *levels, const float *view, float *activations, bool *is_odd_larger)
{
    for (uint32_t index = maskvote_layer_inputs[1]; index < MASKVOTE_SCRATCH_START; index++)
        activations[index] = 0.0f;
    maskvote_center_view(view, activations + MASKVOTE_SCRATCH_START);
    scale_patches(activations + MASKVOTE_SCRATCH_START, activations);
    for (int layer = 0; layer < MASKVOTE_LAYER_COUNT; layer++) {
        if (layer == MASKVOTE_HIDDEN_LAYER)
            pool_positions(activations);
        apply_layer(levels, layer, activations, is_odd_larger);
    }
    return activations[maskvote_layer_outputs[MASKVOTE_LAYER_COUNT - 1]];
}

float maskvote_score_views(const uint8_t *levels, const float *features, float *activations)
{
    float score = maskvote_run_forward(levels, features, activations, NULL);
    for (int start = MASKVOTE_VIEW_SIZE; start < MASKVOTE_FEATURE_COUNT; start += MASKVOTE_VIEW_SIZE)
        score = get_maximum(score, maskvote_run_forward(levels, features + start, activations, NULL));
    return score;
}

float maskvote_compute_score(const float features[MASKVOTE_FEATURE_COUNT],
                             const uint8_t levels[MASKVOTE_WEIGHT_COUNT])
{
    float activations[MASKVOTE_ACTIVATION_COUNT];
    return maskvote_score_views(levels, features, activations);
}
