#include "recorder.h"

#define OPEN_BATCH_RECORD "open_batch"
#define MODEL_RELEASES_RECORD "model"
#define OPEN_BATCH_MINUTES 240u /* so that a night's clips share one batch */
#define MAX_BATCH_CLIP_COUNT 200u
#define RESCORED_NIGHT_COUNT 16u
#define MAX_EARLY_BATCH_COUNT 4u
#define EARLY_BATCH_WINDOW_MINUTES 720u

typedef struct {
    uint8_t score_count, uncertain_count;
    uint8_t bins[MAX_BATCH_CLIP_COUNT]; /* ascending */
} batch_scores;

/* It is obsolete once the journal has a batch of its `number`, so closing it takes one atomic write. */
typedef struct {
    uint32_t journal_id, number;
    maskvote_batch batch;
    batch_scores scores;
} open_batch;

/* Each release from `first_number` to `last_number` that has scored a batch has `model_hash`. */
typedef struct {
    uint32_t first_number, last_number;
    uint8_t model_hash[8];
} model_releases;

/* Return the lowest release whose scores the held one would repeat. */
static uint32_t update_model_releases(maskvote_sensor *sensor)
{
    model_releases stored, current = {0};
    if (maskvote_load_record(&sensor->storage, MODEL_RELEASES_RECORD, &stored, sizeof stored) &&
        stored.last_number == sensor->models.release_number)
        return stored.first_number;
    const bool is_same_model = maskvote_hash_release(&sensor->models, &sensor->workspace.scoring, current.model_hash,
                                                     sizeof current.model_hash) &&
                               !memcmp(current.model_hash, stored.model_hash, sizeof current.model_hash);
    current.last_number = sensor->models.release_number;
    current.first_number = MASKVOTE_MIN(is_same_model ? stored.first_number : UINT32_MAX, current.last_number);
    maskvote_save_record(&sensor->storage, MODEL_RELEASES_RECORD, &current, sizeof current);
    return current.first_number;
}

static void add_score(batch_scores *scores, const maskvote_models *models, const maskvote_result *result)
{
    const uint8_t bin = maskvote_get_score_bin(models, result->score);
    uint32_t index = scores->score_count++;
    for (; index && scores->bins[index - 1] > bin; index--)
        scores->bins[index] = scores->bins[index - 1];
    scores->bins[index] = bin;
    if (result->causes)
        scores->uncertain_count++;
}

/* A leak is heard all night, hence the median. `scores` may be a sample of the batch's clips. */
static void summarize_scores(maskvote_batch *batch, const batch_scores *scores, uint32_t release)
{
    uint32_t positive_count = 0;
    for (uint32_t index = 0; index < scores->score_count; index++)
        positive_count += scores->bins[index] > MASKVOTE_THRESHOLD_BIN;
    batch->score_bin = scores->bins[(scores->score_count - 1) / 2];
    batch->positive_count = (uint8_t)(positive_count * batch->clip_count / scores->score_count);
    batch->is_uncertain = 2 * scores->uncertain_count > scores->score_count;
    batch->release = release;
}

static bool is_clip_in_batch(const maskvote_sensor *sensor, uint32_t index, uint32_t number)
{
    const maskvote_clip_entry *entry = &sensor->clips.entries[index];
    return entry->journal_id == sensor->journal.header.journal_id && entry->batch_number == number;
}

/* A batch of a release from `first_same_release` on keeps its scores, which may be those of more clips than are stored.
 * Return false, and leave any other batch as it is, if none of its clips is stored. */
static bool rescore_batch(maskvote_sensor *sensor, uint32_t number, maskvote_batch *batch, batch_scores *scores,
                          uint32_t first_same_release)
{
    maskvote_clip_store *clips = &sensor->clips;
    if (first_same_release <= batch->release && batch->release < sensor->models.release_number) {
        batch->release = sensor->models.release_number;
        return true;
    }
    memset(scores, 0, sizeof *scores);
    for (uint32_t index = 0; index < clips->clip_count; index++) {
        maskvote_result result;
        if (!is_clip_in_batch(sensor, index, number) ||
            !maskvote_score_stored_clip(&sensor->models, clips, index, &sensor->workspace.scoring, &result))
            continue;
        for (uint32_t weight = clips->weights[clips->entries[index].slot];
             weight && scores->score_count < batch->clip_count; weight--)
            add_score(scores, &sensor->models, &result);
    }
    if (scores->score_count)
        summarize_scores(batch, scores, sensor->models.release_number);
    return scores->score_count;
}

static bool has_cluster_label(const maskvote_sensor *sensor, uint32_t number)
{
    bool has_label = false;
    for (uint32_t index = 0; index < sensor->clips.clip_count; index++)
        has_label |= is_clip_in_batch(sensor, index, number) && sensor->clips.entries[index].batch_label;
    return has_label;
}

