#include "client.h"

/* The header, the longest OSCORE option of any client, the inner code, two payload markers and the tag. */
#define REQUEST_OVERHEAD_BYTES 44u
#define KID_CONTEXT_BYTES 21u /* of that option, until the session is confirmed */
#define BLOCK_OPTION_BYTES 5u
#define IF_MATCH_BYTES 2u
#define ETAG_OPTION_BYTES 5u
#define MAX_SEQUENCE_NUMBER 0xFFFFu
#define MAX_RESTART_COUNT 4u  /* new sessions and restarted transfers in one operation */
#define MAX_PENDING_COUNT 16u /* unanswered requests whose reply is still accepted */
#define MIN_BLOCK_SIZE_BYTES 16u
#define BYTE_RANGE_EXPONENT 7u
#define MORE_BLOCKS_FLAG 8u
#define SESSION_FLAGS (MASKVOTE_FLAG_SPECIFICATION | MASKVOTE_FLAG_RELEASE_BASE) /* sent once per session */

#if MASKVOTE_MAX_DATAGRAM_BYTES < MASKVOTE_MIN_DATAGRAM_BYTES || MASKVOTE_MAX_DATAGRAM_BYTES > MASKVOTE_MAX_REPLY_BYTES
#error "MASKVOTE_MAX_DATAGRAM_BYTES must be between 64 and MASKVOTE_MAX_REPLY_BYTES"
#endif

static void start_operation(maskvote_client *client, maskvote_session *session)
{
    memset(client, 0, sizeof *client);
    client->session = session;
    session->pending_count = 0;
}

void maskvote_start_fetch(maskvote_client *client, maskvote_session *session, const maskvote_fetch_request *request,
                          maskvote_download *download, maskvote_request_extender *extend_request, void *context)
{
    start_operation(client, session);
    client->request = *request;
    client->download = download;
    client->extend_request = extend_request;
    client->extender_context = context;
}

void maskvote_start_vote(maskvote_client *client, maskvote_session *session, maskvote_span upload)
{
    uint8_t hash[sizeof session->upload_hash];
    start_operation(client, session);
    client->upload = upload;
    if (!maskvote_compute_hash(MASKVOTE_TEXT(""), upload, hash, sizeof hash) ||
        memcmp(hash, session->upload_hash, sizeof hash))
        session->upload_offset = 0;
    memcpy(session->upload_hash, hash, sizeof hash);
}

/* Requests */

static uint32_t get_payload_limit_bytes(const maskvote_session *session)
{
    return session->upload_limit_bytes - REQUEST_OVERHEAD_BYTES + (session->is_confirmed ? KID_CONTEXT_BYTES : 0);
}

/* `if_match` may be absent. */
static void write_block_options(maskvote_writer *writer, maskvote_span if_match, uint32_t number, uint32_t offset,
                                bool has_more)
{
    const uint32_t value = offset << 4 | (has_more ? MORE_BLOCKS_FLAG : 0) | BYTE_RANGE_EXPONENT;
    uint8_t buffer[4];
    maskvote_writer option = MASKVOTE_WRITER(buffer, sizeof buffer);
    maskvote_write_integer(&option, value, maskvote_get_integer_size(value));
    if (if_match.data)
        maskvote_write_option(writer, MASKVOTE_OPTION_IF_MATCH, if_match);
    maskvote_write_option(writer, number - (if_match.data ? MASKVOTE_OPTION_IF_MATCH : 0u), MASKVOTE_WRITTEN(option));
}

static uint32_t get_request_flags(const maskvote_client *client)
{
    const bool is_known = client->session->is_specification_accepted || client->request.flags == MASKVOTE_FLAG_QUERY;
    return client->request.flags | (is_known ? 0 : SESSION_FLAGS | MASKVOTE_FLAG_SECTIONS);
}

static void attach_reply_limit(maskvote_client *client)
{
    maskvote_writer limit = MASKVOTE_WRITER(client->reply_limit, sizeof client->reply_limit);
    maskvote_write_varint(&limit, MASKVOTE_MAX_REPLY_BYTES);
    if (!client->session->is_reply_limit_accepted)
        maskvote_attach_section(&client->extended_request, MASKVOTE_REQUEST_REPLY_LIMIT, MASKVOTE_WRITTEN(limit),
                                get_payload_limit_bytes(client->session));
}

/* All attempts in one session carry one report, since any may get the receipt. */
static void extend_request(maskvote_client *client)
{
    maskvote_fetch_request *request = &client->extended_request;
    size_t max_size_bytes = get_payload_limit_bytes(client->session);
    *request = client->request;
    if (request->flags != MASKVOTE_FLAG_QUERY) { /* A bare query has a short reply, and all room is for its report. */
        request->flags = get_request_flags(client);
        if (maskvote_get_request_size(request) > max_size_bytes)
            request->unlogged_round = 0; /* A later fetch declares it. */
        attach_reply_limit(client);
        max_size_bytes -= BLOCK_OPTION_BYTES;
    }
    if (client->extend_request)
        client->extend_request(client->extender_context, request, max_size_bytes);
    client->is_extended = true;
}

