/* Counts the AEAD calls, and those whose input and output overlap, for test_link.py. The linker wraps them. */
#include <psa/crypto.h>

static int call_count, overlap_count;

#define WRAP_AEAD_FUNCTION(name)                                                                                       \
    __typeof__(name) __real_##name;                                                                                    \
    psa_status_t __wrap_##name(psa_key_id_t key, psa_algorithm_t algorithm, const uint8_t *nonce, size_t nonce_bytes,  \
                               const uint8_t *associated, size_t associated_bytes, const uint8_t *input,               \
                               size_t input_bytes, uint8_t *output, size_t capacity_bytes, size_t *output_bytes)       \
    {                                                                                                                  \
        call_count++;                                                                                                  \
        overlap_count += (uintptr_t)input < (uintptr_t)output + capacity_bytes &&                                      \
                         (uintptr_t)output < (uintptr_t)input + input_bytes;                                           \
        return __real_##name(key, algorithm, nonce, nonce_bytes, associated, associated_bytes, input, input_bytes,     \
                             output, capacity_bytes, output_bytes);                                                    \
    }

WRAP_AEAD_FUNCTION(psa_aead_encrypt)
WRAP_AEAD_FUNCTION(psa_aead_decrypt)

int probe_count_aead_calls(void)
{
    return call_count;
}

int probe_count_aead_overlaps(void)
{
    return overlap_count;
}
