#include "broadcast.h"

#define FALLBACK_RECORD "fallback"
#define NOMINAL_BEACON_BYTES 24u
#define AWAITED_BEACON_COUNT 6u
#define ALLOWED_OBJECT_COUNT 3u
#define ALLOWED_OBJECT_BYTES (MASKVOTE_WEIGHT_COUNT / 8u + 512u)
#define MAX_SILENT_WINDOW_COUNT 4u
#define FIRST_TIMEOUT_FACTOR 3u /* to outlast a fade, unless the previous window was silent */
#define CHECKED_ALLOWANCE_FACTOR 3u
#define FINAL_WINDOW_COUNT 2u
#define MAX_LATENESS_MS 1000u

static uint64_t read_counter(const maskvote_board *board)
{
    return board->read_counter_ms(board->context);
}

static uint32_t compute_beacon_timeout_ms(const maskvote_config *config)
{
    return AWAITED_BEACON_COUNT * maskvote_compute_spacing_ms(config, NOMINAL_BEACON_BYTES);
}

uint32_t maskvote_compute_allowance_ms(const maskvote_config *config)
{
    const uint32_t count =
        (ALLOWED_OBJECT_BYTES - 1) / (config->max_datagram_bytes - MASKVOTE_FRAGMENT_OVERHEAD_BYTES) + 1;
    const uint32_t frame_ms =
        maskvote_compute_spacing_ms(config, ALLOWED_OBJECT_BYTES / count + MASKVOTE_FRAGMENT_OVERHEAD_BYTES);
    const uint32_t silent_ms = compute_beacon_timeout_ms(config) + 3 * config->broadcast_jitter_ms;
    return ALLOWED_OBJECT_COUNT * count * frame_ms + MAX_SILENT_WINDOW_COUNT * silent_ms;
}

static bool can_receive(const maskvote_config *config, const maskvote_layout *layout)
{
    return layout->fragment_size_bytes + MASKVOTE_FRAGMENT_OVERHEAD_BYTES <= config->max_datagram_bytes &&
           maskvote_get_fragment_buffer_size(layout) <= MASKVOTE_FRAGMENT_BUFFER_BYTES;
}

/* A forged beacon may have used up the allowance, so it is renewed, once. */
static void ignore_beacons(maskvote_listener *listener)
{
    if (listener->checked_duration_ms && !listener->ignores_beacons) {
        listener->ignores_beacons = true;
        listener->allowance_ms = CHECKED_ALLOWANCE_FACTOR * maskvote_compute_allowance_ms(listener->models->config);
    }
}

static void set_fallback(maskvote_listener *listener, uint32_t slot)
{
    if (slot != listener->fallback_slot) {
        listener->fallback_slot = (uint8_t)slot;
        maskvote_save_record(listener->models->storage, FALLBACK_RECORD, &listener->fallback_slot, 1);
    }
}

void maskvote_load_listener(maskvote_listener *listener, maskvote_models *models)
{
    *listener = (maskvote_listener){.models = models};
    if (!maskvote_load_record(models->storage, FALLBACK_RECORD, &listener->fallback_slot, 1) ||
        listener->fallback_slot >= models->config->gateway_count)
        listener->fallback_slot = MASKVOTE_NO_FALLBACK;
}

bool maskvote_can_listen(const maskvote_models *models, uint32_t slot)
{
    return models->storage->board->receive_broadcast && models->config->gateways[slot].broadcast_host[0];
}

bool maskvote_prefers_broadcast(maskvote_listener *listener, uint32_t slot)
{
    if (listener->fallback_slot != slot)
        return listener->fallback_slot == MASKVOTE_NO_FALLBACK && maskvote_can_listen(listener->models, slot);
    listener->window_count = 0;
    set_fallback(listener, MASKVOTE_NO_FALLBACK);
    return false;
}

