/* The OSCORE (RFC 8613) session with one gateway. It lasts until a reset, and none of it but `generation` is stored. */
#ifndef MASKVOTE_SESSION_H
#define MASKVOTE_SESSION_H

#include "config.h"
#include "crypto.h"

#define MASKVOTE_MIN_DATAGRAM_BYTES 64
#define MASKVOTE_MAX_EARLY_REPLY_BYTES 96
#define MASKVOTE_URGENCY_TAG_SIZE_BYTES 4
#define MASKVOTE_SESSION_NONCE_SIZE_BYTES 8
#define MASKVOTE_ID_CONTEXT_SIZE_BYTES (2 * MASKVOTE_SESSION_NONCE_SIZE_BYTES + 2)

typedef struct {
    const maskvote_board *board;
    const maskvote_config *config;
    const maskvote_gateway *gateway;
    uint32_t generation;    /* the highest that has proved its key */
    uint32_t upload_offset; /* how much of an unfinished vote the gateway has acknowledged */
    uint16_t message_id;    /* of the last request */
    bool is_open;
    bool is_early;  /* It is not open, and its keys lack the gateway's nonce. They protect only requests. */
    bool is_urgent; /* Its hello then asks for priority. */
    bool has_failed; /* The gateway has not answered, so a hello shows that it is no part of a flood. */
    /* The other fields are private to session.c and client.c. */
    bool is_confirmed, is_specification_accepted, is_reply_limit_accepted;
    uint32_t challenge_generation, sequence_number, pending_count, max_datagram_bytes, upload_limit_bytes;
    uint8_t upload_hash[8], id_context[MASKVOTE_ID_CONTEXT_SIZE_BYTES], common_iv[MASKVOTE_CCM_NONCE_SIZE_BYTES];
    uint8_t sender_key[MASKVOTE_KEY_SIZE_BYTES], recipient_key[MASKVOTE_KEY_SIZE_BYTES];
} maskvote_session;

/* `generation` is the stored one; that of `gateway` applies if it is higher. */
void maskvote_init_session(maskvote_session *session, const maskvote_board *board, const maskvote_config *config,
                           const maskvote_gateway *gateway, uint32_t generation);
void maskvote_end_session(maskvote_session *session);
/* A change ends the session, whose keys depend on the limit. */
void maskvote_set_datagram_limit(maskvote_session *session, uint32_t max_datagram_bytes);

/* See maskvote.protocol.urgent_hello. It is the urgency tag if `is_urgent`, and else the retry tag. */
bool maskvote_compute_hello_tag(const maskvote_session *session, uint8_t tag[MASKVOTE_URGENCY_TAG_SIZE_BYTES]);

/* Return false, and keep the session, if `challenge` is malformed or of an old generation. */
bool maskvote_open_session(maskvote_session *session, maskvote_span challenge);
/* Omit the hello. The reply to the next fetch then has the gateway's nonce, or is a challenge. */
void maskvote_start_early_session(maskvote_session *session);
/* Take the next sequence number, and write the OSCORE option and the payload marker. */
void maskvote_begin_request(maskvote_session *session, maskvote_writer *writer);
/* Encrypt what `writer` has from `plaintext_offset` on, and append the tag. `scratch` has room for a datagram. */
void maskvote_protect_request(const maskvote_session *session, maskvote_writer *writer, size_t plaintext_offset,
                              uint8_t *scratch);
/* Decrypt the reply to the request `sequence_number` in place. The tag follows the `size_bytes` of `data`. `option` is
 * the reply's OSCORE option, which opens an early session. A reply that is not authentic changes nothing. */
bool maskvote_unprotect_reply(maskvote_session *session, uint32_t sequence_number, maskvote_span option, uint8_t *data,
                              size_t size_bytes, uint8_t *scratch);

#endif
