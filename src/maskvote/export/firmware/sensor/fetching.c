#include "fetching.h"

#include "clock_query.h"
#include "labels.h"
#include "pending_votes.h"
#include "report_queries.h"

#define MAX_REPEAT_COUNT 6 /* for omitted sections, which a gateway could claim forever */

typedef enum { LEDGER_CORRECTED, LEDGER_NEEDS_PROOF, LEDGER_SECTION_MALFORMED } ledger_result;

/* The gateways take turns, from `slot` on. Only the first has a limit on its attempts. */
typedef struct {
    uint32_t slot, turn_count, max_attempt_count;
} attempt_plan;

static attempt_plan plan_attempts(const maskvote_sensor *sensor)
{
    const maskvote_version *version = &sensor->models.version;
    const uint32_t due = maskvote_find_due_slot(sensor), fallback = sensor->listener.fallback_slot;
    attempt_plan plan = {due, sensor->config.gateway_count, MASKVOTE_MAX_ATTEMPT_COUNT};
    if (due == MASKVOTE_NO_SLOT) {
        plan.slot = fallback == MASKVOTE_NO_FALLBACK ? maskvote_get_preferred_slot(sensor) : fallback;
        if (maskvote_has_failed(sensor, plan.slot) &&
            !maskvote_has_failed(sensor, maskvote_get_other_slot(sensor, plan.slot)))
            plan.max_attempt_count = 1;
    } else if (version->invites_everyone && version->is_training && !maskvote_is_in_outage(&sensor->timing) &&
               !maskvote_is_any_report_urgent(&sensor->reporter)) { /* The other is tried in time for the vote. */
        plan.turn_count++;
        plan.max_attempt_count = MASKVOTE_OPTIONAL_ATTEMPT_COUNT;
    }
    return plan;
}

/* Return whether that gateway has an unfinished reply. No gateway continues the other's. */
static bool load_download(maskvote_sensor *sensor, uint32_t slot)
{
    return maskvote_load_record(&sensor->storage, maskvote_download_names[slot], &sensor->workspace.radio.download,
                                sizeof(maskvote_download));
}

/* The fetch carries the first gateway's report, unless it resumes a download. */
static void send_urgent_reports(maskvote_sensor *sensor, uint32_t first)
{
    for (uint32_t index = 0; index < sensor->config.gateway_count; index++) {
        const uint32_t slot = first ^ index;
        sensor->sessions[slot].is_urgent = maskvote_is_report_urgent(&sensor->reporter, slot);
        if (sensor->sessions[slot].is_urgent && !maskvote_is_in_outage(&sensor->timing) &&
            (index || load_download(sensor, slot)))
            maskvote_send_backlog(sensor, slot);
    }
}

/* Whether a gateway may serve the fetch early. A report needs a session, and a probe is cheaper. */
static bool is_first_contact(const maskvote_sensor *sensor, uint32_t slot)
{
    return !(sensor->timing.record.deadline_ms || sensor->sessions[slot].is_open || maskvote_has_failed(sensor, slot) ||
             maskvote_has_backlog(&sensor->reporter, slot));
}

/* Whether a fetch that finds no budget at that gateway may go to the other one. It must not take the budget that this
 * one awaits, or a share that a restored ledger may have spent. */
static bool can_divert(maskvote_sensor *sensor, uint32_t slot)
{
    const bool is_other_unknown = sensor->gateways[slot].is_consulted && !sensor->gateways[1 - slot].is_consulted;
    return !maskvote_has_share(sensor, slot, MASKVOTE_START_SHARE) && !is_other_unknown;
}

/* `inputs` is the buffer of a section. */
static maskvote_fetch_request build_request(maskvote_sensor *sensor, uint32_t slot, bool is_last_resort,
                                            uint8_t inputs[MASKVOTE_MAX_REVIEW_INPUTS_BYTES])
{
    const bool prefers_broadcast = maskvote_prefers_broadcast(&sensor->listener, slot);
    maskvote_fetch_request request = {
        .flags = (maskvote_has_enough_clips(&sensor->clips, false) ? 0u : MASKVOTE_FLAG_ABSTENTION) |
                 (is_last_resort ? MASKVOTE_FLAG_LAST_RESORT : 0u) |
                 (prefers_broadcast ? MASKVOTE_FLAG_BROADCAST | MASKVOTE_FLAG_SECTIONS : 0u) |
                 (maskvote_needs_clock(&sensor->budget) ? MASKVOTE_FLAG_CLOCK : 0u) |
                 (sensor->gateways[slot].is_consulted ? 0u : MASKVOTE_FLAG_USAGE) |
                 (sensor->timing.record.was_sleep_limited ? MASKVOTE_FLAG_VERSION : 0u),
        .held_version = sensor->models.base_number,
        .acknowledged_round = sensor->votes.acknowledged_round,
        .key_generation = sensor->models.key_set.generation,
        .unlogged_round = sensor->votes.unlogged_count ? sensor->votes.unlogged_rounds[0] : 0,
        .held_release = sensor->models.release_number,
        .label_cursor = sensor->journal.header.labels.cursor,
        .capabilities = maskvote_can_listen(&sensor->models, slot) ? MASKVOTE_CAPABILITY_BROADCAST_ROUNDS : 0,
    };
    request.sections[MASKVOTE_REQUEST_REVIEW_INPUTS] =
        maskvote_encode_review_inputs(&sensor->models, !maskvote_has_enough_clips(&sensor->clips, true), inputs);
    return request;
}

