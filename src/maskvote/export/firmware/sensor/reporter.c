#include "reporter.h"

#define REPORTER_RECORD "report_cursors"
#define COMMISSIONING_MINUTES (6 * MASKVOTE_HOUR_MINUTES)
#define COMMISSIONING_BATCH_COUNT 128u
/* Batches that the other gateway has wait this long, so that two nights share one header and MAC. */
#define COPY_INTERVAL_MINUTES (40 * MASKVOTE_HOUR_MINUTES)
#define MAX_TOKEN_DELAY_MINUTES (26 * MASKVOTE_HOUR_MINUTES) /* until a token is repeated without a batch */
/* The cloud waits for a short night's other clips until a report from after that night, which this one is. */
#define SUSPECT_TOKEN_DELAY_MINUTES MASKVOTE_DAY_MINUTES /* the same, if recent batches could start or end an alarm */
#define TOKEN_INTERVAL_MINUTES (3 * MASKVOTE_DAY_MINUTES)
#define MAX_TOKEN_INTERVAL_MINUTES (7 * MASKVOTE_DAY_MINUTES)
#define URGENT_WINDOW_MINUTES (60 * MASKVOTE_HOUR_MINUTES)
/* A lying gateway can claim a gap or a conflict in every receipt. */
#define MAX_GAP_BATCH_COUNT 128u
#define GAP_INTERVAL_MINUTES MASKVOTE_DAY_MINUTES
#define CONFLICT_INTERVAL_MINUTES (30 * MASKVOTE_DAY_MINUTES)
#define CONFLICT_FLAG 2u

static void save_cursors(maskvote_reporter *reporter)
{
    maskvote_save_record(reporter->journal->storage, REPORTER_RECORD, &reporter->record, sizeof reporter->record);
}

static void reset_cursors(maskvote_reporter *reporter, uint32_t next_number)
{
    maskvote_reporter_record *record = &reporter->record;
    memset(record, 0, sizeof *record);
    record->journal_id = reporter->journal->header.journal_id;
    record->cursor_count = reporter->config->gateway_count;
    for (uint32_t slot = 0; slot < record->cursor_count; slot++) {
        record->cursors[slot].gateway_index = reporter->config->gateways[slot].index;
        record->cursors[slot].next_number = next_number;
    }
}

/* A new image may name other gateways. */
void maskvote_load_reporter(maskvote_reporter *reporter, const maskvote_config *config, maskvote_journal *journal)
{
    maskvote_reporter_record stored;
    reporter->config = config;
    reporter->journal = journal;
    if (!maskvote_load_record(journal->storage, REPORTER_RECORD, &stored, sizeof stored) ||
        stored.journal_id != journal->header.journal_id) {
        reset_cursors(reporter, 0);
        return;
    }
    reset_cursors(reporter,
                  MASKVOTE_MIN(stored.cursors[0].next_number, stored.cursors[stored.cursor_count - 1].next_number));
    reporter->record.conflict_due_minutes = stored.conflict_due_minutes;
    for (uint32_t slot = 0; slot < config->gateway_count; slot++) {
        for (uint32_t index = 0; index < stored.cursor_count; index++) {
            if (stored.cursors[index].gateway_index == config->gateways[slot].index)
                reporter->record.cursors[slot] = stored.cursors[index];
        }
    }
}

static uint32_t get_next_number(const maskvote_reporter *reporter)
{
    return reporter->journal->batches.next_number;
}

/* Return the first retained batch that the gateway of `cursor` lacks. */
static uint32_t get_first_unsent_number(const maskvote_reporter *reporter, const maskvote_report_cursor *cursor)
{
    return MASKVOTE_MIN(MASKVOTE_MAX(cursor->next_number, reporter->journal->batches.first_number),
                        get_next_number(reporter));
}

bool maskvote_is_commissioning(const maskvote_reporter *reporter)
{
    return maskvote_get_stamp(reporter->journal).minutes < MASKVOTE_FIRST_MINUTES + COMMISSIONING_MINUTES &&
           get_next_number(reporter) < COMMISSIONING_BATCH_COUNT;
}

