/* The features of the latest clips, for votes and for scoring with a later release. */
#ifndef MASKVOTE_CLIP_STORE_H
#define MASKVOTE_CLIP_STORE_H

#include "packing.h"
#include "storage.h"

#ifndef MASKVOTE_CLIP_PAGE_COUNT
#define MASKVOTE_CLIP_PAGE_COUNT 8
#endif

/* A page is one record, and fits a flash block of 4 KiB. A maskvote_clip_entry takes 20 bytes. */
#define MASKVOTE_CLIPS_PER_PAGE MASKVOTE_MIN(4092 / (20 + MASKVOTE_CLIP_CODE_SIZE_BYTES), 8)
#define MASKVOTE_CLIP_CAPACITY (MASKVOTE_CLIP_PAGE_COUNT * MASKVOTE_CLIPS_PER_PAGE)

/* The values of maskvote.protocol.field_messages.LabelValue. */
typedef enum { MASKVOTE_UNLABELLED, MASKVOTE_NO_LEAK, MASKVOTE_LEAK } maskvote_label;

typedef struct {
    uint32_t serial;                   /* from 1, in the order of recording */
    uint32_t journal_id, batch_number; /* of its batch */
    uint16_t offset_minutes;           /* from its batch's start */
    uint8_t causes;                    /* those of maskvote_cause that its features do not show */
    uint8_t local_label;               /* from maskvote_record_clip */
    uint8_t batch_label;               /* from the cluster; it overrides `local_label` */
    uint8_t slot;
    /* When it was recorded. They only guide the thinning; a clip that 0.4.0 has stored has any values here. */
    uint8_t score_bin, is_uncertain;
} maskvote_clip_entry;

typedef struct {
    maskvote_storage *storage;
    uint32_t clip_count, last_serial;
    maskvote_clip_entry entries[MASKVOTE_CLIP_CAPACITY]; /* oldest first */
    /* By slot: for how many clips of its batch a clip counts. An evicted clip's weight goes to a similar one. */
    uint8_t weights[MASKVOTE_CLIP_CAPACITY];
} maskvote_clip_store;

typedef struct {
    maskvote_clip_entry entries[MASKVOTE_CLIPS_PER_PAGE];
    uint8_t codes[MASKVOTE_CLIPS_PER_PAGE][MASKVOTE_CLIP_CODE_SIZE_BYTES];
} maskvote_clip_page;

/* Each `page` is only a workspace. */
void maskvote_load_clips(maskvote_clip_store *store, maskvote_storage *storage, maskvote_clip_page *page);

/* The store assigns the serial and the slot of `entry`. If it is full, it evicts another clip. */
void maskvote_add_clip(maskvote_clip_store *store, maskvote_clip_entry entry, const float *features,
                       maskvote_clip_page *page);

/* Write the features of store->entries[index]. Return false if its page has become damaged; the store then drops that
 * page's clips, which changes the indexes. */
bool maskvote_load_features(maskvote_clip_store *store, uint32_t index, maskvote_clip_page *page, float *features);

/* Store each entry's `batch_label`, atomically. */
bool maskvote_save_clip_labels(maskvote_clip_store *store);

static inline maskvote_label maskvote_get_clip_label(const maskvote_clip_store *store, uint32_t index)
{
    const maskvote_clip_entry *entry = &store->entries[index];
    return (maskvote_label)(entry->batch_label ? entry->batch_label : entry->local_label);
}

/* Whether the clip is one of the latest MASKVOTE_REVIEW_RETAINED_CLIPS_PER_LABEL with its label. */
bool maskvote_is_clip_retained(const maskvote_clip_store *store, uint32_t index);

#endif
