#include "link.h"

#include "maskvote_internal.h"

#define PATHS_RECORD "paths"
#define DEFAULT_REPLY_TIMEOUT_S 2.0f
#define MAX_TIMEOUT_PERIODS 0.25f
/* No timeout is below the gateway's last round trip and a margin, up to this many first timeouts. */
#define ROUND_TRIP_FACTOR 1.25f
#define MAX_ROUND_TRIP_TIMEOUTS 8
#define MAX_GATEWAY_TIME_MS 3600000 /* per operation, since a gateway could send small blocks slowly */
#define MAX_QUERY_TIME_MS 60000     /* also of any operation that delays the other gateway's cross-check */
#define SPARE_SHARE 2u              /* while the other gateway is down */
/* Timeouts within sessions that halve the datagram limit; half as many do so again. */
#define MAX_TIMEOUT_COUNT 8
#define MAX_LOSSY_TIMEOUT_COUNT 24 /* once a retry has succeeded, which shows random loss */
#define LIMIT_LIFETIME_MS (7 * 86400000)

typedef struct {
    maskvote_reservation reservation;
    uint32_t start_ms;
} sent_attempt;

uint32_t maskvote_get_share_bytes(const maskvote_sensor *sensor, uint32_t slot, uint32_t share)
{
    const uint32_t other = maskvote_get_other_slot(sensor, slot);
    if (share == MASKVOTE_START_SHARE && maskvote_is_check_due(sensor, slot))
        share = MASKVOTE_CONTINUATION_SHARE;
    if (maskvote_has_failed(sensor, other) && !maskvote_is_check_due(sensor, other))
        share += SPARE_SHARE;
    return sensor->budget.capacity_bytes * (other == slot ? 8 : share) / 8;
}

bool maskvote_has_share(maskvote_sensor *sensor, uint32_t slot, uint32_t share)
{
    return maskvote_get_used_bytes(&sensor->budget, slot) < maskvote_get_share_bytes(sensor, slot, share);
}

/* Datagram limits: the detection of a link that drops large datagrams (RFC 8899, 4.3) */

void maskvote_load_paths(maskvote_sensor *sensor)
{
    maskvote_load_record(&sensor->storage, PATHS_RECORD, sensor->paths, sizeof sensor->paths);
}

static void save_paths(maskvote_sensor *sensor)
{
    maskvote_save_record(&sensor->storage, PATHS_RECORD, sensor->paths, sizeof sensor->paths);
}

static uint32_t get_limit_bytes(const maskvote_sensor *sensor, uint32_t slot)
{
    const uint32_t max_bytes = sensor->budget.max_datagram_bytes;
    const bool is_lowered = maskvote_get_time_ms(&sensor->timing) < sensor->paths[slot].expiry_ms;
    return is_lowered ? MASKVOTE_MIN(sensor->paths[slot].limit_bytes, max_bytes) : max_bytes;
}

/* Call after a whole fetch or vote, or one of its large datagrams. */
static void record_success(maskvote_sensor *sensor, uint32_t slot, bool is_vote)
{
    maskvote_path *path = &sensor->paths[slot];
    if (path->timeout_counts[is_vote]) {
        path->timeout_counts[is_vote] = 0;
        path->is_lossy = true;
        save_paths(sensor);
    }
}

/* Return whether the limit was lowered. `has_reply`: the gateway has answered in this operation. */
static bool record_timeout(maskvote_sensor *sensor, uint32_t slot, bool is_vote, bool has_reply)
{
    maskvote_path *path = &sensor->paths[slot];
    const uint32_t limit_bytes = get_limit_bytes(sensor, slot);
    const uint32_t count = path->timeout_counts[is_vote] + 1u + (limit_bytes < sensor->budget.max_datagram_bytes);
    const bool is_lowered = (has_reply || is_vote) && limit_bytes > MASKVOTE_MIN_DATAGRAM_BYTES &&
                            count >= (path->is_lossy ? MAX_LOSSY_TIMEOUT_COUNT : MAX_TIMEOUT_COUNT);
    path->timeout_counts[is_vote] = (uint8_t)MASKVOTE_MIN(count, MAX_LOSSY_TIMEOUT_COUNT);
    if (is_lowered) {
        path->timeout_counts[0] = path->timeout_counts[1] = 0;
        path->limit_bytes = (uint16_t)MASKVOTE_MAX(limit_bytes / 2, MASKVOTE_MIN_DATAGRAM_BYTES);
        path->expiry_ms = maskvote_get_time_ms(&sensor->timing) + LIMIT_LIFETIME_MS;
        maskvote_record_event(sensor->board, "datagram_limit_lowered", sensor->config.gateways[slot].index,
                              path->limit_bytes);
    }
    save_paths(sensor);
    return is_lowered;
}

