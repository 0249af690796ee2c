/* The waveform filters of feature specification 2, in place; the reference is maskvote.model.filters. */
#include "maskvote_internal.h"

#if MASKVOTE_FEATURE_VERSION > 1

/* Return the value at `rank` in ascending order, and reorder `values` (Hoare's selection). */
static float select_rank(float *values, int count, int rank)
{
    for (int first = 0, last = count - 1; first < last;) {
        const float pivot = values[rank];
        int low = first, high = last;
        while (low <= high) {
            while (values[low] < pivot)
                low++;
            while (pivot < values[high])
                high--;
            if (low <= high) {
                const float value = values[low];
                values[low++] = values[high];
                values[high--] = value;
            }
        }
        first = high < rank ? low : first;
        last = rank < low ? high : last;
    }
    return values[rank];
}

static float compute_limiter_gain(float power, float limit, float residual)
{
    return power <= limit ? 1.0f : get_maximum(sqrtf(residual / power), limit / power);
}

static int get_hop_length(const maskvote_clip *clip)
{
    return (int)clip->frame_length / MASKVOTE_HOPS_PER_FRAME;
}

static float get_sine_window(const maskvote_clip *clip, int index)
{
    return maskvote_get_cosine(clip, (uint32_t)index * MASKVOTE_HOPS_PER_FRAME / 4 + 3 * (clip->frame_length / 4));
}

/* Write the spectrum of the short frame around sample frame * hop to clip->scratch.frame. */
static void transform_frame(maskvote_clip *clip, int frame, int frame_count)
{
    const int hop = get_hop_length(clip), count = (frame_count - 1) * hop;
    for (int index = 0, position = (frame - 1) * hop; index < 2 * hop; index++, position++) {
        const int source = position < 0 ? -1 - position : position < count ? position : 2 * count - 1 - position;
        clip->scratch.frame[index] = get_sine_window(clip, index) * clip->buffer.samples[source];
    }
    maskvote_transform(clip, clip->scratch.frame, 2 * hop);
}

/* Fill clip->view.cells, and return the number of frames. */
static int compute_cells(maskvote_clip *clip, uint32_t count)
{
    const int hop = get_hop_length(clip), frame_count = (int)count / hop + 1;
    for (int frame = 0; frame < frame_count; frame++) {
        transform_frame(clip, frame, frame_count);
        for (int band = 0; band < MASKVOTE_CELL_BAND_COUNT(hop); band++)
            clip->view.cells[band][frame] = MASKVOTE_POWER_FLOOR;
        for (int bin = 0; bin <= hop; bin++) {
            const float power = maskvote_get_power(clip->scratch.frame, 2 * hop, bin);
            const float share = (float)(bin % MASKVOTE_CELL_SPACING_BINS) / MASKVOTE_CELL_SPACING_BINS;
            clip->view.cells[bin / MASKVOTE_CELL_SPACING_BINS][frame] += (1.0f - share) * power;
            clip->view.cells[MASKVOTE_CELL_BAND_COUNT(bin) - 1][frame] += share * power;
        }
    }
    return frame_count;
}

static float compute_percentile(maskvote_clip *clip, int band, int frame_count, int percent)
{
    memcpy(clip->scratch.values, clip->view.cells[band], frame_count * sizeof(float));
    return select_rank(clip->scratch.values, frame_count, frame_count * percent / 100);
}

/* Apply the amplitude gains in clip->view.cells, and cut out each frame whose first gain is negative. A frame's
 * output ends where the next frame's input starts, or earlier. */
static uint32_t filter_frames(maskvote_clip *clip, int frame_count)
{
    const int hop = get_hop_length(clip);
    float *values = clip->scratch.frame, *overlap = values + 2 * hop;
    int start = -hop;
    for (int frame = 0; frame < frame_count; frame++) {
        if (clip->view.cells[0][frame] < 0.0f)
            continue;
        transform_frame(clip, frame, frame_count);
        for (int bin = 0; bin <= hop; bin++) {
            const float share = (float)(bin % MASKVOTE_CELL_SPACING_BINS) / MASKVOTE_CELL_SPACING_BINS;
            const float gain = (1.0f - share) * clip->view.cells[bin / MASKVOTE_CELL_SPACING_BINS][frame] +
                               share * clip->view.cells[MASKVOTE_CELL_BAND_COUNT(bin) - 1][frame];
            maskvote_scale_bin(values, 2 * hop, bin, gain);
        }
        maskvote_invert_transform(clip, values, 2 * hop);
        for (int index = 0; index < hop; index++) {
            if (start >= 0)
                clip->buffer.samples[start + index] = overlap[index] + get_sine_window(clip, index) * values[index];
            overlap[index] = get_sine_window(clip, hop + index) * values[hop + index];
        }
        start += hop;
    }
    return (uint32_t)start;
}

static float get_clamped(const float *values, int count, int index)
{
    return values[index < 0 ? 0 : index < count ? index : count - 1];
}

static bool is_near_dropout(const float *frame_gains, int frame_count, int frame)
{
    return get_clamped(frame_gains, frame_count, frame - 1) < MASKVOTE_DROPOUT_GAIN ||
           frame_gains[frame] < MASKVOTE_DROPOUT_GAIN ||
           get_clamped(frame_gains, frame_count, frame + 1) < MASKVOTE_DROPOUT_GAIN;
}

