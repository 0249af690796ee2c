/* The wakes; the references are maskvote.sensor.agent, schedule and process. */
#include "fetching.h"
#include "pending_votes.h"
#include "recorder.h"
#include "signal_check.h"
#include "startup.h"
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

static void schedule_alarm_report(maskvote_sensor *sensor)
{
    if (maskvote_is_any_report_urgent(&sensor->reporter) && !maskvote_is_in_outage(&sensor->timing) &&
        !sensor->awaits_first_wake)
        maskvote_schedule_report(&sensor->timing);
}

maskvote_status maskvote_start_sensor(maskvote_sensor *sensor, const maskvote_board *board, const uint8_t *image,
                                      size_t image_size_bytes)
{
    const maskvote_status status = maskvote_load_sensor(sensor, board, MASKVOTE_SPAN(image, image_size_bytes));
    if (status != MASKVOTE_OK)
        return status;
    const bool is_first_start = !maskvote_load_timing(&sensor->timing, &sensor->models);
    maskvote_load_budget(&sensor->budget, &sensor->timing, is_first_start);
    maskvote_start_signal_listener(&sensor->signal, &sensor->budget);
    maskvote_save_timing(&sensor->timing);
    maskvote_load_unanswered(&sensor->unanswered, &sensor->timing);
    maskvote_load_contacts(sensor);
    maskvote_load_paths(sensor);
    maskvote_load_vote_record(sensor);
    sensor->awaits_first_wake = !maskvote_load_windows(sensor);
    if (sensor->awaits_first_wake)
        sensor->timing.next_wake_ms += maskvote_get_required_uptime_ms(&sensor->budget);
    schedule_alarm_report(sensor);
    return sensor->storage.failure;
}

maskvote_status maskvote_record_clip(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_label label,
                                     maskvote_result *result)
{
    maskvote_result unused_result;
    if (sensor->storage.failure)
        return sensor->storage.failure;
    sensor->listener.has_fragments = false;
    const maskvote_status status =
        maskvote_add_recording(sensor, sample_rate_hz, label, result ? result : &unused_result);
    schedule_alarm_report(sensor);
    return sensor->storage.failure ? sensor->storage.failure : status;
}

static void save_clocks(maskvote_sensor *sensor)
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
    schedule_alarm_report(sensor);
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
    save_clocks(sensor);
    if (result == WAKE_UNREACHABLE || (result == WAKE_VOTE_RECEIVED && sensor->config.gateway_count > 1))
        maskvote_schedule_vote_retry(&sensor->timing);
    sensor->is_over_budget = result == WAKE_OVER_BUDGET;
}

static void run_exchanges(maskvote_sensor *sensor)
{
    uint32_t slot;
    wake_result result = run_fetch(sensor, &slot);
    if (result == WAKE_VOTE_NEEDED) {
        pace_wake(sensor);
        save_clocks(sensor);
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
    if (!is_received || !sensor->models.version.is_training)
        maskvote_advance_wake(&sensor->timing, round->slot_ms - maskvote_read_counter_ms(&sensor->storage));
    else if (maskvote_load_vote(sensor) || maskvote_create_vote(sensor))
        round->stage = MASKVOTE_ROUND_COMPUTED;
    else
        finish_exchanges(sensor, run_fetch(sensor, &slot)); /* It abstains. */
    save_clocks(sensor);
}

static void run_round_stage(maskvote_sensor *sensor)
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
        run_exchanges(sensor);
    }
}

/* Return the time until the next stage of a broadcast round, or INT64_MAX. Windows and checks wait for it, and once the
 * sensor has listened, fetches do too. */
