/* Drives the layers below the wake logic, for layers.py. */
#include "startup.h"

#define MAX_ATTEMPT_COUNT 30

int probe_get_sensor_size(void)
{
    return sizeof(maskvote_sensor);
}

int probe_get_reply_limit(void)
{
    return MASKVOTE_MAX_REPLY_BYTES;
}

int probe_get_used_bytes(maskvote_sensor *sensor, uint32_t slot)
{
    return (int)maskvote_get_used_bytes(&sensor->budget, slot);
}

int probe_get_stamp_offset_s(const maskvote_sensor *sensor)
{
    return (int)sensor->journal.offset_s;
}

maskvote_status probe_start_layers(maskvote_sensor *sensor, const maskvote_board *board, const uint8_t *image,
                                   size_t size_bytes)
{
    const maskvote_status status = maskvote_load_sensor(sensor, board, MASKVOTE_SPAN(image, size_bytes));
    for (uint32_t slot = 0; slot < sensor->config.gateway_count && status == MASKVOTE_OK; slot++)
        maskvote_init_session(&sensor->sessions[slot], board, &sensor->config, &sensor->config.gateways[slot], 0);
    return status;
}

void probe_get_numbers(const maskvote_sensor *sensor, uint32_t *output)
{
    const maskvote_models *models = &sensor->models;
    const uint32_t numbers[] = {models->key_set.generation, models->version.number, models->base_number,
                                models->release_number,     models->teacher_number, models->sounds_number};
    memcpy(output, numbers, sizeof numbers);
}

/* Set the numbers of a fetch request that a gateway does not compare with its own version. */
void probe_set_request_numbers(maskvote_sensor *sensor, const uint32_t numbers[5])
{
    sensor->votes.acknowledged_round = numbers[0];
    sensor->votes.unlogged_rounds[0] = numbers[1];
    sensor->votes.unlogged_count = numbers[1] > 0;
    sensor->journal.header.labels.cursor = numbers[2];
    sensor->models.teacher_number = numbers[3];
    sensor->models.sounds_number = numbers[4];
}

int probe_load_levels(maskvote_sensor *sensor, maskvote_model_kind kind, uint8_t *levels)
{
    return maskvote_load_model(&sensor->models, kind, &sensor->workspace.radio.update.base.record.model, levels);
}

static int apply_sections(maskvote_sensor *sensor, const maskvote_span *sections)
{
    maskvote_update_workspace *workspace = &sensor->workspace.radio.update;
    const maskvote_update_result result = maskvote_apply_model_sections(&sensor->models, sections, workspace);
    return result ? result : maskvote_apply_review_sections(&sensor->models, sections, workspace);
}

int probe_apply_sections(maskvote_sensor *sensor, maskvote_span data)
{
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
    return maskvote_parse_sections(data, sections) ? apply_sections(sensor, sections) : MASKVOTE_UPDATE_MALFORMED;
}

static bool run_client(maskvote_sensor *sensor, int slot)
{
    const maskvote_board *board = sensor->board;
    const maskvote_gateway *gateway = &sensor->config.gateways[slot];
    maskvote_client *client = &sensor->workspace.radio.client;
    for (int attempt_count = 0; attempt_count < MAX_ATTEMPT_COUNT; attempt_count++) {
        maskvote_progress progress = MASKVOTE_PROGRESS_IGNORED;
        size_t size_bytes = maskvote_build_datagram(client);
        board->send_datagram(board->context, gateway, client->datagram, size_bytes);
        while (progress == MASKVOTE_PROGRESS_IGNORED &&
               (size_bytes =
                    board->receive_datagram(board->context, gateway, client->datagram, sizeof client->datagram, 500)))
            progress = maskvote_handle_datagram(client, size_bytes);
        if (progress == MASKVOTE_PROGRESS_CONTINUE)
            attempt_count = 0;
        else if (progress != MASKVOTE_PROGRESS_IGNORED)
            return progress == MASKVOTE_PROGRESS_DONE;
    }
    return false;
}

