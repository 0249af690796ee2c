/* Features in one pass over the waveform; the reference is maskvote.model.features. */
#include <math.h>
#include <string.h>

#include "maskvote.h"

#define TWO_PI 6.283185307179586f
#define MAX_ODD_FACTOR 15 /* of a frame length */

/* Return cos(2 pi index / frame_length) from the table of the first quadrant. */
static float get_cosine(const maskvote_clip *clip, uint32_t index)
{
    const uint32_t length = clip->frame_length;
    index %= length;
    if (index > length / 2)
        index = length - index;
    return index > length / 4 ? -clip->cosines[length / 2 - index] : clip->cosines[index];
}

static float get_sine(const maskvote_clip *clip, uint32_t index)
{
    return get_cosine(clip, index + 3 * (clip->frame_length / 4));
}

/* Return the largest power of two that divides `count`. */
static uint32_t get_block_length(uint32_t count)
{
    return count & (0u - count);
}

/* Write the last `length` samples to `spectrum`, without their mean and under a Hann window, as length / 2
 * complex values. They are dealt in turn to an odd number of blocks, each in bit-reversed order. */
static void load_frame(maskvote_clip *clip, uint32_t length)
{
    const float *samples = clip->samples + clip->buffered_count - length;
    const uint32_t count = length / 2, stride = clip->frame_length / length;
    float mean = 0.0f; /* relative to samples[0], so that a large DC offset costs no precision */
    for (uint32_t index = 0; index < length; index++)
        mean += samples[index] - samples[0];
    mean /= (float)length;
    const uint32_t block_length = get_block_length(count);
    for (uint32_t index = 0, reversed = 0; index < length;) {
        for (uint32_t target = reversed; target < count; target += block_length) {
            for (uint32_t part = 0; part < 2; part++, index++) {
                const float window = 0.5f - 0.5f * get_cosine(clip, index * stride);
                clip->spectrum[2 * target + part] = window * (samples[index] - samples[0] - mean);
            }
        }
        uint32_t bit = block_length / 2;
        for (; reversed & bit; bit /= 2)
            reversed ^= bit;
        reversed |= bit;
    }
}

/* Radix-2 decimation-in-time FFT of each block that load_frame wrote. */
static void transform_blocks(maskvote_clip *clip, uint32_t length)
{
    const uint32_t count = length / 2;
    for (uint32_t span = 1; span < get_block_length(count); span *= 2) {
        for (uint32_t offset = 0; offset < span; offset++) {
            const uint32_t angle = offset * (clip->frame_length / (2 * span));
            const float cosine = get_cosine(clip, angle), sine = get_sine(clip, angle);
            for (uint32_t index = offset; index < count; index += 2 * span) {
                float *even = clip->spectrum + 2 * index, *odd = even + 2 * span;
                const float real = odd[0] * cosine + odd[1] * sine;
                const float imaginary = odd[1] * cosine - odd[0] * sine;
                odd[0] = even[0] - real;
                odd[1] = even[1] - imaginary;
                even[0] += real;
                even[1] += imaginary;
            }
        }
    }
}

/* The last stage of the FFT, whose radix is the number of blocks. */
static void merge_blocks(maskvote_clip *clip, uint32_t length)
{
    const uint32_t count = length / 2, stride = clip->frame_length / count;
    const uint32_t block_length = get_block_length(count), block_count = count / block_length;
    float inputs[2 * MAX_ODD_FACTOR];
    for (uint32_t offset = 0; offset < block_length && block_count > 1; offset++) {
        for (uint32_t block = 0; block < block_count; block++)
            memcpy(inputs + 2 * block, clip->spectrum + 2 * (block * block_length + offset), 2 * sizeof(float));
        for (uint32_t bin = offset; bin < count; bin += block_length) {
            float real = 0.0f, imaginary = 0.0f;
            for (uint32_t block = 0; block < block_count; block++) {
                const uint32_t angle = block * bin * stride;
                const float cosine = get_cosine(clip, angle), sine = get_sine(clip, angle);
                real += inputs[2 * block] * cosine + inputs[2 * block + 1] * sine;
                imaginary += inputs[2 * block + 1] * cosine - inputs[2 * block] * sine;
            }
            clip->spectrum[2 * bin] = real;
            clip->spectrum[2 * bin + 1] = imaginary;
        }
    }
}

