#include "fetching.h"

#include "labels.h"

#define DOWNLOAD_RECORD "download"
#define MAX_QUERY_COUNT 32
#define MAX_REPEAT_COUNT 6 /* for resumed replies and omitted sections, which a gateway could claim forever */

static void add_report(void *context, maskvote_fetch_request *request, size_t max_size_bytes)
{
    maskvote_sensor *sensor = context;
    const uint32_t slot = sensor->workspace.radio.client.session->gateway->slot;
    sensor->sent_report =
        maskvote_add_report(&sensor->reporter, slot, request, sensor->workspace.radio.report, max_size_bytes);
}

static maskvote_link_result run_fetch(maskvote_sensor *sensor, uint32_t slot, const maskvote_fetch_request *request,
                                      maskvote_download *download, maskvote_operation operation)
{
    sensor->sent_report.stamp.boot = 0;
    maskvote_start_fetch(&sensor->workspace.radio.client, &sensor->sessions[slot], request, download, add_report,
                         sensor);
    return maskvote_run_operation(sensor, operation);
}

/* Return whether the gateway has answered, and has acknowledged the request's report if there was one. */
static bool apply_receipt(maskvote_sensor *sensor, uint32_t slot, maskvote_link_result result)
{
    const maskvote_client *client = &sensor->workspace.radio.client;
    const bool is_accepted =
        (result == MASKVOTE_LINK_DONE || client->has_refusal_sections) &&
        (maskvote_apply_receipt(&sensor->reporter, slot, &sensor->sent_report, client->reply.sections) ||
         !sensor->sent_report.stamp.boot);
    if (!is_accepted && result != MASKVOTE_LINK_OVER_BUDGET)
        maskvote_skip_gateway(&sensor->reporter, slot);
    return is_accepted;
}

/* Batches that are not urgent leave half of the budget for votes and releases. */
static void send_backlog(maskvote_sensor *sensor, uint32_t slot)
{
    const maskvote_fetch_request query = {.flags = MASKVOTE_FLAG_QUERY};
    maskvote_download *download = &sensor->workspace.radio.query_download;
    for (int query_count = 0; query_count < MAX_QUERY_COUNT && maskvote_has_backlog(&sensor->reporter, slot);
         query_count++) {
        maskvote_operation operation = {MASKVOTE_MAX_ATTEMPT_COUNT, 0, MASKVOTE_CONTINUATION_SHARE, true};
        if (!maskvote_is_report_urgent(&sensor->reporter, slot))
            operation = (maskvote_operation){MASKVOTE_OPTIONAL_ATTEMPT_COUNT, sensor->budget.capacity_bytes / 2,
                                             MASKVOTE_START_SHARE, true};
        download->size_bytes = 0;
        if (!apply_receipt(sensor, slot, run_fetch(sensor, slot, &query, download, operation)))
            return;
    }
}

static maskvote_link_result fetch_from_gateway(maskvote_sensor *sensor, uint32_t slot, uint32_t attempt_count,
                                               bool *is_resumed)
{
    const bool is_abstaining = !maskvote_has_enough_clips(&sensor->clips, false);
    maskvote_fetch_request request = {
        .flags = (is_abstaining ? MASKVOTE_FLAG_ABSTENTION : 0u) |
                 (sensor->timing.record.was_sleep_limited ? MASKVOTE_FLAG_VERSION : 0u),
        .held_version = sensor->models.base_number,
        .acknowledged_round = sensor->acknowledged_round,
        .key_generation = sensor->models.key_set.generation,
        .held_release = sensor->models.release_number,
        .label_cursor = sensor->journal.header.labels.cursor,
    };
    uint8_t inputs[MASKVOTE_MAX_REVIEW_INPUTS_BYTES];
    request.sections[MASKVOTE_REQUEST_REVIEW_INPUTS] =
        maskvote_encode_review_inputs(&sensor->models, !maskvote_has_enough_clips(&sensor->clips, true), inputs);
    /* A round is skipped unless its vote is affordable too; the cap lets a tiny budget get versions. */
    const uint32_t vote_cost = sensor->budget.copy_count * MASKVOTE_VOTE_SIZE_BYTES +
                               3 * maskvote_get_cost_bytes(&sensor->budget, MASKVOTE_MAX_SHORT_REPLY_BYTES);
    const maskvote_operation operation = {attempt_count, MASKVOTE_MIN(vote_cost, sensor->budget.capacity_bytes / 4),
                                          MASKVOTE_START_SHARE, false};
    maskvote_download *download = &sensor->workspace.radio.download;
    *is_resumed = maskvote_load_record(&sensor->storage, DOWNLOAD_RECORD, download, sizeof *download) &&
                  download->source_index == sensor->config.gateways[slot].index;
    if (!*is_resumed)
        download->size_bytes = 0;
    const maskvote_link_result result = run_fetch(sensor, slot, &request, download, operation);
    if (*is_resumed || download->size_bytes)
        maskvote_save_record(&sensor->storage, DOWNLOAD_RECORD, download, MASKVOTE_DOWNLOAD_SIZE(download));
    return result;
}