static void write_fetch(maskvote_client *client, maskvote_writer *writer)
{
    const maskvote_download *download = client->download;
    maskvote_fetch_request request = {0};
    size_t option_bytes = 0;
    if (!download->size_bytes) {
        request = client->request;
        request.flags = get_request_flags(client);
    } else if (!client->is_pinned) {
        option_bytes = ETAG_OPTION_BYTES + BLOCK_OPTION_BYTES;
        request.held_version = client->request.held_version;
        request.key_generation = client->request.key_generation;
        request.held_release = client->request.held_release;
    }
    client->is_opening = !client->session->is_confirmed &&
                         maskvote_get_request_size(&request) + option_bytes > get_payload_limit_bytes(client->session);
    maskvote_write_integer(writer, MASKVOTE_COAP_POST, 1);
    if (client->is_opening) { /* It has only what is sent once per session. Later requests also omit the ID context. */
        client->extended_request = (maskvote_fetch_request){.flags = MASKVOTE_FLAG_QUERY | SESSION_FLAGS,
                                                            .capabilities = client->request.capabilities};
        attach_reply_limit(client);
        request = client->extended_request;
    } else if (download->size_bytes) {
        const maskvote_span if_match = MASKVOTE_SPAN(client->is_pinned ? NULL : download->etag, sizeof download->etag);
        write_block_options(writer, if_match, MASKVOTE_OPTION_BLOCK2, download->size_bytes, true);
    } else {
        if (!client->is_extended)
            extend_request(client);
        request = client->extended_request;
        request.flags = get_request_flags(client);
    }
    if (maskvote_get_request_size(&request))
        maskvote_write_integer(writer, MASKVOTE_COAP_PAYLOAD_MARKER, 1);
    maskvote_write_fetch_request(writer, &request);
}

static void write_vote(maskvote_client *client, maskvote_writer *writer)
{
    const uint32_t start = client->session->upload_offset, size_bytes = (uint32_t)client->upload.size_bytes;
    const uint32_t limit_bytes = get_payload_limit_bytes(client->session);
    maskvote_write_integer(writer, MASKVOTE_COAP_PUT, 1);
    client->upload_end = size_bytes;
    if (start || size_bytes > limit_bytes) {
        const uint32_t end = start + limit_bytes - BLOCK_OPTION_BYTES - (start ? IF_MATCH_BYTES : 0);
        /* The round's first byte keeps the gateway from joining this block to those of an earlier vote. */
        const maskvote_span if_match = MASKVOTE_SPAN(start ? client->upload.data : NULL, 1);
        write_block_options(writer, if_match, MASKVOTE_OPTION_BLOCK1, start, end < size_bytes);
        client->upload_end = MASKVOTE_MIN(end, size_bytes);
    }
    maskvote_write_integer(writer, MASKVOTE_COAP_PAYLOAD_MARKER, 1);
    maskvote_write_bytes(writer, MASKVOTE_SPAN(client->upload.data + start, client->upload_end - start));
}

size_t maskvote_build_datagram(maskvote_client *client)
{
    maskvote_session *session = client->session;
    maskvote_writer writer = MASKVOTE_WRITER(client->datagram, sizeof client->datagram);
    if (session->is_open && session->sequence_number >= MAX_SEQUENCE_NUMBER)
        maskvote_end_session(session);
    session->pending_count = MASKVOTE_MIN(session->pending_count + 1, MAX_PENDING_COUNT);
    maskvote_write_integer(&writer, MASKVOTE_COAP_FIRST_BYTE << 8 | MASKVOTE_COAP_POST, 2);
    maskvote_write_integer(&writer, ++session->message_id, 2);
    if (!session->is_open && !session->is_early) {
        const uint32_t sensor_index = session->config->sensor_index;
        uint8_t tag[MASKVOTE_URGENCY_TAG_SIZE_BYTES];
        const bool has_tag = (session->is_urgent || session->has_failed) && maskvote_compute_hello_tag(session, tag);
        if (has_tag)
            maskvote_write_option(&writer, MASKVOTE_OPTION_ETAG, MASKVOTE_SPAN(tag, sizeof tag));
        maskvote_write_option(&writer, MASKVOTE_OPTION_URI_PATH - (has_tag ? MASKVOTE_OPTION_ETAG : 0u),
                              MASKVOTE_TEXT("v2"));
        maskvote_write_integer(&writer, MASKVOTE_COAP_PAYLOAD_MARKER, 1);
        maskvote_write_integer(&writer, sensor_index, maskvote_get_integer_size(sensor_index));
        return writer.size_bytes;
    }
    maskvote_begin_request(session, &writer);
    const size_t plaintext_offset = writer.size_bytes;
    (client->download ? write_fetch : write_vote)(client, &writer);
    maskvote_protect_request(session, &writer, plaintext_offset, client->cipher_input);
    return writer.has_failed ? 0 : writer.size_bytes;
}

