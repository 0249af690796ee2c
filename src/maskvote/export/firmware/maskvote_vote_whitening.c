/* Multiplies a layer's gradient by its two whitening matrices; the reference is maskvote.training.whitening. */
#include "maskvote_vote_gradient.h"

#include "maskvote_internal.h"

#if MASKVOTE_FITTED_MATRIX_ORDER

#define MAX_SWEEP_COUNT 12
#define MAX_COSINE 1e-6f /* of two rows that count as orthogonal */

static void add_outer_product(float *matrix, const float *values, uint32_t order)
{
    for (uint32_t row = 0; row < order; row++)
        maskvote_add_multiple(matrix + row * order, 1, values, values[row], order);
}

/* Layer 0 has two positions per output, of which only the larger one has an error. */
static void add_covariance(maskvote_gradient *gradient, int layer, bool is_input, uint32_t order)
{
    const uint32_t input_count = maskvote_layer_rows[layer] - MASKVOTE_BIAS_ROW_COUNT;
    float *activations = gradient->scratch.network.activations, *values = activations + MASKVOTE_SCRATCH_START;
    for (uint32_t position = 0; position < maskvote_layer_positions[layer]; position++) {
        const float *inputs = activations + maskvote_layer_inputs[layer] + position * maskvote_layer_strides[layer];
        for (uint32_t half = 0; half < (layer == 0 ? 2u : 1u); half++) {
            for (uint32_t index = 0; index < order; index++) {
                const uint32_t output = position * order + index;
                if (is_input)
                    values[index] = index < input_count ? inputs[half * input_count + index] : 1.0f;
                else if (layer == 0 && gradient->scratch.network.is_odd_larger[output] != (half == 1))
                    values[index] = 0.0f;
                else
                    values[index] = maskvote_get_output_error(gradient, layer, output);
            }
            add_outer_product(gradient->scratch.network.matrix, values, order);
        }
    }
}

/* Rotate two rows until they are orthogonal, and return whether they were not. */
static bool rotate_rows(float *first, float *second, uint32_t order)
{
    const float first_square = maskvote_compute_dot_product(first, first, order);
    const float second_square = maskvote_compute_dot_product(second, second, order);
    const float product = maskvote_compute_dot_product(first, second, order);
    if (!(fabsf(product) > MAX_COSINE * sqrtf(first_square * second_square)))
        return false;
    const float ratio = (second_square - first_square) / (2.0f * product);
    const float tangent = (ratio < 0.0f ? -1.0f : 1.0f) / (fabsf(ratio) + sqrtf(1.0f + ratio * ratio));
    const float cosine = 1.0f / sqrtf(1.0f + tangent * tangent);
    for (uint32_t index = 0; index < order; index++) {
        const float value = first[index];
        first[index] = cosine * (value - tangent * second[index]);
        second[index] = cosine * (second[index] + tangent * value);
    }
    return true;
}

/* Leave each eigenvector of the damped covariance, times its eigenvalue, in a row of the scratch matrix.
 * The one-sided Jacobi method (Hestenes, 1958) needs no second matrix. */
static void fit_matrix(maskvote_gradient *gradient, int layer, bool is_input, uint32_t order)
{
    float *matrix = gradient->scratch.network.matrix, trace = 1e-30f;
    memset(matrix, 0, sizeof gradient->scratch.network.matrix);
    for (size_t start = 0; start < sizeof maskvote_calibration_views / sizeof(float); start += MASKVOTE_VIEW_SIZE) {
        const float logit =
            maskvote_run_forward(gradient->levels, maskvote_calibration_views + start,
                                 gradient->scratch.network.activations, gradient->scratch.network.is_odd_larger);
        const float probability = compute_probability(logit);
        if (!is_input)
            maskvote_run_backward(gradient, sqrtf(probability * (1.0f - probability)), false);
        add_covariance(gradient, layer, is_input, order);
    }
    for (uint32_t row = 0; row < order; row++)
        trace += matrix[row * (order + 1)];
    for (uint32_t index = 0; index < order * order; index++)
        matrix[index] = matrix[index] / trace * (float)order + (index % (order + 1) ? 0.0f : MASKVOTE_WHITENING_DAMPING);
    bool has_rotated = true;
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && has_rotated; sweep++) {
        has_rotated = false;
        for (uint32_t row = 1; row < order; row++) {
            for (uint32_t other = 0; other < row; other++)
                has_rotated |= rotate_rows(matrix + other * order, matrix + row * order, order);
        }
    }
}

