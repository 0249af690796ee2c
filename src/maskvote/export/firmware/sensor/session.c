#include "session.h"

#include "coap.h"

#define CBOR_BYTE_STRING 0x40u /* plus a size below 24 */
#define KID_FLAG 0x08u
#define KID_CONTEXT_FLAG 0x10u
#define PARTIAL_IV_FIELD_BYTES 5
#define MAX_ASSOCIATED_BYTES 32
#define EARLY_KID_CONTEXT_BYTES (MASKVOTE_SESSION_NONCE_SIZE_BYTES + 2) /* the gateway's nonce and datagram limit */

void maskvote_init_session(maskvote_session *session, const maskvote_board *board, const maskvote_config *config,
                           const maskvote_gateway *gateway, uint32_t generation)
{
    uint8_t random[2];
    board->fill_random(board->context, random, sizeof random);
    *session = (maskvote_session){
        .board = board,
        .config = config,
        .gateway = gateway,
        .generation = MASKVOTE_MAX(generation, gateway->generation),
        .message_id = (uint16_t)(random[0] << 8 | random[1]),
        .max_datagram_bytes = config->max_datagram_bytes,
    };
}

void maskvote_end_session(maskvote_session *session)
{
    session->is_open = session->is_early = false;
    session->pending_count = 0;
}

void maskvote_set_datagram_limit(maskvote_session *session, uint32_t max_datagram_bytes)
{
    if (max_datagram_bytes != session->max_datagram_bytes)
        maskvote_end_session(session);
    session->max_datagram_bytes = max_datagram_bytes;
}

static void write_integer_string(maskvote_writer *writer, uint32_t value, size_t size_bytes)
{
    maskvote_write_integer(writer, CBOR_BYTE_STRING + (uint32_t)size_bytes, 1);
    maskvote_write_integer(writer, value, size_bytes);
}

/* Write the ID context after its size, to which `size_flags` are added. */
static void write_id_context(const maskvote_session *session, maskvote_writer *writer, uint32_t size_flags)
{
    const uint32_t offset = session->is_early ? MASKVOTE_SESSION_NONCE_SIZE_BYTES : 0;
    maskvote_write_integer(writer, size_flags + MASKVOTE_ID_CONTEXT_SIZE_BYTES - offset, 1);
    maskvote_write_bytes(writer, MASKVOTE_SPAN(session->id_context + offset, MASKVOTE_ID_CONTEXT_SIZE_BYTES - offset));
}

/* RFC 8613, 3.2.1: the info is the CBOR array [id, id_context, algorithm 10, type, length]. */
static bool derive_parameter(const maskvote_session *session, const uint8_t *root_key, bool is_sender, uint8_t *output,
                             size_t size_bytes)
{
    const uint32_t sensor_index = session->config->sensor_index;
    uint8_t info[MASKVOTE_ID_CONTEXT_SIZE_BYTES + 16];
    maskvote_writer writer = MASKVOTE_WRITER(info, sizeof info);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT("\x85"));
    write_integer_string(&writer, sensor_index, is_sender ? maskvote_get_integer_size(sensor_index) : 0);
    write_id_context(session, &writer, CBOR_BYTE_STRING);
    const bool is_key = size_bytes == MASKVOTE_KEY_SIZE_BYTES;
    maskvote_write_bytes(&writer, is_key ? MASKVOTE_TEXT("\x0A\x63Key") : MASKVOTE_TEXT("\x0A\x62IV"));
    maskvote_write_integer(&writer, (uint32_t)size_bytes, 1);
    return maskvote_expand_key(MASKVOTE_SPAN(root_key, MASKVOTE_HASH_SIZE_BYTES), MASKVOTE_WRITTEN(writer), output,
                               size_bytes);
}

static bool derive_pair_key(const maskvote_session *session, uint32_t generation, uint8_t key[MASKVOTE_KEY_SIZE_BYTES])
{
    uint8_t info[24];
    maskvote_writer writer = MASKVOTE_WRITER(info, sizeof info);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT("maskvote pair 1"));
    maskvote_write_integer(&writer, session->gateway->index, 4);
    maskvote_write_integer(&writer, generation, 4);
    return maskvote_expand_key(session->config->secret, MASKVOTE_WRITTEN(writer), key, MASKVOTE_KEY_SIZE_BYTES);
}