size_t maskvote_get_reply_limit_bytes(const maskvote_client *client)
{
    const maskvote_session *session = client->session;
    if (session->is_early)
        return MASKVOTE_MAX_EARLY_REPLY_BYTES;
    return session->is_open && client->download ? session->max_datagram_bytes : MASKVOTE_MAX_SHORT_REPLY_BYTES;
}

/* Replies */

/* Return the block's offset in bytes, or UINT32_MAX if `option` is malformed. */
static uint32_t get_block_offset(maskvote_span option)
{
    maskvote_reader reader = MASKVOTE_READER(option);
    if (option.size_bytes > 3)
        return UINT32_MAX;
    const uint32_t value = maskvote_read_integer(&reader, option.size_bytes), exponent = value & 7;
    return exponent == BYTE_RANGE_EXPONENT ? value >> 4 : value >> 4 << (4 + exponent);
}

static maskvote_progress restart_transfer(maskvote_client *client, uint32_t upload_offset)
{
    client->session->upload_offset = upload_offset;
    return ++client->restart_count <= MAX_RESTART_COUNT ? MASKVOTE_PROGRESS_CONTINUE : MASKVOTE_PROGRESS_UNAVAILABLE;
}

static maskvote_progress add_block(maskvote_client *client, const maskvote_coap_message *reply)
{
    const maskvote_session *session = client->session;
    maskvote_download *download = client->download;
    const uint32_t offset = download->size_bytes, end = offset + (uint32_t)reply->payload.size_bytes;
    const maskvote_span option = reply->block2;
    const bool has_more = option.size_bytes && option.data[option.size_bytes - 1] & MORE_BLOCKS_FLAG;
    download->size_bytes = 0;
    if (end > sizeof download->data && !session->is_reply_limit_accepted) { /* The first request had no room for it. */
        client->is_extended = false;
        return restart_transfer(client, 0);
    }
    if (get_block_offset(option) != offset || end > sizeof download->data ||
        (has_more && (end < offset + MIN_BLOCK_SIZE_BYTES || reply->etag.size_bytes != sizeof download->etag)))
        return MASKVOTE_PROGRESS_UNAVAILABLE;
    if (end > offset)
        memcpy(download->data + offset, reply->payload.data, end - offset);
    if (!has_more) {
        const bool is_valid = maskvote_parse_fetch_reply(MASKVOTE_SPAN(download->data, end), &client->reply);
        return is_valid ? MASKVOTE_PROGRESS_DONE : MASKVOTE_PROGRESS_UNAVAILABLE;
    }
    download->size_bytes = end;
    memcpy(download->etag, reply->etag.data, sizeof download->etag);
    return MASKVOTE_PROGRESS_CONTINUE;
}

static maskvote_progress handle_fetch_reply(maskvote_client *client, const maskvote_coap_message *reply)
{
    maskvote_session *session = client->session;
    maskvote_download *download = client->download;
    const bool is_content = reply->code == MASKVOTE_COAP_CONTENT;
    if (client->is_opening) { /* A stale gateway refuses a query, but may deliver a release to the fetch. */
        session->is_specification_accepted = session->is_reply_limit_accepted = is_content;
        return MASKVOTE_PROGRESS_CONTINUE;
    }
    const bool has_same_etag = reply->etag.size_bytes == sizeof download->etag &&
                               !memcmp(reply->etag.data, download->etag, sizeof download->etag);
    client->has_changed_update = is_content && download->size_bytes && !has_same_etag;
    if (reply->code == MASKVOTE_COAP_PRECONDITION_FAILED || client->has_changed_update) {
        download->size_bytes = 0;
        return restart_transfer(client, 0);
    }
    if (!is_content) {
        client->error_code = reply->code;
        client->has_refusal_sections = maskvote_parse_sections(reply->payload, client->reply.sections);
        if (!client->has_refusal_sections)
            download->size_bytes = 0;
        return MASKVOTE_PROGRESS_UNAVAILABLE;
    }
    client->has_header = !download->size_bytes;
    if (client->has_header) {
        session->is_specification_accepted |= (client->extended_request.flags & MASKVOTE_FLAG_SPECIFICATION) != 0;
        session->is_reply_limit_accepted |=
            client->extended_request.sections[MASKVOTE_REQUEST_REPLY_LIMIT].data != NULL;
    }
    /* A later attempt at the first block has replaced the session's download, and its ETag may differ. */
    client->is_pinned = !client->has_header || client->authenticated_id == session->message_id;
    return add_block(client, reply);
}