static int64_t get_round_delay_ms(const maskvote_sensor *sensor)
{
    const maskvote_round_plan *round = &sensor->round;
    const bool is_announced = round->stage == MASKVOTE_ROUND_ANNOUNCED;
    if (round->stage == MASKVOTE_ROUND_ABSENT ||
        (is_announced && round->start_ms + sensor->timing.offset_ms >= sensor->timing.next_wake_ms))
        return INT64_MAX;
    const int64_t due_ms = round->stage == MASKVOTE_ROUND_COMPUTED ? round->slot_ms : round->start_ms;
    return due_ms - maskvote_read_counter_ms(&sensor->storage);
}

/* Return the time until the next window or fetch. It is negative if that is overdue. */
static int64_t get_exchange_delay_ms(const maskvote_sensor *sensor)
{
    const int64_t delay_ms = maskvote_get_window_delay_ms(sensor);
    return delay_ms == INT64_MAX ? sensor->timing.next_wake_ms - maskvote_get_time_ms(&sensor->timing) : delay_ms;
}

/* Return the time until `check` if that precedes the next window and fetch, or else INT64_MAX. */
static int64_t get_check_delay_ms(const maskvote_sensor *sensor, const maskvote_check_plan *check)
{
    if (check->samples.first_ms == INT64_MAX || sensor->listener.awaits_fragments)
        return INT64_MAX;
    const int64_t delay_ms = check->samples.first_ms - maskvote_read_counter_ms(&sensor->storage);
    return delay_ms < get_exchange_delay_ms(sensor) ? delay_ms : INT64_MAX;
}

maskvote_status maskvote_run_wake(maskvote_sensor *sensor)
{
    if (sensor->storage.failure)
        return sensor->storage.failure;
    const uint32_t release_number = sensor->models.release_number;
    const maskvote_check_plan check = maskvote_plan_next_check(&sensor->signal);
    if (get_round_delay_ms(sensor) <= 0) {
        run_round_stage(sensor);
    } else if (get_check_delay_ms(sensor, &check) <= 0) {
        if (maskvote_run_check(sensor, &check))
            save_clocks(sensor);
    } else if (maskvote_get_window_delay_ms(sensor) <= 0) {
        maskvote_receive_window(sensor);
        if (!sensor->listener.awaits_fragments) /* They follow within a second. */
            save_clocks(sensor);
    } else {
        sensor->listener.has_fragments = sensor->awaits_first_wake = false;
        maskvote_update_batches(sensor);
        run_exchanges(sensor);
    }
    if (sensor->models.release_number != release_number) {
        const bool was_urgent = maskvote_is_any_report_urgent(&sensor->reporter);
        maskvote_update_batches(sensor); /* The new release scores them again. */
        if (!was_urgent)
            schedule_alarm_report(sensor);
    }
    return sensor->storage.failure;
}

uint32_t maskvote_get_sleep_ms(const maskvote_sensor *sensor)
{
    if (sensor->storage.failure)
        return 0;
    const maskvote_check_plan check = maskvote_plan_next_check(&sensor->signal);
    int64_t sleep_ms = get_round_delay_ms(sensor);
    if (sleep_ms == INT64_MAX)
        sleep_ms = get_check_delay_ms(sensor, &check);
    if (sleep_ms == INT64_MAX)
        sleep_ms = get_exchange_delay_ms(sensor);
    return (uint32_t)MASKVOTE_MAX(sleep_ms, 0);
}

uint32_t maskvote_prepare_power_off(maskvote_sensor *sensor)
{
    const bool needs_uptime = sensor->is_over_budget && !sensor->journal.has_same_counter; /* to drain the ledger */
    if (sensor->storage.failure || !sensor->board->can_power_off || needs_uptime ||
        get_round_delay_ms(sensor) != INT64_MAX ||
        maskvote_get_required_uptime_ms(&sensor->budget) || !maskvote_get_power_off_ms(sensor))
        return 0;
    save_clocks(sensor);
    return sensor->storage.failure ? 0 : sensor->timing.record.sleep_ms;
}

uint32_t maskvote_get_release_number(const maskvote_sensor *sensor)
{
    return sensor->models.release_number;
}
