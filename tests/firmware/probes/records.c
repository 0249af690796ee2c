/* The largest size of each record, for test_storage.py. A literal is that of a type that is private to one file. */
#include "state.h"

#define VOTED_MODEL_BYTES                             \
    (offsetof(maskvote_model_record, packed_levels) + \
     MASKVOTE_PACKED_SIZE(MASKVOTE_VOTE_BIT_COUNT, MASKVOTE_LEVEL_BIT_COUNT))
#define FIELD_BYTES(field) sizeof(((maskvote_sensor *)0)->field)

static const struct {
    const char *name;
    int size_bytes;
} records[] = {
    {"batches", FIELD_BYTES(journal.batches)},
    {"checkpoint", 248},
    {"clip_labels", 4 + MASKVOTE_CLIP_CAPACITY},
    {"clips_", sizeof(maskvote_clip_page)},
    {"contacts", FIELD_BYTES(link)},
    {"device", FIELD_BYTES(device)},
    {"download_", sizeof(maskvote_download)},
    {"fallback", 1},
    {"fetch_scan", sizeof(maskvote_scan_record)},
    {"journal", FIELD_BYTES(journal.header)},
    {"ledger", 224},
    {"marker", sizeof(maskvote_key_set) + 8},
    {"model", 16},
    {"open_batch", 232},
    {"outcomes", FIELD_BYTES(votes)},
    {"owner", 32},
    {"paths", FIELD_BYTES(paths)},
    {"release", sizeof(maskvote_model_record)},
    {"report_cursors", FIELD_BYTES(reporter.record)},
    {"sound_history", sizeof(maskvote_history)},
    {"sounds", sizeof(maskvote_sounds_record)},
    {"teacher", VOTED_MODEL_BYTES},
    {"unanswered", FIELD_BYTES(unanswered.record)},
    {"version", VOTED_MODEL_BYTES},
    {"vote", MASKVOTE_MAX_UPLOAD_BYTES},
    {"wake_timing", FIELD_BYTES(timing.record)},
    {"weights", 4 + MASKVOTE_CLIP_CAPACITY},
    {"windows", FIELD_BYTES(listener) + 16},
};

/* Return 0 for an unknown `name`. */
int probe_get_record_size(const char *name)
{
    for (size_t index = 0; index < sizeof records / sizeof *records; index++) {
        if (!strcmp(name, records[index].name))
            return records[index].size_bytes;
    }
    return 0;
}
