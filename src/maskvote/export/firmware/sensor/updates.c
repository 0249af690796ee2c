#include "updates.h"

#include "maskvote_decoder.h"

#define HELD_BASE_FLAG 0x04u
#define TRAINING_FLAG 0x08u
#define RELEASE_BASE_FLAG 0x20u
#define REVIEW_FLAG 1u
#define STATISTIC_FLAG 2u
#define MAX_HASHED_FIELD_BYTES (8 + MASKVOTE_NOVELTY_SIZE_BYTES) /* before a release's levels */
#define MAX_SIGNED_FIELD_BYTES (MASKVOTE_MODEL_ID_SIZE_BYTES + 21 + MASKVOTE_HASH_SIZE_BYTES) /* of a version */
#define MAX_DOMAIN_BYTES 24

/* A version, release or teacher as a gateway has sent it. */
typedef struct {
    maskvote_model_kind kind;
    maskvote_certificate certificate;
    maskvote_version header;
    maskvote_span novelty, code;
    uint8_t hash[MASKVOTE_HASH_SIZE_BYTES];
} model_offer;

maskvote_update_result maskvote_get_reply_key_set(const maskvote_models *models, const maskvote_span *sections,
                                                  maskvote_key_set *key_set)
{
    maskvote_key_set offered;
    *key_set = models->key_set;
    if (!sections[MASKVOTE_SECTION_KEY_SET].data)
        return MASKVOTE_UPDATE_ACCEPTED;
    const uint8_t *signature = maskvote_parse_key_set(sections[MASKVOTE_SECTION_KEY_SET], &offered);
    if (!signature)
        return MASKVOTE_UPDATE_MALFORMED;
    if (offered.generation < key_set->generation)
        return MASKVOTE_UPDATE_OLD;
    if (!maskvote_is_key_set_valid(models->config, &offered, signature))
        return MASKVOTE_UPDATE_UNCERTIFIED;
    *key_set = offered;
    return MASKVOTE_UPDATE_ACCEPTED;
}

static bool parse_offer(maskvote_span section, model_offer *offer)
{
    const bool is_version = offer->kind == MASKVOTE_MODEL_HELD_VERSION;
    static const uint8_t kind_flags[] = {TRAINING_FLAG, RELEASE_BASE_FLAG, 0}; /* by maskvote_model_kind */
    maskvote_reader reader = MASKVOTE_READER(section);
    offer->certificate = maskvote_read_certificate(&reader, HELD_BASE_FLAG | kind_flags[offer->kind]);
    if (is_version) {
        maskvote_read_version(&reader, offer->certificate.flags & TRAINING_FLAG, &offer->header);
    } else {
        offer->header.number = maskvote_read_varint(&reader);
        offer->header.step = maskvote_read_varint(&reader);
        if (offer->kind == MASKVOTE_MODEL_RELEASE)
            offer->novelty = maskvote_read_span(&reader, maskvote_read_varint(&reader));
        offer->header.threshold = maskvote_decode_half((uint16_t)maskvote_read_integer(&reader, 2));
    }
    offer->code = reader.rest;
    return !reader.has_failed && offer->novelty.size_bytes <= MASKVOTE_NOVELTY_SIZE_BYTES;
}

/* A restore of the cloud can bring back a teacher with a lower number. */
static bool is_offer_old(const maskvote_models *models, const model_offer *offer)
{
    const uint32_t number = offer->header.number;
    if (offer->kind == MASKVOTE_MODEL_HELD_VERSION)
        return number <= models->base_number ||
               number < MASKVOTE_MAX(models->version.number, models->min_version_number);
    return offer->kind == MASKVOTE_MODEL_RELEASE &&
           (number <= models->release_number || number < models->min_release_number);
}

