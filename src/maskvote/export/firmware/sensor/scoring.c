#include "scoring.h"

#include "maskvote_internal.h"

#define HISTORY_RECORD "sound_history"
#define RECORDING_CAUSES (MASKVOTE_INCOMPLETE | MASKVOTE_SATURATED)
#define AUDIO_BLOCK_LENGTH 128

static maskvote_result assess_features(maskvote_models *models, int recording_causes,
                                       maskvote_scoring_workspace *workspace)
{
    maskvote_model_record *record = &workspace->stage.network.record;
    maskvote_load_model(models, MASKVOTE_MODEL_RELEASE, record, workspace->stage.network.levels);
    const maskvote_release release = {workspace->stage.network.levels, record->header.threshold, record->novelty};
    return maskvote_assess_features(workspace->features, recording_causes, &release,
                                    workspace->stage.network.activations);
}

maskvote_status maskvote_score_audio(maskvote_models *models, uint32_t sample_rate_hz,
                                     maskvote_scoring_workspace *workspace, maskvote_result *result)
{
    const maskvote_board *board = models->storage->board;
    maskvote_clip *clip = &workspace->stage.clip;
    int16_t samples[AUDIO_BLOCK_LENGTH];
    size_t sample_count;
    maskvote_begin_clip(clip, sample_rate_hz);
    while ((sample_count = board->read_audio(board->context, samples, AUDIO_BLOCK_LENGTH)) > 0)
        maskvote_add_pcm16(clip, samples, MASKVOTE_MIN(sample_count, AUDIO_BLOCK_LENGTH));
    const maskvote_status status = maskvote_finish_clip(clip, workspace->features);
    if (status != MASKVOTE_OK)
        return status;
    *result = assess_features(models, maskvote_find_recording_causes(clip), workspace);
    maskvote_load_record(models->storage, HISTORY_RECORD, &workspace->history, sizeof workspace->history);
    maskvote_update_history(&workspace->history, workspace->features, result);
    workspace->causes = result->causes & (RECORDING_CAUSES | MASKVOTE_CHANGED);
    return models->storage->failure;
}

void maskvote_store_scored_clip(maskvote_clip_store *store, maskvote_clip_entry entry,
                                maskvote_scoring_workspace *workspace)
{
    entry.causes = workspace->causes;
    maskvote_add_clip(store, entry, workspace->features, &workspace->stage.page);
    maskvote_save_record(store->storage, HISTORY_RECORD, &workspace->history, sizeof workspace->history);
}

bool maskvote_score_stored_clip(maskvote_models *models, maskvote_clip_store *store, uint32_t index,
                                maskvote_scoring_workspace *workspace, maskvote_result *result)
{
    const uint8_t causes = store->entries[index].causes;
    if (!maskvote_load_features(store, index, &workspace->stage.page, workspace->features))
        return false;
    *result = assess_features(models, causes & RECORDING_CAUSES, workspace);
    if (!result->is_leak)
        result->causes |= causes;
    return true;
}

bool maskvote_hash_release(maskvote_models *models, maskvote_scoring_workspace *workspace, uint8_t *hash,
                           size_t size_bytes)
{
    maskvote_model_record *record = &workspace->stage.network.record;
    uint8_t *levels = workspace->stage.network.levels, prefix[sizeof(float) + sizeof record->novelty];
    maskvote_load_model(models, MASKVOTE_MODEL_RELEASE, record, levels);
    memcpy(prefix, &record->header.threshold, sizeof(float));
    memcpy(prefix + sizeof(float), record->novelty, sizeof record->novelty);
    return maskvote_compute_hash(MASKVOTE_SPAN(prefix, sizeof prefix), MASKVOTE_SPAN(levels, MASKVOTE_WEIGHT_COUNT), hash,
                                 size_bytes);
}

uint8_t maskvote_get_score_bin(const maskvote_models *models, float score)
{
    const float bin =
        ceilf((score - models->release_threshold) * MASKVOTE_BINS_PER_SCORE_UNIT) + MASKVOTE_THRESHOLD_BIN;
    return (uint8_t)clamp_value(bin, 1.0f, UINT8_MAX);
}
