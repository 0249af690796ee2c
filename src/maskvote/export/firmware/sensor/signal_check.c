/* Anyone can send a signal, so it only says when to listen. All that the sensor acts on is under the header's
 * signature, and the release also has the cloud's certificate. */
#include "signal_check.h"

#define ROUNDING_MS 2 /* of the counter and the airtimes, in the time of a frame */
#define RELEASE_ID_COUNT 0x8000u /* The other news IDs are hashes. */

typedef struct {
    maskvote_sensor *sensor;
    maskvote_signal_source *source;
    const maskvote_signal_settings *settings;
    maskvote_reception reception;
    maskvote_reservation reservation;
    bool has_carrier;       /* `reservation` is valid. */
    bool is_receiver_on;    /* since reception.start_ms, and that time is not yet metered */
    int64_t header_start_ms; /* The true one is up to a tick later. */
    maskvote_signal_header header;
} signal_check;

static int64_t read_counter_ms(const signal_check *check)
{
    return maskvote_read_counter_ms(&check->sensor->storage);
}

/* The receiver has stayed on while the sensor has processed the last frame. */
static void meter_processing(signal_check *check, int64_t now_ms)
{
    if (check->is_receiver_on)
        check->reception.listening_ms += (uint32_t)((uint64_t)now_ms - check->reception.start_ms);
    check->reception.start_ms = (uint64_t)now_ms;
}

/* Turn the receiver off, and return no earlier than `time_ms`. */
static void suspend_until(signal_check *check, int64_t time_ms)
{
    const maskvote_board *board = check->sensor->board;
    const int64_t now_ms = read_counter_ms(check);
    meter_processing(check, now_ms);
    if (check->is_receiver_on || time_ms > now_ms)
        board->suspend_receiver(board->context, (uint32_t)MASKVOTE_MAX(time_ms - now_ms, 0));
    check->is_receiver_on = false;
}

/* If `start_ms` has passed, the receiver stays on, so that it keeps a frame that has already begun. */
static void start_listening(signal_check *check, int64_t start_ms, int64_t end_ms)
{
    if (start_ms > read_counter_ms(check))
        suspend_until(check, start_ms);
    const int64_t now_ms = read_counter_ms(check);
    meter_processing(check, now_ms);
    maskvote_start_listening(&check->reception, (uint32_t)MASKVOTE_MAX(end_ms - now_ms, 0));
    check->is_receiver_on |= check->reception.start_ms < check->reception.end_ms;
}

/* Listen to what the gateway sends from `start_ticks` to `end_ticks` after the header's start. */
static void start_listening_after_header(signal_check *check, uint32_t start_ticks, uint32_t end_ticks)
{
    const int64_t margin_ms = check->sensor->config.broadcast_jitter_ms + ROUNDING_MS;
    start_listening(check, check->header_start_ms + maskvote_convert_ticks(start_ticks) - margin_ms,
                    check->header_start_ms + maskvote_convert_ticks(end_ticks + 1) + margin_ms + ROUNDING_MS);
}

/* One allowance serves all occasions up to the next regular check. Each step of a scan has its own. */
static void reserve_allowance(signal_check *check)
{
    maskvote_signal_source *source = check->source;
    const uint32_t allowance_ms = maskvote_compute_allowance_ms(&check->sensor->config);
    if (!source->is_known || source->used_check != source->track.check)
        source->used_ms = 0;
    source->used_check = source->is_known ? source->track.check : INT64_MIN;
    check->reservation =
        maskvote_reserve_listening(&check->sensor->budget, check->reception.gateway->slot,
                                   allowance_ms - MASKVOTE_MIN(source->used_ms, allowance_ms),
                                   MASKVOTE_MAX_LISTENING_SHARE, &check->reception.limit_ms);
    check->has_carrier = true;
}