static void multiply_inverse_root(const float *matrix, float *values, uint32_t stride, uint32_t order, float *copy)
{
    for (uint32_t index = 0; index < order; index++) {
        copy[index] = values[index * stride];
        values[index * stride] = 0.0f;
    }
    for (const float *row = matrix; row < matrix + order * order; row += order) {
        const float square = maskvote_compute_dot_product(row, row, order);
        const float factor = maskvote_compute_dot_product(row, copy, order) / (square * sqrtf(sqrtf(square)));
        maskvote_add_multiple(values, stride, row, factor, order);
    }
}

void maskvote_whiten_gradient(maskvote_gradient *gradient, int layer)
{
    const uint32_t row_count = maskvote_layer_rows[layer], column_count = maskvote_layer_columns[layer];
    float *values = maskvote_get_layer_values(gradient, layer);
    float *matrix = gradient->scratch.network.matrix, *copy = gradient->scratch.network.activations;
    fit_matrix(gradient, layer, true, row_count);
    for (uint32_t column = 0; column < column_count; column++)
        multiply_inverse_root(matrix, values + column, column_count, row_count, copy);
    fit_matrix(gradient, layer, false, column_count);
    for (uint32_t row = 0; row < row_count; row++)
        multiply_inverse_root(matrix, values + row * column_count, 1, column_count, copy);
}

#else

/* Bits are least significant first. */
static uint32_t read_bits(uint32_t *position, uint32_t bit_count)
{
    uint32_t value = 0;
    for (uint32_t bit = 0; bit < bit_count; bit++, ++*position)
        value |= (uint32_t)(maskvote_whitening_code[*position / 8] >> *position % 8 & 1) << bit;
    return value;
}

/* Decode the matrix at the bit `position`, and advance that; see maskvote.export.whitening_code. */
static void decode_triangle(uint32_t *position, uint32_t order, int16_t *triangle)
{
    for (uint32_t row = 0; row < order; row++) {
        const uint32_t remainder_bit_count = read_bits(position, MASKVOTE_RICE_PARAMETER_BIT_COUNT);
        for (uint32_t column = 0; column < row; column++) {
            uint32_t value = read_bits(position, remainder_bit_count);
            while (read_bits(position, 1))
                value += UINT32_C(1) << remainder_bit_count;
            *triangle++ = (int16_t)(value % 2 ? -(int32_t)(value / 2) - 1 : (int32_t)(value / 2));
        }
        *triangle++ = (int16_t)read_bits(position, MASKVOTE_DIAGONAL_BIT_COUNT);
    }
}

/* Multiply `count` strided values by a symmetric matrix, of which `triangle` holds each row up to the diagonal.
 * Its scale is arbitrary, since each layer of a vote is normalized. */
static void multiply_symmetric(const int16_t *triangle, float *values, uint32_t stride, uint32_t count, float *copy)
{
    for (uint32_t row = 0; row < count; triangle += ++row) {
        const float value = copy[row] = values[row * stride] / INT16_MAX;
        float sum = triangle[row] * value;
        for (uint32_t column = 0; column < row; column++) {
            const float element = triangle[column];
            sum += element * copy[column];
            values[column * stride] += element * value;
        }
        values[row * stride] = sum;
    }
}

/* The left matrix is block diagonal: equal blocks, and then a multiple of the identity for any further rows. */
void maskvote_whiten_gradient(maskvote_gradient *gradient, int layer)
{
    const uint32_t row_count = maskvote_layer_rows[layer], column_count = maskvote_layer_columns[layer];
    const uint32_t block_order = maskvote_whitening_block_orders[layer];
    const uint32_t block_row_count = row_count == block_order ? row_count : row_count - MASKVOTE_BIAS_ROW_COUNT;
    int16_t *triangle = gradient->scratch.whitening.triangle;
    float *values = maskvote_get_layer_values(gradient, layer), *copy = gradient->scratch.whitening.copy;
    uint32_t position = maskvote_whitening_starts[layer];
    decode_triangle(&position, block_order, triangle);
    for (uint32_t row = 0; row < block_row_count; row += block_order) {
        for (uint32_t column = 0; column < column_count; column++)
            multiply_symmetric(triangle, values + row * column_count + column, column_count, block_order, copy);
    }
    for (uint32_t index = block_row_count * column_count; index < row_count * column_count; index++)
        values[index] *= MASKVOTE_WHITENING_BIAS_GAIN;
    decode_triangle(&position, column_count, triangle);
    for (uint32_t row = 0; row < row_count; row++)
        multiply_symmetric(triangle, values + row * column_count, 1, column_count, copy);
}

#endif