static bool decode_levels(maskvote_models *models, const model_offer *offer, maskvote_update_workspace *workspace)
{
    const bool has_held_base = offer->certificate.flags & HELD_BASE_FLAG && models->base_number;
    maskvote_model_kind base_kind = has_held_base ? MASKVOTE_MODEL_HELD_VERSION : MASKVOTE_MODEL_GENESIS;
    if (offer->certificate.flags & RELEASE_BASE_FLAG)
        base_kind = MASKVOTE_MODEL_RELEASE;
    maskvote_load_model(models, base_kind, &workspace->decoded.record.model, workspace->base.levels);
    return (offer->kind == MASKVOTE_MODEL_RELEASE ? maskvote_decode_release : maskvote_decode_version)(
        offer->code.data, offer->code.size_bytes, workspace->base.levels, workspace->decoded.levels);
}

static bool compute_offer_hash(model_offer *offer, const uint8_t *levels)
{
    uint8_t fields[MAX_HASHED_FIELD_BYTES];
    maskvote_writer writer = MASKVOTE_WRITER(fields, sizeof fields);
    maskvote_write_integer(&writer, offer->header.step, 4);
    maskvote_write_integer(&writer, maskvote_encode_half(offer->header.threshold), 2);
    if (offer->kind == MASKVOTE_MODEL_HELD_VERSION)
        maskvote_write_integer(&writer, 2u * offer->header.is_training, 1);
    if (offer->kind == MASKVOTE_MODEL_RELEASE)
        maskvote_write_integer(&writer, (uint32_t)offer->novelty.size_bytes, 2);
    maskvote_write_bytes(&writer, offer->novelty);
    return maskvote_compute_hash(MASKVOTE_WRITTEN(writer), MASKVOTE_SPAN(levels, MASKVOTE_WEIGHT_COUNT), offer->hash,
                                 sizeof offer->hash);
}

/* Return the domain in `buffer`. The signed fields of any model but the cluster's first start with its ID, so the
 * format digit differs; see maskvote.protocol.versions.build_signature_prefix. */
static maskvote_span build_domain(const maskvote_config *config, const char *kind, uint8_t buffer[MAX_DOMAIN_BYTES])
{
    maskvote_writer writer = MASKVOTE_WRITER(buffer, MAX_DOMAIN_BYTES);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT("maskvote "));
    maskvote_write_bytes(&writer, MASKVOTE_SPAN(kind, strlen(kind)));
    maskvote_write_bytes(&writer, MASKVOTE_SPAN(config->model_id.size_bytes ? " 2" : " 1", 2));
    return MASKVOTE_WRITTEN(writer);
}

static bool is_offer_certified(const maskvote_config *config, const maskvote_key_set *key_set, const model_offer *offer)
{
    static const char *const kinds[] = {"version", "release", "teacher"};
    const maskvote_version *header = &offer->header;
    uint8_t domain[MAX_DOMAIN_BYTES], fields[MAX_SIGNED_FIELD_BYTES];
    maskvote_writer writer = MASKVOTE_WRITER(fields, sizeof fields);
    maskvote_write_bytes(&writer, config->model_id);
    maskvote_write_integer(&writer, header->number, 4);
    if (offer->kind == MASKVOTE_MODEL_HELD_VERSION) {
        maskvote_write_integer(&writer, header->epoch, 4);
        maskvote_write_integer(&writer, (uint32_t)(header->deadline_s >> 32), 4);
        maskvote_write_integer(&writer, (uint32_t)header->deadline_s, 4);
    }
    maskvote_write_bytes(&writer, MASKVOTE_SPAN(offer->hash, sizeof offer->hash));
    if (header->max_sleep_s || header->invites_everyone) {
        maskvote_write_integer(&writer, header->max_sleep_s, 4);
        maskvote_write_integer(&writer, header->invites_everyone, 1);
    }
    return maskvote_is_certified(config, key_set, offer->certificate, build_domain(config, kinds[offer->kind], domain),
                                 MASKVOTE_WRITTEN(writer));
}

