/* From labelled features to a vote; the references are in maskvote.training. */
#include "maskvote_vote.h"

#include "maskvote_internal.h"

#define CLIPS_HEADER_SIZE_BYTES 12
#define CLIP_SIZE_BYTES (4 * MASKVOTE_FEATURE_COUNT)

#if MASKVOTE_SHARED_CLIPS_PER_CLASS != 1
#error "add_substitute_clip selects one clip"
#endif

void maskvote_begin_vote(maskvote_vote *vote, const uint8_t levels[MASKVOTE_WEIGHT_COUNT], uint32_t step)
{
    maskvote_begin_gradient(&vote->gradient, levels, step, 0, vote->values, MASKVOTE_VOTE_BIT_COUNT);
}

float maskvote_add_vote_clip(maskvote_vote *vote, const float features[MASKVOTE_FEATURE_COUNT], bool is_leak)
{
    return maskvote_add_labelled_clip(&vote->gradient, features, is_leak);
}

static uint32_t read_little_endian(const uint8_t *bytes)
{
    return bytes[0] | (uint32_t)bytes[1] << 8 | (uint32_t)bytes[2] << 16 | (uint32_t)bytes[3] << 24;
}

/* Add shared clip number sensor_index % count among those with the label `is_leak`, if there are any. */
static void add_substitute_clip(maskvote_vote *vote, const uint8_t *clips, uint32_t sensor_index, bool is_leak)
{
    const uint32_t clip_count = read_little_endian(clips + 8);
    const uint8_t *labels = clips + CLIPS_HEADER_SIZE_BYTES + clip_count * CLIP_SIZE_BYTES;
    uint32_t match_count = 0, row = 0;
    for (uint32_t index = 0; index < clip_count; index++)
        match_count += (labels[index] & 1) == is_leak;
    if (!match_count)
        return;
    for (uint32_t skipped_count = sensor_index % match_count; (labels[row] & 1) != is_leak || skipped_count--;)
        row++;
    float features[MASKVOTE_FEATURE_COUNT];
    for (uint32_t feature = 0; feature < MASKVOTE_FEATURE_COUNT; feature++) {
        const uint32_t bits = read_little_endian(clips + CLIPS_HEADER_SIZE_BYTES + row * CLIP_SIZE_BYTES + 4 * feature);
        memcpy(features + feature, &bits, sizeof bits);
    }
    maskvote_add_vote_clip(vote, features, is_leak);
}

static bool are_clips_valid(const uint8_t *clips, size_t size_bytes)
{
    return size_bytes >= CLIPS_HEADER_SIZE_BYTES && memcmp(clips, "MVCL", 4) == 0 &&
           read_little_endian(clips + 4) == ((uint32_t)MASKVOTE_VIEW_SIZE << 16 | MASKVOTE_FEATURE_VERSION) &&
           size_bytes - CLIPS_HEADER_SIZE_BYTES == (uint64_t)read_little_endian(clips + 8) * (CLIP_SIZE_BYTES + 1);
}

maskvote_status maskvote_finish_vote(maskvote_vote *vote, const uint8_t *shared_clips, size_t shared_size_bytes,
                                     uint32_t sensor_index)
{
    maskvote_gradient *gradient = &vote->gradient;
    if (gradient->clip_count < MASKVOTE_MIN_VOTE_CLIP_COUNT)
        return MASKVOTE_TOO_FEW_CLIPS;
    if (!are_clips_valid(shared_clips, shared_size_bytes))
        return MASKVOTE_INVALID_CLIPS;
    if (gradient->leak_count == 0 || gradient->leak_count == gradient->clip_count)
        add_substitute_clip(vote, shared_clips, sensor_index, gradient->leak_count == 0);
    return maskvote_finish_gradient(gradient);
}

uint64_t maskvote_derive_key(uint64_t stream, uint32_t round_number)
{
    return maskvote_generate_word(maskvote_generate_word(MASKVOTE_SEED, stream), round_number);
}

void maskvote_encode_vote_bits(const float *values, uint32_t first_bit, uint32_t end_bit, uint32_t round_number,
                               uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES])
{
    const uint64_t slot = maskvote_generate_word(maskvote_derive_key(MASKVOTE_SLOT_STREAM, round_number), sensor_index);
    const uint64_t dither_key = maskvote_derive_key(MASKVOTE_DITHER_STREAM, round_number);
    const uint32_t dither_row = (uint32_t)(slot >> 32) % MASKVOTE_DITHER_ROW_COUNT;
    for (uint32_t bit = first_bit; bit < end_bit; bit++) {
        const int dither = (int)(maskvote_generate_word(dither_key, dither_row + bit) >> 56);
        if (bit % 8 == 0)
            payload[bit / 8] = 0;
        if (*values++ * MASKVOTE_VALUE_SCALE > (float)(2 * dither + 1 - MASKVOTE_VALUE_SCALE))
            payload[bit / 8] |= (uint8_t)(0x80u >> bit % 8);
    }
}

void maskvote_encode_vote(const float expected_vote[MASKVOTE_VOTE_BIT_COUNT], uint32_t round_number,
                          uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES])
{
    maskvote_encode_vote_bits(expected_vote, 0, MASKVOTE_VOTE_BIT_COUNT, round_number, sensor_index, payload);
}
