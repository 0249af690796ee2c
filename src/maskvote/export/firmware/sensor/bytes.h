/* Bounds-checked readers and writers of the wire's integers. A failure is sticky, so one check follows many calls. */
#ifndef MASKVOTE_BYTES_H
#define MASKVOTE_BYTES_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define MASKVOTE_MIN(first, second) ((first) < (second) ? (first) : (second))
#define MASKVOTE_MAX(first, second) ((first) > (second) ? (first) : (second))

/* `data` is NULL if the value is absent, which differs from an empty one. */
typedef struct {
    const uint8_t *data;
    size_t size_bytes;
} maskvote_span;

typedef struct {
    maskvote_span rest;
    bool has_failed;
} maskvote_reader;

/* With `data` NULL and `capacity_bytes` SIZE_MAX, it only counts. */
typedef struct {
    uint8_t *data;
    size_t capacity_bytes, size_bytes;
    bool has_failed;
} maskvote_writer;

#define MASKVOTE_SPAN(data, size_bytes) ((maskvote_span){(const uint8_t *)(data), (size_bytes)})
#define MASKVOTE_TEXT(literal) MASKVOTE_SPAN(literal, sizeof(literal) - 1)
#define MASKVOTE_READER(span) ((maskvote_reader){(span), false})
#define MASKVOTE_WRITER(data, capacity_bytes) ((maskvote_writer){(data), (capacity_bytes), 0, false})
#define MASKVOTE_WRITTEN(writer) MASKVOTE_SPAN((writer).data, (writer).size_bytes)

/* A failed read returns NULL or 0. */
const uint8_t *maskvote_read_bytes(maskvote_reader *reader, size_t size_bytes);
maskvote_span maskvote_read_span(maskvote_reader *reader, size_t size_bytes);
uint32_t maskvote_read_integer(maskvote_reader *reader, size_t size_bytes); /* big-endian, at most 4 bytes */
uint32_t maskvote_read_varint(maskvote_reader *reader);
uint32_t maskvote_read_bounded_varint(maskvote_reader *reader, unsigned bit_count); /* at most 32 bits */
uint64_t maskvote_read_wide_varint(maskvote_reader *reader, unsigned bit_count); /* at most 63 bits */
/* Whether all bytes were read, without a failure. */
bool maskvote_is_read_complete(const maskvote_reader *reader);

void maskvote_write_bytes(maskvote_writer *writer, maskvote_span bytes);
void maskvote_write_integer(maskvote_writer *writer, uint32_t value, size_t size_bytes);
void maskvote_write_varint(maskvote_writer *writer, uint64_t value);

/* Return the fewest bytes that hold `value`, at least 1. */
size_t maskvote_get_integer_size(uint32_t value);

/* IEEE 754 binary16, rounded to nearest even. */
float maskvote_decode_half(uint16_t bits);
uint16_t maskvote_encode_half(float value);

#endif
