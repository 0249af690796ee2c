/* The reference draws one array of random numbers after another, each with an element per clip. Here one clip is
 * finished after another, so each takes its elements from their positions in that sequence. */
#include "review_batch.h"

#include "maskvote_internal.h"

#define BAND_COUNT MASKVOTE_USED_BAND_COUNT
#define GROUP_SIZE MASKVOTE_BANDS_PER_COARSE_BAND
#define TRANSPLANT_COUNT (2 * MASKVOTE_REVIEW_TRANSPLANTS_PER_CLASS)
#define VARIATION_DRAW_COUNT 3

typedef struct {
    uint64_t key;
    uint32_t position, stride;
} random_stream;

static float draw_fraction(random_stream *stream)
{
    const uint64_t word = maskvote_generate_word(stream->key, stream->position);
    stream->position += stream->stride;
    return (float)(uint32_t)(word >> 40) * 0x1p-24f;
}

static float draw_signed(random_stream *stream, float limit)
{
    return limit * (2 * draw_fraction(stream) - 1);
}

static uint32_t draw_index(random_stream *stream, uint32_t count)
{
    return (uint32_t)(draw_fraction(stream) * (float)count);
}

/* Move the temporal statistics of the coarse band `group` by `share` toward those of `source_group` in `source`. */
static void blend_statistics(float *view, int group, const float *source, int source_group, float share)
{
    for (int start = MASKVOTE_FINE_BAND_COUNT; start < MASKVOTE_VIEW_SIZE; start += MASKVOTE_COARSE_BAND_COUNT)
        view[start + group] += share * (source[start + source_group] - view[start + group]);
}

/* See maskvote.training.augmentation.mix_clips. Both views are centered. */
static void mix_noise(float *view, const float *noise, float noise_level)
{
    const float gain = maskvote_get_quantile(view, BAND_COUNT, MASKVOTE_BACKGROUND_QUANTILE) -
                       maskvote_get_quantile(noise, BAND_COUNT, MASKVOTE_BACKGROUND_QUANTILE) + noise_level;
    float least_increase = INFINITY;
    for (int group = 0; group < MASKVOTE_PROFILE_BAND_COUNT; group++) {
        float noise_share = 1.0f;
        for (int band = group * GROUP_SIZE; band < (group + 1) * GROUP_SIZE; band++) {
            const float excess = noise[band] + gain - view[band];
            const float increase = get_maximum(excess, 0.0f) + logf(1 + expf(-fabsf(excess)));
            noise_share -= expf(-increase) / GROUP_SIZE;
            least_increase = MASKVOTE_MIN(least_increase, increase);
            view[band] += increase;
        }
        blend_statistics(view, group, noise, group, noise_share);
    }
    for (int band = 0; band < BAND_COUNT; band++)
        view[band] -= least_increase;
}

static void add_offsets(float *clip)
{
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++)
        clip[feature] += maskvote_feature_offsets[feature % MASKVOTE_VIEW_SIZE];
}

static void build_varied_clip(maskvote_site *site, uint32_t row, bool is_mixed, int shift, random_stream stream)
{
    float *clip = maskvote_get_scratch(site->workspace)->values.clip, *features = site->workspace->features;
    const uint32_t noise_row = site->quiet_rows[draw_index(&stream, site->quiet_count)];
    const float noise_level = MASKVOTE_NOISE_LEVEL_MEAN + draw_signed(&stream, MASKVOTE_REVIEW_MAX_CLIP_GAIN);
    const float gain = draw_signed(&stream, MASKVOTE_REVIEW_MAX_CLIP_GAIN);
    maskvote_load_centered_clip(site, row, clip);
    if (is_mixed)
        maskvote_load_centered_clip(site, noise_row, features);
    for (int start = 0; start < MASKVOTE_FEATURE_COUNT; start += MASKVOTE_VIEW_SIZE) {
        if (is_mixed)
            mix_noise(clip + start, features + start, noise_level);
        for (int band = 0; band < BAND_COUNT; band++)
            clip[start + band] += gain;
    }
    add_offsets(clip);
    for (int start = 0; start < MASKVOTE_FEATURE_COUNT; start += MASKVOTE_VIEW_SIZE)
        maskvote_shift_frequencies(clip + start, shift, features + start);
}

