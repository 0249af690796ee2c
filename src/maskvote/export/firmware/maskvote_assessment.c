/* Labels and uncertainty; the references are maskvote.model.assessment, .novelty, .texture and .sound_history. */
#include "maskvote_internal.h"

#define PROFILE_SIZE ((1 + MASKVOTE_TEMPORAL_STATISTIC_COUNT) * MASKVOTE_PROFILE_BAND_COUNT)

const maskvote_release maskvote_exported_release = {maskvote_levels, MASKVOTE_THRESHOLD, maskvote_novelty};

/* Write the steady view's profile to the first PROFILE_SIZE of profile[MASKVOTE_VIEW_SIZE]. */
static void compute_profile(const float *features, float *profile)
{
    maskvote_center_view(features + MASKVOTE_FEATURE_COUNT - MASKVOTE_VIEW_SIZE, profile);
    for (int index = 0; index < PROFILE_SIZE; index++) {
        const int row = index / MASKVOTE_PROFILE_BAND_COUNT, band = index % MASKVOTE_PROFILE_BAND_COUNT;
        profile[index] = row ? profile[MASKVOTE_FINE_BAND_COUNT + (row - 1) * MASKVOTE_COARSE_BAND_COUNT + band]
                             : compute_mean(profile + band * MASKVOTE_BANDS_PER_COARSE_BAND,
                                            MASKVOTE_BANDS_PER_COARSE_BAND);
    }
}

static float decode_scale(float code)
{
    return MASKVOTE_MIN_SCALE * expf(code / MASKVOTE_SCALE_STEPS);
}

/* A descriptor is a DCT-II coefficient of one row of the profile. The rolloff is the last band less coefficient 0. */
static float compute_descriptor(const float *profile, int index)
{
    const uint32_t period = sizeof maskvote_descriptor_cosines / sizeof *maskvote_descriptor_cosines;
    const uint32_t frequency = maskvote_descriptor_frequencies[index];
    const float *row = profile + maskvote_descriptor_rows[index] * MASKVOTE_PROFILE_BAND_COUNT;
    float sum = 0.0f;
    for (uint32_t band = 0; band < MASKVOTE_PROFILE_BAND_COUNT; band++)
        sum += row[band] * maskvote_descriptor_cosines[frequency * (2 * band + 1) % period];
    return index == MASKVOTE_ROLLOFF_INDEX ? row[MASKVOTE_PROFILE_BAND_COUNT - 1] - sum : sum;
}

static float compute_deviation(const float *profile, const uint8_t *novelty, int index)
{
    const float descriptor = compute_descriptor(profile, index);
    const int center_code = (novelty[1 + index] ^ 0x80) - 0x80; /* two's complement */
    const float scale = decode_scale(novelty[1 + MASKVOTE_DESCRIPTOR_COUNT + index]);
    return descriptor / scale - (float)center_code / MASKVOTE_CENTER_STEPS;
}

int maskvote_find_recording_causes(const maskvote_clip *clip)
{
    uint32_t saturated_count = 0;
    for (int index = 0; index < 2; index++)
        saturated_count += clip->peaks[index].value == 0.0f ? 0 : clip->peaks[index].count - 1;
    const float sample_count = (float)clip->sample_count;
    return MASKVOTE_INCOMPLETE * ((float)clip->usable_count / sample_count < MASKVOTE_MIN_USABLE_SHARE) |
           MASKVOTE_SATURATED * ((float)saturated_count / sample_count > MASKVOTE_MAX_SATURATED_SHARE);
}

static int find_sound_causes(const float *features, const uint8_t *novelty, float *profile)
{
    compute_profile(features, profile);
    float squared_distance = 0.0f;
    for (int index = MASKVOTE_SHAPE_START; index < MASKVOTE_DESCRIPTOR_COUNT; index++) {
        const float deviation = compute_deviation(profile, novelty, index);
        squared_distance += deviation * deviation;
    }
    const bool lacks_bands = !(features[MASKVOTE_USED_BAND_COUNT - 1] > MASKVOTE_COVERED_LEVEL) ||
                             compute_deviation(profile, novelty, MASKVOTE_ROLLOFF_INDEX) < -1.0f;
    return MASKVOTE_BANDWIDTH * lacks_bands |
           MASKVOTE_LEVEL * (fabsf(compute_deviation(profile, novelty, MASKVOTE_LEVEL_INDEX)) > 1.0f) |
           MASKVOTE_UNFAMILIAR * (squared_distance > MASKVOTE_DESCRIPTOR_COUNT - MASKVOTE_SHAPE_START);
}

