/* Decodes the erasure code of broadcasts in place (docs/reference/broadcast.md); the reference is
 * maskvote.protocol.erasure_code. */
#ifndef MASKVOTE_ERASURE_DECODER_H
#define MASKVOTE_ERASURE_DECODER_H

#include "bytes.h"

#define MASKVOTE_MAX_SOURCE_COUNT 128u
#define MASKVOTE_MAX_CODE_BLOCK_COUNT 16u
#define MASKVOTE_CHECK_KEY_BYTES 3u
#define MASKVOTE_CHECK_BYTES 2u

typedef struct {
    uint32_t size_bytes, fragment_size_bytes, block_count, source_count;
} maskvote_layout;

typedef struct {
    maskvote_layout layout;
    uint8_t *fragments; /* [block_count][source_count][fragment_size_bytes], each block in order of arrival */
    uint8_t *rows;      /* [block_count][source_count] */
    uint32_t missing_count;
    uint8_t received_counts[MASKVOTE_MAX_CODE_BLOCK_COUNT];
} maskvote_fragment_set;

/* Return false unless the object has 1 to MASKVOTE_MAX_CODE_BLOCK_COUNT blocks, and fragments below 64 kB. */
bool maskvote_compute_layout(uint32_t size_bytes, uint32_t fragment_size_bytes, maskvote_layout *layout);

/* Return the size of the buffer that maskvote_init_fragment_set needs. */
size_t maskvote_get_fragment_buffer_size(const maskvote_layout *layout);

void maskvote_init_fragment_set(maskvote_fragment_set *set, const maskvote_layout *layout, uint8_t *buffer);

/* Ignore a fragment that is repeated or superfluous, or has an invalid index or size. */
void maskvote_add_fragment(maskvote_fragment_set *set, uint32_t index, maskvote_span fragment);

/* `checks` has the key, and then the check of each data row (maskvote.protocol.fragment_checks). */
bool maskvote_is_fragment_valid(const maskvote_layout *layout, const uint8_t *checks, uint32_t index,
                                maskvote_span fragment);

/* Return the object, which replaces the fragments. `missing_count` must be 0. It takes about 800 bytes of stack. */
maskvote_span maskvote_decode_object(maskvote_fragment_set *set);

#endif
