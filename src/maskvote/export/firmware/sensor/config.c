#include "config.h"

#include "crypto.h"

#define IMAGE_PREFIX "MVIMAGE\1"

static maskvote_span read_field(maskvote_reader *reader)
{
    return maskvote_read_span(reader, maskvote_read_varint(reader));
}

static maskvote_span read_optional_field(maskvote_reader *reader, size_t size_bytes)
{
    const maskvote_span field = read_field(reader);
    reader->has_failed |= field.size_bytes && field.size_bytes != size_bytes;
    return field;
}

static float read_float(maskvote_reader *reader)
{
    const uint32_t bits = maskvote_read_integer(reader, 4);
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

static const char *read_address(maskvote_reader *reader, uint16_t *port)
{
    *port = (uint16_t)maskvote_read_wide_varint(reader, 16);
    const maskvote_span host = read_field(reader);
    reader->has_failed |= !host.size_bytes || host.data[host.size_bytes - 1];
    return (const char *)host.data;
}

static void read_gateways(maskvote_reader *reader, maskvote_config *config)
{
    config->gateway_count = maskvote_read_varint(reader);
    reader->has_failed |= config->gateway_count < 1 || config->gateway_count > MASKVOTE_MAX_GATEWAY_COUNT;
    for (uint8_t slot = 0; slot < config->gateway_count && !reader->has_failed; slot++) {
        maskvote_gateway *gateway = &config->gateways[slot];
        gateway->slot = slot;
        gateway->index = maskvote_read_varint(reader);
        gateway->generation = maskvote_read_varint(reader);
        gateway->host = read_address(reader, &gateway->port);
        gateway->broadcast_host = read_address(reader, &gateway->broadcast_port);
    }
}

static void read_radio_settings(maskvote_reader *reader, maskvote_config *config)
{
    config->round_period_s = read_float(reader);
    config->bits_per_second = read_float(reader);
    config->seconds_per_hour = read_float(reader);
    config->reply_timeout_s = read_float(reader);
    const uint32_t max_datagram_bytes = maskvote_read_varint(reader);
    config->max_datagram_bytes = MASKVOTE_MIN(max_datagram_bytes, MASKVOTE_MAX_DATAGRAM_BYTES);
    config->max_duplicates = maskvote_read_varint(reader);
    config->attempts_per_gateway = maskvote_read_varint(reader);
    config->broadcast_jitter_ms = maskvote_read_varint(reader);
}

void maskvote_read_version(maskvote_reader *reader, bool is_training, maskvote_version *version)
{
    memset(version, 0, sizeof *version);
    version->is_training = is_training;
    version->number = maskvote_read_varint(reader);
    version->epoch = maskvote_read_varint(reader);
    version->deadline_s = maskvote_read_wide_varint(reader, 63);
    version->step = maskvote_read_varint(reader);
    const uint32_t sleep_field = maskvote_read_varint(reader);
    version->max_sleep_s = sleep_field / 2;
    version->invites_everyone = sleep_field % 2;
    version->threshold = maskvote_decode_half((uint16_t)maskvote_read_integer(reader, 2));
}

static void read_genesis(maskvote_reader *reader, maskvote_config *config)
{
    maskvote_read_version(reader, maskvote_read_varint(reader), &config->genesis);
    for (size_t index = 0; index < sizeof config->genesis.hash_prefix; index++)
        config->genesis.hash_prefix[index] = (uint8_t)maskvote_read_integer(reader, 1);
    config->genesis_novelty = maskvote_read_bytes(reader, MASKVOTE_NOVELTY_SIZE_BYTES);
    config->genesis_levels = read_field(reader);
    if (!config->genesis_levels.size_bytes) /* Only a cluster from 0.1.0 has none in its settings. */
        config->genesis_levels = MASKVOTE_SPAN(maskvote_initial_levels, sizeof maskvote_initial_levels);
    reader->has_failed |= config->genesis_levels.size_bytes != MASKVOTE_MAX_PACKED_BYTES;
}

maskvote_status maskvote_parse_image(maskvote_config *config, maskvote_span image)
{
    maskvote_reader reader = MASKVOTE_READER(image);
    const uint8_t *prefix = maskvote_read_bytes(&reader, sizeof IMAGE_PREFIX - 1);
    const maskvote_span body = read_field(&reader);
    const uint8_t *expected_hash = maskvote_read_bytes(&reader, MASKVOTE_HASH_SIZE_BYTES);
    uint8_t hash[MASKVOTE_HASH_SIZE_BYTES];
    if (!maskvote_compute_hash(MASKVOTE_TEXT(IMAGE_PREFIX), body, hash, sizeof hash))
        return MASKVOTE_CRYPTO_FAILED;
    if (reader.has_failed || memcmp(prefix, IMAGE_PREFIX, sizeof IMAGE_PREFIX - 1) ||
        memcmp(hash, expected_hash, sizeof hash))
        return MASKVOTE_INVALID_IMAGE;

    reader = MASKVOTE_READER(body);
    const uint8_t *model_hash = maskvote_read_bytes(&reader, sizeof maskvote_settings_hash);
    if (model_hash && memcmp(model_hash, maskvote_settings_hash, sizeof maskvote_settings_hash))
        return MASKVOTE_WRONG_MODEL;
    config->sensor_index = maskvote_read_varint(&reader);
    config->secret = maskvote_read_span(&reader, MASKVOTE_SECRET_SIZE_BYTES);
    config->cluster_id = maskvote_read_span(&reader, MASKVOTE_CLUSTER_ID_SIZE_BYTES);
    config->root_public_key = maskvote_read_bytes(&reader, MASKVOTE_PUBLIC_KEY_SIZE_BYTES);
    config->key_set = read_field(&reader);
    config->round_count = maskvote_read_varint(&reader);
    read_gateways(&reader, config);
    read_radio_settings(&reader, config);
    read_genesis(&reader, config);
    for (int is_leak = 0; is_leak < 2; is_leak++)
        config->substitute_clips[is_leak] = read_optional_field(&reader, MASKVOTE_CLIP_CODE_SIZE_BYTES);
    config->shared_sounds = read_optional_field(&reader, MASKVOTE_SOUNDS_SIZE_BYTES);
    config->reply_delay_bytes = reader.rest.size_bytes ? maskvote_read_varint(&reader) : 0;
    config->model_id = maskvote_read_span(&reader, reader.rest.size_bytes ? MASKVOTE_MODEL_ID_SIZE_BYTES : 0);
    return maskvote_is_read_complete(&reader) ? MASKVOTE_OK : MASKVOTE_INVALID_IMAGE;
}