void maskvote_plan_windows(maskvote_listener *listener, uint32_t slot, const maskvote_fetch_reply *reply,
                           uint64_t header_ms, bool was_asked)
{
    const maskvote_config *config = listener->models->config;
    maskvote_announcement announcement;
    if (listener->fallback_slot != MASKVOTE_NO_FALLBACK && !reply->sections[MASKVOTE_SECTION_RELEASE].data)
        return;
    if (!maskvote_can_listen(listener->models, slot) ||
        !maskvote_parse_announcement(reply->sections[MASKVOTE_SECTION_BROADCAST], &announcement))
        announcement = (maskvote_announcement){0};
    set_fallback(listener, announcement.replaces_download && was_asked ? slot : MASKVOTE_NO_FALLBACK);

    const uint64_t wake_ms = header_ms + (uint32_t)(reply->sleep_s * 128.0f) * 125 / 16;
    *listener = (maskvote_listener){
        .models = listener->models,
        .window_ms = wake_ms - MASKVOTE_MIN(wake_ms, announcement.lead_ms),
        .interval_ms = 1000 * announcement.interval_s,
        .allowance_ms = maskvote_compute_allowance_ms(config),
        .checked_layout = announcement.layout,
        .slot = (uint8_t)slot,
        .window_count = (uint8_t)announcement.window_count,
        .fallback_slot = listener->fallback_slot,
    };
    if (was_asked && announcement.checks.data && announcement.checks.size_bytes <= sizeof listener->checks &&
        can_receive(config, &announcement.layout)) {
        memcpy(listener->checks, announcement.checks.data, announcement.checks.size_bytes);
        listener->checked_duration_ms = announcement.listening_ms;
    }
}

uint64_t maskvote_get_window_ms(const maskvote_listener *listener)
{
    if (listener->awaits_fragments)
        return listener->fragments_ms;
    return listener->window_count ? listener->window_ms : UINT64_MAX;
}

/* Return the beacon's size, or 0 if none has arrived. */
static size_t receive_beacon(maskvote_reception *reception, uint32_t timeout_factor, maskvote_beacon *beacon)
{
    const maskvote_config *config = reception->config;
    maskvote_span frame;
    maskvote_start_listening(reception,
                             timeout_factor * compute_beacon_timeout_ms(config) + config->broadcast_jitter_ms);
    while (maskvote_receive_frame(reception, &frame)) {
        if (maskvote_parse_beacon(frame, beacon) && beacon->gateway_index == reception->gateway->index)
            return frame.size_bytes;
    }
    return 0;
}

bool maskvote_can_use_object(const maskvote_listener *listener, const maskvote_broadcast_object *content)
{
    return content->kind == MASKVOTE_SECTION_RELEASE && content->number > listener->models->release_number &&
           can_receive(listener->models->config, &content->layout);
}

void maskvote_select_object(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                            const maskvote_broadcast_object *content, uint32_t origin)
{
    if (!listener->has_fragments || origin != workspace->origin ||
        memcmp(content, &workspace->content, sizeof *content))
        maskvote_init_fragment_set(&workspace->fragments, &content->layout, workspace->buffer);
    workspace->content = *content;
    workspace->origin = origin;
    listener->has_fragments = true;
}

static void select_window_object(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                                 maskvote_broadcast_object content)
{
    if (listener->checked_duration_ms && !memcmp(&content.layout, &listener->checked_layout, sizeof content.layout))
        content.object_id = content.kind = content.number = 0;
    maskvote_select_object(listener, workspace, &content, MASKVOTE_WINDOW_ORIGIN);
}

bool maskvote_receive_fragments(maskvote_broadcast_workspace *workspace, maskvote_reception *reception,
                                const uint8_t *checks, uint32_t duration_ms)
{
    const maskvote_broadcast_object *content = &workspace->content;
    bool has_checked_fragment = false;
    maskvote_fragment fragment;
    maskvote_span frame;
    maskvote_start_listening(reception, duration_ms);
    while (workspace->fragments.missing_count && maskvote_receive_frame(reception, &frame)) {
        if (!maskvote_parse_fragment(frame, &fragment))
            continue;
        const bool is_checked =
            !content->kind && fragment.data.size_bytes == content->layout.fragment_size_bytes &&
            maskvote_is_fragment_valid(&content->layout, checks, fragment.index, fragment.data);
        if (is_checked || (content->kind && fragment.object_id == content->object_id))
            maskvote_add_fragment(&workspace->fragments, fragment.index, fragment.data);
        has_checked_fragment |= is_checked;
    }
    return has_checked_fragment;
}

bool maskvote_apply_object(maskvote_listener *listener, maskvote_broadcast_workspace *workspace)
{
    maskvote_models *models = listener->models;
    const uint32_t base_number = models->base_number, release_number = models->release_number;
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
    listener->has_fragments = false;
    if (!maskvote_parse_sections(maskvote_decode_object(&workspace->fragments), sections))
        return false;
    sections[MASKVOTE_SECTION_VERSION].data = NULL;
    if (sections[MASKVOTE_SECTION_RELEASE].data)
        maskvote_apply_model_sections(models, sections, &workspace->stage.update);
    models->base_number = base_number;
    return models->release_number > release_number;
}

void maskvote_discard_windows(maskvote_listener *listener)
{
    set_fallback(listener, MASKVOTE_NO_FALLBACK);
    listener->checked_duration_ms = listener->window_count = 0;
    listener->ignores_beacons = false;
}