static void save_offer(maskvote_models *models, const maskvote_key_set *key_set, const model_offer *offer,
                       maskvote_update_workspace *workspace)
{
    static const char *const event_names[] = {"version_accepted", "release_accepted", "teacher_accepted"};
    const bool is_new = offer->kind != MASKVOTE_MODEL_HELD_VERSION || offer->header.number > models->version.number;
    maskvote_model_record *record = &workspace->base.record.model;
    maskvote_reader hash = MASKVOTE_READER(MASKVOTE_SPAN(offer->hash, sizeof offer->hash));
    memcpy(&record->header, &offer->header, sizeof record->header);
    memcpy(record->header.hash_prefix, offer->hash, sizeof record->header.hash_prefix);
    memcpy(record->novelty, models->config->genesis_novelty, sizeof record->novelty); /* for a release without one */
    if (offer->novelty.size_bytes)
        memcpy(record->novelty, offer->novelty.data, offer->novelty.size_bytes);
    maskvote_save_model(models, offer->kind, key_set, record, workspace->decoded.levels);
    if (is_new && !models->storage->failure)
        maskvote_record_event(models->storage->board, event_names[offer->kind], offer->header.number,
                              maskvote_read_integer(&hash, 4));
}

static maskvote_update_result apply_model(maskvote_models *models, const maskvote_key_set *key_set,
                                          maskvote_model_kind kind, maskvote_span section,
                                          maskvote_update_workspace *workspace)
{
    model_offer offer;
    memset(&offer, 0, sizeof offer); /* The header's padding is stored too. */
    offer.kind = kind;
    if (!section.data)
        return MASKVOTE_UPDATE_ACCEPTED;
    if (!parse_offer(section, &offer) || !decode_levels(models, &offer, workspace))
        return MASKVOTE_UPDATE_MALFORMED;
    if (is_offer_old(models, &offer))
        return MASKVOTE_UPDATE_OLD;
    if (!compute_offer_hash(&offer, workspace->decoded.levels) || !is_offer_certified(models->config, key_set, &offer))
        return MASKVOTE_UPDATE_UNCERTIFIED;
    save_offer(models, key_set, &offer, workspace);
    return MASKVOTE_UPDATE_ACCEPTED;
}

maskvote_update_result maskvote_apply_model_sections(maskvote_models *models, const maskvote_span *sections,
                                                     maskvote_update_workspace *workspace)
{
    maskvote_key_set key_set;
    maskvote_update_result result = maskvote_get_reply_key_set(models, sections, &key_set);
    if (result == MASKVOTE_UPDATE_ACCEPTED)
        result =
            apply_model(models, &key_set, MASKVOTE_MODEL_HELD_VERSION, sections[MASKVOTE_SECTION_VERSION], workspace);
    if (result == MASKVOTE_UPDATE_ACCEPTED)
        result = apply_model(models, &key_set, MASKVOTE_MODEL_RELEASE, sections[MASKVOTE_SECTION_RELEASE], workspace);
    if (result == MASKVOTE_UPDATE_MALFORMED || result == MASKVOTE_UPDATE_UNCERTIFIED)
        models->base_number = 0; /* The gateway may hold another version of that number. */
    return result;
}