static bool apply_updates(maskvote_sensor *sensor, uint32_t slot, const maskvote_span *sections)
{
    maskvote_update_result result =
        maskvote_apply_model_sections(&sensor->models, sections, &sensor->workspace.radio.update);
    if (result == MASKVOTE_UPDATE_ACCEPTED)
        result = maskvote_apply_review_sections(&sensor->models, sections, &sensor->workspace.radio.update);
    if (result != MASKVOTE_UPDATE_ACCEPTED) {
        maskvote_record_event(sensor->board, "update_rejected", sensor->config.gateways[slot].index, result);
        maskvote_record_failure(sensor, slot);
    }
    return result == MASKVOTE_UPDATE_ACCEPTED;
}

maskvote_link_result maskvote_fetch_updates(maskvote_sensor *sensor, uint32_t *slot, maskvote_fetch_reply *reply)
{
    const maskvote_client *client = &sensor->workspace.radio.client;
    const int64_t wake_ms = maskvote_get_time_ms(&sensor->timing);
    const uint32_t preferred = maskvote_get_preferred_slot(sensor), unused = maskvote_get_other_slot(sensor, preferred);
    *slot = maskvote_is_check_due(sensor, unused) ? unused : preferred;
    uint32_t other = maskvote_get_other_slot(sensor, *slot), attempt_count = MASKVOTE_MAX_ATTEMPT_COUNT;
    if (!maskvote_is_in_outage(&sensor->timing) && other != *slot &&
        maskvote_is_report_urgent(&sensor->reporter, other))
        send_backlog(sensor, other);
    if (sensor->contacts[*slot].failed_ms && !sensor->contacts[other].failed_ms &&
        !maskvote_is_check_due(sensor, *slot))
        attempt_count = 1;

    maskvote_link_result failure = MASKVOTE_LINK_UNREACHABLE;
    for (uint32_t failure_count = 0, repeat_count = 0; failure_count < sensor->config.gateway_count;
         attempt_count = MASKVOTE_MAX_ATTEMPT_COUNT) {
        bool is_resumed;
        const maskvote_link_result result = fetch_from_gateway(sensor, *slot, attempt_count, &is_resumed);
        other = maskvote_get_other_slot(sensor, *slot);
        if (result != MASKVOTE_LINK_DONE || !apply_updates(sensor, *slot, client->reply.sections)) {
            maskvote_record_event(sensor->board, result == MASKVOTE_LINK_OVER_BUDGET ? "over_budget" : "fetch_failed",
                                  sensor->config.gateways[*slot].index, client->error_code);
            failure = MASKVOTE_MAX(failure, result);
            if (result == MASKVOTE_LINK_OVER_BUDGET && maskvote_has_share(sensor, *slot, MASKVOTE_START_SHARE))
                break; /* The other gateway must not take the budget that this one awaits. */
            if (client->has_refusal_sections && apply_receipt(sensor, *slot, result))
                send_backlog(sensor, *slot);
            failure_count++;
            *slot = other;
            continue;
        }
        *reply = client->reply;
        const maskvote_label_result labels =
            maskvote_apply_label_page(&sensor->journal, &sensor->clips, &sensor->models, reply->sections);
        sensor->contacts[other].is_due |= labels == MASKVOTE_LABELS_REFUSED;
        if (apply_receipt(sensor, *slot, result))
            send_backlog(sensor, *slot);
        const bool is_partial = is_resumed || reply->sections[MASKVOTE_SECTION_OMITTED].data;
        if (labels == MASKVOTE_LABELS_INCOMPLETE || (is_partial && repeat_count++ < MAX_REPEAT_COUNT))
            continue;
        sensor->contacts[other].is_due |= maskvote_schedule_after_reply(&sensor->timing, reply);
        sensor->contacts[*slot].is_due = false;
        sensor->contacts[*slot].checked_ms = maskvote_get_time_ms(&sensor->timing);
        maskvote_save_contacts(sensor);
        return MASKVOTE_LINK_DONE;
    }
    maskvote_schedule_after_failure(&sensor->timing, wake_ms, failure == MASKVOTE_LINK_UNREACHABLE);
    return failure;
}
