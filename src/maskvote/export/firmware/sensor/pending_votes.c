#include "pending_votes.h"

#define VOTE_RECORD "vote"
#define ACKNOWLEDGED_RECORD "acknowledged"

void maskvote_load_acknowledged_round(maskvote_sensor *sensor)
{
    maskvote_load_record(&sensor->storage, ACKNOWLEDGED_RECORD, &sensor->acknowledged_round,
                         sizeof sensor->acknowledged_round);
}

static void save_acknowledged_round(maskvote_sensor *sensor, uint32_t round_number)
{
    sensor->acknowledged_round = round_number;
    maskvote_save_record(&sensor->storage, ACKNOWLEDGED_RECORD, &round_number, sizeof round_number);
}

/* A second copy goes only to the other gateway. */
static maskvote_vote_status send_vote(maskvote_sensor *sensor, uint32_t first_slot, maskvote_span upload,
                                      bool is_second_copy)
{
    maskvote_client *client = &sensor->workspace.radio.client;
    for (uint32_t index = is_second_copy; index < sensor->config.gateway_count; index++) {
        const maskvote_operation operation = {
            is_second_copy ? MASKVOTE_OPTIONAL_ATTEMPT_COUNT : MASKVOTE_MAX_ATTEMPT_COUNT, 0,
            index ? MASKVOTE_DIVERTED_VOTE_SHARE : MASKVOTE_CONTINUATION_SHARE, false};
        maskvote_start_vote(client, &sensor->sessions[first_slot ^ index], upload);
        const maskvote_link_result result = maskvote_run_operation(sensor, operation);
        if (result != MASKVOTE_LINK_UNREACHABLE)
            return result == MASKVOTE_LINK_DONE ? client->vote_status : MASKVOTE_VOTE_UNAVAILABLE;
    }
    return MASKVOTE_VOTE_UNAVAILABLE;
}

void maskvote_handle_round(maskvote_sensor *sensor, uint32_t slot, const maskvote_fetch_reply *reply)
{
    const uint32_t round_number = sensor->models.version.number + 1;
    if (sensor->acknowledged_round && reply->outcome != MASKVOTE_OUTCOME_PENDING) {
        maskvote_record_event(sensor->board, "vote_outcome", sensor->acknowledged_round, reply->outcome);
        save_acknowledged_round(sensor, 0);
    }
    /* A gateway that was told an older version may have answered for that version's round. */
    const bool is_needed =
        reply->participation == MASKVOTE_PARTICIPATION_VOTE_NEEDED || sensor->models.base_number + 1 < round_number;
    if (reply->participation == MASKVOTE_PARTICIPATION_NOT_INVITED || !sensor->models.version.is_training)
        return;
    if (!is_needed)
        save_acknowledged_round(sensor, round_number);
    if (!is_needed && reply->participation == MASKVOTE_PARTICIPATION_SAVED)
        return;

    uint8_t data[MASKVOTE_MAX_UPLOAD_BYTES];
    maskvote_span upload = {data, maskvote_load_record(&sensor->storage, VOTE_RECORD, data, sizeof data)};
    if (maskvote_read_varint(&MASKVOTE_READER(upload)) != round_number) {
        upload.size_bytes =
            is_needed ? maskvote_compute_vote(&sensor->models, &sensor->clips, &sensor->workspace.voting, data) : 0;
        if (!upload.size_bytes || !maskvote_save_record(&sensor->storage, VOTE_RECORD, data, upload.size_bytes))
            return;
    }
    const maskvote_vote_status status = send_vote(sensor, slot, upload, !is_needed);
    maskvote_record_event(sensor->board, "vote_status", round_number, status);
    if (status <= MASKVOTE_VOTE_SAVED)
        save_acknowledged_round(sensor, round_number);
    else if (is_needed) /* The invitation may last another round. */
        maskvote_advance_wake(&sensor->timing, maskvote_convert_to_ms(sensor->timing.record.round_period_s));
    if (status == MASKVOTE_VOTE_UNAVAILABLE || (status == MASKVOTE_VOTE_RECEIVED && sensor->config.gateway_count > 1))
        maskvote_schedule_vote_retry(&sensor->timing);
}
