#include "broadcast_frames.h"

#include "coap.h"

#define MAX_INTERVAL_S 86400u

/* Convert ticks of 1/128 s, of at most 24 bits. */
static uint32_t read_duration_ms(maskvote_reader *reader, unsigned bit_count)
{
    return maskvote_read_bounded_varint(reader, bit_count) * 125 / 16;
}

bool maskvote_read_layout(maskvote_reader *reader, maskvote_layout *layout)
{
    const uint32_t size_bytes = maskvote_read_bounded_varint(reader, 24);
    return maskvote_compute_layout(size_bytes, maskvote_read_bounded_varint(reader, 16), layout);
}

maskvote_reader maskvote_open_frame(maskvote_span data, uint8_t code)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    const uint8_t *header = maskvote_read_bytes(&reader, 5);
    reader.has_failed = !header || header[0] != MASKVOTE_COAP_FIRST_BYTE || header[1] != code ||
                        header[4] != MASKVOTE_COAP_PAYLOAD_MARKER;
    return reader;
}

/* Read a layout, and then the key and the values of its checks. */
static bool read_checks(maskvote_reader *reader, maskvote_layout *layout, maskvote_span *checks)
{
    if (!maskvote_read_layout(reader, layout))
        return false;
    *checks = maskvote_read_span(
        reader, MASKVOTE_CHECK_KEY_BYTES + MASKVOTE_CHECK_BYTES * layout->block_count * layout->source_count);
    return !reader->has_failed;
}

bool maskvote_parse_round_announcement(maskvote_span data, maskvote_round_announcement *announcement)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    announcement->lead_ms = read_duration_ms(&reader, 24);
    announcement->duration_ms = read_duration_ms(&reader, 14);
    announcement->slot_ms = read_duration_ms(&reader, 17);
    return read_checks(&reader, &announcement->layout, &announcement->checks);
}

bool maskvote_parse_announcement(maskvote_span data, maskvote_announcement *announcement)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    *announcement = (maskvote_announcement){.lead_ms = read_duration_ms(&reader, 24)};
    announcement->interval_s = maskvote_read_varint(&reader);
    const uint32_t count_field = maskvote_read_varint(&reader);
    announcement->window_count = count_field / 2;
    announcement->replaces_download = count_field % 2;
    if (announcement->replaces_download && !maskvote_is_read_complete(&reader)) {
        announcement->listening_ms = 1000 * maskvote_read_bounded_varint(&reader, 16);
        if (!read_checks(&reader, &announcement->layout, &announcement->checks))
            return false;
    }
    return !reader.has_failed && announcement->interval_s && announcement->interval_s <= MAX_INTERVAL_S &&
           announcement->window_count && announcement->window_count <= MASKVOTE_WINDOW_COUNT;
}

bool maskvote_parse_beacon(maskvote_span data, maskvote_beacon *beacon)
{
    maskvote_reader reader = maskvote_open_frame(data, MASKVOTE_COAP_POST);
    *beacon = (maskvote_beacon){.gateway_index = maskvote_read_varint(&reader)};
    beacon->postponement_s = maskvote_read_bounded_varint(&reader, 17);
    if (maskvote_is_read_complete(&reader))
        return true;
    beacon->content.object_id = maskvote_read_integer(&reader, 4);
    beacon->content.kind = maskvote_read_varint(&reader);
    beacon->content.number = maskvote_read_varint(&reader);
    const bool has_layout = maskvote_read_layout(&reader, &beacon->content.layout);
    beacon->delay_ms = read_duration_ms(&reader, 13);
    beacon->duration_ms = read_duration_ms(&reader, 16);
    return !reader.has_failed && has_layout;
}

bool maskvote_parse_fragment(maskvote_span data, maskvote_fragment *fragment)
{
    maskvote_reader reader = maskvote_open_frame(data, MASKVOTE_COAP_PUT);
    fragment->object_id = maskvote_read_integer(&reader, 4);
    fragment->index = maskvote_read_integer(&reader, 2);
    fragment->data = reader.rest;
    return !reader.has_failed;
}
