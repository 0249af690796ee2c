#include "crypto.h"

#include <monocypher.h>
#include <psa/crypto.h>

#define CCM_ALGORITHM PSA_ALG_AEAD_WITH_SHORTENED_TAG(PSA_ALG_CCM, MASKVOTE_TAG_SIZE_BYTES)
#define MAC_ALGORITHM PSA_ALG_HMAC(PSA_ALG_SHA_256)
#define SHA_512_SIZE_BYTES 64
#define POINT_SIZE_BYTES 32

bool maskvote_start_crypto(void)
{
    return psa_crypto_init() == PSA_SUCCESS;
}

/* A failure gives PSA_KEY_ID_NULL, which every operation refuses. */
static psa_key_id_t import_key(psa_key_type_t type, psa_algorithm_t algorithm, psa_key_usage_t usage, maskvote_span key)
{
    psa_key_attributes_t attributes = PSA_KEY_ATTRIBUTES_INIT;
    psa_key_id_t key_id = PSA_KEY_ID_NULL;
    psa_set_key_type(&attributes, type);
    psa_set_key_algorithm(&attributes, algorithm);
    psa_set_key_usage_flags(&attributes, usage);
    return psa_import_key(&attributes, key.data, key.size_bytes, &key_id) == PSA_SUCCESS ? key_id : PSA_KEY_ID_NULL;
}

static bool hash_parts(psa_algorithm_t algorithm, const maskvote_span *parts, size_t part_count,
                       uint8_t digest[SHA_512_SIZE_BYTES])
{
    psa_hash_operation_t operation;
    size_t size_bytes;
    memset(&operation, 0, sizeof operation); /* With GCC 15, the initializer macros clear only part of a union. */
    bool is_valid = psa_hash_setup(&operation, algorithm) == PSA_SUCCESS;
    for (size_t index = 0; index < part_count && is_valid; index++)
        is_valid = psa_hash_update(&operation, parts[index].data, parts[index].size_bytes) == PSA_SUCCESS;
    is_valid = is_valid && psa_hash_finish(&operation, digest, SHA_512_SIZE_BYTES, &size_bytes) == PSA_SUCCESS;
    psa_hash_abort(&operation);
    return is_valid;
}

bool maskvote_compute_hash(maskvote_span prefix, maskvote_span data, uint8_t *hash, size_t size_bytes)
{
    const maskvote_span parts[] = {prefix, data};
    uint8_t digest[SHA_512_SIZE_BYTES] = {0};
    const bool is_valid = hash_parts(PSA_ALG_SHA_256, parts, 2, digest);
    memcpy(hash, digest, size_bytes);
    return is_valid;
}

bool maskvote_compute_mac(maskvote_span key, maskvote_span prefix, maskvote_span data, uint8_t *mac, size_t size_bytes)
{
    const psa_key_id_t key_id = import_key(PSA_KEY_TYPE_HMAC, MAC_ALGORITHM, PSA_KEY_USAGE_SIGN_MESSAGE, key);
    psa_mac_operation_t operation;
    uint8_t digest[MASKVOTE_HASH_SIZE_BYTES] = {0};
    size_t digest_size_bytes;
    memset(&operation, 0, sizeof operation);
    const bool is_valid = psa_mac_sign_setup(&operation, key_id, MAC_ALGORITHM) == PSA_SUCCESS &&
                          psa_mac_update(&operation, prefix.data, prefix.size_bytes) == PSA_SUCCESS &&
                          psa_mac_update(&operation, data.data, data.size_bytes) == PSA_SUCCESS &&
                          psa_mac_sign_finish(&operation, digest, sizeof digest, &digest_size_bytes) == PSA_SUCCESS;
    psa_mac_abort(&operation);
    psa_destroy_key(key_id);
    memcpy(mac, digest, size_bytes);
    return is_valid;
}

bool maskvote_expand_key(maskvote_span secret, maskvote_span info, uint8_t *key, size_t size_bytes)
{
    return maskvote_compute_mac(secret, info, MASKVOTE_TEXT("\1"), key, size_bytes); /* PSA's HKDF needs a heap. */
}

/* With MBEDTLS_PSA_ASSUME_EXCLUSIVE_BUFFERS, an input and an output must not overlap, so the input is a copy. */
bool maskvote_encrypt(const uint8_t *key, const uint8_t *nonce, maskvote_span associated, uint8_t *data,
                      size_t size_bytes, uint8_t *scratch)
{
    const psa_key_id_t key_id =
        import_key(PSA_KEY_TYPE_AES, CCM_ALGORITHM, PSA_KEY_USAGE_ENCRYPT, MASKVOTE_SPAN(key, MASKVOTE_KEY_SIZE_BYTES));
    memcpy(scratch, data, size_bytes);
    const psa_status_t status = psa_aead_encrypt(key_id, CCM_ALGORITHM, nonce, MASKVOTE_CCM_NONCE_SIZE_BYTES,
                                                 associated.data, associated.size_bytes, scratch, size_bytes, data,
                                                 size_bytes + MASKVOTE_TAG_SIZE_BYTES, &size_bytes);
    psa_destroy_key(key_id);
    return status == PSA_SUCCESS;
}

bool maskvote_decrypt(const uint8_t *key, const uint8_t *nonce, maskvote_span associated, uint8_t *data,
                      size_t size_bytes, uint8_t *scratch)
{
    const psa_key_id_t key_id =
        import_key(PSA_KEY_TYPE_AES, CCM_ALGORITHM, PSA_KEY_USAGE_DECRYPT, MASKVOTE_SPAN(key, MASKVOTE_KEY_SIZE_BYTES));
    memcpy(scratch, data, size_bytes + MASKVOTE_TAG_SIZE_BYTES);
    const psa_status_t status = psa_aead_decrypt(key_id, CCM_ALGORITHM, nonce, MASKVOTE_CCM_NONCE_SIZE_BYTES,
                                                 associated.data, associated.size_bytes, scratch,
                                                 size_bytes + MASKVOTE_TAG_SIZE_BYTES, data, size_bytes, &size_bytes);
    psa_destroy_key(key_id);
    return status == PSA_SUCCESS;
}

/* crypto_eddsa_check hashes with BLAKE2b. These are Monocypher's building blocks for SHA-512 (RFC 8032, 5.1.7). */
bool maskvote_is_signature_valid(const uint8_t *public_key, const uint8_t *signature, maskvote_span content)
{
    const maskvote_span parts[] = {{signature, POINT_SIZE_BYTES}, {public_key, POINT_SIZE_BYTES}, content};
    uint8_t digest[SHA_512_SIZE_BYTES], scalar[POINT_SIZE_BYTES];
    if (!hash_parts(PSA_ALG_SHA_512, parts, 3, digest))
        return false;
    crypto_eddsa_reduce(scalar, digest);
    return crypto_eddsa_check_equation(signature, public_key, scalar) == 0;
}