bool maskvote_is_batch_suspect(const maskvote_batch *batch)
{
    return batch->score_bin > MASKVOTE_THRESHOLD_BIN || batch->is_uncertain;
}

uint32_t maskvote_count_suspect_batches(const maskvote_reporter *reporter)
{
    const uint32_t last_number = get_next_number(reporter) - 1;
    const maskvote_batch *last = maskvote_get_batch(reporter->journal, last_number), *batch;
    uint32_t suspect_count = 0;
    for (uint32_t age = 0;
         age < MASKVOTE_MAX_REPORT_BATCH_COUNT && (batch = maskvote_get_batch(reporter->journal, last_number - age));
         age++) {
        if (age < MASKVOTE_URGENT_BATCH_COUNT || last->added_minutes - batch->added_minutes <= URGENT_WINDOW_MINUTES)
            suspect_count += maskvote_is_batch_suspect(batch);
    }
    return suspect_count;
}

bool maskvote_is_report_urgent(const maskvote_reporter *reporter, uint32_t slot)
{
    const maskvote_report_cursor *cursor = &reporter->record.cursors[slot];
    return MASKVOTE_MAX(cursor->next_number, cursor->attempted_number) < get_next_number(reporter) &&
           maskvote_count_suspect_batches(reporter) >= MASKVOTE_URGENT_BATCH_COUNT;
}

bool maskvote_is_any_report_urgent(const maskvote_reporter *reporter)
{
    return maskvote_is_report_urgent(reporter, 0) ||
           maskvote_is_report_urgent(reporter, reporter->record.cursor_count - 1);
}

void maskvote_skip_gateway(maskvote_reporter *reporter, uint32_t slot)
{
    if (maskvote_is_report_urgent(reporter, slot)) {
        reporter->record.cursors[slot].attempted_number = get_next_number(reporter);
        save_cursors(reporter);
    }
}

void maskvote_resend_batches(maskvote_reporter *reporter, uint32_t first_number)
{
    for (uint32_t slot = 0; slot < reporter->record.cursor_count; slot++) {
        maskvote_report_cursor *cursor = &reporter->record.cursors[slot];
        cursor->next_number = MASKVOTE_MIN(cursor->next_number, first_number);
        cursor->attempted_number = cursor->copy_due_minutes = 0;
    }
    save_cursors(reporter);
}

/* Whether no gateway has acknowledged the latest batch. */
static bool has_new_batches(const maskvote_reporter *reporter)
{
    const maskvote_report_cursor *cursors = reporter->record.cursors;
    return MASKVOTE_MAX(cursors[0].next_number, cursors[reporter->record.cursor_count - 1].next_number) <
           get_next_number(reporter);
}

static bool is_report_due(const maskvote_reporter *reporter, const maskvote_report_cursor *cursor)
{
    uint32_t due_minutes = cursor->token.stamp.minutes + MAX_TOKEN_DELAY_MINUTES;
    if (cursor->next_number < get_next_number(reporter)) {
        bool is_due = has_new_batches(reporter);
        for (uint32_t number = get_first_unsent_number(reporter, cursor); number < get_next_number(reporter); number++)
            is_due |= maskvote_is_batch_suspect(maskvote_get_batch(reporter->journal, number));
        due_minutes = is_due ? 0 : cursor->copy_due_minutes;
    } else if (!cursor->is_token_pending) {
        return false;
    } else if (maskvote_count_suspect_batches(reporter)) {
        due_minutes = cursor->token.stamp.minutes + SUSPECT_TOKEN_DELAY_MINUTES;
    }
    return maskvote_get_stamp(reporter->journal).minutes >= due_minutes || maskvote_is_commissioning(reporter);
}

