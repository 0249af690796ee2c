/* Key sets, and the signatures of cloud nodes. A signed string is `domain` || cluster ID || `fields`. */
#ifndef MASKVOTE_CERTIFICATES_H
#define MASKVOTE_CERTIFICATES_H

#include "config.h"
#include "crypto.h"

#define MASKVOTE_CLOUD_NODE_COUNT 3

typedef struct {
    uint32_t generation;
    uint8_t public_keys[MASKVOTE_CLOUD_NODE_COUNT][MASKVOTE_PUBLIC_KEY_SIZE_BYTES];
} maskvote_key_set;

typedef struct {
    uint8_t flags;
    const uint8_t *signatures;
} maskvote_certificate;

/* Return the root key's signature, which is not checked, or NULL if `section` is malformed. */
const uint8_t *maskvote_parse_key_set(maskvote_span section, maskvote_key_set *key_set);
bool maskvote_is_key_set_valid(const maskvote_config *config, const maskvote_key_set *key_set,
                               const uint8_t *signature);

/* `cloud_index` may have any value. */
bool maskvote_is_signed_by_node(const maskvote_config *config, const maskvote_key_set *key_set, uint32_t cloud_index,
                                const uint8_t *signature, maskvote_span domain, maskvote_span fields);

/* The read fails if a flag is set that is not among `known_flags`. */
maskvote_certificate maskvote_read_certificate(maskvote_reader *reader, uint32_t known_flags);
bool maskvote_is_certified(const maskvote_config *config, const maskvote_key_set *key_set,
                           maskvote_certificate certificate, maskvote_span domain, maskvote_span fields);

#endif
