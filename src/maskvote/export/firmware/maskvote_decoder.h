/* Decodes the levels of a version or release (docs/reference/mask-codec.md), with 32-bit integers and no workspace.
 *
 * Each function returns false for a malformed code, and `levels` is then undefined. `levels` must not overlap
 * `base`. Verify the certificate of the result before you use it.
 */
#ifndef MASKVOTE_DECODER_H
#define MASKVOTE_DECODER_H

#include "maskvote.h"

#ifdef __cplusplus
extern "C" {
#endif

/* A snapshot or delta of any size up to 65,536. `base` may be NULL, which refuses a delta. Unless `vote_starts`
 * is NULL, only the layers in which it rises are coded; `weight_count` must then be MASKVOTE_WEIGHT_COUNT. */
bool maskvote_decode_levels(const uint8_t *code, size_t size_bytes, const uint8_t *base, uint8_t *levels,
                            uint32_t weight_count, const uint32_t *vote_starts);

/* `base` has the levels of the version that the section's flags name. */
bool maskvote_decode_release(const uint8_t *code, size_t size_bytes, const uint8_t base[MASKVOTE_WEIGHT_COUNT],
                             uint8_t levels[MASKVOTE_WEIGHT_COUNT]);

/* Firmware that only detects can omit this, with maskvote_vote*.c. */
bool maskvote_decode_version(const uint8_t *code, size_t size_bytes, const uint8_t base[MASKVOTE_WEIGHT_COUNT],
                             uint8_t levels[MASKVOTE_WEIGHT_COUNT]);

#ifdef __cplusplus
}
#endif
#endif