/* `steady` is the centered steady view of `features`. */
static float compute_slope_texture(const float *features, const float *steady, int width)
{
    float total = 0.0f;
    for (int edge = 1; edge < MASKVOTE_USED_BAND_COUNT; edge++) {
        float slope = 0.0f, removed = 0.0f; /* times `width` and 2 * `width` */
        for (int index = edge - width; index < edge + width; index++) {
            const int band = index < 0 ? 0 : index < MASKVOTE_USED_BAND_COUNT ? index : MASKVOTE_USED_BAND_COUNT - 1;
            slope += index < edge ? -steady[band] : steady[band];
            removed += clamp_value(features[band] - features[MASKVOTE_FEATURE_COUNT - MASKVOTE_VIEW_SIZE + band],
                                   0.0f, MASKVOTE_MAX_REMOVED_LEVEL);
        }
        total += slope * slope / ((float)(width * width) + removed * removed / 4.0f);
    }
    return sqrtf(total / (MASKVOTE_USED_BAND_COUNT - 1));
}

static float compute_roughness_texture(const float *steady)
{
    float total = 0.0f;
    for (int band = 0; band < MASKVOTE_PROFILE_BAND_COUNT; band++) {
        const float roughness = steady[MASKVOTE_ROUGHNESS_START + band];
        total += roughness > 0.0f ? roughness * roughness : 0.0f;
    }
    return sqrtf(total / MASKVOTE_PROFILE_BAND_COUNT);
}

static int find_texture_causes(const float *features, const uint8_t *novelty, bool is_leak, float *steady)
{
    if (novelty[0] != MASKVOTE_NOVELTY_FORMAT)
        return 0;
    const uint8_t *limit_codes = novelty + MASKVOTE_TEXTURE_LIMIT_START + is_leak * MASKVOTE_TEXTURE_COUNT;
    maskvote_center_view(features + MASKVOTE_FEATURE_COUNT - MASKVOTE_VIEW_SIZE, steady);
    float textures[MASKVOTE_TEXTURE_COUNT], *next = textures;
    for (size_t index = 0; index < sizeof maskvote_slope_widths; index++)
        *next++ = compute_slope_texture(features, steady, maskvote_slope_widths[index]);
    *next++ = compute_roughness_texture(steady);
    *next = expf(compute_mean(steady, MASKVOTE_USED_BAND_COUNT) / 2.0f);
    for (int index = 0; index < MASKVOTE_TEXTURE_COUNT; index++)
        if (textures[index] > decode_scale(limit_codes[index]))
            return MASKVOTE_MASKED;
    return 0;
}

maskvote_result maskvote_assess_features(const float *features, int recording_causes, const maskvote_release *release,
                                         float *workspace)
{
    const float score = maskvote_score_views(release->levels, features, workspace);
    const bool is_leak = score > release->threshold;
    int causes = recording_causes | find_sound_causes(features, release->novelty, workspace);
    causes |= find_texture_causes(features, release->novelty, is_leak, workspace);
    const maskvote_result result = {score, is_leak, (uint8_t)causes};
    return result;
}

maskvote_result maskvote_assess_clip(maskvote_clip *clip, const float features[MASKVOTE_FEATURE_COUNT],
                                     const maskvote_release *release)
{
    return maskvote_assess_features(features, maskvote_find_recording_causes(clip), release, clip->buffer.activations);
}

static float get_rise_limit(const maskvote_history *history, int band)
{
    if (history->clip_count < MASKVOTE_MIN_HISTORY_CLIP_COUNT)
        return INFINITY;
    return MASKVOTE_RISE_DEVIATIONS * history->deviations[band] + MASKVOTE_MIN_RISE;
}

void maskvote_update_history(maskvote_history *history, const float features[MASKVOTE_FEATURE_COUNT],
                             maskvote_result *result)
{
    if (result->is_leak || result->causes & MASKVOTE_RECORDER_CAUSES)
        return;
    float levels[MASKVOTE_VIEW_SIZE];
    compute_profile(features, levels);
    bool has_changed = false;
    int risen_count = 0;
    for (int band = 0; band < MASKVOTE_PROFILE_BAND_COUNT; band++) {
        const float residual = levels[band] - history->means[band];
        has_changed |= residual > get_rise_limit(history, band);
        risen_count += residual > MASKVOTE_BROAD_RISE_DEVIATIONS * history->deviations[band] + MASKVOTE_MIN_BROAD_RISE;
    }
    has_changed |= history->clip_count >= MASKVOTE_MIN_BROAD_CLIP_COUNT && 2 * risen_count > MASKVOTE_PROFILE_BAND_COUNT;
    const uint32_t count = history->clip_count, next_count = count + (count < MASKVOTE_HISTORY_LENGTH);
    for (int band = 0; band < MASKVOTE_PROFILE_BAND_COUNT; band++) {
        const float limit = get_rise_limit(history, band);
        const float residual = clamp_value(levels[band] - history->means[band], -limit, limit);
        if (count && !has_changed)
            history->deviations[band] += (fabsf(residual) - history->deviations[band]) / (float)count;
        history->means[band] += residual / (float)next_count;
    }
    history->clip_count = next_count;
    result->causes |= MASKVOTE_CHANGED * has_changed;
}