/* A round is skipped unless its vote is affordable too; the cap lets a tiny budget get versions. */
static uint32_t get_spare_bytes(const maskvote_budget *budget)
{
    const uint32_t vote_cost = budget->copy_count * MASKVOTE_VOTE_SIZE_BYTES +
                               3 * maskvote_get_cost_bytes(budget, MASKVOTE_MAX_SHORT_REPLY_BYTES);
    return MASKVOTE_MIN(vote_cost, budget->capacity_bytes / 4);
}

bool maskvote_apply_models(maskvote_sensor *sensor, uint32_t slot, const maskvote_span *sections,
                           maskvote_update_workspace *workspace)
{
    maskvote_models *models = &sensor->models;
    const uint32_t base_number = models->base_number, release_number = models->release_number;
    maskvote_update_result result = maskvote_apply_model_sections(models, sections, workspace);
    if (result == MASKVOTE_UPDATE_ACCEPTED)
        result = maskvote_apply_review_sections(models, sections, workspace);
    if (result != MASKVOTE_UPDATE_ACCEPTED) {
        maskvote_record_event(sensor->board, "update_rejected", sensor->config.gateways[slot].index, result);
        maskvote_record_failure(sensor, slot);
    }
    if (models->base_number > base_number || models->release_number > release_number) {
        maskvote_discard_downloads(&sensor->storage); /* The other gateway's is coded against the earlier models. */
        maskvote_save_contacts(sensor);
    }
    return result == MASKVOTE_UPDATE_ACCEPTED;
}

/* Return false if the reply is refused. */
static bool apply_updates(maskvote_sensor *sensor, uint32_t slot)
{
    maskvote_confirm_unanswered(&sensor->unanswered);
    maskvote_confirm_device_status(&sensor->device, &sensor->timing);
    return maskvote_apply_models(sensor, slot, sensor->workspace.radio.client.reply.sections,
                                 &sensor->workspace.radio.update);
}

/* A forged usage fills only this gateway's share. */
static ledger_result correct_ledger(maskvote_sensor *sensor, uint32_t slot, const maskvote_span *sections,
                                    int64_t start_ms)
{
    maskvote_budget *budget = &sensor->budget;
    maskvote_reader usage = MASKVOTE_READER(sections[MASKVOTE_SECTION_USAGE]);
    const maskvote_span clock = sections[MASKVOTE_SECTION_CLOCK];
    const bool has_clock = budget->has_missed_time && clock.data;
    const uint32_t usage_bytes = usage.rest.data ? maskvote_read_varint(&usage) : 0;
    maskvote_clock_reading reading;
    if (!maskvote_is_read_complete(&usage) ||
        (has_clock && !maskvote_parse_clock_reading(sensor, clock, start_ms, &reading)))
        return LEDGER_SECTION_MALFORMED;
    const uint32_t max_bytes = maskvote_get_share_bytes(sensor, slot, MASKVOTE_CONTINUATION_SHARE);
    sensor->gateways[slot].is_consulted = usage_bytes <= max_bytes;
    budget->has_missed_time = false;
    maskvote_update_ledger(&budget->ledger);
    const bool may_have_stopped = has_clock && maskvote_apply_clock_reading(&budget->ledger, slot, &reading);
    maskvote_apply_usage(budget, slot, MASKVOTE_MIN(usage_bytes, max_bytes));
    /* Without planned sleeps, the sensor's own clock may stop. */
    return may_have_stopped && !sensor->board->can_power_off ? LEDGER_NEEDS_PROOF : LEDGER_CORRECTED;
}

/* Return whether all gateways have said, with authentication, that the sensor is revoked. */
static bool record_refusals(maskvote_sensor *sensor)
{
    bool has_refusal = false, is_revoked = true;
    for (uint32_t slot = 0; slot < sensor->config.gateway_count; slot++) {
        const bool is_forbidden = sensor->gateways[slot].error_code == MASKVOTE_COAP_FORBIDDEN;
        has_refusal |= is_forbidden;
        is_revoked &= is_forbidden && sensor->gateways[slot].is_refusal_authentic;
    }
    if (has_refusal) /* A revoked sensor gets this code instead of MASKVOTE_OUTCOME_PENDING. */
        maskvote_rotate_unlogged_rounds(sensor);
    return is_revoked;
}

