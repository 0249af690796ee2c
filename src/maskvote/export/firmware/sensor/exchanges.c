#include "exchanges.h"

#include "fetching.h"
#include "pending_votes.h"
#include "windows.h"

/* The first four equal maskvote_participation. */
typedef enum {
    WAKE_VOTE_NEEDED,
    WAKE_VOTE_RECEIVED,
    WAKE_VOTE_SAVED,
    WAKE_NOT_INVITED,
    WAKE_VERSION_ANNOUNCED,
    WAKE_VOTE_REFUSED,
    WAKE_UNREACHABLE, /* WAKE_VOTE_REFUSED plus a maskvote_link_result */
    WAKE_OVER_BUDGET
} wake_result;

void maskvote_schedule_alarm_report(maskvote_sensor *sensor)
{
    if (maskvote_is_any_report_urgent(&sensor->reporter) && !maskvote_is_in_outage(&sensor->timing) &&
        !sensor->awaits_first_wake)
        maskvote_schedule_report(&sensor->timing);
}

void maskvote_save_clocks(maskvote_sensor *sensor)
{
    const uint32_t sleep_ms = sensor->board->can_power_off ? (uint32_t)maskvote_get_power_off_ms(sensor) : 0;
    maskvote_save_ledger(&sensor->budget.ledger);
    maskvote_save_clock(&sensor->timing, sleep_ms);
    maskvote_save_planned_sleep(&sensor->journal, (sleep_ms + 499 + sleep_ms / 1000 % 2) / 1000); /* half to even */
    maskvote_save_windows(sensor);
}

/* The pacing that one gateway causes delays the other's cross-check by at most a longest sleep. */
static void pace_wake(maskvote_sensor *sensor)
{
    maskvote_wake_timing *timing = &sensor->timing;
    int64_t paced_ms = maskvote_compute_paced_wake_ms(&sensor->budget);
    const uint32_t cheapest = maskvote_get_used_bytes(&sensor->budget, 1) < maskvote_get_used_bytes(&sensor->budget, 0);
    const int64_t check_ms =
        maskvote_get_check_time_ms(sensor, cheapest) + maskvote_convert_to_ms(maskvote_get_max_sleep_s(timing));
    if (sensor->config.gateway_count > 1 && check_ms > sensor->fetch_ms)
        paced_ms = MASKVOTE_MIN(paced_ms, MASKVOTE_MAX(check_ms, timing->next_wake_ms));
    if (timing->is_paced)
        timing->next_wake_ms = paced_ms;
}

static wake_result run_vote(maskvote_sensor *sensor, uint32_t slot, bool is_second_copy)
{
    const maskvote_link_result result = maskvote_send_vote(sensor, slot, is_second_copy);
    if (sensor->votes.status)
        return (wake_result)sensor->votes.status;
    /* The invitation may last another round. */
    maskvote_advance_wake(&sensor->timing, maskvote_convert_to_ms(sensor->timing.record.round_period_s));
    return (wake_result)(WAKE_VOTE_REFUSED + result);
}

/* Send the reports, learn what is new and the last vote's outcome, and resend an unsaved vote. */
static wake_result run_fetch(maskvote_sensor *sensor, uint32_t *slot)
{
    const maskvote_models *models = &sensor->models;
    maskvote_fetch_reply reply;
    const maskvote_link_result result = maskvote_fetch_updates(sensor, slot, &reply);
    if (result != MASKVOTE_LINK_DONE)
        return (wake_result)(WAKE_VOTE_REFUSED + result);
    maskvote_schedule_alarm_report(sensor);
    maskvote_record_outcomes(sensor, &reply);
    if (reply.sections[MASKVOTE_SECTION_ROUND_BROADCAST].data) /* The held version is an earlier one. */
        return WAKE_VERSION_ANNOUNCED;
    if (reply.participation == MASKVOTE_PARTICIPATION_NOT_INVITED || !models->version.is_training)
        return WAKE_NOT_INVITED;
    const bool has_vote = maskvote_load_vote(sensor);
    /* A gateway that was told an older version may have answered for that version's round. */
    if (reply.participation == MASKVOTE_PARTICIPATION_VOTE_NEEDED || models->base_number < models->version.number)
        return has_vote ? run_vote(sensor, *slot, false) : WAKE_VOTE_NEEDED;
    if (!has_vote) /* The gateway has a vote that this flash has lost. */
        return (wake_result)reply.participation;
    maskvote_record_vote_status(sensor, sensor->upload.round_number, (maskvote_vote_status)reply.participation);
    return sensor->votes.status == MASKVOTE_VOTE_SAVED ? WAKE_VOTE_SAVED : run_vote(sensor, *slot, true);
}

