#include "coap.h"

#define ONE_BYTE_NIBBLE 13u
#define TWO_BYTE_NIBBLE 14u
#define TWO_BYTE_BASE 269u
#define MAX_OPTION_NUMBER 0xFFFFu

static uint32_t read_option_field(maskvote_reader *reader, uint32_t nibble)
{
    reader->has_failed |= nibble > TWO_BYTE_NIBBLE;
    if (nibble == TWO_BYTE_NIBBLE)
        return TWO_BYTE_BASE + maskvote_read_integer(reader, 2);
    return nibble + (nibble == ONE_BYTE_NIBBLE ? maskvote_read_integer(reader, 1) : 0);
}

/* Return NULL for an option that is unknown on that side of the protection. */
static maskvote_span *find_option(maskvote_coap_message *message, uint32_t number, bool is_outer)
{
    if (is_outer)
        return number == MASKVOTE_OPTION_OSCORE ? &message->oscore : NULL;
    switch (number) {
    case MASKVOTE_OPTION_ETAG:
        return &message->etag;
    case MASKVOTE_OPTION_BLOCK2:
        return &message->block2;
    case MASKVOTE_OPTION_BLOCK1:
        return &message->block1;
    default:
        return NULL;
    }
}

static bool read_options_and_payload(maskvote_reader *reader, bool is_outer, maskvote_coap_message *message)
{
    for (uint32_t number = 0; reader->rest.size_bytes && !reader->has_failed;) {
        const uint32_t first_byte = maskvote_read_integer(reader, 1);
        if (first_byte == MASKVOTE_COAP_PAYLOAD_MARKER) {
            message->payload = reader->rest;
            return message->payload.size_bytes > 0;
        }
        number += read_option_field(reader, first_byte >> 4);
        const maskvote_span value = maskvote_read_span(reader, read_option_field(reader, first_byte & 15));
        maskvote_span *option = find_option(message, number, is_outer);
        if (option && !option->data)
            *option = value;
        else /* An odd number is critical, and a repeated option counts as unknown (RFC 7252, 5.4.5). */
            reader->has_failed |= number % 2 || number > MAX_OPTION_NUMBER;
    }
    return !reader->has_failed;
}

bool maskvote_parse_datagram(maskvote_span data, maskvote_coap_message *message)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    const uint32_t header = maskvote_read_integer(&reader, 4);
    *message = (maskvote_coap_message){.code = (uint8_t)(header >> 16), .message_id = (uint16_t)header};
    return header >> 24 == MASKVOTE_COAP_FIRST_BYTE && read_options_and_payload(&reader, true, message);
}

bool maskvote_parse_plaintext(maskvote_span data, maskvote_coap_message *message)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    *message = (maskvote_coap_message){.code = (uint8_t)maskvote_read_integer(&reader, 1)};
    return read_options_and_payload(&reader, false, message);
}

void maskvote_write_option(maskvote_writer *writer, uint32_t delta, maskvote_span value)
{
    const uint32_t fields[] = {delta, (uint32_t)value.size_bytes};
    maskvote_write_integer(writer, MASKVOTE_MIN(delta, ONE_BYTE_NIBBLE) << 4 | MASKVOTE_MIN(fields[1], ONE_BYTE_NIBBLE),
                           1);
    for (int index = 0; index < 2; index++) {
        if (fields[index] >= ONE_BYTE_NIBBLE)
            maskvote_write_integer(writer, fields[index] - ONE_BYTE_NIBBLE, 1);
    }
    maskvote_write_bytes(writer, value);
}