static float get_band_position(int band)
{
    return (float)(2 * band) / (BAND_COUNT - 1) - 1;
}

static float get_baseline_weight(float residual, int iteration)
{
    const float weight = residual > 0.0f ? MASKVOTE_PEAK_WEIGHT : 1.0f;
    return iteration ? weight / get_maximum(fabsf(residual), MASKVOTE_MIN_RESIDUAL) : 1.0f;
}

/* See maskvote.training.shared_sounds.extract_sounds. Each line is fitted to the previous one's residuals, which
 * leaves the same residuals as a fit to the levels. */
static void extract_sound(float *levels, const float *background)
{
    for (int band = 0; band < BAND_COUNT; band++)
        levels[band] -= background[band];
    for (int iteration = 0; iteration < MASKVOTE_BASELINE_ITERATION_COUNT; iteration++) {
        float total = 0.0f, positions = 0.0f, values = 0.0f, squares = 0.0f, products = 0.0f;
        for (int band = 0; band < BAND_COUNT; band++) {
            const float weight = get_baseline_weight(levels[band], iteration), position = get_band_position(band);
            total += weight;
            positions += weight * position;
            values += weight * levels[band];
            squares += weight * position * position;
            products += weight * position * levels[band];
        }
        const float slope = (total * products - positions * values) / (total * squares - positions * positions);
        for (int band = 0; band < BAND_COUNT; band++)
            levels[band] -= values / total + slope * (get_band_position(band) - positions / total);
    }
    for (int band = 0; band < BAND_COUNT; band++)
        levels[band] = get_maximum(levels[band], 0.0f);
}

/* The transplants have shared sounds without a leak, then shared leaks, then the site's own leaks. */
static void draw_sound(maskvote_site *site, uint32_t transplant_index, random_stream *stream, float *sound)
{
    if (site->leak_count >= MASKVOTE_REVIEW_MIN_OWN_LEAK_COUNT &&
        transplant_index >= TRANSPLANT_COUNT - MASKVOTE_REVIEW_OWN_TRANSPLANT_COUNT) {
        maskvote_load_centered_clip(site, site->leak_rows[draw_index(stream, site->leak_count)], sound);
        for (int view = 0; view < MASKVOTE_VIEW_COUNT; view++)
            extract_sound(sound + view * MASKVOTE_VIEW_SIZE, site->background[view]);
        return;
    }
    const uint32_t first_index = transplant_index / MASKVOTE_REVIEW_TRANSPLANTS_PER_CLASS * MASKVOTE_SOUNDS_PER_CLASS;
    const uint32_t sound_index = first_index + draw_index(stream, MASKVOTE_SOUNDS_PER_CLASS);
    const uint8_t *sounds =
        maskvote_load_sounds(site->models, &maskvote_get_scratch(site->workspace)->record.models.sounds);
    site->is_damaged |= !sounds;
    if (sounds)
        maskvote_decode_sound(sounds + sound_index * MASKVOTE_USED_FEATURE_COUNT, sound);
}

static int shift_band(int band, int shift)
{
    return MASKVOTE_MIN(MASKVOTE_MAX(band + shift, 0), BAND_COUNT - 1);
}

