/* Applies the receipts of a fetch, and sends in queries the batches that it could not carry. The reference is
 * maskvote.sensor.report_queries. */
#ifndef MASKVOTE_REPORT_QUERIES_H
#define MASKVOTE_REPORT_QUERIES_H

#include "link.h"

/* The receipt and the token of one reply. A longer section is malformed, and stays so when it is truncated. */
typedef struct {
    uint8_t slot;
    bool has_sections, has_receipt;
    uint8_t receipt_size_bytes, token_size_bytes, receipt[6], token[6];
} maskvote_receipt;

/* Those of the gateways that a fetch has tried, in that order. */
typedef struct {
    uint32_t count;
    maskvote_receipt entries[MASKVOTE_MAX_GATEWAY_COUNT];
} maskvote_receipts;

/* Run a fetch or query that carries the due report. A fetch also carries the unanswered airtime and the device's
 * status. */
maskvote_link_result maskvote_run_fetch(maskvote_sensor *sensor, uint32_t slot, const maskvote_fetch_request *request,
                                        maskvote_operation operation);

/* `sections` is NULL if that gateway has not answered. */
void maskvote_keep_receipt(maskvote_receipts *receipts, uint32_t slot, const maskvote_span *sections);
/* Apply and clear the `receipts`, and send the backlog to the gateways that have answered. */
void maskvote_finish_reports(maskvote_sensor *sensor, maskvote_receipts *receipts, bool has_fetched);

void maskvote_send_backlog(maskvote_sensor *sensor, uint32_t slot);

#endif