static maskvote_progress handle_vote_reply(maskvote_client *client, const maskvote_coap_message *reply)
{
    static const uint8_t status_codes[] = {
        [MASKVOTE_VOTE_RECEIVED] = MASKVOTE_COAP_CHANGED,
        [MASKVOTE_VOTE_SAVED] = MASKVOTE_COAP_CREATED,
        [MASKVOTE_VOTE_WRONG_ROUND] = MASKVOTE_COAP_PRECONDITION_FAILED,
        [MASKVOTE_VOTE_CONFLICT] = MASKVOTE_COAP_CONFLICT,
        [MASKVOTE_VOTE_MALFORMED] = MASKVOTE_COAP_BAD_REQUEST,
        [MASKVOTE_VOTE_NOT_INVITED] = MASKVOTE_COAP_FORBIDDEN,
    };
    maskvote_session *session = client->session;
    const uint32_t offset = get_block_offset(reply->block1);
    if (reply->code == MASKVOTE_COAP_ENTITY_INCOMPLETE)
        return restart_transfer(client, offset < session->upload_offset ? offset : 0);
    if (reply->code == MASKVOTE_COAP_CONTINUE) {
        if (offset != session->upload_offset || client->upload_end >= client->upload.size_bytes)
            return MASKVOTE_PROGRESS_UNAVAILABLE;
        session->upload_offset = client->upload_end;
        return MASKVOTE_PROGRESS_CONTINUE;
    }
    session->upload_offset = 0;
    for (size_t status = MASKVOTE_VOTE_RECEIVED; status < sizeof status_codes; status++) {
        if (reply->code == status_codes[status]) {
            client->vote_status = (maskvote_vote_status)status;
            return MASKVOTE_PROGRESS_DONE;
        }
    }
    return MASKVOTE_PROGRESS_UNAVAILABLE;
}

/* Such a reply proves nothing, so it can only start a new session or a failover. */
static maskvote_progress handle_unprotected_reply(maskvote_client *client, const maskvote_coap_message *reply)
{
    maskvote_session *session = client->session;
    if (reply->code == MASKVOTE_COAP_UNAUTHORIZED || (reply->code == MASKVOTE_COAP_CONTENT && !session->is_open)) {
        if (!maskvote_open_session(session, reply->payload))
            return MASKVOTE_PROGRESS_IGNORED;
        client->is_pinned = client->is_extended = false;
        return restart_transfer(client, 0);
    }
    if (reply->code < MASKVOTE_COAP_BAD_REQUEST)
        return MASKVOTE_PROGRESS_IGNORED;
    maskvote_end_session(session);
    client->error_code = reply->code;
    return MASKVOTE_PROGRESS_UNAVAILABLE;
}

maskvote_progress maskvote_handle_datagram(maskvote_client *client, size_t size_bytes)
{
    maskvote_session *session = client->session;
    maskvote_coap_message outer, inner;
    client->is_authenticated = client->has_header = client->has_changed_update = false;
    if (size_bytes > MASKVOTE_MIN(session->max_datagram_bytes, sizeof client->datagram) ||
        !maskvote_parse_datagram(MASKVOTE_SPAN(client->datagram, size_bytes), &outer))
        return MASKVOTE_PROGRESS_IGNORED;
    /* The pending requests have consecutive message IDs and sequence numbers. */
    const uint16_t age = (uint16_t)(session->message_id - outer.message_id);
    if (age >= session->pending_count)
        return MASKVOTE_PROGRESS_IGNORED;
    if (!outer.oscore.data)
        return handle_unprotected_reply(client, &outer);
    if (outer.payload.size_bytes <= MASKVOTE_TAG_SIZE_BYTES)
        return MASKVOTE_PROGRESS_IGNORED;

    uint8_t *plaintext = client->datagram + size_bytes - outer.payload.size_bytes;
    const size_t plaintext_bytes = outer.payload.size_bytes - MASKVOTE_TAG_SIZE_BYTES;
    if (!maskvote_unprotect_reply(session, session->sequence_number - age, outer.oscore, plaintext, plaintext_bytes,
                                  client->cipher_input))
        return MASKVOTE_PROGRESS_IGNORED;
    client->is_authenticated = true;
    client->authenticated_id = outer.message_id;
    session->pending_count = 0;
    if (maskvote_parse_plaintext(MASKVOTE_SPAN(plaintext, plaintext_bytes), &inner))
        return (client->download ? handle_fetch_reply : handle_vote_reply)(client, &inner);
    if (client->download)
        client->download->size_bytes = 0;
    return MASKVOTE_PROGRESS_UNAVAILABLE;
}
