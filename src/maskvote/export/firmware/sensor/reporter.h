/* Decides which batches and time tokens each request carries; the reference is maskvote.sensor.reporter, with
 * has_recorder set. A `slot` is that of a maskvote_gateway. */
#ifndef MASKVOTE_REPORTER_H
#define MASKVOTE_REPORTER_H

#include "config.h"
#include "messages.h"
#include "reports.h"

#define MASKVOTE_URGENT_BATCH_COUNT 3u

/* One gateway has acknowledged the batches before `next_number`, and has sent `token` last. An urgent batch is sent
 * at once if its number is at least `attempted_number`. */
typedef struct {
    uint32_t gateway_index, next_number, attempted_number, copy_due_minutes, gap_due_minutes;
    maskvote_token token;
    bool is_token_pending;
} maskvote_report_cursor;

typedef struct {
    uint32_t journal_id, conflict_due_minutes, cursor_count;
    maskvote_report_cursor cursors[MASKVOTE_MAX_GATEWAY_COUNT];
} maskvote_reporter_record;

typedef struct {
    const maskvote_config *config;
    maskvote_journal *journal;
    maskvote_reporter_record record;
} maskvote_reporter;

void maskvote_load_reporter(maskvote_reporter *reporter, const maskvote_config *config, maskvote_journal *journal);

/* A new journal defers nothing, so that an installer sees results at once. */
bool maskvote_is_commissioning(const maskvote_reporter *reporter);

bool maskvote_is_batch_suspect(const maskvote_batch *batch);
/* Count those that may be in one run of nights with the latest batch. */
uint32_t maskvote_count_suspect_batches(const maskvote_reporter *reporter);

/* Whether that gateway lacks a batch which could start an alarm, and has not been tried since. */
bool maskvote_is_report_urgent(const maskvote_reporter *reporter, uint32_t slot);
bool maskvote_is_any_report_urgent(const maskvote_reporter *reporter);

/* Leave the current batches to that gateway's next regular contact. */
void maskvote_skip_gateway(maskvote_reporter *reporter, uint32_t slot);

void maskvote_resend_batches(maskvote_reporter *reporter, uint32_t first_number);

/* Whether batches are due. One of them always fits a bare query in a confirmed session. */
bool maskvote_has_backlog(const maskvote_reporter *reporter, uint32_t slot);

/* Add a token request and as much of the due report as fits, in `buffer` of `max_size_bytes`. Return that report. */
maskvote_report maskvote_add_report(maskvote_reporter *reporter, uint32_t slot, maskvote_fetch_request *request,
                                    uint8_t *buffer, size_t max_size_bytes);

/* Return whether `sections` acknowledge the request's `report`. With a malformed receipt, nothing changes. */
bool maskvote_apply_receipt(maskvote_reporter *reporter, uint32_t slot, const maskvote_report *report,
                            const maskvote_span *sections);

#endif
