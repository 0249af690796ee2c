/* The subset of CoAP (RFC 7252) that a sensor needs. */
#ifndef MASKVOTE_COAP_H
#define MASKVOTE_COAP_H

#include "bytes.h"

#define MASKVOTE_COAP_FIRST_BYTE 0x50 /* version 1, non-confirmable, no token */
#define MASKVOTE_COAP_PAYLOAD_MARKER 0xFF

enum {
    MASKVOTE_COAP_POST = 0x02,
    MASKVOTE_COAP_PUT = 0x03,
    MASKVOTE_COAP_CREATED = 0x41,
    MASKVOTE_COAP_CHANGED = 0x44,
    MASKVOTE_COAP_CONTENT = 0x45,
    MASKVOTE_COAP_CONTINUE = 0x5F,
    MASKVOTE_COAP_BAD_REQUEST = 0x80,
    MASKVOTE_COAP_UNAUTHORIZED = 0x81,
    MASKVOTE_COAP_FORBIDDEN = 0x83,
    MASKVOTE_COAP_NOT_FOUND = 0x84,
    MASKVOTE_COAP_NOT_ACCEPTABLE = 0x86,
    MASKVOTE_COAP_ENTITY_INCOMPLETE = 0x88,
    MASKVOTE_COAP_CONFLICT = 0x89,
    MASKVOTE_COAP_PRECONDITION_FAILED = 0x8C
};

enum {
    MASKVOTE_OPTION_IF_MATCH = 1,
    MASKVOTE_OPTION_ETAG = 4,
    MASKVOTE_OPTION_OSCORE = 9,
    MASKVOTE_OPTION_URI_PATH = 11,
    MASKVOTE_OPTION_BLOCK2 = 23,
    MASKVOTE_OPTION_BLOCK1 = 27
};

typedef struct {
    uint8_t code;
    uint16_t message_id; /* only of a datagram */
    maskvote_span etag, oscore, block2, block1, payload;
} maskvote_coap_message;

/* Each returns false for malformed `data` or an unknown critical option. The spans refer to `data`. */
bool maskvote_parse_datagram(maskvote_span data, maskvote_coap_message *message);
bool maskvote_parse_plaintext(maskvote_span data, maskvote_coap_message *message);

/* `delta` is the option's number less that of the previous option. It and the size must be below 269. */
void maskvote_write_option(maskvote_writer *writer, uint32_t delta, maskvote_span value);

#endif
