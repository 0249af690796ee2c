#include "messages.h"

#include "maskvote.h"

#define KINDS_PER_GROUP 8
#define SPECIFICATION_PREFIX_SIZE_BYTES 4
#define TICKS_PER_UNIT 128.0f
#define MIN_PERIOD_S 0x1p-7f
#define MAX_PERIOD_S 65504.0f
#define MAX_SLEEP_S 86400.0f

static void write_sections(maskvote_writer *writer, const maskvote_span sections[MASKVOTE_REQUEST_KIND_COUNT])
{
    size_t group = 0;
    for (size_t kind = 0; kind < MASKVOTE_REQUEST_KIND_COUNT; kind++) {
        if (!sections[kind].data)
            continue;
        for (; group < kind / KINDS_PER_GROUP; group++)
            maskvote_write_varint(writer, 0);
        maskvote_write_varint(writer, KINDS_PER_GROUP * sections[kind].size_bytes + kind % KINDS_PER_GROUP);
        maskvote_write_bytes(writer, sections[kind]);
    }
}

void maskvote_write_fetch_request(maskvote_writer *writer, const maskvote_fetch_request *request)
{
    static const uint8_t integer_flags[] = {0x01, 0x02, 0x40, 0x80, 0x04, 0x08};
    const uint32_t integers[] = {request->held_version,   request->acknowledged_round, request->key_generation,
                                 request->unlogged_round, request->held_release,       request->label_cursor};
    uint32_t flags = request->flags;
    maskvote_span sections[MASKVOTE_REQUEST_KIND_COUNT];
    memcpy(sections, request->sections, sizeof sections);
    if (flags & MASKVOTE_FLAG_SPECIFICATION && request->capabilities)
        sections[MASKVOTE_REQUEST_CAPABILITIES] = MASKVOTE_SPAN(&request->capabilities, 1);
    for (size_t index = 0; index < sizeof integer_flags; index++)
        flags |= integers[index] ? integer_flags[index] : 0u;
    for (size_t kind = 0; kind < MASKVOTE_REQUEST_KIND_COUNT; kind++)
        flags |= sections[kind].data ? MASKVOTE_FLAG_SECTIONS : 0u;
    if (flags)
        maskvote_write_varint(writer, flags);
    for (size_t index = 0; index < sizeof integer_flags; index++) {
        if (integers[index])
            maskvote_write_varint(writer, integers[index]);
    }
    if (flags & MASKVOTE_FLAG_SPECIFICATION)
        maskvote_write_bytes(writer, MASKVOTE_SPAN(maskvote_specification_hash, SPECIFICATION_PREFIX_SIZE_BYTES));
    write_sections(writer, sections);
}

size_t maskvote_get_request_size(const maskvote_fetch_request *request)
{
    maskvote_writer counter = MASKVOTE_WRITER(NULL, SIZE_MAX);
    maskvote_write_fetch_request(&counter, request);
    return counter.size_bytes;
}

bool maskvote_attach_section(maskvote_fetch_request *request, size_t kind, maskvote_span section, size_t max_size_bytes)
{
    request->sections[kind] = section;
    if (maskvote_get_request_size(request) > max_size_bytes)
        request->sections[kind] = MASKVOTE_SPAN(NULL, 0);
    return request->sections[kind].data;
}

bool maskvote_parse_sections(maskvote_span data, maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT])
{
    maskvote_reader reader = MASKVOTE_READER(data);
    memset(sections, 0, MASKVOTE_SECTION_KIND_COUNT * sizeof *sections);
    for (size_t first_kind = 0; reader.rest.size_bytes && !reader.has_failed;) {
        const uint32_t header = maskvote_read_varint(&reader);
        const maskvote_span content = maskvote_read_span(&reader, header / KINDS_PER_GROUP);
        if (!header)
            first_kind += KINDS_PER_GROUP;
        else if (first_kind + header % KINDS_PER_GROUP < MASKVOTE_SECTION_KIND_COUNT)
            sections[first_kind + header % KINDS_PER_GROUP] = content;
    }
    return !reader.has_failed;
}

bool maskvote_parse_fetch_reply(maskvote_span data, maskvote_fetch_reply *reply)
{
    maskvote_reader reader = MASKVOTE_READER(data);
    const uint32_t flags = maskvote_read_integer(&reader, 1);
    const uint32_t remaining_ticks = maskvote_read_integer(&reader, 1);
    if ((flags & 7) > MASKVOTE_OUTCOME_UNKNOWN || flags >> 5 > MASKVOTE_OUTCOME_UNKNOWN)
        return false;
    reply->outcome = (maskvote_outcome)(flags & 7);
    reply->participation = (maskvote_participation)(flags >> 3 & 3);
    reply->unlogged_outcome = (maskvote_outcome)(flags >> 5);
    reply->round_period_s = maskvote_decode_half((uint16_t)maskvote_read_integer(&reader, 2));
    reply->remaining_s = (float)remaining_ticks * reply->round_period_s / TICKS_PER_UNIT;
    reply->retry_periods = maskvote_read_integer(&reader, 1);
    reply->sleep_s = (float)maskvote_read_integer(&reader, 3) / TICKS_PER_UNIT;
    return !reader.has_failed && reply->round_period_s >= MIN_PERIOD_S && reply->round_period_s <= MAX_PERIOD_S &&
           reply->retry_periods && reply->sleep_s <= MAX_SLEEP_S &&
           maskvote_parse_sections(reader.rest, reply->sections);
}
