#include "clip_store.h"

#include <stdlib.h>

#define LABELS_RECORD "clip_labels"
#define WEIGHTS_RECORD "weights"
#define KEPT_CLIPS_PER_BATCH 3u /* for a median after the next release */

#if MASKVOTE_CLIP_CAPACITY < 24 || MASKVOTE_CLIP_CAPACITY > 240
#error "MASKVOTE_CLIP_PAGE_COUNT must be from 6 to 30"
#endif

/* A slot's label or weight applies unless a clip after `last_serial` has taken the slot. */
typedef struct {
    uint32_t last_serial;
    uint8_t values[MASKVOTE_CLIP_CAPACITY];
} slots_record;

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
    slots_record labels, weights;
    maskvote_load_record(storage, LABELS_RECORD, &labels, sizeof labels);
    maskvote_load_record(storage, WEIGHTS_RECORD, &weights, sizeof weights);
    store->storage = storage;
    store->clip_count = 0;
    store->last_serial = MASKVOTE_MAX(labels.last_serial, weights.last_serial);
    for (uint32_t slot = 0; slot < MASKVOTE_CLIP_CAPACITY; slot++) {
        if (slot % MASKVOTE_CLIPS_PER_PAGE == 0)
            load_page(store, slot, page);
        maskvote_clip_entry *entry = &page->entries[slot % MASKVOTE_CLIPS_PER_PAGE];
        if (entry->serial <= labels.last_serial)
            entry->batch_label = labels.values[slot];
        store->weights[slot] = entry->serial <= weights.last_serial ? weights.values[slot] : 1;
        if (entry->serial)
            insert_entry(store, entry);
    }
}

bool maskvote_save_clip_labels(maskvote_clip_store *store)
{
    slots_record record = {.last_serial = store->last_serial};
    for (uint32_t index = 0; index < store->clip_count; index++)
        record.values[store->entries[index].slot] = store->entries[index].batch_label;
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

static bool is_same_batch(const maskvote_clip_entry *first, const maskvote_clip_entry *second)
{
    return first->journal_id == second->journal_id && first->batch_number == second->batch_number;
}

static uint32_t count_batch_clips(const maskvote_clip_store *store, const maskvote_clip_entry *member)
{
    uint32_t clip_count = 0;
    for (const maskvote_clip_entry *entry = store->entries; entry < store->entries + store->clip_count; entry++)
        clip_count += is_same_batch(entry, member);
    return clip_count;
}

/* The largest batch is thinned first, so that a recorder with many clips a night still keeps many nights.
 * Return the index of its oldest clip that may be evicted. */
static uint32_t select_thinned_batch(const maskvote_clip_store *store)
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

/* The cost of counting `evicted` as `target`. By priority: crossing the threshold, changing the certainty, the sum of
 * the changes in the batch's bins, and the weight of `target`. Each term is below the next higher one's unit. */
static uint32_t compute_merge_cost(const maskvote_clip_store *store, const maskvote_clip_entry *evicted,
                                   const maskvote_clip_entry *target)
{
    const bool crosses = (evicted->score_bin > MASKVOTE_THRESHOLD_BIN) != (target->score_bin > MASKVOTE_THRESHOLD_BIN);
    const uint32_t class_cost = 2u * crosses + (evicted->is_uncertain != target->is_uncertain);
    const uint32_t bin_cost = store->weights[evicted->slot] * (1u + (uint32_t)abs(evicted->score_bin - target->score_bin));
    return (class_cost * 65536u + bin_cost) * 256u + store->weights[target->slot];
}

/* Return the index of the clip to evict, after moving its weight to the most similar clip of its batch. The weights
 * are stored first, so a power cut can only leave that clip in the store with a weight of 0. */
static uint32_t thin_batch(maskvote_clip_store *store, uint32_t first_index)
{
    const maskvote_clip_entry *entries = store->entries, *first = &entries[first_index];
    uint32_t evicted_index = first_index, target_slot = 0, least_cost = UINT32_MAX;
    for (uint32_t index = first_index; index < store->clip_count; index++) {
        if (!is_same_batch(&entries[index], first) || maskvote_is_clip_retained(store, index))
            continue;
        for (const maskvote_clip_entry *target = entries; target < entries + store->clip_count; target++) {
            const uint32_t cost = compute_merge_cost(store, &entries[index], target);
            if (target != &entries[index] && is_same_batch(target, first) && cost < least_cost) {
                least_cost = cost;
                evicted_index = index;
                target_slot = target->slot;
            }
        }
    }
    if (least_cost < UINT32_MAX) {
        uint8_t *weight = &store->weights[entries[evicted_index].slot];
        slots_record record = {.last_serial = store->last_serial};
        store->weights[target_slot] = (uint8_t)(store->weights[target_slot] + *weight);
        *weight = 0;
        memcpy(record.values, store->weights, sizeof record.values);
        maskvote_save_record(store->storage, WEIGHTS_RECORD, &record, sizeof record);
    }
    return evicted_index;
}

static uint8_t allocate_slot(maskvote_clip_store *store)
{
    if (store->clip_count == MASKVOTE_CLIP_CAPACITY) {
        const uint32_t index = thin_batch(store, select_thinned_batch(store));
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
    store->weights[entry.slot] = 1;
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
