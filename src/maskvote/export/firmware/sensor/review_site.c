#include "review_site.h"

#include "maskvote_internal.h"

#define MAX_ROW_COUNT MASKVOTE_REVIEW_MAX_CLIP_COUNT
#define SHARE_COUNT (sizeof maskvote_leak_shares / sizeof *maskvote_leak_shares)

void maskvote_sort_indexes(const float *values, uint32_t count, uint8_t *indexes)
{
    for (uint32_t index = 0; index < count; index++) {
        uint32_t position = index;
        for (; position && values[indexes[position - 1]] > values[index]; position--)
            indexes[position] = indexes[position - 1];
        indexes[position] = (uint8_t)index;
    }
}

float maskvote_get_quantile(const float *values, uint32_t count, float quantile)
{
    uint8_t indexes[MASKVOTE_FINE_BAND_COUNT];
    maskvote_sort_indexes(values, count, indexes);
    return values[indexes[(uint32_t)(quantile * (float)count)]];
}

static void load_clip(maskvote_site *site, uint32_t row, float *features)
{
    maskvote_clip_page *page = &maskvote_get_scratch(site->workspace)->record.page;
    site->is_damaged |= !maskvote_load_features(site->store, site->clip_indexes[row], page, features);
}

void maskvote_load_centered_clip(maskvote_site *site, uint32_t row, float *clip)
{
    load_clip(site, row, clip);
    for (float *view = clip; view < clip + MASKVOTE_FEATURE_COUNT; view += MASKVOTE_VIEW_SIZE)
        maskvote_center_view(view, view);
}

/* The steady view, which is the last, gives `steady_share` of each score, and the highest view the rest. */
static void compute_blended_margins(maskvote_site *site, maskvote_model_kind kind, float steady_share, float *margins)
{
    maskvote_voting_workspace *workspace = site->workspace;
    maskvote_vote_scratch *scratch = maskvote_get_scratch(workspace);
    site->is_damaged |= !maskvote_load_model(site->models, kind, &scratch->record.models.model, workspace->levels);
    const float threshold = scratch->record.models.model.header.threshold;
    for (uint32_t row = 0; row < site->row_count; row++) {
        float highest = -INFINITY, score = 0.0f;
        load_clip(site, row, workspace->features);
        for (int start = 0; start < MASKVOTE_FEATURE_COUNT; start += MASKVOTE_VIEW_SIZE) {
            score = maskvote_run_forward(workspace->levels, workspace->features + start,
                                         scratch->values.activations, NULL);
            highest = get_maximum(highest, score);
        }
        margins[row] = highest + steady_share * (score - highest) - threshold;
    }
}

void maskvote_compute_margins(maskvote_site *site, maskvote_model_kind kind, float *margins)
{
    compute_blended_margins(site, kind, 0.0f, margins);
}

/* The steady view and the offset keep the false alarms of version 0 from confirming themselves. */
static void compute_self_training_margins(maskvote_site *site, float *margins)
{
    compute_blended_margins(site, MASKVOTE_MODEL_HELD_VERSION, MASKVOTE_REVIEW_STEADY_VIEW_SHARE, margins);
    const float remaining_share = 1 - (float)site->models->version.step / MASKVOTE_REVIEW_OFFSET_STEP_COUNT;
    for (uint32_t row = 0; row < site->row_count; row++)
        margins[row] -= MASKVOTE_REVIEW_START_MARGIN_OFFSET * get_maximum(remaining_share, 0.0f);
}

static maskvote_label get_label(const maskvote_site *site, uint32_t row)
{
    return maskvote_get_clip_label(site->store, site->clip_indexes[row]);
}

/* Each label's latest clips come first, and then the latest others. */
static void select_rows(maskvote_site *site)
{
    const uint32_t clip_count = site->store->clip_count;
    uint32_t excess_count = clip_count - MASKVOTE_MIN(clip_count, MAX_ROW_COUNT);
    for (uint32_t index = 0; index < clip_count; index++) {
        if (excess_count && !maskvote_is_clip_retained(site->store, index))
            excess_count--;
        else
            site->clip_indexes[site->row_count++] = (uint8_t)index;
    }
}

/* The teacher keeps the labels from drifting, and the held version adds what the rounds have corrected. */
static void combine_margins(maskvote_site *site, float *margins)
{
    float others[MAX_ROW_COUNT];
    const bool has_own_teacher = site->models->round.teacher_number > 0;
    maskvote_compute_margins(site, has_own_teacher ? MASKVOTE_MODEL_TEACHER : MASKVOTE_MODEL_GENESIS, margins);
    maskvote_compute_margins(site, MASKVOTE_MODEL_GENESIS, others);
    int hidden_count = 0; /* A poisoned teacher alone cannot hide the leaks that version 0 finds. */
    for (uint32_t row = 0; row < site->row_count; row++) {
        if (get_label(site, row) == MASKVOTE_UNLABELLED)
            hidden_count += (others[row] > MASKVOTE_REVIEW_MIN_INITIAL_MARGIN) - (margins[row] > 0.0f);
    }
    for (uint32_t row = 0; row < site->row_count && hidden_count > 0; row++)
        margins[row] = (others[row] + margins[row]) / 2;
    maskvote_compute_margins(site, MASKVOTE_MODEL_HELD_VERSION, others);
    for (uint32_t row = 0; row < site->row_count; row++)
        margins[row] += MASKVOTE_REVIEW_CURRENT_VERSION_SHARE * (others[row] - margins[row]);
}

