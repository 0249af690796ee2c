#include "journal.h"

#define HEADER_RECORD "journal"
#define BATCHES_RECORD "batches"
/* A counter that shows this much at a start was not reset, and one that has advanced by this much has not stopped. */
#define MIN_RUNNING_COUNTER_S 300u
#define MIN_COUNTER_ADVANCE_S 60u

static uint32_t read_counter_s(const maskvote_journal *journal)
{
    return (uint32_t)((uint64_t)maskvote_read_counter_ms(journal->storage) / 1000);
}

maskvote_stamp maskvote_get_stamp(const maskvote_journal *journal)
{
    return (maskvote_stamp){journal->header.boot, (read_counter_s(journal) + journal->offset_s) / 60};
}

void maskvote_save_journal_header(maskvote_journal *journal)
{
    maskvote_save_record(journal->storage, HEADER_RECORD, &journal->header, sizeof journal->header);
}

void maskvote_save_planned_sleep(maskvote_journal *journal, uint32_t sleep_s)
{
    journal->header.counter_s = read_counter_s(journal);
    journal->header.elapsed_s = journal->header.counter_s + journal->offset_s;
    journal->header.sleep_s = sleep_s;
    maskvote_save_journal_header(journal);
}

void maskvote_save_counter(maskvote_journal *journal)
{
    const uint32_t sleep_s = journal->header.sleep_s, passed_s = read_counter_s(journal) - journal->header.counter_s;
    maskvote_save_planned_sleep(journal, sleep_s - MASKVOTE_MIN(sleep_s, passed_s));
}

/* If the board's counter has advanced, at least that much time has passed, with or without a reset. The planned sleep
 * counts only if the counter may have stopped, since a board may start early to record. */
static void start_boot(maskvote_journal *journal)
{
    const uint32_t counter_s = read_counter_s(journal);
    const uint32_t passed_s = counter_s - MASKVOTE_MIN(counter_s, journal->header.counter_s);
    const uint32_t counter_id = journal->storage->board->counter_id, previous_id = journal->header.counter_id;
    const bool has_kept_running = counter_id && previous_id
                                      ? counter_id == previous_id
                                      : counter_s >= MIN_RUNNING_COUNTER_S && passed_s >= MIN_COUNTER_ADVANCE_S;
    journal->has_same_counter = counter_id && (counter_id == previous_id || !previous_id);
    journal->header.counter_id = counter_id;
    const uint32_t sleep_s = has_kept_running ? 0 : journal->header.sleep_s;
    journal->offset_s = journal->header.elapsed_s + MASKVOTE_MAX(sleep_s, passed_s) - counter_s;
    journal->header.boot++;
    maskvote_save_planned_sleep(journal, 0);
}

void maskvote_save_batches(maskvote_journal *journal)
{
    const size_t unused_count =
        MASKVOTE_JOURNAL_CAPACITY - (journal->batches.next_number - journal->batches.first_number);
    maskvote_save_record(journal->storage, BATCHES_RECORD, &journal->batches,
                         sizeof journal->batches - unused_count * sizeof(maskvote_batch));
}

void maskvote_reset_journal(maskvote_journal *journal)
{
    const maskvote_board *board = journal->storage->board;
    uint8_t random[MASKVOTE_JOURNAL_ID_SIZE_BYTES];
    board->fill_random(board->context, random, sizeof random);
    memset(&journal->header, 0, sizeof journal->header);
    journal->header.journal_id =
        maskvote_read_integer(&MASKVOTE_READER(MASKVOTE_SPAN(random, sizeof random)), sizeof random);
    journal->header.elapsed_s = 60 * MASKVOTE_FIRST_MINUTES;
    journal->header.counter_s = UINT32_MAX;
    journal->batches.journal_id = journal->header.journal_id;
    journal->batches.first_number = journal->batches.next_number = 0;
    maskvote_save_batches(journal);
    start_boot(journal);
}

void maskvote_load_journal(maskvote_journal *journal, maskvote_storage *storage)
{
    journal->storage = storage;
    if (maskvote_load_record(storage, HEADER_RECORD, &journal->header, sizeof journal->header) &&
        maskvote_load_record(storage, BATCHES_RECORD, &journal->batches, sizeof journal->batches) &&
        journal->batches.journal_id == journal->header.journal_id)
        start_boot(journal);
    else
        maskvote_reset_journal(journal);
}

maskvote_batch *maskvote_get_batch(maskvote_journal *journal, uint32_t number)
{
    const bool is_retained = journal->batches.first_number <= number && number < journal->batches.next_number;
    return is_retained ? &journal->batches.entries[number - journal->batches.first_number] : NULL;
}

void maskvote_add_batch(maskvote_journal *journal, maskvote_batch batch)
{
    maskvote_batch *entries = journal->batches.entries;
    if (journal->batches.next_number - journal->batches.first_number == MASKVOTE_JOURNAL_CAPACITY) {
        memmove(entries, entries + 1, (MASKVOTE_JOURNAL_CAPACITY - 1) * sizeof *entries);
        journal->batches.first_number++;
    }
    batch.added_minutes = maskvote_get_stamp(journal).minutes;
    entries[journal->batches.next_number++ - journal->batches.first_number] = batch;
    maskvote_save_counter(journal);
    maskvote_save_batches(journal);
}