static void finish_exchanges(maskvote_sensor *sensor, wake_result result)
{
    pace_wake(sensor);
    maskvote_save_clocks(sensor);
    if (result == WAKE_UNREACHABLE || (result == WAKE_VOTE_RECEIVED && sensor->config.gateway_count > 1))
        maskvote_schedule_vote_retry(&sensor->timing);
    sensor->is_over_budget = result == WAKE_OVER_BUDGET;
}

void maskvote_run_exchanges(maskvote_sensor *sensor)
{
    uint32_t slot;
    wake_result result = run_fetch(sensor, &slot);
    if (result == WAKE_VOTE_NEEDED) {
        pace_wake(sensor);
        maskvote_save_clocks(sensor);
        /* Without a vote it abstains, since the round would otherwise wait for this invitation. */
        result = maskvote_create_vote(sensor) ? run_vote(sensor, slot, false) : run_fetch(sensor, &slot);
    }
    finish_exchanges(sensor, result);
}

/* Decode the round's broadcast, and store a vote on its version. Without that version, fetch again in the vote slot. */
static void prepare_round_vote(maskvote_sensor *sensor)
{
    maskvote_round_plan *round = &sensor->round;
    maskvote_broadcast_workspace *workspace = &sensor->workspace.broadcast;
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
    uint32_t slot = round->gateway_slot;
    const bool is_received = maskvote_decode_round(&sensor->listener, workspace, sections) &&
                             maskvote_apply_models(sensor, slot, sections, &workspace->stage.update);
    maskvote_record_event(sensor->board, is_received ? "round_received" : "round_missed",
                          sensor->config.gateways[slot].index, 0);
    round->stage = MASKVOTE_ROUND_ABSENT;
    if (is_received) /* A round that is still acknowledged was pending in the announcing reply. */
        maskvote_record_outcome(sensor, MASKVOTE_OUTCOME_PENDING);
    if (!is_received || !sensor->models.version.is_training)
        maskvote_advance_wake(&sensor->timing, round->slot_ms - maskvote_read_counter_ms(&sensor->storage));
    else if (maskvote_load_vote(sensor) || maskvote_create_vote(sensor))
        round->stage = MASKVOTE_ROUND_COMPUTED;
    else
        finish_exchanges(sensor, run_fetch(sensor, &slot)); /* It abstains. */
    maskvote_save_clocks(sensor);
}

void maskvote_run_round_stage(maskvote_sensor *sensor)
{
    maskvote_round_plan *round = &sensor->round;
    if (round->stage == MASKVOTE_ROUND_ANNOUNCED) {
        maskvote_listen_to_round(round, &sensor->listener, &sensor->budget, &sensor->workspace.broadcast);
        round->stage = MASKVOTE_ROUND_LISTENED;
    } else if (round->stage == MASKVOTE_ROUND_LISTENED) {
        prepare_round_vote(sensor);
    } else if (maskvote_get_time_ms(&sensor->timing) < sensor->timing.record.deadline_ms) {
        round->stage = MASKVOTE_ROUND_ABSENT;
        finish_exchanges(sensor, run_vote(sensor, round->gateway_slot, false));
    } else { /* The fetch asks whether the round is still open, and then sends the stored vote. */
        maskvote_run_exchanges(sensor);
    }
}

int64_t maskvote_get_round_delay_ms(const maskvote_sensor *sensor)
{
    const maskvote_round_plan *round = &sensor->round;
    const bool is_announced = round->stage == MASKVOTE_ROUND_ANNOUNCED;
    if (round->stage == MASKVOTE_ROUND_ABSENT ||
        (is_announced && round->start_ms + sensor->timing.offset_ms >= sensor->timing.next_wake_ms))
        return INT64_MAX;
    const int64_t due_ms = round->stage == MASKVOTE_ROUND_COMPUTED ? round->slot_ms : round->start_ms;
    return due_ms - maskvote_read_counter_ms(&sensor->storage);
}