/* The weight of a hypothesis is up to 21^32, beyond a float. All weights are therefore multiplied by this. */
#define WEIGHT_SCALE 0x1p-64f

static void compute_leak_posterior(const float *margins, uint32_t count, float *targets)
{
    float ratios[MAX_ROW_COUNT], total_weight = 0.0f;
    for (uint32_t row = 0; row < count; row++) {
        const float probability = compute_probability(margins[row] / MASKVOTE_REVIEW_TEMPERATURE);
        ratios[row] =
            (MASKVOTE_REVIEW_LIKELIHOOD_FLOOR + probability) / (MASKVOTE_REVIEW_LIKELIHOOD_FLOOR + 1 - probability);
        targets[row] = 0.0f;
    }
    for (size_t index = 0; index < SHARE_COUNT; index++) { /* A share of the clips are independent leaks. */
        const float share = maskvote_leak_shares[index];
        float weight = WEIGHT_SCALE * maskvote_leak_share_prior[index];
        for (uint32_t row = 0; row < count; row++)
            weight *= 1 - share + share * ratios[row];
        total_weight += weight;
        for (uint32_t row = 0; row < count; row++)
            targets[row] += weight * share * ratios[row] / (1 - share + share * ratios[row]);
    }
    const uint32_t start_count = count + 1 - MASKVOTE_MIN(count + 1, MASKVOTE_REVIEW_MIN_RUN_LENGTH);
    for (uint32_t start = 0; start < start_count; start++) { /* One run of consecutive clips are leaks. */
        float weight = WEIGHT_SCALE * MASKVOTE_REVIEW_RUN_PRIOR / (float)(start_count * (start_count + 1) / 2);
        for (uint32_t end = start + 1; end <= count; end++) {
            weight *= ratios[end - 1];
            if (end - start < MASKVOTE_REVIEW_MIN_RUN_LENGTH)
                continue;
            total_weight += weight;
            for (uint32_t row = start; row < end; row++)
                targets[row] += weight;
        }
    }
    for (uint32_t row = 0; row < count; row++)
        targets[row] = clamp_value(targets[row] / total_weight, 0.0f, 1.0f);
}

static void estimate_background(maskvote_site *site, int view)
{
    maskvote_vote_scratch *scratch = maskvote_get_scratch(site->workspace);
    float *clip = site->workspace->features;
    for (uint32_t row = 0; row < site->row_count; row++) {
        maskvote_load_centered_clip(site, row, clip);
        for (int band = 0; band < MASKVOTE_USED_BAND_COUNT; band++)
            scratch->values.band_levels[band][row] = clip[view * MASKVOTE_VIEW_SIZE + band];
    }
    for (int band = 0; band < MASKVOTE_USED_BAND_COUNT; band++)
        site->background[view][band] = maskvote_get_quantile(scratch->values.band_levels[band], site->row_count,
                                                             MASKVOTE_REVIEW_BACKGROUND_QUANTILE);
}

void maskvote_review_site(maskvote_site *site)
{
    float margins[MAX_ROW_COUNT];
    select_rows(site);
    (MASKVOTE_IS_SELF_TRAINED ? compute_self_training_margins : combine_margins)(site, margins);
    for (uint32_t row = 0; row < site->row_count; row++) {
        const maskvote_label label = get_label(site, row);
        if (label != MASKVOTE_UNLABELLED)
            margins[row] = label == MASKVOTE_LEAK ? MASKVOTE_REVIEW_LABEL_MARGIN : -MASKVOTE_REVIEW_LABEL_MARGIN;
    }
    compute_leak_posterior(margins, site->row_count, site->targets);
    for (uint32_t row = 0; row < site->row_count; row++) {
        if (get_label(site, row) != MASKVOTE_UNLABELLED)
            site->targets[row] = get_label(site, row) == MASKVOTE_LEAK;
        site->quiet_count += site->targets[row] < 0.5f;
        if (site->targets[row] > 0.5f && margins[row] > MASKVOTE_REVIEW_MIN_LEAK_MARGIN)
            site->leak_rows[site->leak_count++] = (uint8_t)row;
    }
    site->quiet_count = MASKVOTE_MIN(MASKVOTE_MAX(site->quiet_count, MASKVOTE_REVIEW_MIN_QUIET_COUNT), site->row_count);
    maskvote_sort_indexes(margins, site->row_count, site->quiet_rows);
    for (int view = 0; view < MASKVOTE_VIEW_COUNT; view++)
        estimate_background(site, view);
}
