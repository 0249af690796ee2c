/* A real FFT in place, of a power of two times an odd factor. It runs as a complex FFT of half the length: one
 * stage whose radix is the odd factor, then radix-2 stages. The bins stay in the order that this leaves. */
#include "maskvote_internal.h"

#define MAX_ODD_FACTOR 15

/* Taylor's series. The library's sinf would add 4 kB for the reduction of large angles. */
float maskvote_compute_sine(float angle)
{
    float sum = 0.0f;
    for (int degree = 13; degree > 1; degree -= 2)
        sum = (sum + 1.0f) * (-angle * angle / (float)(degree * (degree - 1)));
    return angle + angle * sum;
}

/* Return exp(-i angle), for an `angle` of at most pi / 4. */
static maskvote_complex compute_root(float angle)
{
    const float sine = maskvote_compute_sine(angle);
    const maskvote_complex root = {sqrtf(1.0f - sine * sine), -sine};
    return root;
}

void maskvote_build_roots(maskvote_clip *clip)
{
    const float step = 2.0f * MASKVOTE_PI / (float)clip->frame_length;
    for (uint32_t index = 0; index <= clip->frame_length / 8; index++) {
        const maskvote_complex root = compute_root(step * (float)index);
        clip->cosines[index] = root.real;
        clip->cosines[clip->frame_length / 4 - index] = -root.imaginary;
    }
    for (int index = 0; index < MASKVOTE_BLOCK_FRAME_COUNT; index++)
        clip->fine_roots[index] = compute_root(step * (float)index / MASKVOTE_BLOCK_FRAME_COUNT);
}

float maskvote_get_cosine(const maskvote_clip *clip, uint32_t index)
{
    const uint32_t length = clip->frame_length;
    index %= length;
    if (index > length / 2)
        index = length - index;
    return index > length / 4 ? -clip->cosines[length / 2 - index] : clip->cosines[index];
}

/* Return exp(-2 pi i numerator / denominator), or its conjugate if `sign` is -1. A table for a whole block would
 * be too large, so the root is a product of two entries. */
static maskvote_complex get_root(const maskvote_clip *clip, uint32_t numerator, uint32_t denominator, float sign)
{
    const uint32_t index = numerator * (MASKVOTE_BLOCK_FRAME_COUNT * clip->frame_length / denominator);
    const maskvote_complex fine = clip->fine_roots[index % MASKVOTE_BLOCK_FRAME_COUNT];
    const float real = maskvote_get_cosine(clip, index / MASKVOTE_BLOCK_FRAME_COUNT);
    const float imaginary = maskvote_get_cosine(clip, index / MASKVOTE_BLOCK_FRAME_COUNT + clip->frame_length / 4);
    const maskvote_complex root = {real * fine.real - imaginary * fine.imaginary,
                                   sign * (real * fine.imaginary + imaginary * fine.real)};
    return root;
}

/* Return the largest power of two that divides `count`. */
static uint32_t get_segment_length(uint32_t count)
{
    return count & (0u - count);
}

/* Return the index of the real part of `bin` < count: it lies in segment bin % radix, in bit-reversed order. */
static uint32_t locate_bin(uint32_t count, uint32_t bin)
{
    const uint32_t segment_length = get_segment_length(count), radix = count / segment_length;
    uint32_t position = bin % radix;
    for (uint32_t rest = bin / radix | segment_length; rest > 1; rest /= 2)
        position = 2 * position + rest % 2;
    return 2 * position;
}

static void apply_odd_stage(const maskvote_clip *clip, float *values, uint32_t count, bool is_inverse)
{
    const uint32_t segment_length = get_segment_length(count), radix = count / segment_length;
    float inputs[2 * MAX_ODD_FACTOR];
    for (uint32_t offset = 0; offset < segment_length && radix > 1; offset++) {
        for (uint32_t source = 0; source < radix; source++)
            memcpy(inputs + 2 * source, values + 2 * (source * segment_length + offset), 2 * sizeof(float));
        for (uint32_t target = 0; target < radix; target++) {
            float *output = values + 2 * (target * segment_length + offset);
            output[0] = output[1] = 0.0f;
            for (uint32_t source = 0; source < radix; source++) {
                const uint32_t angle = source * target * segment_length + offset * (is_inverse ? source : target);
                const maskvote_complex root = get_root(clip, angle, count, is_inverse ? -1.0f : 1.0f);
                output[0] += inputs[2 * source] * root.real - inputs[2 * source + 1] * root.imaginary;
                output[1] += inputs[2 * source] * root.imaginary + inputs[2 * source + 1] * root.real;
            }
        }
    }
}

