/* A report's encoding; the reference is maskvote.protocol.reports. */
#ifndef MASKVOTE_REPORTS_H
#define MASKVOTE_REPORTS_H

#include "crypto.h"
#include "journal.h"

#define MASKVOTE_MAX_REPORT_BATCH_COUNT 64u

/* A time token, and when the sensor received it. `stamp.boot` is 0 if there is none. */
typedef struct {
    uint32_t value;
    maskvote_stamp stamp;
} maskvote_token;

/* `release` has scored its batches, which the journal must retain. `stamp.boot` is 0 if there is no report. */
typedef struct {
    maskvote_stamp stamp;
    uint32_t release, first_number, batch_count;
    maskvote_token token;
} maskvote_report;

bool maskvote_derive_report_key(maskvote_span secret, uint8_t key[MASKVOTE_KEY_SIZE_BYTES]);

/* `held_release` is that of the request which carries the report. */
void maskvote_write_report(maskvote_writer *writer, const maskvote_report *report, maskvote_journal *journal,
                           maskvote_span secret, uint32_t held_release);

#endif
