/* A version codes only its voted layers. */
#include <string.h>

#include "maskvote_decoder.h"

bool maskvote_decode_version(const uint8_t *code, size_t size_bytes, const uint8_t base[MASKVOTE_WEIGHT_COUNT],
                             uint8_t levels[MASKVOTE_WEIGHT_COUNT]) {
    memcpy(levels, base, MASKVOTE_WEIGHT_COUNT);
    return maskvote_decode_levels(code, size_bytes, base, levels, MASKVOTE_WEIGHT_COUNT, maskvote_vote_starts);
}
