#include "link.h"

#define DEFAULT_REPLY_TIMEOUT_S 2.0f
#define MAX_TIMEOUT_PERIODS 0.25f
#define MAX_GATEWAY_TIME_MS 3600000 /* per operation, since a gateway could send small blocks slowly */
#define MAX_QUERY_TIME_MS 60000
#define SPARE_SHARE 2u /* while the other gateway is down */

bool maskvote_has_share(maskvote_sensor *sensor, uint32_t slot, uint32_t share)
{
    const uint32_t other = maskvote_get_other_slot(sensor, slot);
    if (share == MASKVOTE_START_SHARE && maskvote_is_check_due(sensor, slot))
        share = MASKVOTE_CONTINUATION_SHARE;
    if (sensor->contacts[other].failed_ms && !maskvote_is_check_due(sensor, other))
        share += SPARE_SHARE;
    return other == slot || maskvote_get_used_bytes(&sensor->budget, slot) < sensor->budget.capacity_bytes / 8 * share;
}

/* Exponential backoff with jitter (RFC 7252, 4.2), after the time that the exchange is on the air. */
static int32_t draw_timeout_ms(const maskvote_sensor *sensor, uint32_t attempt_count, size_t exchange_bytes)
{
    const maskvote_config *config = &sensor->config;
    const bool is_default = config->reply_timeout_s == 0.0f;
    uint8_t jitter;
    sensor->board->fill_random(sensor->board->context, &jitter, 1);
    const float timeout_s = (is_default ? DEFAULT_REPLY_TIMEOUT_S : config->reply_timeout_s) *
                                (float)(1u << (attempt_count - 1)) * (1 + (float)jitter / 512) +
                            8 * (float)exchange_bytes / config->bits_per_second;
    const float limit_s = is_default ? MAX_TIMEOUT_PERIODS * sensor->timing.record.longest_period_s : timeout_s;
    return maskvote_convert_to_ms(MASKVOTE_MIN(timeout_s, limit_s));
}

static maskvote_progress await_reply(maskvote_sensor *sensor, int32_t timeout_ms, size_t *size_bytes)
{
    const maskvote_board *board = sensor->board;
    maskvote_client *client = &sensor->workspace.radio.client;
    const int64_t deadline_ms = maskvote_get_time_ms(&sensor->timing) + timeout_ms;
    for (int64_t remaining_ms = timeout_ms; remaining_ms > 0;
         remaining_ms = deadline_ms - maskvote_get_time_ms(&sensor->timing)) {
        *size_bytes = board->receive_datagram(board->context, client->session->gateway, client->datagram,
                                              sizeof client->datagram, (uint32_t)remaining_ms);
        const maskvote_progress progress = maskvote_handle_datagram(client, *size_bytes);
        if (progress != MASKVOTE_PROGRESS_IGNORED)
            return progress;
    }
    return MASKVOTE_PROGRESS_IGNORED;
}

maskvote_link_result maskvote_run_operation(maskvote_sensor *sensor, maskvote_operation operation)
{
    maskvote_client *client = &sensor->workspace.radio.client;
    maskvote_session *session = client->session;
    const uint32_t slot = session->gateway->slot;
    const int64_t deadline_ms =
        maskvote_get_time_ms(&sensor->timing) + (operation.is_query ? MAX_QUERY_TIME_MS : MAX_GATEWAY_TIME_MS);
    maskvote_reservation reservations[MASKVOTE_MAX_ATTEMPT_COUNT] = {{0, 0}}; /* by message ID */
    bool has_reply = false;
    maskvote_set_datagram_limit(session, sensor->budget.max_datagram_bytes);
    for (uint32_t attempt_count = 1;; attempt_count++) {
        size_t size_bytes = 0;
        if (has_reply || attempt_count == 1 ||
            !maskvote_is_in_outage(&sensor->timing)) { /* An outage costs one datagram. */
            maskvote_reservation reservation = {0, 0};
            size_bytes = maskvote_build_datagram(client);
            if (size_bytes && maskvote_has_share(sensor, slot, operation.start_share))
                reservation = maskvote_reserve_exchange(&sensor->budget, client, size_bytes, operation.spare_bytes);
            if (reservation.size_bytes)
                sensor->board->send_datagram(sensor->board->context, session->gateway, client->datagram, size_bytes);
            else if (attempt_count == 1)
                return MASKVOTE_LINK_OVER_BUDGET;
            reservations[session->message_id % MASKVOTE_MAX_ATTEMPT_COUNT] = reservation;
            operation.start_share = MASKVOTE_CONTINUATION_SHARE;
        }
        const int32_t timeout_ms =
            draw_timeout_ms(sensor, attempt_count, size_bytes + maskvote_get_reply_limit_bytes(client));
        const maskvote_progress progress = await_reply(sensor, timeout_ms, &size_bytes);
        if (progress == MASKVOTE_PROGRESS_IGNORED) {
            if (!has_reply) /* The power may be cut before the failover. */
                maskvote_record_failure(sensor, slot);
            if (attempt_count < MASKVOTE_MIN(operation.max_attempt_count, sensor->config.attempts_per_gateway))
                continue;
            maskvote_end_session(session); /* The gateway has probably restarted. */
            break;
        }
        has_reply = true;
        attempt_count = 0;
        if (client->is_authenticated) {
            maskvote_settle_reply(&sensor->budget, slot,
                                  reservations[client->authenticated_id % MASKVOTE_MAX_ATTEMPT_COUNT], size_bytes,
                                  client->authenticated_id == session->message_id);
            sensor->contacts[slot].failed_ms = 0;
            sensor->contacts[slot].generation = session->generation;
            maskvote_save_contacts(sensor);
        }
        if (progress == MASKVOTE_PROGRESS_DONE)
            return MASKVOTE_LINK_DONE;
        if (progress == MASKVOTE_PROGRESS_UNAVAILABLE || maskvote_get_time_ms(&sensor->timing) >= deadline_ms)
            break;
    }
    maskvote_record_failure(sensor, slot);
    return MASKVOTE_LINK_UNREACHABLE;
}
