#include "signal_frames.h"

#include "crypto.h"
#include "messages.h"

#define SIGNAL_CODE 0x05
#define HEADER_CODE 0x06
#define PAGE_CODE 0x07
#define TICK_BIT_COUNT 14
#define SECOND_BIT_COUNT 17
#define MAX_CHECK_INTERVAL_S 86400u
#define STANDBY_FLAG 1u

enum { RELEASE_SECTION = 1, RELEASE_DUE_SECTION = 2, PAGES_SECTION = 3, ACCESS_SECTION = 6 };

bool maskvote_parse_signal_settings(maskvote_span data, maskvote_signal_settings *settings)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    memset(settings, 0, sizeof *settings); /* The padding is stored too. */
    const uint8_t *key_hash = maskvote_read_bytes(&reader, sizeof settings->key_hash);
    settings->interval_s = maskvote_read_bounded_varint(&reader, SECOND_BIT_COUNT);
    settings->check_length = maskvote_read_bounded_varint(&reader, SECOND_BIT_COUNT);
    settings->check_phase = maskvote_read_bounded_varint(&reader, SECOND_BIT_COUNT);
    settings->signal_ticks = maskvote_read_bounded_varint(&reader, TICK_BIT_COUNT);
    if (reader.has_failed)
        return false;
    memcpy(settings->key_hash, key_hash, sizeof settings->key_hash);
    const uint32_t scan_length = maskvote_read_integer(&reader, 1); /* 0 if it is absent */
    settings->scan_length = (uint8_t)MASKVOTE_MIN(scan_length, MASKVOTE_SIGNAL_MAX_SCAN_LENGTH);
    return settings->check_phase < settings->check_length &&
           settings->interval_s <= MAX_CHECK_INTERVAL_S / settings->check_length &&
           settings->signal_ticks >= MASKVOTE_SIGNAL_MIN_SIGNAL_TICKS &&
           settings->signal_ticks < settings->interval_s * MASKVOTE_TICKS_PER_SECOND;
}

bool maskvote_parse_signal_frame(maskvote_span data, maskvote_signal_frame *frame)
{
    maskvote_reader reader = maskvote_open_frame(data, SIGNAL_CODE);
    frame->gateway_index = maskvote_read_varint(&reader);
    frame->news_id = maskvote_read_integer(&reader, MASKVOTE_SIGNAL_NEWS_ID_SIZE_BYTES);
    frame->delay_ticks = maskvote_read_bounded_varint(&reader, TICK_BIT_COUNT);
    frame->header_ticks = maskvote_read_bounded_varint(&reader, TICK_BIT_COUNT);
    return !reader.has_failed;
}

bool maskvote_parse_header_part(maskvote_span data, maskvote_header_part *part)
{
    maskvote_reader reader = maskvote_open_frame(data, HEADER_CODE);
    part->gateway_index = maskvote_read_varint(&reader);
    const uint32_t position = maskvote_read_integer(&reader, 1);
    part->index = position / MASKVOTE_SIGNAL_MAX_PART_COUNT;
    part->count = position % MASKVOTE_SIGNAL_MAX_PART_COUNT + 1;
    part->data = reader.rest;
    return !reader.has_failed && part->index < part->count && part->data.size_bytes <= MASKVOTE_MAX_DATAGRAM_BYTES;
}

bool maskvote_parse_page(maskvote_span data, uint32_t rank, uint32_t *delay_s)
{
    maskvote_reader reader = maskvote_open_frame(data, PAGE_CODE);
    maskvote_read_varint(&reader); /* the page's index, which its hash implies */
    *delay_s = MASKVOTE_NOT_PAGED;
    for (uint64_t entry_rank = 0; reader.rest.size_bytes && !reader.has_failed;) {
        entry_rank += maskvote_read_varint(&reader);
        const uint32_t entry_delay_s = maskvote_read_bounded_varint(&reader, SECOND_BIT_COUNT);
        if (entry_rank == rank)
            *delay_s = entry_delay_s;
    }
    return !reader.has_failed;
}

/* A run ends its section. */
static bool read_run(maskvote_reader *reader, maskvote_run *run)
{
    run->start_ticks = maskvote_read_bounded_varint(reader, TICK_BIT_COUNT);
    run->duration_ticks = maskvote_read_bounded_varint(reader, TICK_BIT_COUNT);
    run->frame_count = (uint32_t)reader->rest.size_bytes / MASKVOTE_SIGNAL_FRAME_HASH_SIZE_BYTES;
    run->hashes = maskvote_read_bytes(reader, run->frame_count * MASKVOTE_SIGNAL_FRAME_HASH_SIZE_BYTES);
    return maskvote_is_read_complete(reader) && run->frame_count && run->frame_count <= MASKVOTE_SIGNAL_MAX_RUN_LENGTH;
}

