/* The protocol's cryptography, on PSA Crypto and Monocypher. A function returns false if its library fails. */
#ifndef MASKVOTE_CRYPTO_H
#define MASKVOTE_CRYPTO_H

#include "bytes.h"

#define MASKVOTE_HASH_SIZE_BYTES 32
#define MASKVOTE_KEY_SIZE_BYTES 16
#define MASKVOTE_CCM_NONCE_SIZE_BYTES 13
#define MASKVOTE_TAG_SIZE_BYTES 8
#define MASKVOTE_PUBLIC_KEY_SIZE_BYTES 32
#define MASKVOTE_SIGNATURE_SIZE_BYTES 64

bool maskvote_start_crypto(void);

/* SHA-256 and HMAC-SHA-256 of `prefix` || `data`, truncated to `size_bytes`. */
bool maskvote_compute_hash(maskvote_span prefix, maskvote_span data, uint8_t *hash, size_t size_bytes);
bool maskvote_compute_mac(maskvote_span key, maskvote_span prefix, maskvote_span data, uint8_t *mac, size_t size_bytes);

/* HKDF-Expand (RFC 5869) for at most 32 bytes. */
bool maskvote_expand_key(maskvote_span secret, maskvote_span info, uint8_t *key, size_t size_bytes);

/* AES-CCM-16-64-128 in place. The tag follows the `size_bytes` of `data`. `scratch` has room for both. */
bool maskvote_encrypt(const uint8_t *key, const uint8_t *nonce, maskvote_span associated, uint8_t *data,
                      size_t size_bytes, uint8_t *scratch);
bool maskvote_decrypt(const uint8_t *key, const uint8_t *nonce, maskvote_span associated, uint8_t *data,
                      size_t size_bytes, uint8_t *scratch);

/* Ed25519 */
bool maskvote_is_signature_valid(const uint8_t *public_key, const uint8_t *signature, maskvote_span content);

#endif
