#include "certificates.h"

#define ABSENT_SIGNER_MASK 3u

static bool is_signed(const maskvote_config *config, const uint8_t *public_key, const uint8_t *signature,
                      maskvote_span domain, maskvote_span fields)
{
    uint8_t content[32 + MASKVOTE_CLUSTER_ID_SIZE_BYTES + sizeof(maskvote_key_set)]; /* the longest domain and fields */
    maskvote_writer writer = MASKVOTE_WRITER(content, sizeof content);
    maskvote_write_bytes(&writer, domain);
    maskvote_write_bytes(&writer, config->cluster_id);
    maskvote_write_bytes(&writer, fields);
    return !writer.has_failed && maskvote_is_signature_valid(public_key, signature, MASKVOTE_WRITTEN(writer));
}

const uint8_t *maskvote_parse_key_set(maskvote_span section, maskvote_key_set *key_set)
{
    maskvote_reader reader = MASKVOTE_READER(section);
    const uint32_t generation = maskvote_read_varint(&reader);
    const uint8_t *public_keys = maskvote_read_bytes(&reader, sizeof key_set->public_keys);
    const uint8_t *signature = maskvote_read_bytes(&reader, MASKVOTE_SIGNATURE_SIZE_BYTES);
    if (!maskvote_is_read_complete(&reader))
        return NULL;
    key_set->generation = generation;
    memcpy(key_set->public_keys, public_keys, sizeof key_set->public_keys);
    return signature;
}

bool maskvote_is_key_set_valid(const maskvote_config *config, const maskvote_key_set *key_set, const uint8_t *signature)
{
    uint8_t fields[sizeof *key_set];
    maskvote_writer writer = MASKVOTE_WRITER(fields, sizeof fields);
    maskvote_write_integer(&writer, key_set->generation, 4);
    maskvote_write_bytes(&writer, MASKVOTE_SPAN(key_set->public_keys, sizeof key_set->public_keys));
    return is_signed(config, config->root_public_key, signature, MASKVOTE_TEXT("maskvote key set 1"),
                     MASKVOTE_WRITTEN(writer));
}

bool maskvote_is_signed_by_node(const maskvote_config *config, const maskvote_key_set *key_set, uint32_t cloud_index,
                                const uint8_t *signature, maskvote_span domain, maskvote_span fields)
{
    return cloud_index < MASKVOTE_CLOUD_NODE_COUNT &&
           is_signed(config, key_set->public_keys[cloud_index], signature, domain, fields);
}

maskvote_certificate maskvote_read_certificate(maskvote_reader *reader, uint32_t known_flags)
{
    const uint32_t flags = maskvote_read_integer(reader, 1);
    reader->has_failed |= (flags & ~known_flags) >= MASKVOTE_CLOUD_NODE_COUNT;
    return (maskvote_certificate){(uint8_t)flags, maskvote_read_bytes(reader, 2 * MASKVOTE_SIGNATURE_SIZE_BYTES)};
}

bool maskvote_is_certified(const maskvote_config *config, const maskvote_key_set *key_set,
                           maskvote_certificate certificate, maskvote_span domain, maskvote_span fields)
{
    const uint32_t absent_signer = certificate.flags & ABSENT_SIGNER_MASK;
    const uint8_t *second_signature = certificate.signatures + MASKVOTE_SIGNATURE_SIZE_BYTES;
    return maskvote_is_signed_by_node(config, key_set, absent_signer == 0, certificate.signatures, domain, fields) &&
           maskvote_is_signed_by_node(config, key_set, absent_signer == 2 ? 1 : 2, second_signature, domain, fields);
}
