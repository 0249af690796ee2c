/* The clips of a review vote, with their inferred labels; the reference is maskvote.training.review_votes. */
#ifndef MASKVOTE_REVIEW_SITE_H
#define MASKVOTE_REVIEW_SITE_H

#include "vote_workspace.h"

/* A row numbers the site's clips, oldest first. */
typedef struct {
    maskvote_models *models;
    maskvote_clip_store *store;
    maskvote_voting_workspace *workspace;
    bool is_damaged; /* A record has failed to load, so all results are invalid. */
    uint32_t row_count, quiet_count, leak_count;
    uint8_t clip_indexes[MASKVOTE_REVIEW_MAX_CLIP_COUNT]; /* in `store`, by row */
    uint8_t quiet_rows[MASKVOTE_REVIEW_MAX_CLIP_COUNT], leak_rows[MASKVOTE_REVIEW_MAX_CLIP_COUNT];
    float targets[MASKVOTE_REVIEW_MAX_CLIP_COUNT]; /* leak probabilities */
    float background[MASKVOTE_VIEW_COUNT][MASKVOTE_USED_BAND_COUNT];
} maskvote_site;

/* Fill the rest of a `site` that has only its three pointers. */
void maskvote_review_site(maskvote_site *site);

/* Write each row's score less the threshold. That model's levels stay in the workspace. */
void maskvote_compute_margins(maskvote_site *site, maskvote_model_kind kind, float *margins);

/* Write the features of `row` less the offsets. Of the scratch memory, only the record is overwritten. */
void maskvote_load_centered_clip(maskvote_site *site, uint32_t row, float *clip);

/* Write the indexes that sort `values` in ascending order, stably. `count` is at most 256. */
void maskvote_sort_indexes(const float *values, uint32_t count, uint8_t *indexes);
/* Return the value at index floor(quantile * count) of at most MASKVOTE_FINE_BAND_COUNT sorted `values`. */
float maskvote_get_quantile(const float *values, uint32_t count, float quantile);

#endif
