#include "voting.h"

#include "maskvote_internal.h"
#include "review_batch.h"

#if MASKVOTE_STATISTIC_MAX_CLIP_COUNT > MASKVOTE_REVIEW_MAX_CLIP_COUNT
#error "compute_threshold_statistic keeps its clips in a maskvote_site"
#endif

bool maskvote_has_enough_clips(const maskvote_clip_store *store, bool is_review)
{
    uint32_t usable_count = 0;
    for (uint32_t index = 0; index < store->clip_count; index++)
        usable_count += is_review || maskvote_get_clip_label(store, index) != MASKVOTE_UNLABELLED;
    return usable_count >= MASKVOTE_MIN_VOTE_CLIP_COUNT;
}

bool maskvote_has_teacher(const maskvote_models *models)
{
    return models->round.is_review &&
           (!models->round.teacher_number || models->round.teacher_number == models->teacher_number);
}

/* See maskvote.release.threshold. It leaves `site` without rows. */
static float compute_threshold_statistic(maskvote_site *site)
{
    const uint32_t clip_count = site->store->clip_count;
    float margins[MASKVOTE_STATISTIC_MAX_CLIP_COUNT], statistic = NAN;
    for (uint32_t index = clip_count - MASKVOTE_MIN(clip_count, MASKVOTE_STATISTIC_MAX_CLIP_COUNT); index < clip_count;
         index++) {
        if (maskvote_get_clip_label(site->store, index) != MASKVOTE_LEAK)
            site->clip_indexes[site->row_count++] = (uint8_t)index;
    }
    if (site->row_count >= MASKVOTE_STATISTIC_MIN_CLIP_COUNT) {
        maskvote_compute_margins(site, MASKVOTE_MODEL_HELD_VERSION, margins);
        statistic = clamp_value(maskvote_get_quantile(margins, site->row_count, MASKVOTE_STATISTIC_SITE_QUANTILE),
                                -MASKVOTE_STATISTIC_MAX_STATISTIC, MASKVOTE_STATISTIC_MAX_STATISTIC);
    }
    site->row_count = 0;
    return statistic;
}

static void add_labelled_clips(maskvote_site *site)
{
    maskvote_gradient *gradient = &site->workspace->memory.gradient;
    maskvote_clip_page *page = &maskvote_get_scratch(site->workspace)->record.page;
    float *features = site->workspace->features;
    for (uint32_t index = 0; index < site->store->clip_count; index++) {
        const maskvote_label label = maskvote_get_clip_label(site->store, index);
        if (label == MASKVOTE_UNLABELLED)
            continue;
        site->is_damaged |= !maskvote_load_features(site->store, index, page, features);
        maskvote_add_labelled_clip(gradient, features, label == MASKVOTE_LEAK);
    }
    const bool lacks_leak = gradient->leak_count == 0;
    const maskvote_span substitute = site->models->config->substitute_clips[lacks_leak];
    if ((lacks_leak || gradient->leak_count == gradient->clip_count) && substitute.size_bytes) {
        maskvote_decode_features(substitute.data, features);
        maskvote_add_labelled_clip(gradient, features, lacks_leak);
    }
}

size_t maskvote_compute_vote(maskvote_models *models, maskvote_clip_store *store, maskvote_voting_workspace *workspace,
                             uint8_t upload[MASKVOTE_MAX_UPLOAD_BYTES])
{
    const bool is_review = maskvote_has_teacher(models);
    if (!maskvote_has_enough_clips(store, is_review))
        return 0;
    maskvote_site site = {.models = models, .store = store, .workspace = workspace};
    const float statistic = models->round.needs_statistic ? compute_threshold_statistic(&site) : NAN;
    if (is_review)
        maskvote_review_site(&site);
    site.is_damaged |= !maskvote_load_model(models, MASKVOTE_MODEL_HELD_VERSION,
                                            &maskvote_get_scratch(workspace)->record.models.model, workspace->levels);
    const maskvote_version *version = &models->version;
    maskvote_writer writer = MASKVOTE_WRITER(upload, MASKVOTE_MAX_UPLOAD_BYTES);
    maskvote_write_varint(&writer, version->number + 1);
    maskvote_write_varint(&writer, version->epoch);
    maskvote_write_bytes(&writer, MASKVOTE_SPAN(version->hash_prefix, sizeof version->hash_prefix));
    maskvote_gradient *gradient = &workspace->memory.gradient;
    for (int layer = 0; layer < MASKVOTE_LAYER_COUNT; layer = gradient->end_layer) {
        maskvote_begin_gradient(gradient, workspace->levels, version->step, layer, workspace->values,
                                MASKVOTE_PASS_VALUE_COUNT);
        (is_review ? maskvote_add_review_batch : add_labelled_clips)(&site);
        if (site.is_damaged || maskvote_finish_gradient(gradient) != MASKVOTE_OK)
            return 0;
        maskvote_encode_vote_bits(workspace->values, maskvote_vote_starts[layer],
                                  maskvote_vote_starts[gradient->end_layer], version->number + 1,
                                  models->config->sensor_index, upload + writer.size_bytes);
    }
    writer.size_bytes += MASKVOTE_VOTE_SIZE_BYTES;
    if (models->round.needs_statistic)
        maskvote_write_integer(&writer, maskvote_encode_half(statistic), 2);
    return writer.size_bytes;
}