bool maskvote_has_backlog(const maskvote_reporter *reporter, uint32_t slot)
{
    const maskvote_report_cursor *cursor = &reporter->record.cursors[slot];
    return cursor->next_number < get_next_number(reporter) && is_report_due(reporter, cursor);
}

/* A token bounds the stamps of its own boot closely, and those of later boots only from below.
 * After suspect batches, its repetition also tells the cloud that their night has no further clips. */
static bool needs_token(const maskvote_reporter *reporter, const maskvote_report_cursor *cursor, maskvote_stamp now)
{
    if (cursor->next_number < get_next_number(reporter) && maskvote_count_suspect_batches(reporter))
        return true;
    const maskvote_stamp held = cursor->token.stamp;
    const uint32_t age_minutes = now.minutes - held.minutes;
    const bool is_outdated = held.boot != now.boot || age_minutes >= TOKEN_INTERVAL_MINUTES;
    return !held.boot || age_minutes >= MAX_TOKEN_INTERVAL_MINUTES || (is_outdated && has_new_batches(reporter));
}

/* Return the longest report for the gateway of `cursor`. */
static maskvote_report build_report(const maskvote_reporter *reporter, const maskvote_report_cursor *cursor)
{
    maskvote_journal *journal = reporter->journal;
    maskvote_report report = {.stamp = maskvote_get_stamp(journal),
                              .first_number = get_first_unsent_number(reporter, cursor)};
    const maskvote_batch *batch =
        maskvote_get_batch(journal, MASKVOTE_MIN(report.first_number, get_next_number(reporter) - 1));
    report.release = batch ? batch->release : 0;
    while (report.batch_count < MASKVOTE_MAX_REPORT_BATCH_COUNT &&
           (batch = maskvote_get_batch(journal, report.first_number + report.batch_count)) &&
           batch->release == report.release)
        report.batch_count++;
    if (cursor->is_token_pending)
        report.token = cursor->token;
    return report;
}

/* Leave `request` without a report, and return false, if this one does not fit. */
static bool attach_report(maskvote_reporter *reporter, const maskvote_report *report, maskvote_fetch_request *request,
                          uint8_t *buffer, size_t max_size_bytes)
{
    maskvote_span *section = &request->sections[MASKVOTE_REQUEST_REPORT];
    maskvote_writer counter = MASKVOTE_WRITER(NULL, SIZE_MAX), writer = MASKVOTE_WRITER(buffer, max_size_bytes);
    maskvote_write_report(&counter, report, reporter->journal, reporter->config->secret, request->held_release);
    *section = MASKVOTE_SPAN(buffer, counter.size_bytes);
    writer.has_failed = maskvote_get_request_size(request) > max_size_bytes;
    if (!writer.has_failed)
        maskvote_write_report(&writer, report, reporter->journal, reporter->config->secret, request->held_release);
    if (writer.has_failed)
        *section = MASKVOTE_SPAN(NULL, 0);
    else
        maskvote_save_counter(reporter->journal);
    return !writer.has_failed;
}

maskvote_report maskvote_add_report(maskvote_reporter *reporter, uint32_t slot, maskvote_fetch_request *request,
                                    uint8_t *buffer, size_t max_size_bytes)
{
    const maskvote_report_cursor *cursor = &reporter->record.cursors[slot];
    const maskvote_report no_report = {0};
    const bool is_due = is_report_due(reporter, cursor);
    maskvote_report report = build_report(reporter, cursor);
    maskvote_span *token_request = &request->sections[MASKVOTE_REQUEST_TOKEN];
    if (needs_token(reporter, cursor, report.stamp) && (is_due || !cursor->is_token_pending))
        *token_request = MASKVOTE_TEXT("");
    if (!is_due && maskvote_get_request_size(request) <= max_size_bytes)
        return no_report;
    for (; is_due; report.batch_count--) {
        if (attach_report(reporter, &report, request, buffer, max_size_bytes))
            return report;
        if (report.batch_count <= 1)
            break;
    }
    *token_request = MASKVOTE_SPAN(NULL, 0);
    if (!is_due || !(request->flags & MASKVOTE_FLAG_QUERY))
        return no_report;

    /* The smallest datagrams hold either a token or a batch, whose own stamp has the shortest offset. */
    report.batch_count = !report.token.stamp.boot;
    if (attach_report(reporter, &report, request, buffer, max_size_bytes))
        return report;
    if (report.batch_count) {
        const maskvote_batch *batch = maskvote_get_batch(reporter->journal, report.first_number);
        report.stamp = (maskvote_stamp){batch->start.boot, batch->start.minutes + batch->duration_minutes};
    }
    return attach_report(reporter, &report, request, buffer, max_size_bytes) ? report : no_report;
}