bool maskvote_compute_hello_tag(const maskvote_session *session, uint8_t tag[MASKVOTE_URGENCY_TAG_SIZE_BYTES])
{
    const maskvote_span label =
        session->is_urgent ? MASKVOTE_TEXT("maskvote urgent hello 1") : MASKVOTE_TEXT("maskvote retry hello 1");
    uint8_t key[MASKVOTE_KEY_SIZE_BYTES];
    return derive_pair_key(session, session->generation, key) &&
           maskvote_compute_mac(MASKVOTE_SPAN(key, sizeof key), MASKVOTE_TEXT(""), label, tag,
                                MASKVOTE_URGENCY_TAG_SIZE_BYTES);
}

static bool derive_keys(maskvote_session *session)
{
    uint8_t master_secret[MASKVOTE_KEY_SIZE_BYTES], root_key[MASKVOTE_HASH_SIZE_BYTES];
    return derive_pair_key(session, session->challenge_generation, master_secret) &&
           maskvote_compute_mac(MASKVOTE_TEXT("maskvote 2"), MASKVOTE_TEXT(""),
                                MASKVOTE_SPAN(master_secret, sizeof master_secret), root_key, sizeof root_key) &&
           derive_parameter(session, root_key, true, session->sender_key, sizeof session->sender_key) &&
           derive_parameter(session, root_key, false, session->recipient_key, sizeof session->recipient_key) &&
           derive_parameter(session, root_key, false, session->common_iv, sizeof session->common_iv);
}

/* Draw the sensor's part of the ID context, which follows the gateway's nonce. */
static bool start_session(maskvote_session *session, uint32_t gateway_limit_bytes, uint32_t generation)
{
    uint8_t *sensor_part = session->id_context + MASKVOTE_SESSION_NONCE_SIZE_BYTES;
    session->board->fill_random(session->board->context, sensor_part, MASKVOTE_SESSION_NONCE_SIZE_BYTES);
    sensor_part[MASKVOTE_SESSION_NONCE_SIZE_BYTES] = (uint8_t)(session->max_datagram_bytes >> 8);
    sensor_part[MASKVOTE_SESSION_NONCE_SIZE_BYTES + 1] = (uint8_t)session->max_datagram_bytes;
    session->upload_limit_bytes = MASKVOTE_MIN(session->max_datagram_bytes, gateway_limit_bytes);
    session->challenge_generation = generation;
    session->sequence_number = session->pending_count = 0;
    session->is_confirmed = session->is_specification_accepted = session->is_reply_limit_accepted = false;
    return derive_keys(session);
}

void maskvote_start_early_session(maskvote_session *session)
{
    session->is_early = true;
    session->is_early = start_session(session, MASKVOTE_MIN_DATAGRAM_BYTES, session->generation);
}

bool maskvote_open_session(maskvote_session *session, maskvote_span challenge)
{
    maskvote_reader reader = MASKVOTE_READER(challenge);
    maskvote_read_span(&reader, MASKVOTE_SESSION_NONCE_SIZE_BYTES);
    const uint32_t gateway_limit_bytes = maskvote_read_integer(&reader, 2);
    const uint32_t generation = maskvote_read_varint(&reader);
    if (!maskvote_is_read_complete(&reader) || gateway_limit_bytes < MASKVOTE_MIN_DATAGRAM_BYTES ||
        generation < session->generation)
        return false;
    memcpy(session->id_context, challenge.data, MASKVOTE_SESSION_NONCE_SIZE_BYTES);
    session->is_early = false;
    session->is_open = start_session(session, gateway_limit_bytes, generation);
    return session->is_open;
}

/* `option` has the gateway's nonce and datagram limit as its kid context. */
static bool complete_early_session(maskvote_session *session, maskvote_span option)
{
    if (option.size_bytes != 2 + EARLY_KID_CONTEXT_BYTES || option.data[0] != KID_CONTEXT_FLAG ||
        option.data[1] != EARLY_KID_CONTEXT_BYTES)
        return false;
    const uint8_t *limit = option.data + 2 + MASKVOTE_SESSION_NONCE_SIZE_BYTES;
    const uint32_t gateway_limit_bytes = (uint32_t)limit[0] << 8 | limit[1];
    memcpy(session->id_context, option.data + 2, MASKVOTE_SESSION_NONCE_SIZE_BYTES);
    session->upload_limit_bytes = MASKVOTE_MIN(session->max_datagram_bytes, gateway_limit_bytes);
    session->is_early = false;
    session->is_open = true;
    return gateway_limit_bytes >= MASKVOTE_MIN_DATAGRAM_BYTES && derive_keys(session);
}