/* Return a maskvote_update_result, or the negated code of a refusal, or -1. */
int probe_run_fetch(maskvote_sensor *sensor, int slot, int resumes_download)
{
    maskvote_client *client = &sensor->workspace.radio.client;
    const maskvote_fetch_request request = {
        .held_version = sensor->models.base_number,
        .key_generation = sensor->models.key_set.generation,
        .held_release = sensor->models.release_number,
    };
    if (!resumes_download)
        sensor->workspace.radio.download.size_bytes = 0;
    maskvote_start_fetch(client, &sensor->sessions[slot], &request, &sensor->workspace.radio.download, NULL, NULL);
    return run_client(sensor, slot) ? apply_sections(sensor, client->reply.sections)
                                    : -MASKVOTE_MAX(client->error_code, 1);
}

/* Return a maskvote_vote_status. */
int probe_send_vote(maskvote_sensor *sensor, int slot, maskvote_span upload)
{
    maskvote_start_vote(&sensor->workspace.radio.client, &sensor->sessions[slot], upload);
    return run_client(sensor, slot) ? sensor->workspace.radio.client.vote_status : MASKVOTE_VOTE_UNAVAILABLE;
}

static float recorded_vote[MASKVOTE_VOTE_BIT_COUNT];

/* The linker wraps this function, since the sensor holds only one pass's part of the expected vote. */
__typeof__(maskvote_encode_vote_bits) __real_maskvote_encode_vote_bits;
void __wrap_maskvote_encode_vote_bits(const float *values, uint32_t first_bit, uint32_t end_bit, uint32_t round_number,
                                      uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES])
{
    memcpy(recorded_vote + first_bit, values, (end_bit - first_bit) * sizeof *values);
    __real_maskvote_encode_vote_bits(values, first_bit, end_bit, round_number, sensor_index, payload);
}

int probe_compute_vote(maskvote_sensor *sensor, uint8_t *upload, float *expected_vote)
{
    memset(recorded_vote, 0, sizeof recorded_vote);
    const size_t size_bytes = maskvote_compute_vote(&sensor->models, &sensor->clips, &sensor->workspace.voting, upload);
    memcpy(expected_vote, recorded_vote, sizeof recorded_vote);
    return (int)size_bytes;
}

void probe_add_clip(maskvote_sensor *sensor, const float *features, uint8_t label, uint32_t batch_number)
{
    const maskvote_clip_entry entry = {.batch_number = batch_number, .local_label = label};
    maskvote_add_clip(&sensor->clips, entry, features, &sensor->workspace.scoring.stage.page);
}

/* Write each clip's serial, batch number and label. */
int probe_list_clips(const maskvote_sensor *sensor, uint32_t *output)
{
    for (uint32_t index = 0; index < sensor->clips.clip_count; index++) {
        *output++ = sensor->clips.entries[index].serial;
        *output++ = sensor->clips.entries[index].batch_number;
        *output++ = maskvote_get_clip_label(&sensor->clips, index);
    }
    return (int)sensor->clips.clip_count;
}

void probe_label_batch(maskvote_sensor *sensor, uint32_t batch_number, uint8_t label)
{
    for (uint32_t index = 0; index < sensor->clips.clip_count; index++) {
        if (sensor->clips.entries[index].batch_number == batch_number)
            sensor->clips.entries[index].batch_label = label;
    }
    maskvote_save_clip_labels(&sensor->clips);
}

/* Score the audio, store it, and score it again. Return the first score's bin, or a negated maskvote_status. */
int probe_score_audio(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_result results[2])
{
    maskvote_scoring_workspace *workspace = &sensor->workspace.scoring;
    const maskvote_status status = maskvote_score_audio(&sensor->models, sample_rate_hz, workspace, &results[0]);
    if (status != MASKVOTE_OK)
        return -(int)status;
    maskvote_store_scored_clip(&sensor->clips, (maskvote_clip_entry){0}, workspace);
    maskvote_score_stored_clip(&sensor->models, &sensor->clips, sensor->clips.clip_count - 1, workspace, &results[1]);
    return maskvote_get_score_bin(&sensor->models, results[0].score);
}

int probe_save_record(maskvote_sensor *sensor, const char *name, maskvote_span content)
{
    return maskvote_save_record(&sensor->storage, name, content.data, content.size_bytes);
}

int probe_load_record(maskvote_sensor *sensor, const char *name, void *data, int capacity_bytes)
{
    return (int)maskvote_load_record(&sensor->storage, name, data, (size_t)capacity_bytes);
}
