/* The range decoder for bit planes, and the two mask formats on top of it. */
#include "maskvote_decoder.h"

#include "maskvote_internal.h"

#define PROBABILITY_COUNT 32u
#define MIN_RANGE (UINT32_C(1) << 24)
#define FREQUENCY_SCALE (UINT32_C(1) << 16)
#define MAX_WEIGHT_COUNT (UINT32_C(1) << 16)
#define LEVELS_FORMAT 2
#define BINARY_MASK_HEADER 0x30
#define BASE_FLAG 0x08
#define TOP_LEVEL 7

typedef struct {
    const uint8_t *code;
    size_t size_bytes, position;
    uint32_t offset, range;
    bool is_valid;
    /* The current plane. `symbol` holds the bits of the last symbol that are not read yet. */
    uint32_t probability_index, bit_count, read_count, one_count, symbol;
    uint32_t frequencies[9], total; /* by the number of ones in a symbol; their sum over all symbols */
} plane_decoder;

/* The planes of a delta, in order. Plane DIRECTION_PLANE + n says which levels move more than n steps. */
enum { BOTTOM_PLANE, TOP_PLANE, INTERIOR_PLANE, DIRECTION_PLANE };

static void shift_byte(plane_decoder *decoder) {
    uint32_t byte = decoder->position < decoder->size_bytes ? decoder->code[decoder->position] : 0;
    decoder->offset = decoder->offset << 8 | byte;
    decoder->position++;
}

static plane_decoder create_decoder(const uint8_t *code, size_t size_bytes) {
    plane_decoder decoder = {.code = code, .size_bytes = size_bytes, .range = UINT32_MAX, .is_valid = true};
    while (decoder.position < 4) shift_byte(&decoder);
    return decoder;
}

static bool is_code_complete(const plane_decoder *decoder) {
    return decoder->is_valid && decoder->offset < MIN_RANGE && decoder->size_bytes <= decoder->position - 3 &&
           (!decoder->size_bytes || decoder->code[decoder->size_bytes - 1]);
}

/* Return the code's position among `total` equal parts of the range, which shrinks to one part. */
static uint32_t divide_range(plane_decoder *decoder, uint32_t total) {
    decoder->range /= total;
    uint32_t target = decoder->offset / decoder->range;
    decoder->is_valid &= target < total;
    return decoder->is_valid ? target : 0;
}

static void select_interval(plane_decoder *decoder, uint32_t start, uint32_t frequency) {
    decoder->offset -= decoder->range * start;
    for (decoder->range *= frequency; decoder->range < MIN_RANGE; decoder->range <<= 8) shift_byte(decoder);
}

static uint32_t get_frequency(const plane_decoder *decoder, uint32_t symbol) {
    static const uint8_t one_counts[16] = {0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4};
    return decoder->frequencies[one_counts[symbol & 15] + one_counts[symbol >> 4]];
}

static uint32_t compute_square(uint32_t value) { return value * value; }

static void compute_frequencies(plane_decoder *decoder, uint32_t bit_count) {
    uint32_t zero_weight = compute_square(2 * (PROBABILITY_COUNT - decoder->probability_index) - 1);
    uint32_t one_weight = compute_square(2 * decoder->probability_index + 1);
    for (uint32_t one_count = 0; one_count <= bit_count; one_count++) {
        uint32_t frequency = FREQUENCY_SCALE;
        for (uint32_t bit = 0; bit < bit_count; bit++)
            frequency = frequency * (bit < one_count ? one_weight : zero_weight) / (zero_weight + one_weight);
        decoder->frequencies[one_count] = frequency ? frequency : 1;
    }
    decoder->total = 0;
    for (uint32_t symbol = 0; symbol < 1u << bit_count; symbol++) decoder->total += get_frequency(decoder, symbol);
}

static void begin_plane(plane_decoder *decoder, uint32_t bit_count) {
    if (!bit_count) return;
    decoder->bit_count = bit_count;
    decoder->read_count = decoder->one_count = 0;
    decoder->probability_index = divide_range(decoder, PROBABILITY_COUNT);
    select_interval(decoder, decoder->probability_index, 1);
    compute_frequencies(decoder, 8);
}

static uint32_t select_probability(uint32_t zero_count, uint32_t one_count) {
    uint32_t index = 0;
    while (one_count * compute_square(PROBABILITY_COUNT - index - 1) > zero_count * compute_square(index + 1))
        index++;
    return index;
}

static bool read_bit(plane_decoder *decoder) {
    if (decoder->read_count % 8 == 0) {
        uint32_t remaining_count = decoder->bit_count - decoder->read_count, start = 0, symbol = 0;
        if (remaining_count < 8) compute_frequencies(decoder, remaining_count);
        uint32_t target = divide_range(decoder, decoder->total);
        while (start + get_frequency(decoder, symbol) <= target) start += get_frequency(decoder, symbol++);
        select_interval(decoder, start, get_frequency(decoder, symbol));
        decoder->symbol = symbol;
    }
    bool bit = decoder->symbol & 1;
    decoder->symbol >>= 1;
    decoder->one_count += bit;
    if (++decoder->read_count == decoder->bit_count)
        decoder->is_valid &= decoder->probability_index ==
                             select_probability(decoder->bit_count - decoder->one_count, decoder->one_count);
    return bit;
}