bool maskvote_parse_header_fields(maskvote_span data, maskvote_signal_header *header)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
    *header = (maskvote_signal_header){.occasion = maskvote_read_varint(&reader), .due_occasions = MASKVOTE_NOT_DUE};
    header->nonce = maskvote_read_span(&reader, MASKVOTE_SIGNAL_NONCE_SIZE_BYTES);
    header->news_id = maskvote_read_integer(&reader, MASKVOTE_SIGNAL_NEWS_ID_SIZE_BYTES);
    bool is_valid = maskvote_parse_sections(reader.rest, sections) && !reader.has_failed;
    if (sections[RELEASE_SECTION].data) {
        reader = MASKVOTE_READER(sections[RELEASE_SECTION]);
        header->release.object_id = maskvote_read_integer(&reader, sizeof header->release.object_id);
        header->release.kind = MASKVOTE_SECTION_RELEASE;
        header->release.number = maskvote_read_varint(&reader);
        is_valid &= maskvote_read_layout(&reader, &header->release.layout) && read_run(&reader, &header->fragments);
    }
    if (sections[RELEASE_DUE_SECTION].data) {
        reader = MASKVOTE_READER(sections[RELEASE_DUE_SECTION]);
        header->due_occasions = maskvote_read_bounded_varint(&reader, SECOND_BIT_COUNT);
        is_valid &= !reader.has_failed;
    }
    if (sections[PAGES_SECTION].data) {
        reader = MASKVOTE_READER(sections[PAGES_SECTION]);
        header->pages_standby = maskvote_read_integer(&reader, 1) & STANDBY_FLAG;
        is_valid &= read_run(&reader, &header->pages);
    }
    header->access_s = maskvote_read_bounded_varint(&MASKVOTE_READER(sections[ACCESS_SECTION]), SECOND_BIT_COUNT);
    return is_valid;
}

bool maskvote_add_header_part(maskvote_header_buffer *buffer, const maskvote_header_part *part)
{
    if (part->count != buffer->part_count)
        buffer->received_mask = 0;
    buffer->part_count = part->count;
    buffer->received_mask |= UINT32_C(1) << part->index;
    buffer->sizes_bytes[part->index] = (uint16_t)part->data.size_bytes;
    memcpy(buffer->parts[part->index], part->data.data, part->data.size_bytes);
    return buffer->received_mask == (UINT32_C(1) << part->count) - 1;
}

bool maskvote_verify_header(maskvote_header_buffer *buffer, const maskvote_config *config, uint32_t gateway_index,
                            const maskvote_signal_settings *settings, maskvote_signal_header *header)
{
    const size_t fields_offset = MASKVOTE_HEADER_PREFIX_BYTES + MASKVOTE_PUBLIC_KEY_SIZE_BYTES;
    maskvote_writer writer = MASKVOTE_WRITER(buffer->content, sizeof buffer->content);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT(MASKVOTE_HEADER_DOMAIN));
    maskvote_write_bytes(&writer, config->cluster_id);
    maskvote_write_integer(&writer, gateway_index, 4);
    for (uint32_t index = 0; index < buffer->part_count; index++)
        maskvote_write_bytes(&writer, MASKVOTE_SPAN(buffer->parts[index], buffer->sizes_bytes[index]));
    if (writer.has_failed || writer.size_bytes < fields_offset + MASKVOTE_SIGNATURE_SIZE_BYTES)
        return false;

    const size_t signed_bytes = writer.size_bytes - MASKVOTE_SIGNATURE_SIZE_BYTES;
    const maskvote_span key = {buffer->content + MASKVOTE_HEADER_PREFIX_BYTES, MASKVOTE_PUBLIC_KEY_SIZE_BYTES};
    uint8_t key_hash[sizeof settings->key_hash];
    return maskvote_compute_hash(MASKVOTE_TEXT(""), key, key_hash, sizeof key_hash) &&
           !memcmp(key_hash, settings->key_hash, sizeof key_hash) &&
           maskvote_is_signature_valid(key.data, buffer->content + signed_bytes,
                                       MASKVOTE_SPAN(buffer->content, signed_bytes)) &&
           maskvote_parse_header_fields(MASKVOTE_SPAN(buffer->content + fields_offset, signed_bytes - fields_offset),
                                        header);
}

bool maskvote_is_frame_listed(const maskvote_signal_header *header, const maskvote_run *run, uint32_t first_index,
                              uint32_t count, maskvote_span frame)
{
    maskvote_reader payload = MASKVOTE_READER(frame);
    uint8_t hash[MASKVOTE_SIGNAL_FRAME_HASH_SIZE_BYTES];
    if (!maskvote_read_bytes(&payload, MASKVOTE_SIGNAL_FRAME_HEADER_BYTES) ||
        !maskvote_compute_hash(header->nonce, payload.rest, hash, sizeof hash))
        return false;
    for (uint32_t index = first_index; index < first_index + count; index++) {
        if (!memcmp(run->hashes + index * sizeof hash, hash, sizeof hash))
            return true;
    }
    return false;
}