static void advance_cursor(maskvote_reporter *reporter, maskvote_report_cursor *cursor, const maskvote_report *report,
                           uint32_t gap)
{
    const maskvote_report current = build_report(reporter, cursor);
    cursor->is_token_pending &= !report->token.stamp.boot;
    if (gap && current.stamp.minutes >= cursor->gap_due_minutes) {
        const uint32_t first_number =
            report->first_number - MASKVOTE_MIN(MASKVOTE_MIN(gap, MAX_GAP_BATCH_COUNT), report->first_number);
        cursor->next_number = MASKVOTE_MIN(cursor->next_number, first_number);
        cursor->copy_due_minutes = 0;
        cursor->gap_due_minutes = current.stamp.minutes + GAP_INTERVAL_MINUTES;
    } else if (report->batch_count && report->first_number == current.first_number &&
               report->release == current.release && report->batch_count <= current.batch_count) {
        cursor->next_number = report->first_number + report->batch_count;
        const bool is_complete = cursor->next_number == get_next_number(reporter);
        cursor->copy_due_minutes = is_complete ? current.stamp.minutes + COPY_INTERVAL_MINUTES : 0;
    }
}

static void replace_journal(maskvote_reporter *reporter, uint32_t gateway_index)
{
    maskvote_reset_journal(reporter->journal);
    reset_cursors(reporter, 0);
    reporter->record.conflict_due_minutes = MASKVOTE_FIRST_MINUTES + CONFLICT_INTERVAL_MINUTES;
    save_cursors(reporter);
    maskvote_record_event(reporter->journal->storage->board, "journal_replaced", gateway_index, 0);
}

bool maskvote_apply_receipt(maskvote_reporter *reporter, uint32_t slot, const maskvote_report *report,
                            const maskvote_span *sections)
{
    maskvote_report_cursor *cursor = &reporter->record.cursors[slot];
    const maskvote_stamp now = maskvote_get_stamp(reporter->journal);
    const bool is_acknowledged = report->stamp.boot && sections[MASKVOTE_SECTION_RECEIPT].data;
    if (is_acknowledged) {
        maskvote_reader reader = MASKVOTE_READER(sections[MASKVOTE_SECTION_RECEIPT]);
        const uint32_t receipt = maskvote_read_varint(&reader);
        if (!maskvote_is_read_complete(&reader))
            return false;
        if (receipt & CONFLICT_FLAG && now.minutes >= reporter->record.conflict_due_minutes) {
            replace_journal(reporter, cursor->gateway_index);
            return true;
        }
        advance_cursor(reporter, cursor, report, receipt / 4);
    }
    maskvote_reader reader = MASKVOTE_READER(sections[MASKVOTE_SECTION_TOKEN]);
    const maskvote_token token = {maskvote_read_integer(&reader, sizeof token.value), now};
    if (maskvote_is_read_complete(&reader) && !cursor->is_token_pending) {
        cursor->token = token;
        cursor->is_token_pending = true;
        maskvote_save_counter(reporter->journal);
    } else if (!is_acknowledged) {
        return false;
    }
    save_cursors(reporter);
    if (is_acknowledged)
        maskvote_record_event(reporter->journal->storage->board, "report_acknowledged", cursor->gateway_index,
                              report->first_number + report->batch_count);
    return is_acknowledged;
}
