#include "signal_listener.h"

#include <math.h>

#include "broadcast.h"

#define HOUR_MS 3600000

void maskvote_start_signal_listener(maskvote_signal_listener *listener, maskvote_budget *budget)
{
    const maskvote_storage *storage = budget->ledger.storage;
    const float capacity_bytes = (float)budget->capacity_bytes;
    listener->models = budget->timing->models;
    if (!storage->board->detect_carrier || storage->board->can_power_off ||
        !maskvote_can_listen(listener->models, 0))
        return;
    /* A start has no savings, so no number of restarts lets the samples exceed MAX_SAMPLE_SHARE of an hour's budget. */
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++)
        listener->sources[slot].savings_start_ms = maskvote_read_counter_ms(storage);
    listener->sample_cost_ms = HOUR_MS * MASKVOTE_SIGNAL_SAMPLE_BYTES / MASKVOTE_SIGNAL_SAMPLE_SHARE / capacity_bytes;
    budget->capacity_bytes -= (uint32_t)ceilf(MASKVOTE_SIGNAL_MAX_SAMPLE_SHARE * capacity_bytes);
    budget->capacity_bytes = MASKVOTE_MAX(budget->capacity_bytes, 1);
}

/* A sensor that was in the open round fetches at once, so that a restart costs no vote. */
bool maskvote_scan_before_fetch(maskvote_signal_listener *listener, maskvote_budget *budget,
                                maskvote_wake_timing *timing)
{
    const int64_t now_ms = maskvote_get_time_ms(timing);
    const bool is_voting = listener->models->version.is_training && now_ms < timing->record.deadline_ms;
    listener->has_scanned = listener->sample_cost_ms > 0 && !is_voting && maskvote_start_scan(&listener->scan, budget);
    if (listener->has_scanned)
        timing->next_wake_ms = now_ms + MASKVOTE_SIGNAL_MAX_SCAN_MS;
    return listener->has_scanned;
}

void maskvote_attach_signal_request(maskvote_signal_listener *listener, uint32_t slot, maskvote_fetch_request *request,
                                    size_t max_size_bytes)
{
    const maskvote_signal_source *source = &listener->sources[slot];
    /* A zero byte in place of the ID says that the sensor has restarted, and found no signal. */
    const maskvote_span section = source->is_known ? MASKVOTE_SPAN(source->settings_id, sizeof source->settings_id)
                                                   : MASKVOTE_SPAN("", listener->has_scanned);
    const maskvote_span reply_limit = request->sections[MASKVOTE_REQUEST_REPLY_LIMIT];
    if (!(listener->sample_cost_ms > 0))
        return;
    /* An early fetch has room for only one of the two. The client sends the limit again if a reply exceeds it. */
    request->sections[MASKVOTE_REQUEST_REPLY_LIMIT].data = NULL;
    listener->is_asking = maskvote_attach_section(request, MASKVOTE_REQUEST_SIGNAL, section, max_size_bytes);
    maskvote_attach_section(request, MASKVOTE_REQUEST_REPLY_LIMIT, reply_limit, max_size_bytes);
}

void maskvote_apply_signal_sections(maskvote_signal_listener *listener, uint32_t slot,
                                    const maskvote_fetch_reply *reply, int64_t header_ms)
{
    const maskvote_span *sections = reply->sections, settings_section = sections[MASKVOTE_SECTION_SIGNAL_SETTINGS];
    const bool has_model = sections[MASKVOTE_SECTION_VERSION].data || sections[MASKVOTE_SECTION_RELEASE].data ||
                           sections[MASKVOTE_SECTION_TEACHER].data;
    if (!listener->is_asking || (has_model && !sections[MASKVOTE_SECTION_SIGNAL_CLOCK].data))
        return;
    maskvote_signal_source *source = &listener->sources[slot];
    maskvote_reader reader = MASKVOTE_READER(sections[MASKVOTE_SECTION_SIGNAL_CLOCK]);
    int64_t ticks = 0;
    for (int index = 0; index < MASKVOTE_SIGNAL_CLOCK_SIZE_BYTES; index++)
        ticks = ticks << 8 | maskvote_read_integer(&reader, 1);
    const int64_t clock_ms = maskvote_convert_ticks(ticks - (int32_t)(reply->sleep_s * MASKVOTE_TICKS_PER_SECOND));
    maskvote_signal_settings settings;
    if (reader.has_failed) { /* Without a clock, that gateway sends no signal. */
        source->is_known = false;
    } else if (settings_section.data) {
        source->is_known =
            maskvote_parse_signal_settings(settings_section, &settings) &&
            maskvote_compute_hash(MASKVOTE_TEXT(""), settings_section, source->settings_id, sizeof source->settings_id);
        source->used_ms = 0;
        if (source->is_known)
            maskvote_init_track(&source->track, &settings, header_ms, clock_ms);
    } else if (source->is_known) {
        maskvote_record_signal_clock(&source->track, header_ms, clock_ms);
    }
    listener->has_scanned &= !source->is_known;
    if (slot == 0)
        maskvote_save_scan_settings(listener->models, source->is_known ? &source->track.settings : NULL,
                                    source->settings_id);
}

maskvote_check_plan maskvote_plan_next_check(const maskvote_signal_listener *listener)
{
    static const uint8_t group_sizes[] = {MASKVOTE_SIGNAL_PRIMARY_SAMPLE_COUNT, MASKVOTE_SIGNAL_STANDBY_SAMPLE_COUNT};
    maskvote_check_plan plan = {.samples.first_ms = INT64_MAX};
    if (listener->scan.is_active)
        return (maskvote_check_plan){.samples.first_ms = listener->scan.next_ms};
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++) {
        if (!listener->sources[slot].is_known)
            continue;
        const maskvote_sample_plan samples =
            maskvote_plan_samples(&listener->sources[slot].track, listener->sources[1 - slot].is_known
                                                                      ? group_sizes[slot]
                                                                      : MASKVOTE_SIGNAL_SINGLE_SAMPLE_COUNT);
        if (samples.first_ms < plan.samples.first_ms)
            plan = (maskvote_check_plan){slot, samples};
    }
    return plan;
}

bool maskvote_begin_check(maskvote_signal_listener *listener, const maskvote_check_plan *plan, int64_t now_ms)
{
    maskvote_signal_source *source = &listener->sources[plan->slot];
    const int64_t paid_ms = MASKVOTE_MAX(source->savings_start_ms, now_ms - HOUR_MS) +
                            maskvote_convert_to_ms((float)plan->samples.sample_count * listener->sample_cost_ms / 1000);
    if (now_ms > plan->samples.first_ms + MASKVOTE_SIGNAL_MAX_LATENESS_MS || paid_ms > now_ms) {
        maskvote_skip_occasion(&source->track, now_ms);
        return false;
    }
    source->savings_start_ms = paid_ms;
    return true;
}