uint32_t maskvote_find_coded_weight(uint32_t index, const uint32_t *vote_starts) {
    for (int layer = 0; vote_starts && layer < MASKVOTE_LAYER_COUNT; layer++)
        if (index == maskvote_layer_starts[layer] && vote_starts[layer] == vote_starts[layer + 1])
            index += maskvote_layer_rows[layer] * maskvote_layer_columns[layer];
    return index;
}

#define FOR_EACH_CODED_WEIGHT(index)                                                        \
    for (uint32_t index = maskvote_find_coded_weight(0, vote_starts); index < weight_count; \
         index = maskvote_find_coded_weight(index + 1, vote_starts))

static int get_base_level(const uint8_t *base, uint32_t index) { return base ? base[index] : 0; }

static bool is_in_plane(int plane, int level, int base_level, int top) {
    if (plane < DIRECTION_PLANE)
        return plane == (base_level == 0 ? BOTTOM_PLANE : base_level == top ? TOP_PLANE : INTERIOR_PLANE);
    if (plane == DIRECTION_PLANE) return level != base_level && base_level != 0 && base_level != top;
    int distance = level > base_level ? level - base_level : base_level - level;
    return distance == plane - DIRECTION_PLANE && level != 0 && level != top;
}

/* An interior level that changes is raised at first, and DIRECTION_PLANE may reverse that. */
static int get_step(int plane, bool bit, bool is_rising) {
    if (plane == DIRECTION_PLANE) return bit ? 0 : -2;
    return (plane < DIRECTION_PLANE ? plane != TOP_PLANE : is_rising) ? bit : -bit;
}

bool maskvote_decode_levels(const uint8_t *code, size_t size_bytes, const uint8_t *base, uint8_t *levels,
                            uint32_t weight_count, const uint32_t *vote_starts) {
    if (!size_bytes || code[0] >> 4 != LEVELS_FORMAT || weight_count > MAX_WEIGHT_COUNT) return false;
    if (code[0] & BASE_FLAG && !base) return false;
    if (!(code[0] & BASE_FLAG)) base = NULL;
    int top = (2 << (code[0] & 7)) - 1, used_bits = 1;
    FOR_EACH_CODED_WEIGHT(index) used_bits |= levels[index] = (uint8_t)get_base_level(base, index);
    if (used_bits > top) return false;
    plane_decoder decoder = create_decoder(code + 1, size_bytes - 1);
    for (int plane = 0; decoder.is_valid; plane++) {
        uint32_t bit_count = 0;
        FOR_EACH_CODED_WEIGHT(index) bit_count += is_in_plane(plane, levels[index], get_base_level(base, index), top);
        if (!bit_count && plane > DIRECTION_PLANE) break;
        begin_plane(&decoder, bit_count);
        FOR_EACH_CODED_WEIGHT(index) {
            int level = levels[index], base_level = get_base_level(base, index);
            if (is_in_plane(plane, level, base_level, top))
                levels[index] = (uint8_t)(level + get_step(plane, read_bit(&decoder), level > base_level));
        }
    }
    FOR_EACH_CODED_WEIGHT(index) used_bits |= levels[index];
    return is_code_complete(&decoder) && used_bits > top / 2;
}

bool maskvote_decode_release(const uint8_t *code, size_t size_bytes, const uint8_t base[MASKVOTE_WEIGHT_COUNT],
                             uint8_t levels[MASKVOTE_WEIGHT_COUNT]) {
    if (!size_bytes || (code[0] & ~BASE_FLAG) != BINARY_MASK_HEADER)
        return maskvote_decode_levels(code, size_bytes, base, levels, MASKVOTE_WEIGHT_COUNT, NULL);
    if (!(code[0] & BASE_FLAG)) base = NULL;
    plane_decoder decoder = create_decoder(code + 1, size_bytes - 1);
    for (int layer = 0; layer < MASKVOTE_LAYER_COUNT; layer++) {
        uint32_t start = maskvote_layer_starts[layer];
        uint32_t end = start + maskvote_layer_rows[layer] * maskvote_layer_columns[layer];
        for (int level = 0; level <= TOP_LEVEL; level++) {
            uint32_t bit_count = 0;
            for (uint32_t index = start; index < end; index++) bit_count += get_base_level(base, index) == level;
            begin_plane(&decoder, bit_count);
            for (uint32_t index = start; index < end; index++)
                if (get_base_level(base, index) == level) levels[index] = read_bit(&decoder) ? TOP_LEVEL : 0;
        }
    }
    return is_code_complete(&decoder);
}