uint32_t maskvote_repair_block(maskvote_clip *clip, uint32_t count, float *background_amplitude)
{
    const int frame_count = compute_cells(clip, count), band_count = MASKVOTE_CELL_BAND_COUNT(get_hop_length(clip));
    float frame_gains[MASKVOTE_MAX_CELL_FRAME_COUNT] = {0.0f}, background_level = 0.0f;
    for (int band = 0; band < band_count; band++) {
        const float median = compute_percentile(clip, band, frame_count, 50);
        const float limit = MASKVOTE_CLICK_RATIO * compute_percentile(clip, band, frame_count, MASKVOTE_CLICK_PERCENTILE);
        background_level += logf(median) / (float)band_count;
        for (int frame = 0; frame < frame_count; frame++) {
            const float power = clip->view.cells[band][frame];
            frame_gains[frame] += clamp_value(power / median, 0.0f, MASKVOTE_MAX_CELL_RATIO) / (float)band_count;
            clip->view.cells[band][frame] = compute_limiter_gain(power, limit, median);
        }
    }
    *background_amplitude = expf(background_level / 2.0f);
    int kept_count = 0;
    for (int frame = 0; frame < frame_count; frame++)
        kept_count += !is_near_dropout(frame_gains, frame_count, frame);
    for (int frame = 0; frame < frame_count; frame++) {
        float ramp = 0.0f;
        for (int index = 0; index < MASKVOTE_RAMP_FRAME_COUNT; index++)
            ramp += get_clamped(frame_gains, frame_count, frame + index - MASKVOTE_RAMP_FRAME_COUNT / 2);
        ramp = clamp_value(ramp / MASKVOTE_RAMP_FRAME_COUNT, MASKVOTE_DROPOUT_GAIN, MASKVOTE_RAMP_GAIN);
        const float gain = sqrtf(MASKVOTE_RAMP_GAIN / ramp);
        for (int band = 0; band < band_count; band++)
            clip->view.cells[band][frame] *= gain;
        if (kept_count >= 3 && is_near_dropout(frame_gains, frame_count, frame))
            clip->view.cells[0][frame] = -1.0f;
    }
    return filter_frames(clip, frame_count);
}

uint32_t maskvote_limit_transients(maskvote_clip *clip, uint32_t count)
{
    const int frame_count = compute_cells(clip, count);
    for (int band = 0; band < MASKVOTE_CELL_BAND_COUNT(get_hop_length(clip)); band++) {
        const float background = compute_percentile(clip, band, frame_count, MASKVOTE_TRANSIENT_PERCENTILE);
        for (float *cell = clip->view.cells[band]; cell < clip->view.cells[band] + frame_count; cell++)
            *cell = compute_limiter_gain(*cell, MASKVOTE_TRANSIENT_RATIO * background,
                                         MASKVOTE_TRANSIENT_RESIDUAL * background);
    }
    return filter_frames(clip, frame_count);
}

static float compute_taper(uint32_t index, uint32_t count)
{
    const float center = (float)(2 * index < count ? index : count - 1 - index) + 0.5f;
    const float position = center * MASKVOTE_TAPER_DIVISOR / (float)count;
    const float sine = position < 1.0f ? maskvote_compute_sine(MASKVOTE_PI / 2.0f * position) : 1.0f;
    return sine * sine;
}

/* Write the power of `count` bins from `start`; the spectrum is continued by reflection. */
static void read_powers(const float *spectrum, int length, int start, int count, float *powers)
{
    for (int bin = start; bin < start + count; bin++) {
        const int source = bin < 0 ? -bin : 2 * bin > length ? length - bin : bin;
        *powers++ = maskvote_get_power(spectrum, length, source) + MASKVOTE_POWER_FLOOR;
    }
}

uint32_t maskvote_limit_tones(maskvote_clip *clip, uint32_t count)
{
    const int margin = (MASKVOTE_TONE_WINDOW_BINS - MASKVOTE_TONE_STEP_BINS) / 2;
    float *samples = clip->buffer.samples, window[MASKVOTE_TONE_WINDOW_BINS]; /* the powers before limiting */
    uint32_t length = clip->frame_length;
    while (length < count)
        length *= 2;
    for (uint32_t index = 0; index < length; index++)
        samples[index] = index < count ? samples[index] * compute_taper(index, count) : 0.0f;
    maskvote_transform(clip, samples, length);
    read_powers(samples, length, -margin, 2 * margin, window);
    for (uint32_t start = 0; start < length / 2; start += MASKVOTE_TONE_STEP_BINS) {
        read_powers(samples, length, start + margin, MASKVOTE_TONE_STEP_BINS, window + 2 * margin);
        memcpy(clip->scratch.values, window, sizeof window);
        const float median = select_rank(clip->scratch.values, MASKVOTE_TONE_WINDOW_BINS, MASKVOTE_TONE_WINDOW_BINS / 2);
        const float limit = MASKVOTE_TONE_RATIO * median, residual = MASKVOTE_TONE_RESIDUAL * median;
        for (int index = 0; index < MASKVOTE_TONE_STEP_BINS; index++) {
            const float gain = compute_limiter_gain(window[margin + index], limit, residual);
            maskvote_scale_bin(samples, length, start + index, gain);
        }
        memmove(window, window + MASKVOTE_TONE_STEP_BINS, 2 * margin * sizeof(float));
    }
    maskvote_invert_transform(clip, samples, length);
    const uint32_t trimmed_count = count / MASKVOTE_TRIM_DIVISOR;
    for (uint32_t index = trimmed_count; index < count - trimmed_count; index++)
        samples[index - trimmed_count] = samples[index] / compute_taper(index, count);
    return count - 2 * trimmed_count;
}

#endif