static bool receive_signal(signal_check *check, maskvote_signal_frame *signal)
{
    const maskvote_config *config = &check->sensor->config;
    const uint32_t spacing_ms = maskvote_compute_spacing_ms(config, MASKVOTE_SIGNAL_MAX_SIGNAL_BYTES);
    const int64_t now_ms = read_counter_ms(check);
    maskvote_span frame;
    start_listening(check, now_ms,
                    now_ms + MASKVOTE_SIGNAL_AWAITED_SIGNAL_COUNT * spacing_ms + config->broadcast_jitter_ms);
    while (maskvote_receive_frame(&check->reception, &frame)) {
        if (maskvote_parse_signal_frame(frame, signal) && signal->gateway_index == check->reception.gateway->index &&
            signal->delay_ticks <= check->settings->signal_ticks + 1) {
            check->header_start_ms = (int64_t)check->reception.start_ms + maskvote_convert_ticks(signal->delay_ticks) -
                                     maskvote_compute_spacing_ms(config, frame.size_bytes);
            return true;
        }
    }
    return false;
}

static bool sample_until_signal(signal_check *check, const maskvote_sample_plan *samples, maskvote_signal_frame *signal)
{
    const maskvote_board *board = check->sensor->board;
    for (uint32_t index = 0; index < samples->sample_count; index++) {
        suspend_until(check, maskvote_get_sample_ms(samples, index));
        if (!board->detect_carrier(board->context, check->reception.gateway))
            continue;
        if (!check->has_carrier)
            reserve_allowance(check);
        if (receive_signal(check, signal))
            return true;
    }
    return false;
}

/* A sensor without a clock cannot recognize a replay. */
static bool receive_header(signal_check *check, uint32_t header_ticks)
{
    const maskvote_signal_source *source = check->source;
    const uint32_t gateway_index = check->reception.gateway->index;
    maskvote_header_buffer *buffer = &check->sensor->workspace.broadcast.stage.header;
    maskvote_header_part part;
    maskvote_span frame;
    buffer->part_count = 0;
    start_listening_after_header(check, 0, header_ticks);
    while (maskvote_receive_frame(&check->reception, &frame)) {
        if (maskvote_parse_header_part(frame, &part) && part.gateway_index == gateway_index &&
            maskvote_add_header_part(buffer, &part) &&
            maskvote_verify_header(buffer, &check->sensor->config, gateway_index, check->settings, &check->header) &&
            (!source->is_known || check->header.occasion == source->track.occasion))
            return true;
    }
    return false;
}

/* Return whether the sensor's page has arrived. */
static bool receive_page(signal_check *check)
{
    maskvote_sensor *sensor = check->sensor;
    const maskvote_run *run = &check->header.pages;
    const uint32_t count = run->frame_count, index = sensor->config.sensor_index % count;
    maskvote_span frame;
    uint32_t delay_s;
    start_listening_after_header(check, run->start_ticks + run->duration_ticks * index / count,
                                 run->start_ticks + (run->duration_ticks * (index + 1) + count - 1) / count);
    while (maskvote_receive_frame(&check->reception, &frame)) {
        if (!maskvote_is_frame_listed(&check->header, run, index, 1, frame) ||
            !maskvote_parse_page(frame, sensor->config.sensor_index / count, &delay_s))
            continue;
        if (delay_s != MASKVOTE_NOT_PAGED) {
            maskvote_record_event(sensor->board, "page_received", check->reception.gateway->index, delay_s);
            maskvote_schedule_paged_wake(&sensor->timing,
                                         maskvote_get_occasion_ms(&check->source->track) + 1000 * delay_s);
        }
        return true;
    }
    return false;
}

/* Return false if fragments of a newer release are missing. Those that have arrived stay for the next occasion. */
static bool receive_release(signal_check *check)
{
    maskvote_sensor *sensor = check->sensor;
    maskvote_broadcast_workspace *workspace = &sensor->workspace.broadcast;
    const maskvote_run *run = &check->header.fragments;
    maskvote_fragment fragment;
    maskvote_span frame;
    if (!maskvote_can_use_object(&sensor->listener, &check->header.release))
        return true;
    maskvote_select_object(&sensor->listener, workspace, &check->header.release,
                           MASKVOTE_SIGNAL_ORIGIN + check->reception.gateway->slot);
    start_listening_after_header(check, run->start_ticks, run->start_ticks + run->duration_ticks);
    while (workspace->fragments.missing_count && maskvote_receive_frame(&check->reception, &frame)) {
        if (maskvote_is_frame_listed(&check->header, run, 0, run->frame_count, frame) &&
            maskvote_parse_fragment(frame, &fragment))
            maskvote_add_fragment(&workspace->fragments, fragment.index, fragment.data);
    }
    if (workspace->fragments.missing_count)
        return false;
    suspend_until(check, 0);
    /* An invalid release under a valid header is the gateway's lie, and would only come again. */
    if (maskvote_apply_object(&sensor->listener, workspace)) {
        maskvote_discard_windows(&sensor->listener);
        maskvote_discard_downloads(&sensor->storage);
    }
    return true;
}

