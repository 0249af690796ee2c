/* The payloads of a fetch; the reference is maskvote.protocol.sensor_messages. */
#ifndef MASKVOTE_MESSAGES_H
#define MASKVOTE_MESSAGES_H

#include "bytes.h"
#include "maskvote_events.h"

enum {
    MASKVOTE_FLAG_ABSTENTION = 0x10,
    MASKVOTE_FLAG_SPECIFICATION = 0x20,
    MASKVOTE_FLAG_CLOCK = 0x100,
    MASKVOTE_FLAG_VERSION = 0x200,
    MASKVOTE_FLAG_USAGE = 0x400,
    MASKVOTE_FLAG_BROADCAST = 0x800,
    MASKVOTE_FLAG_QUERY = 0x1000,
    MASKVOTE_FLAG_SECTIONS = 0x2000,
    MASKVOTE_FLAG_LAST_RESORT = 0x4000,
    MASKVOTE_FLAG_RELEASE_BASE = 0x8000
};

enum {
    MASKVOTE_REQUEST_REPORT = 0,
    MASKVOTE_REQUEST_TOKEN = 1,
    MASKVOTE_REQUEST_REVIEW_INPUTS = 2,
    MASKVOTE_REQUEST_REPLY_LIMIT = 3,
    MASKVOTE_REQUEST_DEVICE = 4,
    MASKVOTE_REQUEST_CAPABILITIES = 5,
    MASKVOTE_REQUEST_SIGNAL = 6,
    MASKVOTE_REQUEST_UNANSWERED = 7,
    MASKVOTE_REQUEST_CLOCK_NONCE = 8,
    MASKVOTE_REQUEST_KIND_COUNT
};

enum {
    MASKVOTE_SECTION_KEY_SET = 0,
    MASKVOTE_SECTION_VERSION = 1,
    MASKVOTE_SECTION_RELEASE = 2,
    MASKVOTE_SECTION_CLOCK = 3,
    MASKVOTE_SECTION_SIGNAL_CLOCK = 4,
    MASKVOTE_SECTION_SIGNAL_SETTINGS = 5,
    MASKVOTE_SECTION_USAGE = 7,
    MASKVOTE_SECTION_RECEIPT = 8,
    MASKVOTE_SECTION_TOKEN = 9,
    MASKVOTE_SECTION_ROUND = 10,
    MASKVOTE_SECTION_TEACHER = 11,
    MASKVOTE_SECTION_SHARED_CLIPS = 12,
    MASKVOTE_SECTION_LABEL_PAGE = 13,
    MASKVOTE_SECTION_OMITTED = 14,
    MASKVOTE_SECTION_BROADCAST = 15,
    MASKVOTE_SECTION_SLEEP_LIMIT = 19,
    MASKVOTE_SECTION_ROUND_BROADCAST = 23,
    MASKVOTE_SECTION_KIND_COUNT
};

enum { MASKVOTE_CAPABILITY_BROADCAST_ROUNDS = 0x02 };

typedef enum {
    MASKVOTE_PARTICIPATION_VOTE_NEEDED,
    MASKVOTE_PARTICIPATION_RECEIVED,
    MASKVOTE_PARTICIPATION_SAVED,
    MASKVOTE_PARTICIPATION_NOT_INVITED
} maskvote_participation;

typedef struct {
    uint32_t flags; /* a sum of MASKVOTE_FLAG_*; the encoder adds those of the integers and sections */
    uint32_t held_version, acknowledged_round, key_generation, unlogged_round, held_release, label_cursor;
    uint8_t capabilities; /* below 0x80; a section that is sent with MASKVOTE_FLAG_SPECIFICATION, unless it is 0 */
    maskvote_span sections[MASKVOTE_REQUEST_KIND_COUNT];
} maskvote_fetch_request;

/* Each float holds its field exactly. */
typedef struct {
    maskvote_outcome outcome, unlogged_outcome;
    maskvote_participation participation;
    float round_period_s, remaining_s, sleep_s;
    uint32_t retry_periods;
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
} maskvote_fetch_reply;

void maskvote_write_fetch_request(maskvote_writer *writer, const maskvote_fetch_request *request);
size_t maskvote_get_request_size(const maskvote_fetch_request *request);
/* Return false, and leave `request` without a section of that `kind`, unless it fits. */
bool maskvote_attach_section(maskvote_fetch_request *request, size_t kind, maskvote_span section,
                             size_t max_size_bytes);

/* Each returns false if `data` is malformed. The resulting spans refer to `data`. */
bool maskvote_parse_sections(maskvote_span data, maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT]);
bool maskvote_parse_fetch_reply(maskvote_span data, maskvote_fetch_reply *reply);

#endif