/* Decimation in frequency, or its inverse times 2. */
static void apply_butterflies(const maskvote_clip *clip, float *values, uint32_t count, uint32_t span, bool is_inverse)
{
    for (uint32_t offset = 0; offset < span; offset++) {
        const maskvote_complex root = get_root(clip, offset, 2 * span, is_inverse ? -1.0f : 1.0f);
        for (uint32_t index = offset; index < count; index += 2 * span) {
            float *even = values + 2 * index, *odd = even + 2 * span;
            const float real = is_inverse ? odd[0] : even[0] - odd[0];
            const float imaginary = is_inverse ? odd[1] : even[1] - odd[1];
            const float product[2] = {real * root.real - imaginary * root.imaginary,
                                      real * root.imaginary + imaginary * root.real};
            if (is_inverse) {
                odd[0] = even[0] - product[0], odd[1] = even[1] - product[1];
                even[0] += product[0], even[1] += product[1];
            } else {
                even[0] += odd[0], even[1] += odd[1];
                odd[0] = product[0], odd[1] = product[1];
            }
        }
    }
}

/* Convert the spectrum of the `count` pairs to that of the real samples, or back if `sign` is -1. */
static void convert_pairs(const maskvote_clip *clip, float *values, uint32_t count, float sign)
{
    const float scale = sign > 0.0f ? 0.5f : 0.5f / (float)count, first = values[0];
    values[0] = (sign > 0.0f ? 1.0f : scale) * (first + values[1]);
    values[1] = (sign > 0.0f ? 1.0f : scale) * (first - values[1]);
    for (uint32_t bin = 1; bin <= count / 2; bin++) {
        float *low = values + locate_bin(count, bin), *high = values + locate_bin(count, count - bin);
        const maskvote_complex root = get_root(clip, bin, 2 * count, sign);
        const float even_real = low[0] + high[0], even_imaginary = low[1] - high[1];
        const float odd_real = sign * (low[1] + high[1]), odd_imaginary = sign * (high[0] - low[0]);
        const float real = odd_real * root.real - odd_imaginary * root.imaginary;
        const float imaginary = odd_real * root.imaginary + odd_imaginary * root.real;
        low[0] = scale * (even_real + real), low[1] = scale * (even_imaginary + imaginary);
        high[0] = scale * (even_real - real), high[1] = scale * (imaginary - even_imaginary);
    }
}

void maskvote_transform(const maskvote_clip *clip, float *values, uint32_t length)
{
    apply_odd_stage(clip, values, length / 2, false);
    for (uint32_t span = get_segment_length(length / 2) / 2; span > 0; span /= 2)
        apply_butterflies(clip, values, length / 2, span, false);
    convert_pairs(clip, values, length / 2, 1.0f);
}

void maskvote_invert_transform(const maskvote_clip *clip, float *values, uint32_t length)
{
    convert_pairs(clip, values, length / 2, -1.0f);
    for (uint32_t span = 1; span < get_segment_length(length / 2); span *= 2)
        apply_butterflies(clip, values, length / 2, span, true);
    apply_odd_stage(clip, values, length / 2, true);
}

float maskvote_get_power(const float *spectrum, uint32_t length, uint32_t bin)
{
    if (bin == 0 || bin == length / 2)
        return spectrum[bin > 0] * spectrum[bin > 0];
    spectrum += locate_bin(length / 2, bin);
    return spectrum[0] * spectrum[0] + spectrum[1] * spectrum[1];
}

void maskvote_scale_bin(float *spectrum, uint32_t length, uint32_t bin, float gain)
{
    if (bin == 0 || bin == length / 2) {
        spectrum[bin > 0] *= gain;
        return;
    }
    spectrum += locate_bin(length / 2, bin);
    spectrum[0] *= gain;
    spectrum[1] *= gain;
}