static void finish_failed_fetch(maskvote_sensor *sensor, maskvote_receipts *receipts, int64_t wake_ms,
                                bool is_unreachable)
{
    maskvote_wake_timing *timing = &sensor->timing;
    const bool is_revoked = record_refusals(sensor);
    maskvote_finish_reports(sensor, receipts, false);
    maskvote_schedule_after_failure(timing, wake_ms, is_unreachable);
    if (is_revoked && maskvote_is_in_outage(timing) && !sensor->votes.unlogged_count)
        timing->next_wake_ms = maskvote_get_time_ms(timing) + maskvote_convert_to_ms(maskvote_get_max_sleep_s(timing));
}

maskvote_link_result maskvote_fetch_updates(maskvote_sensor *sensor, uint32_t *slot, maskvote_fetch_reply *reply)
{
    const maskvote_client *client = &sensor->workspace.radio.client;
    const int64_t wake_ms = maskvote_get_time_ms(&sensor->timing);
    attempt_plan plan = plan_attempts(sensor);
    sensor->round.stage = MASKVOTE_ROUND_ABSENT;
    sensor->signal.scan.is_active = false;
    sensor->fetch_ms = wake_ms;
    /* Only the last wake's probes are paid for, or a run's would add up, and delay the next start. */
    sensor->budget.ledger.header.probe_time_ms = 0;
    send_urgent_reports(sensor, plan.slot);

    maskvote_link_result failure = MASKVOTE_LINK_UNREACHABLE;
    maskvote_receipts receipts = {0};
    bool is_suspect = false;
    for (uint32_t repeat_count = 0; plan.turn_count;) {
        const maskvote_operation operation = {plan.max_attempt_count, get_spare_bytes(&sensor->budget),
                                              MASKVOTE_START_SHARE, false};
        *slot = plan.slot;
        plan = (attempt_plan){maskvote_get_other_slot(sensor, *slot), plan.turn_count - 1, MASKVOTE_MAX_ATTEMPT_COUNT};
        uint8_t inputs[MASKVOTE_MAX_REVIEW_INPUTS_BYTES];
        const bool is_last_resort = receipts.count || sensor->timing.record.outage_length > 0;
        const maskvote_fetch_request request = build_request(sensor, *slot, is_last_resort, inputs);
        const bool is_resumed = load_download(sensor, *slot);
        const int64_t start_ms = maskvote_get_time_ms(&sensor->timing);
        if (is_first_contact(sensor, *slot))
            maskvote_omit_hello(sensor, *slot);
        const maskvote_link_result result = maskvote_run_fetch(sensor, *slot, &request, operation);
        if (result == MASKVOTE_LINK_OVER_BUDGET) {
            maskvote_record_event(sensor->board, "over_budget", sensor->config.gateways[*slot].index, 0);
            failure = result;
            plan.turn_count *= can_divert(sensor, *slot);
            continue;
        }
        if (result != MASKVOTE_LINK_DONE || !apply_updates(sensor, *slot)) {
            maskvote_record_event(sensor->board, "fetch_failed", sensor->config.gateways[*slot].index,
                                  client->error_code);
            maskvote_keep_receipt(&receipts, *slot, client->has_refusal_sections ? client->reply.sections : NULL);
            continue;
        }
        *reply = client->reply;
        const maskvote_label_result labels =
            maskvote_apply_label_page(&sensor->journal, &sensor->clips, &sensor->models, reply->sections);
        is_suspect |= labels == MASKVOTE_LABELS_REFUSED; /* The gateway may forge labels in every reply. */
        const bool is_new = !is_resumed && !sensor->gateways[*slot].is_consulted;
        const ledger_result ledger = is_new ? correct_ledger(sensor, *slot, reply->sections, start_ms) : LEDGER_CORRECTED;
        maskvote_keep_receipt(&receipts, *slot, reply->sections);
        maskvote_finish_reports(sensor, &receipts, true);
        is_suspect |= ledger == LEDGER_SECTION_MALFORMED ||
                      (ledger == LEDGER_NEEDS_PROOF && !maskvote_query_cloud_clock(sensor, *slot));
        /* A resumed reply's header is old, and a newer version may exist. */
        if (is_resumed || labels == MASKVOTE_LABELS_INCOMPLETE ||
            (reply->sections[MASKVOTE_SECTION_OMITTED].data && repeat_count++ < MAX_REPEAT_COUNT)) {
            plan = (attempt_plan){*slot, sensor->config.gateway_count, MASKVOTE_MAX_ATTEMPT_COUNT};
            continue;
        }
        maskvote_record_check(sensor, *slot, maskvote_schedule_after_reply(&sensor->timing, reply) || is_suspect);
        maskvote_plan_windows(&sensor->listener, *slot, reply, (uint64_t)sensor->header_counter_ms,
                              request.flags & MASKVOTE_FLAG_BROADCAST);
        maskvote_apply_signal_sections(&sensor->signal, *slot, reply, sensor->header_counter_ms);
        maskvote_plan_round(&sensor->round, &sensor->timing, *slot, reply, sensor->header_counter_ms);
        return MASKVOTE_LINK_DONE;
    }
    finish_failed_fetch(sensor, &receipts, wake_ms, failure == MASKVOTE_LINK_UNREACHABLE);
    return failure;
}
