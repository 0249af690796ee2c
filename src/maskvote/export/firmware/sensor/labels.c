#include "labels.h"

#include "updates.h"

#define MAX_BOUNDARY_COUNT 65u
#define MAX_BATCH_NUMBER 0x3FFFFFFFu
#define CHECKSUM_SIZE_BYTES 4
#define OFFSET_FLAG 4u

/* `label` applies from the clip that is `offset_s` after the first one of the batch `number`. */
typedef struct {
    uint32_t number, offset_s;
    uint8_t label;
} label_boundary;

typedef struct {
    uint32_t cursor, log_index, checked_number, cloud_index;
    bool has_more;
    label_boundary first, last;
    maskvote_span content, boundaries;
    const uint8_t *signature;
} label_page;

static bool is_before(label_boundary first, label_boundary second)
{
    return first.number != second.number ? first.number < second.number : first.offset_s < second.offset_s;
}

static label_boundary read_boundary(maskvote_reader *reader, uint32_t previous_number)
{
    const uint64_t field = maskvote_read_wide_varint(reader, 33);
    const label_boundary boundary = {previous_number + (uint32_t)(field >> 3),
                                     field & OFFSET_FLAG ? maskvote_read_varint(reader) : 0, field & 3};
    reader->has_failed |= boundary.number > MAX_BATCH_NUMBER || boundary.label > MASKVOTE_LEAK;
    return boundary;
}

static bool parse_page(maskvote_span section, label_page *page)
{
    if (section.size_bytes <= 1 + MASKVOTE_SIGNATURE_SIZE_BYTES)
        return false;
    page->content = MASKVOTE_SPAN(section.data, section.size_bytes - 1 - MASKVOTE_SIGNATURE_SIZE_BYTES);
    page->cloud_index = section.data[page->content.size_bytes];
    page->signature = section.data + page->content.size_bytes + 1;

    maskvote_reader reader = MASKVOTE_READER(page->content);
    page->cursor = maskvote_read_varint(&reader);
    page->log_index = maskvote_read_varint(&reader);
    const uint32_t checked_field = maskvote_read_varint(&reader);
    page->checked_number = checked_field / 2;
    page->has_more = checked_field % 2;
    page->boundaries = reader.rest;
    page->first = page->last = read_boundary(&reader, 0);
    uint32_t boundary_count = 1;
    for (; reader.rest.size_bytes && !reader.has_failed; boundary_count++) {
        const label_boundary next = read_boundary(&reader, page->last.number);
        reader.has_failed |= !is_before(page->last, next);
        page->last = next;
    }
    return !reader.has_failed && boundary_count >= 2 && boundary_count <= MAX_BOUNDARY_COUNT;
}

/* Identify `batch` by fields that never change. Its source and its declared times are 0. */
static bool compute_batch_checksum(const maskvote_batch *batch, uint8_t checksum[CHECKSUM_SIZE_BYTES])
{
    const maskvote_stamp start = batch->start;
    const uint32_t values[8] = {
        0, start.boot, start.minutes, start.boot, start.minutes + batch->duration_minutes, batch->clip_count};
    uint8_t content[sizeof values];
    maskvote_writer writer = MASKVOTE_WRITER(content, sizeof content);
    for (size_t index = 0; index < sizeof values / sizeof *values; index++)
        maskvote_write_integer(&writer, values[index], 4);
    return maskvote_compute_hash(MASKVOTE_TEXT(""), MASKVOTE_WRITTEN(writer), checksum, CHECKSUM_SIZE_BYTES);
}

static bool is_page_signed(maskvote_journal *journal, const maskvote_config *config, const maskvote_key_set *key_set,
                           const label_page *page)
{
    const maskvote_batch *batch = maskvote_get_batch(journal, page->checked_number);
    uint8_t fields[4 + MASKVOTE_JOURNAL_ID_SIZE_BYTES + CHECKSUM_SIZE_BYTES + MASKVOTE_HASH_SIZE_BYTES];
    maskvote_writer writer = MASKVOTE_WRITER(fields, sizeof fields);
    maskvote_write_integer(&writer, config->sensor_index, 4);
    maskvote_write_integer(&writer, journal->header.journal_id, MASKVOTE_JOURNAL_ID_SIZE_BYTES);
    uint8_t *checksum = fields + writer.size_bytes;
    return batch && compute_batch_checksum(batch, checksum) &&
           maskvote_compute_hash(MASKVOTE_TEXT(""), page->content, checksum + CHECKSUM_SIZE_BYTES,
                                 MASKVOTE_HASH_SIZE_BYTES) &&
           maskvote_is_signed_by_node(config, key_set, page->cloud_index, page->signature,
                                      MASKVOTE_TEXT("maskvote labels 2"), MASKVOTE_SPAN(fields, sizeof fields));
}

static void label_clip(const label_page *page, maskvote_clip_entry *entry)
{
    const label_boundary position = {.number = entry->batch_number, .offset_s = 60u * entry->offset_minutes};
    if (!is_before(position, page->last))
        return;
    maskvote_reader reader = MASKVOTE_READER(page->boundaries);
    for (label_boundary next = read_boundary(&reader, 0); !is_before(position, next);
         next = read_boundary(&reader, next.number))
        entry->batch_label = next.label;
}

maskvote_label_result maskvote_apply_label_page(maskvote_journal *journal, maskvote_clip_store *store,
                                                const maskvote_models *models, const maskvote_span *sections)
{
    if (!sections[MASKVOTE_SECTION_LABEL_PAGE].data)
        return MASKVOTE_LABELS_COMPLETE;
    const maskvote_label_position held = journal->header.labels;
    label_page page;
    maskvote_key_set key_set;
    maskvote_get_reply_key_set(models, sections, &key_set);
    if (!parse_page(sections[MASKVOTE_SECTION_LABEL_PAGE], &page) || page.log_index < held.log_index ||
        !is_page_signed(journal, models->config, &key_set, &page)) {
        maskvote_record_event(journal->storage->board, "labels_rejected", 0, 0);
        return MASKVOTE_LABELS_REFUSED;
    }
    for (uint32_t index = 0; index < store->clip_count; index++) {
        if (store->entries[index].journal_id == journal->header.journal_id)
            label_clip(&page, &store->entries[index]);
    }
    maskvote_save_clip_labels(store);
    journal->header.labels =
        (maskvote_label_position){page.cursor, page.log_index, page.first.number, page.first.offset_s};
    maskvote_save_journal_header(journal);
    maskvote_record_event(journal->storage->board, "labels_received", page.cursor,
                          page.last.number - page.first.number);
    const label_boundary held_first = {.number = held.batch_number, .offset_s = held.offset_s};
    const bool is_later =
        page.log_index > held.log_index || is_before(held_first, page.first); /* A gateway may replay pages. */
    return page.has_more && is_later ? MASKVOTE_LABELS_INCOMPLETE : MASKVOTE_LABELS_COMPLETE;
}
