/* Byte c of a block's row x is f_c(x) / P(x), where f_c is a polynomial over GF(2^8) of degree below source_count,
 * and P(x) is the product of x + j over the other source rows j. Lagrange interpolation thus gives the source rows. */
#include "erasure_decoder.h"

#include "crypto.h"

#define ROW_COUNT 256u
#define FIELD_POLYNOMIAL 0x11Du
#define INVERSE_OF_TWO 0x8Eu
#define ABSENT 0xFFu

static uint8_t multiply_elements(unsigned first, unsigned second)
{
    unsigned product = 0;
    for (; second; second >>= 1) {
        product ^= second & 1 ? first : 0;
        first = first << 1 ^ (first & 0x80 ? FIELD_POLYNOMIAL : 0);
    }
    return (uint8_t)product;
}

/* Return P(row) / Q(row), where Q is the same product over the received `rows`. */
static uint8_t compute_weight(unsigned row, const uint8_t *rows, unsigned count, const uint8_t *inverses)
{
    uint8_t weight = 1;
    for (unsigned index = 0; index < count; index++) {
        if (index != row)
            weight = multiply_elements(weight, row ^ index);
        if (rows[index] != row)
            weight = multiply_elements(weight, inverses[row ^ rows[index]]);
    }
    return weight;
}

static void decode_block(uint8_t *fragments, const uint8_t *rows, unsigned count, size_t size_bytes,
                         const uint8_t *inverses)
{
    uint8_t input_weights[MASKVOTE_MAX_SOURCE_COUNT], output_weights[MASKVOTE_MAX_SOURCE_COUNT];
    uint8_t positions[MASKVOTE_MAX_SOURCE_COUNT], weighted[MASKVOTE_MAX_SOURCE_COUNT];
    memset(positions, ABSENT, sizeof positions);
    for (unsigned index = 0; index < count; index++) {
        input_weights[index] = compute_weight(rows[index], rows, count, inverses);
        output_weights[index] = inverses[compute_weight(index, rows, count, inverses)];
        if (rows[index] < count)
            positions[rows[index]] = (uint8_t)index;
    }
    for (uint8_t *column = fragments; column < fragments + size_bytes; column++) {
        for (unsigned index = 0; index < count; index++)
            weighted[index] = multiply_elements(column[index * size_bytes], input_weights[index]);
        for (unsigned row = 0; row < count; row++) {
            unsigned sum = positions[row] == ABSENT ? 0 : weighted[positions[row]];
            for (unsigned index = 0; index < count && positions[row] == ABSENT; index++)
                sum ^= multiply_elements(weighted[index], inverses[row ^ rows[index]]);
            column[row * size_bytes] = multiply_elements(sum, output_weights[row]);
        }
    }
}

bool maskvote_compute_layout(uint32_t size_bytes, uint32_t fragment_size_bytes, maskvote_layout *layout)
{
    if (!fragment_size_bytes || fragment_size_bytes > size_bytes || fragment_size_bytes > UINT16_MAX)
        return false;
    const uint32_t fragment_count = (size_bytes - 1) / fragment_size_bytes + 1;
    const uint32_t block_count = (fragment_count - 1) / MASKVOTE_MAX_SOURCE_COUNT + 1;
    *layout = (maskvote_layout){size_bytes, fragment_size_bytes, block_count, (fragment_count - 1) / block_count + 1};
    return block_count <= MASKVOTE_MAX_CODE_BLOCK_COUNT;
}

size_t maskvote_get_fragment_buffer_size(const maskvote_layout *layout)
{
    return layout->block_count * layout->source_count * (layout->fragment_size_bytes + 1);
}

void maskvote_init_fragment_set(maskvote_fragment_set *set, const maskvote_layout *layout, uint8_t *buffer)
{
    const uint32_t count = layout->block_count * layout->source_count;
    *set = (maskvote_fragment_set){*layout, buffer, buffer + count * layout->fragment_size_bytes, count, {0}};
}

void maskvote_add_fragment(maskvote_fragment_set *set, uint32_t index, maskvote_span fragment)
{
    const maskvote_layout *layout = &set->layout;
    const uint32_t row = index / layout->block_count, block = index % layout->block_count;
    const uint32_t first = block * layout->source_count, count = set->received_counts[block];
    if (row >= ROW_COUNT || fragment.size_bytes != layout->fragment_size_bytes || count == layout->source_count ||
        memchr(set->rows + first, (int)row, count))
        return;
    memcpy(set->fragments + (first + count) * fragment.size_bytes, fragment.data, fragment.size_bytes);
    set->rows[first + count] = (uint8_t)row;
    set->received_counts[block]++;
    set->missing_count--;
}

bool maskvote_is_fragment_valid(const maskvote_layout *layout, const uint8_t *checks, uint32_t index,
                                maskvote_span fragment)
{
    const uint32_t row = index / layout->block_count, count = layout->source_count;
    const uint8_t *values =
        checks + MASKVOTE_CHECK_KEY_BYTES + MASKVOTE_CHECK_BYTES * count * (index % layout->block_count);
    uint8_t factors[32], sums[MASKVOTE_CHECK_BYTES] = {0};
    for (size_t position = 0; position < MASKVOTE_CHECK_BYTES * fragment.size_bytes; position++) {
        const size_t column = position / MASKVOTE_CHECK_BYTES;
        const uint8_t counter[] = {(uint8_t)(column >> 8), (uint8_t)column};
        if (position % sizeof factors == 0 &&
            !maskvote_compute_mac(MASKVOTE_SPAN(checks, MASKVOTE_CHECK_KEY_BYTES), MASKVOTE_SPAN(counter, 1),
                                  MASKVOTE_SPAN(counter + 1, 1), factors, sizeof factors))
            return false;
        sums[position % MASKVOTE_CHECK_BYTES] ^=
            multiply_elements(fragment.data[column], factors[position % sizeof factors]);
    }
    if (row < count)
        return !memcmp(sums, values + MASKVOTE_CHECK_BYTES * row, sizeof sums);
    /* Each sum plus values[j] / (row + j) over all j must be 0. A common denominator avoids the inverses. */
    for (unsigned source = 0, denominator = 1; source < count && row < ROW_COUNT; source++) {
        for (unsigned part = 0; part < MASKVOTE_CHECK_BYTES; part++)
            sums[part] = multiply_elements(sums[part], row ^ source) ^ multiply_elements(*values++, denominator);
        denominator = multiply_elements(denominator, row ^ source);
    }
    return row < ROW_COUNT && !(sums[0] | sums[1]);
}

maskvote_span maskvote_decode_object(maskvote_fragment_set *set)
{
    const maskvote_layout *layout = &set->layout;
    uint8_t inverses[ROW_COUNT] = {0}, power = 1, inverse = 1;
    for (unsigned exponent = 1; exponent < ROW_COUNT; exponent++) { /* 2 generates the field. */
        inverses[power] = inverse;
        power = multiply_elements(power, 2);
        inverse = multiply_elements(inverse, INVERSE_OF_TWO);
    }
    for (uint32_t first = 0; first < layout->block_count * layout->source_count; first += layout->source_count)
        decode_block(set->fragments + first * layout->fragment_size_bytes, set->rows + first, layout->source_count,
                     layout->fragment_size_bytes, inverses);
    return MASKVOTE_SPAN(set->fragments, layout->size_bytes);
}
