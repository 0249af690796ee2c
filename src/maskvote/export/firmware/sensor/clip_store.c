#include "clip_store.h"

#define LABELS_RECORD "clip_labels"
#define KEPT_CLIPS_PER_BATCH 3u /* for a median after the next release */

#if MASKVOTE_CLIP_CAPACITY < 24 || MASKVOTE_CLIP_CAPACITY > 240
#error "MASKVOTE_CLIP_PAGE_COUNT must be from 6 to 30"
#endif

/* A slot's label applies unless a clip after `last_serial` has taken the slot. */
typedef struct {
    uint32_t last_serial;
    uint8_t labels[MASKVOTE_CLIP_CAPACITY];
} labels_record;

typedef struct {
    char text[sizeof "clips_000"];
} page_name;

static page_name get_page_name(uint32_t slot)
{
    page_name name = {"clips_000"};
    char *digit = name.text + sizeof name.text - 1;
    for (uint32_t number = slot / MASKVOTE_CLIPS_PER_PAGE; number; number /= 10)
        *--digit = (char)('0' + number % 10);
    return name;
}

static void load_page(const maskvote_clip_store *store, uint32_t slot, maskvote_clip_page *page)
{
    const page_name name = get_page_name(slot);
    maskvote_load_record(store->storage, name.text, page, sizeof *page);
}

static void insert_entry(maskvote_clip_store *store, const maskvote_clip_entry *entry)
{
    uint32_t index = store->clip_count++;
    for (; index && store->entries[index - 1].serial > entry->serial; index--)
        store->entries[index] = store->entries[index - 1];
    store->entries[index] = *entry;
    store->last_serial = MASKVOTE_MAX(store->last_serial, entry->serial);
}

void maskvote_load_clips(maskvote_clip_store *store, maskvote_storage *storage, maskvote_clip_page *page)
{
    labels_record record;
    maskvote_load_record(storage, LABELS_RECORD, &record, sizeof record);
    store->storage = storage;
    store->clip_count = 0;
    store->last_serial = record.last_serial;
    for (uint32_t slot = 0; slot < MASKVOTE_CLIP_CAPACITY; slot++) {
        if (slot % MASKVOTE_CLIPS_PER_PAGE == 0)
            load_page(store, slot, page);
        maskvote_clip_entry *entry = &page->entries[slot % MASKVOTE_CLIPS_PER_PAGE];
        if (entry->serial <= record.last_serial)
            entry->batch_label = record.labels[slot];
        if (entry->serial)
            insert_entry(store, entry);
    }
}

bool maskvote_save_clip_labels(maskvote_clip_store *store)
{
    labels_record record = {.last_serial = store->last_serial};
    for (uint32_t index = 0; index < store->clip_count; index++)
        record.labels[store->entries[index].slot] = store->entries[index].batch_label;
    return maskvote_save_record(store->storage, LABELS_RECORD, &record, sizeof record);
}

bool maskvote_is_clip_retained(const maskvote_clip_store *store, uint32_t index)
{
    const maskvote_label label = maskvote_get_clip_label(store, index);
    uint32_t later_count = 0;
    while (++index < store->clip_count)
        later_count += maskvote_get_clip_label(store, index) == label;
    return label != MASKVOTE_UNLABELLED && later_count < MASKVOTE_REVIEW_RETAINED_CLIPS_PER_LABEL;
}

static uint32_t count_batch_clips(const maskvote_clip_store *store, const maskvote_clip_entry *member)
{
    uint32_t clip_count = 0;
    for (const maskvote_clip_entry *entry = store->entries; entry < store->entries + store->clip_count; entry++)
        clip_count += entry->journal_id == member->journal_id && entry->batch_number == member->batch_number;
    return clip_count;
}

/* The largest batch is thinned first, so that a recorder with many clips a night still keeps many nights. */
static uint32_t select_evicted_clip(const maskvote_clip_store *store)
{
    uint32_t selected = 0, largest_count = 0;
    for (uint32_t index = 0; index < store->clip_count; index++) {
        const uint32_t clip_count = count_batch_clips(store, &store->entries[index]);
        if (clip_count > largest_count && !maskvote_is_clip_retained(store, index)) {
            selected = index;
            largest_count = MASKVOTE_MAX(clip_count, KEPT_CLIPS_PER_BATCH);
        }
    }
    return selected;
}

static uint8_t allocate_slot(maskvote_clip_store *store)
{
    if (store->clip_count == MASKVOTE_CLIP_CAPACITY) {
        const uint32_t index = select_evicted_clip(store);
        memmove(&store->entries[index], &store->entries[index + 1],
                (--store->clip_count - index) * sizeof *store->entries);
    }
    bool is_used[MASKVOTE_CLIP_CAPACITY] = {false};
    for (uint32_t index = 0; index < store->clip_count; index++)
        is_used[store->entries[index].slot] = true;
    uint8_t slot = 0;
    while (is_used[slot])
        slot++;
    return slot;
}

void maskvote_add_clip(maskvote_clip_store *store, maskvote_clip_entry entry, const float *features,
                       maskvote_clip_page *page)
{
    entry.serial = store->last_serial + 1;
    entry.slot = allocate_slot(store);
    const page_name name = get_page_name(entry.slot);
    load_page(store, entry.slot, page);
    page->entries[entry.slot % MASKVOTE_CLIPS_PER_PAGE] = entry;
    maskvote_encode_features(features, page->codes[entry.slot % MASKVOTE_CLIPS_PER_PAGE]);
    if (maskvote_save_record(store->storage, name.text, page, sizeof *page))
        insert_entry(store, &entry);
}

bool maskvote_load_features(maskvote_clip_store *store, uint32_t index, maskvote_clip_page *page, float *features)
{
    const maskvote_clip_entry *entry = &store->entries[index];
    load_page(store, entry->slot, page);
    maskvote_decode_features(page->codes[entry->slot % MASKVOTE_CLIPS_PER_PAGE], features);
    if (page->entries[entry->slot % MASKVOTE_CLIPS_PER_PAGE].serial == entry->serial)
        return true;
    maskvote_load_clips(store, store->storage, page);
    return false;
}
