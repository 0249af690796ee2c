/* A sensor's numbered batches, and the counter that stamps them; the reference is maskvote.sensor.journal. */
#ifndef MASKVOTE_JOURNAL_H
#define MASKVOTE_JOURNAL_H

#include "storage.h"

#define MASKVOTE_JOURNAL_CAPACITY 128u
#define MASKVOTE_JOURNAL_ID_SIZE_BYTES 3
#define MASKVOTE_HOUR_MINUTES 60u
#define MASKVOTE_DAY_MINUTES 1440u
#define MASKVOTE_FIRST_MINUTES (7 * MASKVOTE_DAY_MINUTES)

typedef struct {
    uint32_t boot, minutes;
} maskvote_stamp;

/* Clips of one boot. Only the last four fields can change. */
typedef struct {
    maskvote_stamp start;
    uint32_t added_minutes;
    uint8_t duration_minutes, clip_count;
    uint8_t score_bin, positive_count;
    bool is_uncertain;
    uint32_t release;
} maskvote_batch;

/* The last page of labels, with its first boundary. */
typedef struct {
    uint32_t cursor, log_index, batch_number, offset_s;
} maskvote_label_position;

typedef struct {
    maskvote_storage *storage;
    uint32_t offset_s; /* from the board's counter to the stamps' */
    bool has_same_counter; /* The board's `counter_id` is that of the last start, or the journal has none. */
    /* The stamps' counter was `elapsed_s` at the board's `counter_s`, before a sleep of `sleep_s`. */
    struct {
        uint32_t journal_id, boot, elapsed_s, counter_s, sleep_s;
        maskvote_label_position labels;
        uint32_t counter_id; /* the board's; it is 0 in a shorter record */
    } header;
    struct {
        uint32_t journal_id, first_number, next_number;
        maskvote_batch entries[MASKVOTE_JOURNAL_CAPACITY];
    } batches;
} maskvote_journal;

/* Each call is a boot. A journal that is absent or damaged is replaced. */
void maskvote_load_journal(maskvote_journal *journal, maskvote_storage *storage);

/* Start an empty journal with a new ID. */
void maskvote_reset_journal(maskvote_journal *journal);

/* Call maskvote_save_counter before a stamp is sent or stored, so that the next boot's stamps are no earlier. */
maskvote_stamp maskvote_get_stamp(const maskvote_journal *journal);

void maskvote_save_journal_header(maskvote_journal *journal);
/* Store the header with the present time. The next boot's counter starts at the planned wake, or `sleep_s` from now. */
void maskvote_save_counter(maskvote_journal *journal);
void maskvote_save_planned_sleep(maskvote_journal *journal, uint32_t sleep_s);

/* Return NULL unless the batch `number` is retained. */
maskvote_batch *maskvote_get_batch(maskvote_journal *journal, uint32_t number);

/* A full journal drops its oldest batch. */
void maskvote_add_batch(maskvote_journal *journal, maskvote_batch batch);
void maskvote_save_batches(maskvote_journal *journal);

#endif
