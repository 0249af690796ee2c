/* One fetch or vote at one gateway: sessions and block transfer, without timers or I/O. The reference is
 * maskvote.sensor.client, with a burst length of 1. */
#ifndef MASKVOTE_CLIENT_H
#define MASKVOTE_CLIENT_H

#include "coap.h"
#include "messages.h"
#include "session.h"

/* Holds any one section, beside the small ones. A level has 3 bits, and its code at most 4. */
#define MASKVOTE_MAX_REPLY_BYTES (MASKVOTE_MAX(MASKVOTE_WEIGHT_COUNT / 2, MASKVOTE_SOUNDS_SIZE_BYTES) + 576)
#define MASKVOTE_MAX_SHORT_REPLY_BYTES 24 /* every reply but that to a fetch */

typedef enum {
    MASKVOTE_PROGRESS_IGNORED,     /* Keep waiting. */
    MASKVOTE_PROGRESS_CONTINUE,    /* Send the next datagram. */
    MASKVOTE_PROGRESS_UNAVAILABLE, /* Try the other gateway. */
    MASKVOTE_PROGRESS_DONE         /* `reply` or `vote_status` is set. */
} maskvote_progress;

/* Add sections to `request`, while maskvote_get_request_size stays within `max_size_bytes`. It is called once per
 * session of a fetch. The sections' bytes must stay valid until the fetch ends. */
typedef void maskvote_request_extender(void *context, maskvote_fetch_request *request, size_t max_size_bytes);

/* The first blocks of a fetch reply. To resume in a later wake, store its first MASKVOTE_DOWNLOAD_SIZE bytes. */
typedef struct {
    uint32_t size_bytes; /* 0 if there is none */
    uint8_t etag[4];
    uint8_t data[MASKVOTE_MAX_REPLY_BYTES];
} maskvote_download;

#define MASKVOTE_DOWNLOAD_SIZE(download) \
    ((download)->size_bytes ? offsetof(maskvote_download, data) + (download)->size_bytes : 0)

typedef struct {
    maskvote_fetch_reply reply; /* Its sections refer to download->data. */
    maskvote_vote_status vote_status;
    uint8_t error_code;        /* of the operation's last refusal, or 0 */
    bool has_refusal_sections; /* The fetch's refusal was authentic, and reply.sections refer to `datagram`. */
    bool is_authenticated;     /* The last datagram handled was authentic, and answers `authenticated_id`. */
    bool has_header;           /* It was the first block of a fetch reply. */
    bool has_changed_update;   /* It was a block of another update than the earlier ones. */
    bool is_extended;          /* The present session's request has the extender's sections. */
    uint16_t authenticated_id;
    uint8_t datagram[MASKVOTE_MAX_DATAGRAM_BYTES]; /* for both directions */
    /* The other fields are private. */
    maskvote_session *session;
    maskvote_download *download; /* NULL in a vote */
    maskvote_fetch_request request, extended_request;
    maskvote_request_extender *extend_request;
    void *extender_context;
    maskvote_span upload;
    uint32_t upload_end, restart_count;
    uint8_t reply_limit[3], cipher_input[MASKVOTE_MAX_DATAGRAM_BYTES];
    bool is_pinned;
    bool is_opening; /* The pending requests are opening queries, and the fetch follows their reply. */
} maskvote_client;

/* Resume `download` unless its size is 0. The client adds the specification, the sections flag and the reply limit
 * once per session, unless the flags are just MASKVOTE_FLAG_QUERY. `extend_request` may be NULL. */
void maskvote_start_fetch(maskvote_client *client, maskvote_session *session, const maskvote_fetch_request *request,
                          maskvote_download *download, maskvote_request_extender *extend_request, void *context);

/* `upload` is the result of maskvote_compute_vote. An interrupted upload continues, as long as its session lasts. */
void maskvote_start_vote(maskvote_client *client, maskvote_session *session, maskvote_span upload);

/* Write a new request, whose ID is session->message_id, to client->datagram, and return its size. */
size_t maskvote_build_datagram(maskvote_client *client);

/* Return the largest reply to the datagram built last. */
size_t maskvote_get_reply_limit_bytes(const maskvote_client *client);

/* Handle the first `size_bytes` of client->datagram. The reply to any attempt of the current step is accepted. */
maskvote_progress maskvote_handle_datagram(maskvote_client *client, size_t size_bytes);

#endif