static maskvote_update_result apply_sounds(maskvote_models *models, const maskvote_key_set *key_set,
                                           maskvote_span section, maskvote_sounds_record *record)
{
    if (!section.data)
        return MASKVOTE_UPDATE_ACCEPTED;
    maskvote_reader reader = MASKVOTE_READER(section);
    record->number = maskvote_read_varint(&reader);
    const maskvote_span sounds = maskvote_read_span(&reader, sizeof record->sounds);
    const uint32_t cloud_index = maskvote_read_integer(&reader, 1);
    const uint8_t *signature = maskvote_read_bytes(&reader, MASKVOTE_SIGNATURE_SIZE_BYTES);
    if (!maskvote_is_read_complete(&reader))
        return MASKVOTE_UPDATE_MALFORMED;

    const maskvote_config *config = models->config;
    uint8_t domain[MAX_DOMAIN_BYTES], fields[MAX_SIGNED_FIELD_BYTES], hash[MASKVOTE_HASH_SIZE_BYTES];
    const bool has_hash = maskvote_compute_hash(MASKVOTE_TEXT(""), sounds, hash, sizeof hash);
    maskvote_writer writer = MASKVOTE_WRITER(fields, sizeof fields);
    maskvote_write_bytes(&writer, config->model_id);
    maskvote_write_integer(&writer, record->number, 4);
    maskvote_write_bytes(&writer, MASKVOTE_SPAN(hash, sizeof hash));
    if (!has_hash ||
        !maskvote_is_signed_by_node(config, key_set, cloud_index, signature,
                                    build_domain(config, "shared clips", domain), MASKVOTE_WRITTEN(writer)))
        return MASKVOTE_UPDATE_UNCERTIFIED;
    memcpy(record->sounds, sounds.data, sizeof record->sounds);
    if (record->number > models->sounds_number)
        maskvote_save_sounds(models, record);
    return MASKVOTE_UPDATE_ACCEPTED;
}

/* Unknown flags and their fields are ignored. */
static bool apply_round_kind(maskvote_models *models, maskvote_span section)
{
    maskvote_reader reader = MASKVOTE_READER(section);
    const uint32_t flags = section.size_bytes ? maskvote_read_integer(&reader, 1) : 0;
    const uint32_t teacher_number = flags & REVIEW_FLAG ? maskvote_read_varint(&reader) : 0;
    if (reader.has_failed)
        return false;
    models->round.is_review = flags & REVIEW_FLAG;
    models->round.needs_statistic = flags & STATISTIC_FLAG;
    models->round.teacher_number = teacher_number;
    return true;
}

maskvote_update_result maskvote_apply_review_sections(maskvote_models *models, const maskvote_span *sections,
                                                      maskvote_update_workspace *workspace)
{
    maskvote_key_set key_set;
    maskvote_update_result result = maskvote_get_reply_key_set(models, sections, &key_set);
    if (result == MASKVOTE_UPDATE_ACCEPTED && !MASKVOTE_IS_SELF_TRAINED) /* Its flash has no blocks for a teacher. */
        result = apply_model(models, &key_set, MASKVOTE_MODEL_TEACHER, sections[MASKVOTE_SECTION_TEACHER], workspace);
    if (result == MASKVOTE_UPDATE_ACCEPTED)
        result =
            apply_sounds(models, &key_set, sections[MASKVOTE_SECTION_SHARED_CLIPS], &workspace->base.record.sounds);
    if (result == MASKVOTE_UPDATE_ACCEPTED && !apply_round_kind(models, sections[MASKVOTE_SECTION_ROUND]))
        result = MASKVOTE_UPDATE_MALFORMED;
    const bool has_schedule_ended = !models->version.is_training || models->release_number > models->version.number;
    if (result == MASKVOTE_UPDATE_ACCEPTED && models->teacher_number && has_schedule_ended)
        maskvote_delete_teacher(models); /* Its number would lengthen every poll. */
    return result;
}

maskvote_span maskvote_encode_review_inputs(const maskvote_models *models, bool lacks_clips,
                                            uint8_t buffer[MASKVOTE_MAX_REVIEW_INPUTS_BYTES])
{
    const uint64_t teacher_field = UINT64_C(2) * models->teacher_number + lacks_clips;
    maskvote_writer writer = MASKVOTE_WRITER(buffer, MASKVOTE_MAX_REVIEW_INPUTS_BYTES);
    if (!teacher_field && !models->sounds_number)
        return MASKVOTE_SPAN(NULL, 0);
    maskvote_write_varint(&writer, teacher_field);
    if (models->sounds_number)
        maskvote_write_varint(&writer, models->sounds_number);
    return MASKVOTE_WRITTEN(writer);
}