/* Add the power of `sound`, shifted and relative to `background` plus `gain`, to the centered `view`. */
static void add_sound(float *view, const float *sound, int shift, const float *background, float gain)
{
    for (int group = 0; group < MASKVOTE_PROFILE_BAND_COUNT; group++) {
        float share = 0.0f;
        for (int band = group * GROUP_SIZE; band < (group + 1) * GROUP_SIZE; band++) {
            const float ratio =
                (expf(sound[shift_band(band, shift)]) - 1) * expf(background[band] + gain - view[band]);
            view[band] += logf(1 + ratio);
            share += ratio / (1 + ratio) / GROUP_SIZE;
        }
        blend_statistics(view, group, sound, shift_band(group * GROUP_SIZE + GROUP_SIZE / 2, shift) / GROUP_SIZE,
                         share);
    }
}

static void build_transplant(maskvote_site *site, uint32_t transplant_index, random_stream stream)
{
    float *sound = maskvote_get_scratch(site->workspace)->values.clip, *features = site->workspace->features;
    draw_sound(site, transplant_index, &stream, sound);
    const bool is_large = draw_fraction(&stream) < MASKVOTE_REVIEW_LARGE_SHIFT_SHARE;
    const float max_shift = is_large ? MASKVOTE_REVIEW_MAX_LARGE_SHIFT * BAND_COUNT : MASKVOTE_REVIEW_MAX_SOUND_SHIFT;
    const int shift = (int)rintf(draw_signed(&stream, max_shift));
    maskvote_load_centered_clip(site, site->quiet_rows[draw_index(&stream, site->quiet_count)], features);
    const float gain = MASKVOTE_REVIEW_MEAN_SOUND_GAIN + draw_signed(&stream, MASKVOTE_REVIEW_MAX_SOUND_GAIN);
    for (int view = 0; view < MASKVOTE_VIEW_COUNT; view++)
        add_sound(features + view * MASKVOTE_VIEW_SIZE, sound + view * MASKVOTE_VIEW_SIZE, shift,
                  site->background[view], gain);
    add_offsets(features);
}

void maskvote_add_review_batch(maskvote_site *site)
{
    maskvote_voting_workspace *workspace = site->workspace;
    const uint32_t sensor_index = site->models->config->sensor_index;
    const uint64_t key =
        maskvote_generate_word(maskvote_derive_key(MASKVOTE_REVIEW_STREAM, site->models->version.step), sensor_index);
    random_stream stream = {key, 0, 1};
    float fractions[MASKVOTE_REVIEW_MAX_CLIP_COUNT] = {0};
    uint8_t rows[MASKVOTE_REVIEW_MAX_CLIP_COUNT];
    for (uint32_t row = 0; row < site->row_count; row++)
        fractions[row] = draw_fraction(&stream);
    maskvote_sort_indexes(fractions, site->row_count, rows);

    const uint32_t varied_count = MASKVOTE_MIN(site->row_count, MASKVOTE_REVIEW_VARIED_CLIP_COUNT);
    const uint32_t mixed_count = (uint32_t)(MASKVOTE_REVIEW_MIXED_SHARE * (float)varied_count);
    const uint32_t shift_count = 2 * MASKVOTE_REVIEW_MAX_CLIP_SHIFT + 1;
    for (uint32_t index = 0; index < varied_count; index++) {
        const int shift = (int)((index + sensor_index % shift_count) % shift_count) - MASKVOTE_REVIEW_MAX_CLIP_SHIFT;
        build_varied_clip(site, rows[index], index < mixed_count, shift,
                          (random_stream){key, stream.position + index, varied_count});
        maskvote_add_soft_clip(&workspace->memory.gradient, workspace->features, site->targets[rows[index]]);
    }
    if (!maskvote_load_sounds(site->models, &maskvote_get_scratch(workspace)->record.models.sounds))
        return;
    stream.position += VARIATION_DRAW_COUNT * varied_count;
    for (uint32_t index = 0; index < TRANSPLANT_COUNT; index++) {
        build_transplant(site, index, (random_stream){key, stream.position + index, TRANSPLANT_COUNT});
        maskvote_add_soft_clip(&workspace->memory.gradient, workspace->features,
                               index >= MASKVOTE_REVIEW_TRANSPLANTS_PER_CLASS);
    }
}
