/* Detects records that damaged metadata has returned to an earlier content (journal/bugs/damaged-flash-metadata.md).
 *
 * littlefs takes a commit with a wrong checksum for a torn write, and ignores it and all later ones of its directory.
 * So each save is followed by a second commit, which replaces the directory's seal. An ignored seal is still on the
 * flash, and a search for its bytes finds it.
 *
 * A flash without directories has no seals. They would all be in blocks 0 and 1, which cannot be replaced, and would
 * not cover the other pairs into which littlefs splits the root directory. */
#include "clip_store.h"
#include "config.h"

#define MAX_RECORD_COUNT (MASKVOTE_CLIP_PAGE_COUNT + 32)
#define SEARCH_STEP_BYTES 256u

/* The save of the record `name` was complete before the first byte of its seal was written. */
typedef struct {
    uint32_t marker;
    uint32_t number;   /* It rises with each seal of any directory. */
    uint32_t checksum; /* of the record */
    char name[MASKVOTE_MAX_NAME_LENGTH + 1];
} seal;

/* littlefs keeps the bytes of an inline file contiguous. */
typedef struct {
    uint32_t checksum;
    seal content;
} stored_seal;

typedef struct {
    uint32_t visible_numbers[MASKVOTE_RECORD_GROUP_COUNT]; /* of the seals that littlefs reads, by directory */
    uint32_t ignored_count;
    seal ignored[MAX_RECORD_COUNT]; /* the latest one for each name */
} seal_search;

/* Return the name of the record that holds the seal of that directory. */
static const char *get_seal_name(const maskvote_storage *storage, uint32_t directory_index)
{
    static const char names[MASKVOTE_RECORD_GROUP_COUNT][2] = {"a", "d", "j", "r"};
    return names[directory_index * MASKVOTE_RECORD_GROUP_COUNT / storage->directory_count];
}

static bool write_seal(maskvote_storage *storage, const char *name)
{
    seal content = {storage->seal_marker, ++storage->seal_number, maskvote_read_record_checksum(storage, name), {0}};
    strcpy(content.name, name);
    const char *seal_name = get_seal_name(storage, maskvote_get_directory_index(storage, name));
    return maskvote_write_record(storage, seal_name, &content, sizeof content) != MASKVOTE_WRITE_FAILED;
}

bool maskvote_save_record(maskvote_storage *storage, const char *name, const void *data, size_t size_bytes)
{
    const maskvote_write_result result = maskvote_write_record(storage, name, data, size_bytes);
    if (result == MASKVOTE_WRITE_DONE && storage->directory_count)
        return write_seal(storage, name);
    return result != MASKVOTE_WRITE_FAILED;
}

static void add_found_seal(maskvote_storage *storage, seal_search *search, const seal *found)
{
    storage->seal_number = MASKVOTE_MAX(storage->seal_number, found->number);
    if (found->number <= search->visible_numbers[maskvote_get_directory_index(storage, found->name)])
        return;
    uint32_t index = 0;
    while (index < search->ignored_count && memcmp(search->ignored[index].name, found->name, sizeof found->name))
        index++;
    if (index < search->ignored_count ? found->number > search->ignored[index].number : index < MAX_RECORD_COUNT) {
        search->ignored[index] = *found;
        search->ignored_count = MASKVOTE_MAX(search->ignored_count, index + 1);
    }
}

static void search_block(maskvote_storage *storage, seal_search *search, uint32_t block)
{
    const struct lfs_config *config = &storage->config;
    uint8_t data[SEARCH_STEP_BYTES + sizeof(stored_seal)]; /* Consecutive reads overlap, so one has each seal whole. */
    for (uint32_t offset = 0; offset < config->block_size; offset += SEARCH_STEP_BYTES) {
        const uint32_t size_bytes = MASKVOTE_MIN(sizeof data, config->block_size - offset);
        if (config->read(config, block, offset, data, size_bytes))
            return;
        for (const uint8_t *start = data; start + sizeof(stored_seal) <= data + size_bytes; start++) {
            stored_seal found;
            if (start[offsetof(stored_seal, content.marker)] != *(const uint8_t *)&storage->seal_marker)
                continue;
            memcpy(&found, start, sizeof found);
            if (found.content.marker == storage->seal_marker && !found.content.name[MASKVOTE_MAX_NAME_LENGTH] &&
                found.checksum == lfs_crc(UINT32_MAX, &found.content, sizeof found.content))
                add_found_seal(storage, search, &found.content);
        }
    }
}

/* The first write may erase ignored seals, so all are found before it. */
void maskvote_discard_stale_records(maskvote_storage *storage, uint32_t marker)
{
    seal_search search = {0};
    uint32_t discarded_count = 0;
    if (!storage->directory_count)
        return;
    storage->seal_marker = marker;
    for (uint32_t index = 0; index < storage->directory_count; index++) {
        seal visible;
        maskvote_load_record(storage, get_seal_name(storage, index), &visible, sizeof visible);
        search.visible_numbers[index] = visible.number;
        storage->seal_number = MASKVOTE_MAX(storage->seal_number, visible.number);
    }
    for (uint32_t block = 0; block < storage->config.block_count; block++)
        search_block(storage, &search, block);

    /* A record whose seal a power cut has torn has the checksum in that seal, and stays. */
    for (const seal *ignored = search.ignored; ignored < search.ignored + search.ignored_count; ignored++) {
        if (maskvote_read_record_checksum(storage, ignored->name) != ignored->checksum) {
            maskvote_write_record(storage, ignored->name, NULL, 0);
            discarded_count++;
        }
    }
    /* A new seal makes its directory's ignored ones obsolete, so it follows the deletions, and precedes any save. */
    for (uint32_t index = 0; index < search.ignored_count; index++)
        write_seal(storage, search.ignored[index].name);
    if (discarded_count)
        maskvote_record_event(storage->board, "records_lost", discarded_count, 0);
}
