/* From a stream of samples to features; the references are maskvote.model.features and .blocks. */
#include "maskvote_internal.h"

#if MASKVOTE_FEATURE_VERSION == 1

/* Frames of both lengths overlap by half, and are added as soon as they are complete. */
static void buffer_sample(maskvote_clip *clip, float sample)
{
    const uint32_t short_length = clip->frame_length / MASKVOTE_SHORT_FRAME_DIVISOR;
    float *samples = clip->buffer.samples;
    samples[clip->buffered_count++] = sample;
    if (clip->buffered_count >= short_length && clip->buffered_count % (short_length / 2) == 0)
        maskvote_add_short_frame(clip, samples + clip->buffered_count - short_length);
    if (clip->buffered_count == clip->frame_length) {
        maskvote_add_long_frame(clip, samples, false);
        clip->buffered_count /= 2;
        memcpy(samples, samples + clip->buffered_count, clip->buffered_count * sizeof(float));
    }
}

static void accept_sample(maskvote_clip *clip, float sample)
{
    clip->usable_count++;
    buffer_sample(clip, sample);
}

static void write_features(maskvote_clip *clip, float *features)
{
    for (uint32_t index = 0; !clip->view.statistics.long_frame_count; index++) /* repeat a short clip */
        buffer_sample(clip, clip->buffer.samples[index]);
    for (int index = 0; index < MASKVOTE_VIEW_SIZE; index++)
        features[index] = maskvote_get_feature(&clip->view.statistics, index);
}

#else

/* Move the mean features of `view` toward those of the first `count` buffered samples, by `share`. */
static void add_view(maskvote_clip *clip, int view, uint32_t count, float share)
{
    const uint32_t length = clip->frame_length, hop = length / MASKVOTE_HOPS_PER_FRAME;
    float *samples = clip->buffer.samples, *means = clip->mean_features + view * MASKVOTE_VIEW_SIZE;
    for (uint32_t index = 0; count < length; index++) /* repeat a short block */
        samples[count++] = samples[index];
    memset(&clip->view.statistics, 0, sizeof clip->view.statistics);
    const uint32_t step_count = (2 * count - length - 1) / length; /* the long frames cover every sample */
    for (uint32_t step = 0; step <= step_count; step++)
        maskvote_add_long_frame(clip, samples + (step ? step * (count - length) / step_count : 0), view > 0);
    for (uint32_t start = 0; start + 2 * hop <= count; start += hop)
        maskvote_add_short_frame(clip, samples + start);
    for (int index = 0; index < MASKVOTE_VIEW_SIZE; index++)
        means[index] += share * (maskvote_get_feature(&clip->view.statistics, index) - means[index]);
}

static void analyze_block(maskvote_clip *clip)
{
    const uint32_t hop = clip->frame_length / MASKVOTE_HOPS_PER_FRAME, count = clip->buffered_count / hop * hop;
    const float mean = compute_mean(clip->buffer.samples, count);
    float energy = 0.0f;
    for (uint32_t index = 0; index < count; index++) {
        clip->buffer.samples[index] -= mean;
        energy += clip->buffer.samples[index] * clip->buffer.samples[index];
    }
    clip->min_density = MASKVOTE_MIN_DENSITY_RATIO * 2.0f * energy / ((float)count * (float)clip->sample_rate_hz);
    float background_amplitude;
    const uint32_t kept_count = maskvote_repair_block(clip, count, &background_amplitude);
    const float weight = (float)kept_count * background_amplitude;
    clip->block_weight += weight;
    clip->usable_count -= count - kept_count;
    clip->buffered_count = 0;
    add_view(clip, 0, kept_count, weight / clip->block_weight);
    const uint32_t steady_count = maskvote_limit_tones(clip, maskvote_limit_transients(clip, kept_count));
    add_view(clip, 1, steady_count, weight / clip->block_weight);
}

/* Buffer the last run of equal samples, unless it is digital silence. */
static void finish_run(maskvote_clip *clip, bool is_at_end)
{
    const bool is_padding = clip->run.value == 0.0f && (is_at_end || clip->run.count == clip->sample_count);
    if (is_padding || clip->run.count >= clip->frame_length / MASKVOTE_HOPS_PER_FRAME)
        clip->run.count = 0;
    for (; clip->run.count; clip->run.count--) {
        clip->usable_count++;
        clip->buffer.samples[clip->buffered_count++] = clip->run.value;
        if (clip->buffered_count == MASKVOTE_BLOCK_FRAME_COUNT * clip->frame_length)
            analyze_block(clip);
    }
}

static void accept_sample(maskvote_clip *clip, float sample)
{
    if (sample != clip->run.value)
        finish_run(clip, false);
    clip->run.value = sample;
    clip->run.count++;
}

static void write_features(maskvote_clip *clip, float *features)
{
    finish_run(clip, true);
    const bool is_first_block = clip->block_weight == 0.0f;
    if (is_first_block && clip->buffered_count < clip->frame_length / MASKVOTE_SHORT_FRAME_DIVISOR) {
        clip->buffered_count = clip->frame_length;
        memset(clip->buffer.samples, 0, clip->frame_length * sizeof(float));
    }
    if (is_first_block || clip->buffered_count >= MASKVOTE_MIN_BLOCK_FRAME_COUNT * clip->frame_length)
        analyze_block(clip);
    memcpy(features, clip->mean_features, sizeof clip->mean_features);
}

#endif

maskvote_status maskvote_begin_clip(maskvote_clip *clip, uint32_t sample_rate_hz)
{
    memset(clip, 0, sizeof *clip);
    if (sample_rate_hz < MASKVOTE_MIN_SAMPLE_RATE_HZ || sample_rate_hz > MASKVOTE_MAX_SAMPLE_RATE_HZ)
        return clip->status = MASKVOTE_UNSUPPORTED_SAMPLE_RATE;
    clip->sample_rate_hz = sample_rate_hz;
    clip->frame_length = MASKVOTE_FRAME_LENGTH(sample_rate_hz);
    clip->peaks[0].value = clip->peaks[1].value = -INFINITY;
    maskvote_build_roots(clip);
    return MASKVOTE_OK;
}

static void add_sample(maskvote_clip *clip, float sample)
{
    if (!(sample >= -MASKVOTE_MAX_AMPLITUDE && sample <= MASKVOTE_MAX_AMPLITUDE)) {
        clip->status = MASKVOTE_INVALID_SAMPLE;
        return;
    }
    for (int index = 0; index < 2; index++) {
        const float value = index ? -sample : sample;
        if (value > clip->peaks[index].value) {
            clip->peaks[index].value = value;
            clip->peaks[index].count = 0;
        }
        clip->peaks[index].count += value == clip->peaks[index].value;
    }
    accept_sample(clip, sample);
    clip->sample_count++;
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
    if (UINT64_C(1000) * clip->sample_count < MASKVOTE_MIN_DURATION_MS * clip->sample_rate_hz)
        return MASKVOTE_TOO_SHORT;
    if (clip->peaks[0].value == -clip->peaks[1].value)
        return MASKVOTE_SILENT;
    write_features(clip, features);
    return MASKVOTE_OK;
}