/* Exchanges */

void maskvote_omit_hello(maskvote_sensor *sensor, uint32_t slot)
{
    maskvote_set_datagram_limit(&sensor->sessions[slot], get_limit_bytes(sensor, slot));
    maskvote_start_early_session(&sensor->sessions[slot]);
}

/* Exponential backoff with jitter (RFC 7252, 4.2), after the time that the exchange is on the air. `exchange_bytes` is
 * 0 if nothing was sent. */
static int32_t draw_timeout_ms(const maskvote_sensor *sensor, const maskvote_contact *contact, uint32_t attempt_count,
                               size_t exchange_bytes)
{
    const maskvote_config *config = &sensor->config;
    const bool is_default = config->reply_timeout_s == 0.0f;
    const float first_s = is_default ? DEFAULT_REPLY_TIMEOUT_S : config->reply_timeout_s;
    const float round_trip_s = ROUND_TRIP_FACTOR / 1000 * (float)contact->round_trip_ms;
    uint8_t jitter = 0;
    if (exchange_bytes)
        sensor->board->fill_random(sensor->board->context, &jitter, 1);
    const float timeout_s = get_maximum(first_s * (float)(1u << (attempt_count - 1)) * (1 + (float)jitter / 512) +
                                            8 * (float)exchange_bytes / config->bits_per_second,
                                        MASKVOTE_MIN(round_trip_s, MAX_ROUND_TRIP_TIMEOUTS * first_s));
    const float limit_s = is_default ? MAX_TIMEOUT_PERIODS * sensor->timing.record.longest_period_s : timeout_s;
    return maskvote_convert_to_ms(MASKVOTE_MIN(timeout_s, limit_s));
}

/* Return the datagram's size, or 0 unless the budget pays for it. */
static size_t send_request(maskvote_sensor *sensor, const maskvote_operation *operation, sent_attempt *attempts)
{
    maskvote_client *client = &sensor->workspace.radio.client;
    const maskvote_gateway *gateway = client->session->gateway;
    const size_t size_bytes = maskvote_build_datagram(client);
    sent_attempt *attempt = &attempts[client->session->message_id % MASKVOTE_MAX_ATTEMPT_COUNT];
    if (!size_bytes || !maskvote_has_share(sensor, gateway->slot, operation->start_share))
        return 0;
    attempt->reservation = maskvote_reserve_exchange(&sensor->budget, client, size_bytes, operation->spare_bytes);
    if (!attempt->reservation.size_bytes)
        return 0;
    attempt->start_ms = (uint32_t)maskvote_get_time_ms(&sensor->timing);
    sensor->board->send_datagram(sensor->board->context, gateway, client->datagram, size_bytes);
    return size_bytes;
}

static maskvote_progress await_reply(maskvote_sensor *sensor, int32_t timeout_ms, size_t *size_bytes)
{
    const maskvote_board *board = sensor->board;
    maskvote_client *client = &sensor->workspace.radio.client;
    const int64_t deadline_ms = maskvote_get_time_ms(&sensor->timing) + timeout_ms;
    for (int64_t remaining_ms = timeout_ms; remaining_ms > 0 && !sensor->storage.failure;
         remaining_ms = deadline_ms - maskvote_get_time_ms(&sensor->timing)) {
        *size_bytes = board->receive_datagram(board->context, client->session->gateway, client->datagram,
                                              sizeof client->datagram, (uint32_t)remaining_ms);
        const maskvote_progress progress = maskvote_handle_datagram(client, *size_bytes);
        if (progress != MASKVOTE_PROGRESS_IGNORED)
            return progress;
    }
    return MASKVOTE_PROGRESS_IGNORED;
}

static void record_reply(maskvote_sensor *sensor, const sent_attempt *attempt, bool is_query, bool is_done,
                         size_t size_bytes)
{
    const maskvote_client *client = &sensor->workspace.radio.client;
    const maskvote_session *session = client->session;
    maskvote_contact *contact = &sensor->link.contacts[session->gateway->slot];
    const bool is_vote = !client->download;
    if (client->has_header && !is_query) {
        const float airtime_s =
            8 * (float)(size_bytes + MASKVOTE_DATAGRAM_OVERHEAD_BYTES) / sensor->config.bits_per_second;
        sensor->header_counter_ms = maskvote_read_counter_ms(&sensor->storage) - maskvote_convert_to_ms(airtime_s);
    }
    maskvote_settle_reply(&sensor->budget, client, attempt->reservation, size_bytes);
    contact->failed_ms = 0;
    contact->generation = session->generation;
    contact->round_trip_ms = (uint32_t)maskvote_get_time_ms(&sensor->timing) - attempt->start_ms;
    if ((is_done && !is_query) || (is_vote && session->upload_offset) ||
        2 * size_bytes > get_limit_bytes(sensor, session->gateway->slot))
        record_success(sensor, session->gateway->slot, is_vote);
    if (!is_query && !is_vote)
        maskvote_write_record(&sensor->storage, maskvote_download_names[session->gateway->slot], client->download,
                              MASKVOTE_DOWNLOAD_SIZE(client->download));
    maskvote_save_contacts(sensor);
}