/* Set spectrum[2 k] to the power density of bin k of the last `length` samples, for k = 0 to length / 2. */
static void compute_density(maskvote_clip *clip, uint32_t length)
{
    const uint32_t count = length / 2, stride = clip->frame_length / length;
    /* 2 for one-sidedness, 1/4 for unpacking the half-length FFT, and 3/8 length is the window's energy. */
    const float scale = 0.5f / (0.375f * (float)length * (float)clip->sample_rate_hz);
    load_frame(clip, length);
    transform_blocks(clip, length);
    merge_blocks(clip, length);
    clip->spectrum[2 * count] = clip->spectrum[0];
    clip->spectrum[2 * count + 1] = clip->spectrum[1];
    for (uint32_t bin = 0; bin <= count / 2; bin++) {
        float *low = clip->spectrum + 2 * bin, *high = clip->spectrum + 2 * (count - bin);
        const float cosine = get_cosine(clip, bin * stride), sine = get_sine(clip, bin * stride);
        const float even_real = low[0] + high[0], even_imaginary = low[1] - high[1];
        const float odd_real = low[1] + high[1], odd_imaginary = high[0] - low[0];
        const float real = odd_real * cosine + odd_imaginary * sine;
        const float imaginary = odd_imaginary * cosine - odd_real * sine;
        const float sum_real = even_real + real, sum_imaginary = even_imaginary + imaginary;
        const float rest_real = even_real - real, rest_imaginary = even_imaginary - imaginary;
        low[0] = scale * (sum_real * sum_real + sum_imaginary * sum_imaginary);
        high[0] = scale * (rest_real * rest_real + rest_imaginary * rest_imaginary);
    }
}

/* Return the mean density from edges_hz[0] to edges_hz[1]; it is 0 above the last bin. */
static float average_band(const maskvote_clip *clip, uint32_t length, const float *edges_hz)
{
    /* In these units bin k spans k to k + 1. */
    const float bins_per_hz = (float)length / (float)clip->sample_rate_hz;
    const float start = edges_hz[0] * bins_per_hz + 0.5f, end = edges_hz[1] * bins_per_hz + 0.5f;
    float sum = 0.0f;
    for (uint32_t bin = (uint32_t)start; (float)bin < end && bin <= length / 2; bin++) {
        const float lower = (float)bin > start ? (float)bin : start;
        const float upper = (float)(bin + 1) < end ? (float)(bin + 1) : end;
        sum += (upper - lower) * clip->spectrum[2 * bin];
    }
    return sum / (end - start);
}

static void update_mean(float *mean, float value, uint32_t count)
{
    *mean += (value - *mean) / (float)count;
}

static void accumulate_long_frame(maskvote_clip *clip)
{
    const uint32_t length = clip->frame_length, count = ++clip->long_frame_count;
    compute_density(clip, length);
    for (int band = 0; band < MASKVOTE_FINE_BAND_COUNT; band++) {
        const float density = average_band(clip, length, maskvote_fine_edges_hz + band);
        update_mean(&clip->mean_densities[band], density + MASKVOTE_DENSITY_FLOOR, count);
    }
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++) {
        const float density = average_band(clip, length, maskvote_coarse_edges_hz + band);
        update_mean(&clip->coarse[band].mean_density, density + MASKVOTE_DENSITY_FLOOR, count);
        update_mean(&clip->coarse[band].mean_reciprocal, 1.0f / (density + MASKVOTE_DENSITY_FLOOR), count);
    }
}

static void accumulate_short_frame(maskvote_clip *clip, uint32_t length)
{
    const uint32_t count = ++clip->short_frame_count;
    compute_density(clip, length);
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++) {
        const float density = average_band(clip, length, maskvote_coarse_edges_hz + band);
        const float level = logf(density + MASKVOTE_DENSITY_FLOOR);
        const float deviation = level - clip->coarse[band].mean_level; /* Welford's algorithm */
        update_mean(&clip->coarse[band].mean_level, level, count);
        clip->coarse[band].squared_deviations += deviation * (level - clip->coarse[band].mean_level);
        if (count > 1)
            update_mean(&clip->coarse[band].mean_change, fabsf(level - clip->coarse[band].last_level), count - 1);
        clip->coarse[band].last_level = level;
    }
}