/* A new release scores the batches of the alarm rule's nights again, and those that `evaluate` uses. */
static void rescore_journal(maskvote_sensor *sensor, batch_scores *scores, uint32_t first_same_release)
{
    maskvote_journal *journal = &sensor->journal;
    const uint32_t end = journal->batches.next_number, now_minutes = maskvote_get_stamp(journal).minutes;
    uint32_t first_changed_number = end;
    bool is_needed = false;
    for (uint32_t number = journal->batches.first_number; number < end; number++) {
        maskvote_batch *batch = maskvote_get_batch(journal, number);
        is_needed = is_needed || now_minutes - batch->added_minutes < RESCORED_NIGHT_COUNT * MASKVOTE_DAY_MINUTES ||
                    end - number <= RESCORED_NIGHT_COUNT || has_cluster_label(sensor, number);
        if (is_needed && batch->release < sensor->models.release_number &&
            rescore_batch(sensor, number, batch, scores, first_same_release))
            first_changed_number = MASKVOTE_MIN(first_changed_number, number);
    }
    if (first_changed_number < end) { /* In this order, a power cut cannot leave new scores unsent. */
        maskvote_resend_batches(&sensor->reporter, first_changed_number);
        maskvote_save_batches(journal);
    }
}

static void start_batch(const maskvote_journal *journal, open_batch *open)
{
    memset(open, 0, sizeof *open);
    open->journal_id = journal->header.journal_id;
    open->number = journal->batches.next_number;
}

static void save_open_batch(maskvote_sensor *sensor, const open_batch *open)
{
    maskvote_save_record(&sensor->storage, OPEN_BATCH_RECORD, open,
                         offsetof(open_batch, scores.bins) + open->scores.score_count);
}

/* Bring the journal and the open batch up to the held release. The latter may be empty. */
static void load_open_batch(maskvote_sensor *sensor, open_batch *open)
{
    const maskvote_journal *journal = &sensor->journal;
    const uint32_t first_same_release = update_model_releases(sensor);
    rescore_journal(sensor, &open->scores, first_same_release);
    maskvote_load_record(&sensor->storage, OPEN_BATCH_RECORD, open, sizeof *open);
    if (open->journal_id != journal->header.journal_id || open->number != journal->batches.next_number)
        start_batch(journal, open);
    else if (open->batch.release != sensor->models.release_number &&
             rescore_batch(sensor, open->number, &open->batch, &open->scores, first_same_release))
        save_open_batch(sensor, open);
}

/* Days may pass between two boots. */
static bool can_batch_grow(const maskvote_batch *batch, maskvote_stamp now)
{
    return now.boot == batch->start.boot && now.minutes - batch->start.minutes < OPEN_BATCH_MINUTES &&
           batch->clip_count < MAX_BATCH_CLIP_COUNT;
}

/* A batch that could start an alarm closes at once, unless many have closed recently. */
static bool is_batch_due(maskvote_sensor *sensor, const open_batch *open)
{
    const maskvote_reporter *reporter = &sensor->reporter;
    const maskvote_stamp now = maskvote_get_stamp(&sensor->journal);
    const maskvote_batch *earlier = maskvote_get_batch(&sensor->journal, open->number - MAX_EARLY_BATCH_COUNT);
    const bool is_urgent = maskvote_count_suspect_batches(reporter) + maskvote_is_batch_suspect(&open->batch) >=
                           MASKVOTE_URGENT_BATCH_COUNT;
    const bool is_limited = earlier && now.minutes - earlier->added_minutes < EARLY_BATCH_WINDOW_MINUTES;
    return maskvote_is_commissioning(reporter) || !can_batch_grow(&open->batch, now) || (is_urgent && !is_limited);
}

void maskvote_update_batches(maskvote_sensor *sensor)
{
    open_batch open;
    load_open_batch(sensor, &open);
    if (open.batch.clip_count && (sensor->board->can_power_off || is_batch_due(sensor, &open)))
        maskvote_add_batch(&sensor->journal, open.batch);
}

maskvote_status maskvote_add_recording(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_label label,
                                       maskvote_result *result)
{
    maskvote_journal *journal = &sensor->journal;
    open_batch open;
    load_open_batch(sensor, &open);
    const maskvote_status status =
        maskvote_score_audio(&sensor->models, sample_rate_hz, &sensor->workspace.scoring, result);
    if (status != MASKVOTE_OK)
        return status;

    const maskvote_stamp now = maskvote_get_stamp(journal);
    if (open.batch.clip_count && !can_batch_grow(&open.batch, now)) {
        maskvote_add_batch(journal, open.batch);
        start_batch(journal, &open);
    }
    if (!open.batch.clip_count++)
        open.batch.start = now;
    open.batch.duration_minutes = (uint8_t)(now.minutes - open.batch.start.minutes);
    add_score(&open.scores, &sensor->models, result);
    summarize_scores(&open.batch, &open.scores, sensor->models.release_number);
    const maskvote_clip_entry entry = {
        .journal_id = open.journal_id,
        .batch_number = open.number,
        .offset_minutes = open.batch.duration_minutes,
        .local_label = label == MASKVOTE_LEAK || label == MASKVOTE_NO_LEAK ? (uint8_t)label : MASKVOTE_UNLABELLED,
        .score_bin = maskvote_get_score_bin(&sensor->models, result->score),
        .is_uncertain = result->causes != 0,
    };
    /* In this order, a power cut cannot leave a clip that would get the labels of a later batch. */
    maskvote_save_counter(journal);
    save_open_batch(sensor, &open);
    maskvote_store_scored_clip(&sensor->clips, entry, &sensor->workspace.scoring);
    if (is_batch_due(sensor, &open))
        maskvote_add_batch(journal, open.batch);
    return sensor->storage.failure;
}
