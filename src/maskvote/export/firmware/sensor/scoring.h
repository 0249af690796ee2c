/* Scores new and stored clips with the held release. */
#ifndef MASKVOTE_SCORING_H
#define MASKVOTE_SCORING_H

#include "clip_store.h"
#include "models.h"

typedef struct {
    float features[MASKVOTE_FEATURE_COUNT];
    maskvote_history history;
    uint8_t causes;
    union {
        maskvote_clip clip;
        maskvote_clip_page page;
        struct {
            maskvote_model_record record;
            uint8_t levels[MASKVOTE_WEIGHT_COUNT];
            float activations[MASKVOTE_ACTIVATION_COUNT];
        } network;
    } stage;
} maskvote_scoring_workspace;

/* Read a clip from board->read_audio and score it. Nothing is stored, and its features stay in `workspace`.
 * Read models->release_number afterward: a damaged release makes it 0. */
maskvote_status maskvote_score_audio(maskvote_models *models, uint32_t sample_rate_hz,
                                     maskvote_scoring_workspace *workspace, maskvote_result *result);

/* Store the clip that maskvote_score_audio has left in `workspace`. `entry` has its batch, offset and labels. */
void maskvote_store_scored_clip(maskvote_clip_store *store, maskvote_clip_entry entry,
                                maskvote_scoring_workspace *workspace);

/* Score store->entries[index] again. Return false as maskvote_load_features does. */
bool maskvote_score_stored_clip(maskvote_models *models, maskvote_clip_store *store, uint32_t index,
                                maskvote_scoring_workspace *workspace, maskvote_result *result);

/* Write a hash of the levels, the threshold and the novelty of the held release. Return false if that has failed. */
bool maskvote_hash_release(maskvote_models *models, maskvote_scoring_workspace *workspace, uint8_t *hash,
                           size_t size_bytes);

/* Return a report's bin, from 1 to 255, of a score of the held release. */
uint8_t maskvote_get_score_bin(const maskvote_models *models, float score);

#endif
