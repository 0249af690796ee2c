#include "pending_votes.h"

#define UPLOAD_RECORD "vote"
#define OUTCOMES_RECORD "outcomes"
/* With more pending votes, the oldest could be evicted here or at the gateway before it is declared again. */
#define MAX_ROTATED_VOTE_COUNT (MASKVOTE_MAX_UNLOGGED_VOTE_COUNT / 2)
/* The oldest has then outlasted the time in which further votes would evict it, so its entry may be damaged. */
#define MAX_PENDING_REPLY_COUNT MASKVOTE_MAX_UNLOGGED_VOTE_COUNT

void maskvote_load_vote_record(maskvote_sensor *sensor)
{
    maskvote_load_record(&sensor->storage, OUTCOMES_RECORD, &sensor->votes, sizeof sensor->votes);
}

static void save_vote_record(maskvote_sensor *sensor)
{
    maskvote_save_record(&sensor->storage, OUTCOMES_RECORD, &sensor->votes, sizeof sensor->votes);
}

bool maskvote_load_vote(maskvote_sensor *sensor)
{
    maskvote_upload *upload = &sensor->upload;
    upload->size_bytes = maskvote_load_record(&sensor->storage, UPLOAD_RECORD, upload->data, sizeof upload->data);
    upload->round_number = maskvote_read_varint(&MASKVOTE_READER(MASKVOTE_SPAN(upload->data, upload->size_bytes)));
    return upload->round_number == sensor->models.version.number + 1;
}

bool maskvote_create_vote(maskvote_sensor *sensor)
{
    maskvote_upload *upload = &sensor->upload;
    upload->round_number = sensor->models.version.number + 1;
    upload->size_bytes = maskvote_compute_vote(&sensor->models, &sensor->clips, &sensor->workspace.voting, upload->data);
    if (!upload->size_bytes)
        return false;
    sensor->votes.status = 0; /* In this order, a power cut cannot give it the previous vote's status. */
    save_vote_record(sensor);
    return maskvote_save_record(&sensor->storage, UPLOAD_RECORD, upload->data, upload->size_bytes);
}

static void delete_vote(maskvote_sensor *sensor)
{
    maskvote_save_record(&sensor->storage, UPLOAD_RECORD, NULL, 0);
    sensor->votes.status = 0;
}

void maskvote_record_vote_status(maskvote_sensor *sensor, uint32_t round_number, maskvote_vote_status status)
{
    maskvote_vote_record *record = &sensor->votes;
    if (status <= MASKVOTE_VOTE_SAVED) {
        if (status <= record->status)
            return;
        record->status = (uint8_t)status;
        record->acknowledged_round = round_number;
        save_vote_record(sensor);
    } else if ((status == MASKVOTE_VOTE_CONFLICT || status == MASKVOTE_VOTE_MALFORMED) && !record->status) {
        delete_vote(sensor); /* A later acknowledgment would be for another payload. */
    }
    maskvote_record_event(sensor->board, "vote_status", round_number, status);
}

maskvote_link_result maskvote_send_vote(maskvote_sensor *sensor, uint32_t inviting_slot, bool is_second_copy)
{
    const maskvote_upload *upload = &sensor->upload;
    maskvote_client *client = &sensor->workspace.radio.client;
    maskvote_link_result result = MASKVOTE_LINK_UNREACHABLE;
    /* Over budget, the upload continues at the same gateway in a later wake. */
    for (uint32_t index = is_second_copy; index < sensor->config.gateway_count && result == MASKVOTE_LINK_UNREACHABLE;
         index++) {
        const uint32_t slot = inviting_slot ^ index;
        const maskvote_operation operation = {
            is_second_copy ? maskvote_count_optional_attempts(sensor, slot) : MASKVOTE_MAX_ATTEMPT_COUNT, 0,
            index ? MASKVOTE_DIVERTED_VOTE_SHARE : MASKVOTE_CONTINUATION_SHARE, false};
        maskvote_start_vote(client, &sensor->sessions[slot], MASKVOTE_SPAN(upload->data, upload->size_bytes));
        result = maskvote_run_operation(sensor, operation);
    }
    if (result == MASKVOTE_LINK_DONE)
        maskvote_record_vote_status(sensor, upload->round_number, client->vote_status);
    return result;
}

static uint32_t remove_first_round(maskvote_vote_record *record)
{
    const uint32_t round_number = record->unlogged_rounds[0];
    memmove(record->unlogged_rounds, record->unlogged_rounds + 1, --record->unlogged_count * sizeof round_number);
    return round_number;
}

static void sort_rounds(maskvote_vote_record *record)
{
    uint32_t *rounds = record->unlogged_rounds;
    for (uint32_t count = 1; count < record->unlogged_count; count++) {
        const uint32_t round_number = rounds[count];
        uint32_t index = count;
        for (; index && rounds[index - 1] > round_number; index--)
            rounds[index] = rounds[index - 1];
        rounds[index] = round_number;
    }
}

static void settle_first_round(maskvote_sensor *sensor, maskvote_outcome outcome)
{
    maskvote_vote_record *record = &sensor->votes;
    const uint32_t round_number = remove_first_round(record);
    maskvote_record_event(sensor->board, "vote_outcome", round_number, outcome);
    for (uint32_t index = 0; index < record->unlogged_count; index++) {
        if (record->unlogged_rounds[index] < round_number)
            return;
    }
    record->pending_reply_count = 0;
    if (record->unlogged_count > MAX_ROTATED_VOTE_COUNT)
        sort_rounds(record);
}

void maskvote_rotate_unlogged_rounds(maskvote_sensor *sensor)
{
    maskvote_vote_record *record = &sensor->votes;
    if (record->unlogged_count > MAX_ROTATED_VOTE_COUNT && record->pending_reply_count < MAX_PENDING_REPLY_COUNT) {
        record->pending_reply_count++;
        save_vote_record(sensor);
    } else if (record->unlogged_count > 1) {
        const uint32_t round_number = remove_first_round(record);
        record->unlogged_rounds[record->unlogged_count++] = round_number;
        save_vote_record(sensor);
    }
}

void maskvote_record_outcomes(maskvote_sensor *sensor, const maskvote_fetch_reply *reply)
{
    if (sensor->votes.unlogged_count && reply->unlogged_outcome != MASKVOTE_OUTCOME_PENDING)
        settle_first_round(sensor, reply->unlogged_outcome);
    else
        maskvote_rotate_unlogged_rounds(sensor);
    maskvote_record_outcome(sensor, reply->outcome);
}

void maskvote_record_outcome(maskvote_sensor *sensor, maskvote_outcome outcome)
{
    maskvote_vote_record *record = &sensor->votes;
    const uint32_t round_number = record->acknowledged_round;
    const bool is_pending = outcome == MASKVOTE_OUTCOME_PENDING;
    if (round_number && (!is_pending || round_number <= sensor->models.version.number)) {
        if (is_pending)
            record->unlogged_rounds[record->unlogged_count++] = round_number;
        else
            maskvote_record_event(sensor->board, "vote_outcome", round_number, outcome);
        if (is_pending && record->unlogged_count > MAX_ROTATED_VOTE_COUNT)
            sort_rounds(record);
        if (record->unlogged_count > MASKVOTE_MAX_UNLOGGED_VOTE_COUNT)
            settle_first_round(sensor, MASKVOTE_OUTCOME_UNKNOWN);
        maskvote_load_vote(sensor);
        if (sensor->upload.round_number == round_number)
            delete_vote(sensor);
        record->acknowledged_round = 0;
    }
    save_vote_record(sensor);
}
