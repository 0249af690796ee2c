#include "packing.h"

#include "maskvote_internal.h"

#define FEATURE_ZERO_CODE 0x8000
#define UNCOVERED_LEVEL (MASKVOTE_COVERED_LEVEL - 1.0f)

/* Return the first packed weight from `index` on, or MASKVOTE_WEIGHT_COUNT. */
static uint32_t find_packed_weight(uint32_t index, bool is_voted_only)
{
    return maskvote_find_coded_weight(index, is_voted_only ? maskvote_vote_starts : NULL);
}

size_t maskvote_pack_levels(const uint8_t *levels, bool is_voted_only, uint8_t packed[MASKVOTE_MAX_PACKED_BYTES])
{
    bool is_binary = !is_voted_only;
    for (uint32_t index = 0; index < MASKVOTE_WEIGHT_COUNT; index++)
        is_binary &= levels[index] == 0 || levels[index] == MASKVOTE_TOP_LEVEL;
    memset(packed, 0, MASKVOTE_MAX_PACKED_BYTES);
    size_t position = 0;
    for (uint32_t index = 0; (index = find_packed_weight(index, is_voted_only)) < MASKVOTE_WEIGHT_COUNT; index++) {
        for (int bit = 0; bit < (is_binary ? 1 : MASKVOTE_LEVEL_BIT_COUNT); bit++, position++)
            packed[position / 8] |= (uint8_t)((levels[index] >> bit & 1) << position % 8);
    }
    return (position + 7) / 8;
}

void maskvote_unpack_levels(maskvote_span packed, bool is_voted_only, uint8_t *levels)
{
    const bool is_binary = !is_voted_only && packed.size_bytes < MASKVOTE_MAX_PACKED_BYTES;
    size_t position = 0;
    for (uint32_t index = 0; (index = find_packed_weight(index, is_voted_only)) < MASKVOTE_WEIGHT_COUNT; index++) {
        int level = 0;
        for (int bit = 0; bit < (is_binary ? 1 : MASKVOTE_LEVEL_BIT_COUNT); bit++, position++)
            level |= (packed.data[position / 8] >> position % 8 & 1) << bit;
        levels[index] = (uint8_t)(is_binary ? level * MASKVOTE_TOP_LEVEL : level);
    }
}

static bool is_level(int feature)
{
    return feature % MASKVOTE_VIEW_SIZE < MASKVOTE_FINE_BAND_COUNT;
}

static bool is_feature_used(int feature)
{
    const int index = feature % MASKVOTE_VIEW_SIZE;
    if (is_level(feature))
        return index < MASKVOTE_USED_BAND_COUNT;
    return (index - MASKVOTE_FINE_BAND_COUNT) % MASKVOTE_COARSE_BAND_COUNT < MASKVOTE_PROFILE_BAND_COUNT;
}

void maskvote_encode_features(const float *features, uint8_t code[MASKVOTE_CLIP_CODE_SIZE_BYTES])
{
    maskvote_writer writer = MASKVOTE_WRITER(code, MASKVOTE_CLIP_CODE_SIZE_BYTES);
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++) {
        const float value = rintf(features[feature] * MASKVOTE_CODES_PER_FEATURE_UNIT) + FEATURE_ZERO_CODE;
        if (is_feature_used(feature))
            maskvote_write_integer(&writer, (uint32_t)clamp_value(value, 0.0f, UINT16_MAX), 2);
    }
}

void maskvote_decode_features(const uint8_t code[MASKVOTE_CLIP_CODE_SIZE_BYTES], float *features)
{
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++) {
        features[feature] = is_level(feature) ? UNCOVERED_LEVEL : 0.0f;
        if (is_feature_used(feature)) {
            features[feature] = (float)((code[0] << 8 | code[1]) - FEATURE_ZERO_CODE) / MASKVOTE_CODES_PER_FEATURE_UNIT;
            code += 2;
        }
    }
}

void maskvote_decode_sound(const uint8_t code[MASKVOTE_USED_FEATURE_COUNT], float *sound)
{
    for (int feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++) {
        if (!is_feature_used(feature))
            sound[feature] = 0.0f;
        else
            sound[feature] = is_level(feature) ? (float)*code++ / 24 : (float)(*code++ - 96) / 48;
    }
}
