#include "clock_query.h"

#define CLOCK_ID_SIZE_BYTES 4
#define MAC_SIZE_BYTES 8

bool maskvote_parse_clock_reading(const maskvote_sensor *sensor, maskvote_span data, int64_t start_ms,
                                  maskvote_clock_reading *reading)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    reading->own_time_ms = maskvote_get_time_ms(&sensor->timing);
    reading->clock_id = maskvote_read_integer(&reader, CLOCK_ID_SIZE_BYTES);
    reading->time_ms = INT64_C(1000) * maskvote_read_varint(&reader);
    reading->error_ms = 1000 + reading->own_time_ms - start_ms; /* The reading is rounded down. */
    return maskvote_is_read_complete(&reader);
}

maskvote_span maskvote_verify_clock_proof(maskvote_span proof, maskvote_span secret, maskvote_span nonce)
{
    uint8_t report_key[MASKVOTE_KEY_SIZE_BYTES], key[MASKVOTE_HASH_SIZE_BYTES], mac[MAC_SIZE_BYTES];
    const maskvote_span empty = {NULL, 0}, content = {proof.data, proof.size_bytes - sizeof mac};
    /* A gateway that learns how much of a MAC was right gains nothing, since each nonce is verified once. */
    const bool is_valid =
        proof.size_bytes > sizeof mac && maskvote_derive_report_key(secret, report_key) &&
        maskvote_compute_mac(MASKVOTE_SPAN(report_key, sizeof report_key), MASKVOTE_TEXT("maskvote clock 1"), empty,
                             key, sizeof key) &&
        maskvote_compute_mac(MASKVOTE_SPAN(key, sizeof key), nonce, content, mac, sizeof mac) &&
        !memcmp(mac, content.data + content.size_bytes, sizeof mac);
    return is_valid ? content : empty;
}

bool maskvote_query_cloud_clock(maskvote_sensor *sensor, uint32_t slot)
{
    const maskvote_operation operation = {MASKVOTE_OPTIONAL_ATTEMPT_COUNT, 0, MASKVOTE_CONTINUATION_SHARE, true};
    const int64_t start_ms = maskvote_get_time_ms(&sensor->timing);
    maskvote_client *client = &sensor->workspace.radio.client;
    maskvote_fetch_request query = {.flags = MASKVOTE_FLAG_QUERY};
    uint8_t nonce[MASKVOTE_CLOCK_NONCE_SIZE_BYTES];
    sensor->board->fill_random(sensor->board->context, nonce, sizeof nonce);
    query.sections[MASKVOTE_REQUEST_CLOCK_NONCE] = MASKVOTE_SPAN(nonce, sizeof nonce);
    sensor->workspace.radio.query_download.size_bytes = 0;
    maskvote_start_fetch(client, &sensor->sessions[slot], &query, &sensor->workspace.radio.query_download, NULL, NULL);
    const maskvote_link_result result = maskvote_run_operation(sensor, operation);
    sensor->gateways[slot].is_refusal_authentic = client->has_refusal_sections;
    if (result != MASKVOTE_LINK_DONE)
        return false;
    const maskvote_span content = maskvote_verify_clock_proof(
        client->reply.sections[MASKVOTE_SECTION_CLOCK], sensor->config.secret, MASKVOTE_SPAN(nonce, sizeof nonce));
    maskvote_clock_reading reading;
    if (!maskvote_parse_clock_reading(sensor, content, start_ms, &reading))
        return false;
    maskvote_update_ledger(&sensor->budget.ledger);
    maskvote_apply_clock_reading(&sensor->budget.ledger, MASKVOTE_CLOUD_SLOT, &reading);
    return true;
}
