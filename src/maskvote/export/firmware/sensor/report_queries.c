#include "report_queries.h"

#define MAX_QUERY_COUNT 32 /* per gateway and call */

static void extend_request(void *context, maskvote_fetch_request *request, size_t max_size_bytes)
{
    maskvote_sensor *sensor = context;
    const uint32_t slot = sensor->workspace.radio.client.session->gateway->slot;
    sensor->gateways[slot].sent_report =
        maskvote_add_report(&sensor->reporter, slot, request, sensor->workspace.radio.report, max_size_bytes);
    if (request->flags & MASKVOTE_FLAG_QUERY)
        return;
    maskvote_attach_signal_request(&sensor->signal, slot, request, max_size_bytes);
    if (sensor->sessions[slot].is_early) /* A gateway stores the other sections. */
        max_size_bytes = 0;
    maskvote_attach_unanswered(&sensor->unanswered, request, max_size_bytes);
    maskvote_attach_device_status(&sensor->device, &sensor->timing, request, max_size_bytes);
}

maskvote_link_result maskvote_run_fetch(maskvote_sensor *sensor, uint32_t slot, const maskvote_fetch_request *request,
                                        maskvote_operation operation)
{
    maskvote_client *client = &sensor->workspace.radio.client;
    maskvote_download *download =
        operation.is_query ? &sensor->workspace.radio.query_download : &sensor->workspace.radio.download;
    maskvote_start_fetch(client, &sensor->sessions[slot], request, download, extend_request, sensor);
    const maskvote_link_result result = maskvote_run_operation(sensor, operation);
    if (!client->is_extended) /* The last session has only resumed a download. */
        sensor->gateways[slot].sent_report.stamp.boot = 0;
    sensor->gateways[slot].is_refusal_authentic = client->has_refusal_sections;
    return result;
}

/* Batches that are not urgent leave half of the budget for votes and releases. */
void maskvote_send_backlog(maskvote_sensor *sensor, uint32_t slot)
{
    const maskvote_fetch_request query = {.flags = MASKVOTE_FLAG_QUERY};
    const maskvote_client *client = &sensor->workspace.radio.client;
    const maskvote_report *report = &sensor->gateways[slot].sent_report;
    for (int query_count = 0; query_count < MAX_QUERY_COUNT && maskvote_has_backlog(&sensor->reporter, slot);
         query_count++) {
        maskvote_operation operation = {MASKVOTE_MAX_ATTEMPT_COUNT, 0, MASKVOTE_CONTINUATION_SHARE, true};
        if (!maskvote_is_report_urgent(&sensor->reporter, slot))
            operation = (maskvote_operation){maskvote_count_optional_attempts(sensor, slot),
                                             sensor->budget.capacity_bytes / 2, MASKVOTE_START_SHARE, true};
        sensor->workspace.radio.query_download.size_bytes = 0;
        const maskvote_link_result result = maskvote_run_fetch(sensor, slot, &query, operation);
        if (result == MASKVOTE_LINK_OVER_BUDGET)
            return;
        /* A session's first request may have no room for a report. */
        if ((result != MASKVOTE_LINK_DONE && !client->has_refusal_sections) ||
            (report->stamp.boot && !maskvote_apply_receipt(&sensor->reporter, slot, report, client->reply.sections))) {
            maskvote_skip_gateway(&sensor->reporter, slot);
            return;
        }
    }
}

static uint8_t copy_section(uint8_t *output, size_t capacity_bytes, maskvote_span section)
{
    const size_t size_bytes = MASKVOTE_MIN(section.size_bytes, capacity_bytes);
    if (size_bytes)
        memcpy(output, section.data, size_bytes);
    return (uint8_t)size_bytes;
}

void maskvote_keep_receipt(maskvote_receipts *receipts, uint32_t slot, const maskvote_span *sections)
{
    const uint32_t index = receipts->count && receipts->entries[0].slot != slot;
    maskvote_receipt *entry = &receipts->entries[index];
    receipts->count = MASKVOTE_MAX(receipts->count, index + 1);
    entry->slot = (uint8_t)slot;
    entry->has_sections = sections;
    if (!sections)
        return;
    entry->has_receipt = sections[MASKVOTE_SECTION_RECEIPT].data;
    entry->receipt_size_bytes = copy_section(entry->receipt, sizeof entry->receipt, sections[MASKVOTE_SECTION_RECEIPT]);
    entry->token_size_bytes = copy_section(entry->token, sizeof entry->token, sections[MASKVOTE_SECTION_TOKEN]);
}

/* Return whether the gateway has acknowledged the request's report, if there was one. */
static bool apply_kept_receipt(maskvote_sensor *sensor, const maskvote_receipt *entry)
{
    const maskvote_report *report = &sensor->gateways[entry->slot].sent_report;
    const maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT] = {
        [MASKVOTE_SECTION_RECEIPT] = {entry->has_receipt ? entry->receipt : NULL, entry->receipt_size_bytes},
        [MASKVOTE_SECTION_TOKEN] = {entry->token, entry->token_size_bytes},
    };
    return maskvote_apply_receipt(&sensor->reporter, entry->slot, report, sections) || !report->stamp.boot;
}

void maskvote_finish_reports(maskvote_sensor *sensor, maskvote_receipts *receipts, bool has_fetched)
{
    const maskvote_receipt *end = receipts->entries + receipts->count;
    for (maskvote_receipt *entry = receipts->entries; entry < end; entry++) {
        entry->has_sections = entry->has_sections && apply_kept_receipt(sensor, entry);
        if (!entry->has_sections && has_fetched)
            maskvote_skip_gateway(&sensor->reporter, entry->slot);
    }
    for (const maskvote_receipt *entry = receipts->entries; entry < end; entry++) {
        if (entry->has_sections)
            maskvote_send_backlog(sensor, entry->slot);
    }
    receipts->count = 0;
}