/* Receive all that the header offers this sensor, and end the check. */
static void receive_news(signal_check *check)
{
    const maskvote_signal_header *header = &check->header;
    const maskvote_gateway *gateway = check->reception.gateway;
    const bool needs_page = header->pages.frame_count && (header->pages_standby || !gateway->slot);
    const bool has_page = !needs_page || receive_page(check);
    if (receive_release(check) && has_page) {
        maskvote_record_event(check->sensor->board, "news_received", gateway->index, header->news_id);
        maskvote_record_news(&check->source->track, header->news_id, header->due_occasions);
    } else {
        maskvote_record_missed_news(&check->source->track);
    }
}

static void run_regular_check(signal_check *check, const maskvote_sample_plan *samples)
{
    maskvote_signal_track *track = &check->source->track;
    maskvote_signal_frame signal;
    check->settings = &track->settings;
    const bool has_signal = sample_until_signal(check, samples, &signal);
    if (!check->has_carrier || (has_signal && signal.news_id == track->news_id))
        maskvote_record_silence(track);
    else if (has_signal && signal.news_id == check->sensor->models.release_number % RELEASE_ID_COUNT)
        maskvote_record_news(track, signal.news_id, MASKVOTE_NOT_DUE); /* The held release is the only news. */
    else if (has_signal && receive_header(check, signal.header_ticks))
        receive_news(check);
    else
        maskvote_record_missed_news(track);
}

/* A header that spreads the fetches gives the clock, and then counts like that of a regular check. */
static void run_scan_step(signal_check *check, maskvote_signal_scan *scan)
{
    maskvote_signal_source *source = check->source;
    maskvote_wake_timing *timing = &check->sensor->timing;
    const maskvote_sample_plan samples = maskvote_start_scan_step(scan, read_counter_ms(check));
    maskvote_signal_frame signal;
    check->settings = &scan->record.settings;
    if (!sample_until_signal(check, &samples, &signal) || !receive_header(check, signal.header_ticks) ||
        !check->header.access_s) {
        maskvote_record_silent_step(scan, timing);
        return;
    }
    /* The track starts just before the header's occasion, which is thus its first. */
    const int64_t half_ms = maskvote_convert_ticks(check->settings->signal_ticks) / 2;
    const int64_t occasion_ms = INT64_C(1000) * check->settings->interval_s * check->header.occasion;
    maskvote_init_track(&source->track, check->settings, check->header_start_ms - 2 * half_ms, occasion_ms - half_ms);
    memcpy(source->settings_id, scan->record.settings_id, sizeof source->settings_id);
    source->track.occasion = check->header.occasion;
    source->is_known = true;
    scan->is_active = false;
    /* The signal has ended by then. */
    maskvote_spread_wake(timing, MASKVOTE_SIGNAL_MAX_SCAN_MS / 1000, (float)check->header.access_s);
    maskvote_record_event(check->sensor->board, "scan_ended", check->reception.gateway->index, check->header.access_s);
    receive_news(check);
}

bool maskvote_run_check(maskvote_sensor *sensor, const maskvote_check_plan *plan)
{
    signal_check check = {
        .sensor = sensor,
        .source = &sensor->signal.sources[plan->slot],
        .reception = {.board = sensor->board, .config = &sensor->config,
                      .gateway = &sensor->config.gateways[plan->slot],
                      .datagram = sensor->workspace.broadcast.datagram},
    };
    if (sensor->signal.scan.is_active)
        run_scan_step(&check, &sensor->signal.scan);
    else if (maskvote_begin_check(&sensor->signal, plan, read_counter_ms(&check)))
        run_regular_check(&check, &plan->samples);
    suspend_until(&check, 0);
    if (check.has_carrier) {
        check.source->used_ms += check.reception.listening_ms;
        maskvote_settle_listening(&sensor->budget, plan->slot, check.reservation, check.reception.listening_ms);
    }
    return check.has_carrier;
}