static bool is_too_slow(maskvote_sensor *sensor, uint32_t slot, bool is_query, int64_t start_ms)
{
    const uint32_t other = maskvote_get_other_slot(sensor, slot);
    const bool is_delaying =
        maskvote_is_check_due(sensor, other) && maskvote_has_share(sensor, other, MASKVOTE_START_SHARE);
    return maskvote_get_time_ms(&sensor->timing) - start_ms >=
           (is_query || is_delaying ? MAX_QUERY_TIME_MS : MAX_GATEWAY_TIME_MS);
}

maskvote_link_result maskvote_run_operation(maskvote_sensor *sensor, maskvote_operation operation)
{
    maskvote_client *client = &sensor->workspace.radio.client;
    maskvote_session *session = client->session;
    const uint32_t slot = session->gateway->slot;
    maskvote_contact *contact = &sensor->link.contacts[slot];
    const int64_t start_ms = maskvote_get_time_ms(&sensor->timing);
    /* An outage costs one datagram. If the power is cut in each wake, none is ever declared. */
    const bool is_probe =
        maskvote_is_in_outage(&sensor->timing) || (contact->failed_ms && maskvote_needs_clock(&sensor->budget));
    sent_attempt attempts[MASKVOTE_MAX_ATTEMPT_COUNT] = {{{0, 0, 0}, 0}}; /* by message ID */
    maskvote_link_result result = MASKVOTE_LINK_UNREACHABLE;
    uint32_t unanswered_bytes = 0;
    bool has_reply = false;
    for (uint32_t attempt_count = 1;; attempt_count++) {
        const bool is_attempted = has_reply || !is_probe || attempt_count == 1;
        maskvote_set_datagram_limit(session, get_limit_bytes(sensor, slot));
        session->has_failed = contact->failed_ms != 0;
        const size_t request_bytes = is_attempted ? send_request(sensor, &operation, attempts) : 0;
        if (!request_bytes && attempt_count == 1) {
            result = MASKVOTE_LINK_OVER_BUDGET;
            break;
        }
        operation.start_share = MASKVOTE_CONTINUATION_SHARE;
        size_t size_bytes = request_bytes ? request_bytes + maskvote_get_reply_limit_bytes(client) : 0;
        if (request_bytes)
            unanswered_bytes +=
                (uint32_t)request_bytes + MASKVOTE_DATAGRAM_OVERHEAD_BYTES + MASKVOTE_UNANSWERED_LISTENING_BYTES;
        /* Without a request it waits too, since an earlier reply may be slow. */
        const maskvote_progress progress =
            await_reply(sensor, draw_timeout_ms(sensor, contact, attempt_count, size_bytes), &size_bytes);
        if (progress == MASKVOTE_PROGRESS_IGNORED) {
            if (!has_reply) /* The power may be cut before the failover. */
                maskvote_record_failure(sensor, slot);
            if (session->is_open && record_timeout(sensor, slot, !client->download, has_reply))
                attempt_count = 0;
            if (attempt_count < MASKVOTE_MIN(operation.max_attempt_count, sensor->config.attempts_per_gateway))
                continue;
            if (request_bytes || !is_attempted) /* The gateway has probably restarted. */
                maskvote_end_session(session);
            break;
        }
        has_reply = true;
        attempt_count = 0;
        if (client->is_authenticated) {
            unanswered_bytes = 0;
            record_reply(sensor, &attempts[client->authenticated_id % MASKVOTE_MAX_ATTEMPT_COUNT], operation.is_query,
                         progress == MASKVOTE_PROGRESS_DONE, size_bytes);
        }
        if (progress == MASKVOTE_PROGRESS_DONE)
            result = MASKVOTE_LINK_DONE;
        if (progress != MASKVOTE_PROGRESS_CONTINUE || is_too_slow(sensor, slot, operation.is_query, start_ms))
            break;
    }
    maskvote_save_ledger(&sensor->budget.ledger);
    maskvote_add_unanswered(&sensor->unanswered, unanswered_bytes);
    if (result == MASKVOTE_LINK_UNREACHABLE)
        maskvote_record_failure(sensor, slot);
    if (client->download || client->error_code)
        sensor->gateways[slot].error_code = client->error_code;
    return result;
}
