/* The features of one view, in one pass over its frames; the reference is maskvote.model.features. */
#include "maskvote_internal.h"

/* Transform `length` samples, without their mean and under a Hann window that is scaled to densities. */
static void transform_frame(maskvote_clip *clip, const float *samples, uint32_t length)
{
    float *spectrum = clip->view.statistics.spectrum;
    for (uint32_t index = 0; index < length; index++)
        spectrum[index] = samples[index] - samples[0];
    /* 2 for one-sidedness, and 3/8 length is the window's energy. */
    const float scale = sqrtf(2.0f / (0.375f * (float)length * (float)clip->sample_rate_hz));
    const float mean = compute_mean(spectrum, length);
    for (uint32_t index = 0; index < length; index++) {
        const float window = 0.5f - 0.5f * maskvote_get_cosine(clip, index * (clip->frame_length / length));
        spectrum[index] = scale * window * (spectrum[index] - mean);
    }
    maskvote_transform(clip, spectrum, length);
#if MASKVOTE_FEATURE_VERSION == 1
    float total = 0.0f;
    for (uint32_t bin = 0; bin <= length / 2; bin++)
        total += maskvote_get_power(spectrum, length, bin);
    clip->min_density = MASKVOTE_MIN_DENSITY_RATIO * total / (float)(length / 2 + 1);
#endif
}

/* Return the mean density from edges_hz[0] to edges_hz[1]; it is 0 above the last bin. */
static float average_band(const maskvote_clip *clip, uint32_t length, const float *edges_hz)
{
    /* In these units bin k spans k to k + 1. */
    const float bins_per_hz = (float)length / (float)clip->sample_rate_hz;
    const float start = edges_hz[0] * bins_per_hz + 0.5f, end = edges_hz[1] * bins_per_hz + 0.5f;
    float sum = 0.0f;
    for (uint32_t bin = (uint32_t)start; (float)bin < end && bin <= length / 2; bin++) {
        const float overlap = clamp_value((float)(bin + 1), start, end) - get_maximum((float)bin, start);
        sum += overlap * get_maximum(maskvote_get_power(clip->view.statistics.spectrum, length, bin), clip->min_density);
    }
    return sum / (end - start);
}

static void update_mean(float *mean, float value, uint32_t count)
{
    *mean += (value - *mean) / (float)count;
}

void maskvote_add_long_frame(maskvote_clip *clip, const float *samples, bool is_steady)
{
    maskvote_statistics *statistics = &clip->view.statistics;
    const uint32_t length = clip->frame_length, count = ++statistics->long_frame_count;
    transform_frame(clip, samples, length);
    float window[MASKVOTE_QUIET_WINDOW_BANDS] = {0.0f}; /* a ring of the densities around `band` */
    for (int band = -MASKVOTE_QUIET_WINDOW_BANDS / 2, next = 0; band < MASKVOTE_FINE_BAND_COUNT; band++, next++) {
        window[next % MASKVOTE_QUIET_WINDOW_BANDS] =
            next < MASKVOTE_FINE_BAND_COUNT ? average_band(clip, length, maskvote_fine_edges_hz + next) : 0.0f;
        if (band < 0)
            continue;
        float window_sum = MASKVOTE_DENSITY_FLOOR;
        for (int index = 0; index < MASKVOTE_QUIET_WINDOW_BANDS; index++)
            window_sum += window[index];
        const float weight = is_steady ? 1.0f / window_sum : 1.0f, total = statistics->fine[band].weight + weight;
        statistics->fine[band].mean_density *= statistics->fine[band].weight / total;
        statistics->fine[band].mean_density += weight / total * window[band % MASKVOTE_QUIET_WINDOW_BANDS];
        statistics->fine[band].weight = total;
    }
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++) {
        const float density = average_band(clip, length, maskvote_coarse_edges_hz + band) + MASKVOTE_DENSITY_FLOOR;
        update_mean(&statistics->coarse[band].mean_density, density, count);
        update_mean(&statistics->coarse[band].mean_reciprocal, 1.0f / density, count);
    }
}

void maskvote_add_short_frame(maskvote_clip *clip, const float *samples)
{
    maskvote_statistics *statistics = &clip->view.statistics;
    const uint32_t length = clip->frame_length / MASKVOTE_SHORT_FRAME_DIVISOR;
    const uint32_t count = ++statistics->short_frame_count;
    transform_frame(clip, samples, length);
    for (int band = 0; band < MASKVOTE_COARSE_BAND_COUNT; band++) {
        const float level = logf(average_band(clip, length, maskvote_coarse_edges_hz + band) + MASKVOTE_DENSITY_FLOOR);
        const float deviation = level - statistics->coarse[band].mean_level; /* Welford's algorithm */
        const float change = fabsf(level - statistics->coarse[band].last_level);
        update_mean(&statistics->coarse[band].mean_level, level, count);
        statistics->coarse[band].squared_deviations += deviation * (level - statistics->coarse[band].mean_level);
        if (count > 1)
            update_mean(&statistics->coarse[band].mean_change, change, count - 1);
        statistics->coarse[band].last_level = level;
    }
}

float maskvote_get_feature(const maskvote_statistics *statistics, int index)
{
    if (index < MASKVOTE_FINE_BAND_COUNT)
        return logf(statistics->fine[index].mean_density + MASKVOTE_DENSITY_FLOOR);
    const int band = (index - MASKVOTE_FINE_BAND_COUNT) % MASKVOTE_COARSE_BAND_COUNT;
    switch ((index - MASKVOTE_FINE_BAND_COUNT) / MASKVOTE_COARSE_BAND_COUNT) {
    case 0:
        return logf(statistics->coarse[band].mean_density) + logf(statistics->coarse[band].mean_reciprocal);
    case 1:
        return sqrtf(statistics->coarse[band].squared_deviations / (float)statistics->short_frame_count);
    default:
        return statistics->coarse[band].mean_change;
    }
}
