#include "bytes.h"

#include <math.h>

#define HALF_SIGN 0x8000u
#define HALF_INFINITY 0x7C00u
#define HALF_NAN 0x7E00u

const uint8_t *maskvote_read_bytes(maskvote_reader *reader, size_t size_bytes)
{
    const uint8_t *start = reader->rest.data;
    reader->has_failed |= size_bytes > reader->rest.size_bytes;
    if (reader->has_failed || !start)
        return NULL;
    reader->rest = MASKVOTE_SPAN(start + size_bytes, reader->rest.size_bytes - size_bytes);
    return start;
}

maskvote_span maskvote_read_span(maskvote_reader *reader, size_t size_bytes)
{
    const uint8_t *data = maskvote_read_bytes(reader, size_bytes);
    return MASKVOTE_SPAN(data, data ? size_bytes : 0);
}

uint32_t maskvote_read_integer(maskvote_reader *reader, size_t size_bytes)
{
    const maskvote_span bytes = maskvote_read_span(reader, size_bytes);
    uint32_t value = 0;
    for (size_t index = 0; index < bytes.size_bytes; index++)
        value = value << 8 | bytes.data[index];
    return value;
}

uint64_t maskvote_read_wide_varint(maskvote_reader *reader, unsigned bit_count)
{
    uint64_t value = 0;
    for (unsigned shift = 0; shift < bit_count; shift += 7) {
        const uint32_t byte = maskvote_read_integer(reader, 1);
        value |= (uint64_t)(byte & 0x7F) << shift;
        if (byte < 0x80 && !(value >> bit_count) && !reader->has_failed)
            return value;
    }
    reader->has_failed = true;
    return 0;
}

uint32_t maskvote_read_bounded_varint(maskvote_reader *reader, unsigned bit_count)
{
    return (uint32_t)maskvote_read_wide_varint(reader, bit_count);
}

uint32_t maskvote_read_varint(maskvote_reader *reader)
{
    return maskvote_read_bounded_varint(reader, 32);
}

bool maskvote_is_read_complete(const maskvote_reader *reader)
{
    return !reader->has_failed && !reader->rest.size_bytes;
}

void maskvote_write_bytes(maskvote_writer *writer, maskvote_span bytes)
{
    writer->has_failed |= bytes.size_bytes > writer->capacity_bytes - writer->size_bytes;
    if (writer->has_failed || !bytes.size_bytes)
        return;
    if (writer->data)
        memcpy(writer->data + writer->size_bytes, bytes.data, bytes.size_bytes);
    writer->size_bytes += bytes.size_bytes;
}

void maskvote_write_integer(maskvote_writer *writer, uint32_t value, size_t size_bytes)
{
    while (size_bytes--) {
        const uint8_t byte = (uint8_t)(value >> 8 * size_bytes);
        maskvote_write_bytes(writer, MASKVOTE_SPAN(&byte, 1));
    }
}

void maskvote_write_varint(maskvote_writer *writer, uint64_t value)
{
    for (; value > 0x7F; value >>= 7)
        maskvote_write_integer(writer, (uint32_t)value | 0x80, 1);
    maskvote_write_integer(writer, (uint32_t)value, 1);
}

size_t maskvote_get_integer_size(uint32_t value)
{
    size_t size_bytes = 1;
    while (value >>= 8)
        size_bytes++;
    return size_bytes;
}

float maskvote_decode_half(uint16_t bits)
{
    const uint32_t exponent = (bits & HALF_INFINITY) >> 10, fraction = bits & 0x3FFu;
    float magnitude = (float)fraction * 0x1p-24f;
    if (exponent == HALF_INFINITY >> 10)
        magnitude = fraction ? NAN : INFINITY;
    else if (exponent)
        magnitude = (float)(0x400 + fraction) * 0x1p-25f * (float)(UINT32_C(1) << exponent);
    return bits & HALF_SIGN ? -magnitude : magnitude;
}

uint16_t maskvote_encode_half(float value)
{
    if (isnan(value))
        return HALF_NAN;
    /* The significand's leading bit, and a carry from rounding, add to the exponent field. */
    float significand = fabsf(value) * 0x1p24f;
    uint32_t bits = 0;
    for (; significand >= 0x800 && bits < HALF_INFINITY; significand /= 2)
        bits += 0x400;
    if (bits < HALF_INFINITY)
        bits += (uint32_t)rintf(significand);
    return (uint16_t)(MASKVOTE_MIN(bits, HALF_INFINITY) | (signbit(value) ? HALF_SIGN : 0));
}
