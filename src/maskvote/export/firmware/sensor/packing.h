/* The compact forms of levels and features, in flash and in the provisioning image. */
#ifndef MASKVOTE_PACKING_H
#define MASKVOTE_PACKING_H

#include "bytes.h"
#include "maskvote.h"

#define MASKVOTE_LEVEL_BIT_COUNT 3
#define MASKVOTE_PACKED_SIZE(level_count, bit_count) (((level_count) * (bit_count) + 7) / 8)
#define MASKVOTE_MAX_PACKED_BYTES MASKVOTE_PACKED_SIZE(MASKVOTE_WEIGHT_COUNT, MASKVOTE_LEVEL_BIT_COUNT)

/* The features of all views that the network reads. */
#define MASKVOTE_USED_FEATURE_COUNT \
    (MASKVOTE_VIEW_COUNT * (MASKVOTE_USED_BAND_COUNT + MASKVOTE_TEMPORAL_STATISTIC_COUNT * MASKVOTE_PROFILE_BAND_COUNT))
#define MASKVOTE_CLIP_CODE_SIZE_BYTES (2 * MASKVOTE_USED_FEATURE_COUNT)
#define MASKVOTE_SOUNDS_SIZE_BYTES (2 * MASKVOTE_SOUNDS_PER_CLASS * MASKVOTE_USED_FEATURE_COUNT)

/* Return the packed size. All levels take 1 bit each if they are a binary mask. The voted ones always take 3. */
size_t maskvote_pack_levels(const uint8_t *levels, bool is_voted_only, uint8_t packed[MASKVOTE_MAX_PACKED_BYTES]);
/* With `is_voted_only`, the other levels stay as they are. */
void maskvote_unpack_levels(maskvote_span packed, bool is_voted_only, uint8_t *levels);

/* A used feature takes 16 bits. The others are decoded as bands above the Nyquist frequency. */
void maskvote_encode_features(const float *features, uint8_t code[MASKVOTE_CLIP_CODE_SIZE_BYTES]);
void maskvote_decode_features(const uint8_t code[MASKVOTE_CLIP_CODE_SIZE_BYTES], float *features);

/* The reference is maskvote.training.shared_sounds.decode_shared_sounds. */
void maskvote_decode_sound(const uint8_t code[MASKVOTE_USED_FEATURE_COUNT], float *sound);

#endif
