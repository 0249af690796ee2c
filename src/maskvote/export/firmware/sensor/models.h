/* The stored key set, version, release, teacher and shared sounds. updates.h verifies new ones. */
#ifndef MASKVOTE_MODELS_H
#define MASKVOTE_MODELS_H

#include "certificates.h"
#include "storage.h"

typedef enum {
    MASKVOTE_MODEL_HELD_VERSION,
    MASKVOTE_MODEL_RELEASE,
    MASKVOTE_MODEL_TEACHER,
    MASKVOTE_MODEL_GENESIS /* It also stands for each of the others while that one's number is 0. */
} maskvote_model_kind;

typedef struct {
    const maskvote_config *config;
    maskvote_storage *storage;
    maskvote_key_set key_set;
    maskvote_version version;
    uint32_t base_number; /* the version that the next delta applies to: version.number, or 0 after a delta failed */
    uint32_t release_number, teacher_number, sounds_number;
    uint32_t min_version_number, min_release_number; /* They outlast a damaged model. */
    float release_threshold;
    struct {
        bool is_review, needs_statistic;
        uint32_t teacher_number;
    } round; /* from the latest reply */
} maskvote_models;

typedef struct {
    maskvote_version header; /* A release and a teacher use only number, step and threshold. */
    uint8_t novelty[MASKVOTE_NOVELTY_SIZE_BYTES];
    uint8_t packed_levels[MASKVOTE_MAX_PACKED_BYTES];
} maskvote_model_record;

typedef struct {
    uint32_t number;
    uint8_t sounds[MASKVOTE_SOUNDS_SIZE_BYTES];
} maskvote_sounds_record;

typedef union {
    maskvote_model_record model;
    maskvote_sounds_record sounds;
} maskvote_any_model_record;

void maskvote_load_models(maskvote_models *models, const maskvote_config *config, maskvote_storage *storage,
                          maskvote_any_model_record *record);

/* Fill `record`, and `levels` unless it is NULL. Return false if the stored model has become damaged. The result is
 * then version 0, and `models` has the number 0, so that a gateway sends the model again. */
bool maskvote_load_model(maskvote_models *models, maskvote_model_kind kind, maskvote_model_record *record,
                         uint8_t *levels);

/* Store the header and the novelty of `record` with `levels`. `key_set`, which has certified them, is stored too
 * unless they are a teacher's. */
void maskvote_save_model(maskvote_models *models, maskvote_model_kind kind, const maskvote_key_set *key_set,
                         maskvote_model_record *record, const uint8_t *levels);

void maskvote_delete_teacher(maskvote_models *models);

/* Return the downloaded sounds in `record`, or else those of the image, or NULL if it has none. */
const uint8_t *maskvote_load_sounds(maskvote_models *models, maskvote_sounds_record *record);
void maskvote_save_sounds(maskvote_models *models, const maskvote_sounds_record *record);

#endif
