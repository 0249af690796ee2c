#include "models.h"

#define MARKER_RECORD "marker"
#define SOUNDS_RECORD "sounds"
#define MODEL_HEADER_BYTES offsetof(maskvote_model_record, packed_levels)

static const char *const record_names[] = {"version", "release", "teacher"};

/* What must never go backward, even if a model's own record is damaged. */
typedef struct {
    maskvote_key_set key_set;
    uint32_t version_number, release_number;
} marker_record;

/* Return whether `models` already had the number of `header`. */
static bool set_header(maskvote_models *models, maskvote_model_kind kind, const maskvote_version *header)
{
    uint32_t previous_number = 0;
    if (kind == MASKVOTE_MODEL_HELD_VERSION) {
        previous_number = models->version.number;
        models->version = *header;
        models->base_number = MASKVOTE_MIN(models->base_number, header->number);
    } else if (kind == MASKVOTE_MODEL_RELEASE) {
        previous_number = models->release_number;
        models->release_number = header->number;
        models->release_threshold = header->threshold;
    } else if (kind == MASKVOTE_MODEL_TEACHER) {
        previous_number = models->teacher_number;
        models->teacher_number = header->number;
    }
    return previous_number == header->number;
}

bool maskvote_load_model(maskvote_models *models, maskvote_model_kind kind, maskvote_model_record *record,
                         uint8_t *levels)
{
    const maskvote_config *config = models->config;
    const bool is_voted_only = kind != MASKVOTE_MODEL_RELEASE;
    size_t size_bytes = 0;
    if (kind != MASKVOTE_MODEL_GENESIS)
        size_bytes = maskvote_load_record(models->storage, record_names[kind], record, sizeof *record);
    /* A partial download may be coded against a damaged model. Deleting that lets the next one survive restarts. */
    if (!size_bytes && kind <= MASKVOTE_MODEL_RELEASE && maskvote_has_record(models->storage, record_names[kind])) {
        maskvote_discard_downloads(models->storage);
        maskvote_save_record(models->storage, record_names[kind], NULL, 0);
    }
    if (!size_bytes) {
        record->header = config->genesis;
        memcpy(record->novelty, config->genesis_novelty, sizeof record->novelty);
    }
    if (levels && (is_voted_only || !size_bytes))
        maskvote_unpack_levels(config->genesis_levels, false, levels);
    if (levels && size_bytes)
        maskvote_unpack_levels(MASKVOTE_SPAN(record->packed_levels, size_bytes - MODEL_HEADER_BYTES), is_voted_only,
                               levels);
    return set_header(models, kind, &record->header);
}

void maskvote_save_model(maskvote_models *models, maskvote_model_kind kind, const maskvote_key_set *key_set,
                         maskvote_model_record *record, const uint8_t *levels)
{
    const uint32_t number = record->header.number;
    if (kind != MASKVOTE_MODEL_TEACHER) {
        *(kind == MASKVOTE_MODEL_RELEASE ? &models->min_release_number : &models->min_version_number) = number;
        const marker_record marker = {*key_set, models->min_version_number, models->min_release_number};
        maskvote_save_record(models->storage, MARKER_RECORD, &marker, sizeof marker);
        models->key_set = marker.key_set;
    }
    const size_t packed_bytes = maskvote_pack_levels(levels, kind != MASKVOTE_MODEL_RELEASE, record->packed_levels);
    if (!maskvote_save_record(models->storage, record_names[kind], record, MODEL_HEADER_BYTES + packed_bytes))
        return;
    set_header(models, kind, &record->header);
    if (kind == MASKVOTE_MODEL_HELD_VERSION)
        models->base_number = number;
}

void maskvote_delete_teacher(maskvote_models *models)
{
    maskvote_save_record(models->storage, record_names[MASKVOTE_MODEL_TEACHER], NULL, 0);
    models->teacher_number = 0;
}

const uint8_t *maskvote_load_sounds(maskvote_models *models, maskvote_sounds_record *record)
{
    const maskvote_span enrolled = models->config->shared_sounds;
    maskvote_load_record(models->storage, SOUNDS_RECORD, record, sizeof *record);
    models->sounds_number = record->number;
    return record->number ? record->sounds : enrolled.size_bytes ? enrolled.data : NULL;
}

void maskvote_save_sounds(maskvote_models *models, const maskvote_sounds_record *record)
{
    if (maskvote_save_record(models->storage, SOUNDS_RECORD, record, sizeof *record))
        models->sounds_number = record->number;
}

void maskvote_load_models(maskvote_models *models, const maskvote_config *config, maskvote_storage *storage,
                          maskvote_any_model_record *record)
{
    marker_record marker;
    maskvote_load_record(storage, MARKER_RECORD, &marker, sizeof marker);
    *models = (maskvote_models){
        .config = config,
        .storage = storage,
        .min_version_number = marker.version_number,
        .min_release_number = marker.release_number,
    };
    maskvote_parse_key_set(config->key_set, &models->key_set);
    if (marker.key_set.generation > models->key_set.generation)
        models->key_set = marker.key_set;
    for (int kind = 0; kind < MASKVOTE_MODEL_GENESIS; kind++)
        maskvote_load_model(models, (maskvote_model_kind)kind, &record->model, NULL);
    models->base_number = models->version.number;
    maskvote_load_sounds(models, &record->sounds);
}