static void follow_postponement(maskvote_listener *listener, uint32_t postponement_s)
{
    const bool is_followed = postponement_s && listener->fallback_slot == MASKVOTE_NO_FALLBACK;
    listener->window_ms = listener->window_ms - listener->interval_ms + 1000 * postponement_s;
    listener->window_count = is_followed ? MASKVOTE_WINDOW_COUNT : 0;
}

static void start_window(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                         maskvote_reception *reception)
{
    const bool is_late = read_counter(reception->board) > listener->window_ms + MAX_LATENESS_MS;
    maskvote_beacon beacon;
    listener->window_ms += listener->interval_ms;
    listener->window_count--;
    if (is_late)
        return;
    if (listener->window_count < FINAL_WINDOW_COUNT)
        ignore_beacons(listener);
    if (listener->ignores_beacons) {
        select_window_object(listener, workspace, (maskvote_broadcast_object){.layout = listener->checked_layout});
        listener->fragments_ms = read_counter(reception->board);
        listener->silent_count++;
        workspace->duration_ms = listener->checked_duration_ms;
        workspace->postponement_s = 0;
        listener->awaits_fragments = true;
        return;
    }
    const size_t size_bytes = receive_beacon(reception, listener->silent_count ? 1 : FIRST_TIMEOUT_FACTOR, &beacon);
    listener->silent_count = size_bytes ? 0 : (uint8_t)(listener->silent_count + 1);
    if (size_bytes && maskvote_can_use_object(listener, &beacon.content)) {
        select_window_object(listener, workspace, beacon.content);
        const uint32_t lead_ms =
            maskvote_compute_spacing_ms(reception->config, size_bytes) + reception->config->broadcast_jitter_ms;
        listener->fragments_ms = reception->start_ms + beacon.delay_ms - MASKVOTE_MIN(beacon.delay_ms, lead_ms);
        workspace->duration_ms = beacon.duration_ms + 2 * (MASKVOTE_TICK_MS + reception->config->broadcast_jitter_ms);
        workspace->postponement_s = beacon.postponement_s;
        listener->awaits_fragments = true;
    } else if (size_bytes && listener->checked_duration_ms) {
        ignore_beacons(listener);
    } else if (size_bytes) {
        follow_postponement(listener, beacon.postponement_s);
    }
}

maskvote_window_result maskvote_run_window(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                                           uint32_t limit_ms)
{
    const maskvote_config *config = listener->models->config;
    const maskvote_board *board = listener->models->storage->board;
    maskvote_reception reception = {.board = board, .config = config, .gateway = &config->gateways[listener->slot],
                                    .datagram = workspace->datagram, .limit_ms = limit_ms};
    maskvote_window_result result = {0};
    const bool is_receiving = listener->awaits_fragments;
    bool has_checked_fragment = false;
    listener->awaits_fragments = false;
    if (is_receiving && listener->has_fragments && workspace->fragments.missing_count) {
        has_checked_fragment =
            maskvote_receive_fragments(workspace, &reception, listener->checks, workspace->duration_ms);
        /* The next call applies a complete object: the board turns its receiver off between the calls. */
        listener->awaits_fragments = !workspace->fragments.missing_count;
    } else if (is_receiving && listener->has_fragments) {
        has_checked_fragment = !workspace->content.kind;
        result.has_new_release = maskvote_apply_object(listener, workspace);
    } else if (!is_receiving && listener->window_count) {
        start_window(listener, workspace, &reception);
    }
    if (result.has_new_release) {
        maskvote_record_event(board, "broadcast_received", listener->models->release_number, 0);
        maskvote_discard_windows(listener);
        follow_postponement(listener, workspace->postponement_s);
    }
    result.listening_ms = reception.listening_ms;
    listener->allowance_ms -= MASKVOTE_MIN(listener->allowance_ms, reception.listening_ms);
    if (is_receiving && listener->awaits_fragments)
        return result;
    if (has_checked_fragment)
        listener->silent_count = 0;
    if ((is_receiving && !has_checked_fragment) ||
        (!listener->silent_count && listener->allowance_ms < compute_beacon_timeout_ms(config)))
        ignore_beacons(listener);
    if (listener->allowance_ms < compute_beacon_timeout_ms(config) || listener->silent_count >= MAX_SILENT_WINDOW_COUNT)
        listener->window_count = 0;
    if (maskvote_get_window_ms(listener) == UINT64_MAX && listener->fallback_slot != MASKVOTE_NO_FALLBACK) {
        uint8_t share;
        board->fill_random(board->context, &share, 1);
        result.fallback_delay_ms = listener->interval_ms / 256 * (1u + share);
    }
    return result;
}