void maskvote_begin_request(maskvote_session *session, maskvote_writer *writer)
{
    const size_t iv_size_bytes = maskvote_get_integer_size(++session->sequence_number);
    const uint32_t sensor_index = session->config->sensor_index;
    uint8_t value[MASKVOTE_ID_CONTEXT_SIZE_BYTES + 10];
    maskvote_writer option = MASKVOTE_WRITER(value, sizeof value);
    maskvote_write_integer(&option, (uint32_t)iv_size_bytes | KID_FLAG | (session->is_confirmed ? 0 : KID_CONTEXT_FLAG),
                           1);
    maskvote_write_integer(&option, session->sequence_number, iv_size_bytes);
    if (!session->is_confirmed)
        write_id_context(session, &option, 0);
    maskvote_write_integer(&option, sensor_index, maskvote_get_integer_size(sensor_index));
    maskvote_write_option(writer, MASKVOTE_OPTION_OSCORE, MASKVOTE_WRITTEN(option));
    maskvote_write_integer(writer, MASKVOTE_COAP_PAYLOAD_MARKER, 1);
}

/* Write the nonce (RFC 8613, 5.2) that a request and its reply share, and return their associated data (5.4). */
static maskvote_span prepare_exchange(const maskvote_session *session, uint32_t sequence_number,
                                      uint8_t nonce[MASKVOTE_CCM_NONCE_SIZE_BYTES],
                                      uint8_t buffer[MAX_ASSOCIATED_BYTES])
{
    const uint32_t sensor_index = session->config->sensor_index;
    const size_t id_size_bytes = maskvote_get_integer_size(sensor_index);
    const size_t iv_size_bytes = maskvote_get_integer_size(sequence_number);
    maskvote_writer writer = MASKVOTE_WRITER(nonce, MASKVOTE_CCM_NONCE_SIZE_BYTES);
    maskvote_write_integer(&writer, (uint32_t)id_size_bytes << 24, 4); /* The ID is padded to 7 bytes. */
    maskvote_write_integer(&writer, sensor_index, 4);
    maskvote_write_integer(&writer, 0, PARTIAL_IV_FIELD_BYTES - 4);
    maskvote_write_integer(&writer, sequence_number, 4);
    for (size_t index = 0; index < MASKVOTE_CCM_NONCE_SIZE_BYTES; index++)
        nonce[index] ^= session->common_iv[index];

    /* ["Encrypt0", no header, the encoded array [version 1, [algorithm 10], kid, partial IV, no options]] */
    writer = MASKVOTE_WRITER(buffer, MAX_ASSOCIATED_BYTES);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT("\x83\x68" "Encrypt0\x40"));
    maskvote_write_integer(&writer, CBOR_BYTE_STRING + (uint32_t)(7 + id_size_bytes + iv_size_bytes), 1);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT("\x85\x01\x81\x0A"));
    write_integer_string(&writer, sensor_index, id_size_bytes);
    write_integer_string(&writer, sequence_number, iv_size_bytes);
    write_integer_string(&writer, 0, 0);
    return MASKVOTE_WRITTEN(writer);
}

void maskvote_protect_request(const maskvote_session *session, maskvote_writer *writer, size_t plaintext_offset,
                              uint8_t *scratch)
{
    uint8_t nonce[MASKVOTE_CCM_NONCE_SIZE_BYTES], buffer[MAX_ASSOCIATED_BYTES];
    const maskvote_span associated = prepare_exchange(session, session->sequence_number, nonce, buffer);
    const size_t size_bytes = writer->size_bytes - plaintext_offset;
    const uint8_t empty_tag[MASKVOTE_TAG_SIZE_BYTES] = {0};
    maskvote_write_bytes(writer, MASKVOTE_SPAN(empty_tag, sizeof empty_tag));
    writer->has_failed = writer->has_failed || !maskvote_encrypt(session->sender_key, nonce, associated,
                                                                 writer->data + plaintext_offset, size_bytes, scratch);
}

bool maskvote_unprotect_reply(maskvote_session *session, uint32_t sequence_number, maskvote_span option, uint8_t *data,
                              size_t size_bytes, uint8_t *scratch)
{
    uint8_t nonce[MASKVOTE_CCM_NONCE_SIZE_BYTES], buffer[MAX_ASSOCIATED_BYTES];
    maskvote_session candidate = *session;
    if (session->is_early ? !complete_early_session(&candidate, option) : !session->is_open || option.size_bytes)
        return false;
    const maskvote_span associated = prepare_exchange(&candidate, sequence_number, nonce, buffer);
    if (!maskvote_decrypt(candidate.recipient_key, nonce, associated, data, size_bytes, scratch))
        return false;
    *session = candidate;
    session->is_confirmed = true;
    session->generation = session->challenge_generation;
    return true;
}