maskvote_status maskvote_begin_clip(maskvote_clip *clip, uint32_t sample_rate_hz)
{
    memset(clip, 0, sizeof *clip);
    if (sample_rate_hz < MASKVOTE_MIN_SAMPLE_RATE_HZ || sample_rate_hz > MASKVOTE_MAX_SAMPLE_RATE_HZ)
        return clip->status = MASKVOTE_UNSUPPORTED_SAMPLE_RATE;
    clip->sample_rate_hz = sample_rate_hz;
    clip->frame_length = MASKVOTE_FRAME_LENGTH(sample_rate_hz);
    clip->lowest_sample = MASKVOTE_MAX_AMPLITUDE;
    clip->highest_sample = -MASKVOTE_MAX_AMPLITUDE;
    for (uint32_t index = 0; index <= clip->frame_length / 8; index++) {
        const float angle = TWO_PI * (float)index / (float)clip->frame_length;
        clip->cosines[index] = cosf(angle);
        clip->cosines[clip->frame_length / 4 - index] = sinf(angle);
    }
    return MASKVOTE_OK;
}

static void add_sample(maskvote_clip *clip, float sample)
{
    if (!(sample >= -MASKVOTE_MAX_AMPLITUDE && sample <= MASKVOTE_MAX_AMPLITUDE)) {
        clip->status = MASKVOTE_INVALID_SAMPLE;
        return;
    }
    if (sample < clip->lowest_sample)
        clip->lowest_sample = sample;
    if (sample > clip->highest_sample)
        clip->highest_sample = sample;
    clip->samples[clip->buffered_count++] = sample;
    /* Frames of both lengths overlap by half. */
    const uint32_t short_length = clip->frame_length / MASKVOTE_SHORT_FRAME_DIVISOR;
    if (clip->buffered_count >= short_length && clip->buffered_count % (short_length / 2) == 0)
        accumulate_short_frame(clip, short_length);
    if (clip->buffered_count == clip->frame_length) {
        accumulate_long_frame(clip);
        clip->buffered_count /= 2;
        memcpy(clip->samples, clip->samples + clip->buffered_count, clip->buffered_count * sizeof(float));
    }
}

void maskvote_add_samples(maskvote_clip *clip, const float *samples, size_t sample_count)
{
    for (size_t index = 0; index < sample_count && clip->status == MASKVOTE_OK; index++)
        add_sample(clip, samples[index]);
}

void maskvote_add_pcm16(maskvote_clip *clip, const int16_t *samples, size_t sample_count)
{
    for (size_t index = 0; index < sample_count && clip->status == MASKVOTE_OK; index++)
        add_sample(clip, (float)samples[index] / 32768.0f);
}

maskvote_status maskvote_finish_clip(maskvote_clip *clip, float features[MASKVOTE_FEATURE_COUNT])
{
    if (clip->status != MASKVOTE_OK)
        return clip->status;
    if (!clip->long_frame_count &&
        1000 * clip->buffered_count < MASKVOTE_MIN_DURATION_MS * clip->sample_rate_hz)
        return MASKVOTE_TOO_SHORT;
    if (!(clip->lowest_sample < clip->highest_sample))
        return MASKVOTE_SILENT;
    for (uint32_t index = 0; !clip->long_frame_count; index++) /* repeat a clip shorter than one frame */
        add_sample(clip, clip->samples[index]);
    for (int band = 0; band < MASKVOTE_FINE_BAND_COUNT; band++)
        *features++ = logf(clip->mean_densities[band]);
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++)
        *features++ = logf(clip->coarse[band].mean_density) + logf(clip->coarse[band].mean_reciprocal);
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++)
        *features++ = sqrtf(clip->coarse[band].squared_deviations / (float)clip->short_frame_count);
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++)
        *features++ = clip->coarse[band].mean_change;
    return MASKVOTE_OK;
}
