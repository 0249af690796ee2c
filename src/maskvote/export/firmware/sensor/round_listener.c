#include "round_listener.h"

#define MARGIN_MS (3 * MASKVOTE_TICK_MS) /* for the rounding of the announcement, and the drift since */
#define LISTENING_SHARE 0.625f           /* of the budget, as for the download that it replaces */

void maskvote_plan_round(maskvote_round_plan *plan, const maskvote_wake_timing *timing, uint32_t gateway_slot,
                         const maskvote_fetch_reply *reply, int64_t header_ms)
{
    const maskvote_config *config = timing->models->config;
    maskvote_round_announcement announcement;
    plan->stage = MASKVOTE_ROUND_ABSENT;
    if (!maskvote_can_listen(timing->models, gateway_slot) ||
        !maskvote_parse_round_announcement(reply->sections[MASKVOTE_SECTION_ROUND_BROADCAST], &announcement))
        return;
    const int32_t delay_ms = maskvote_convert_to_ms(reply->sleep_s) - (int32_t)announcement.lead_ms;
    if (delay_ms + (int32_t)announcement.slot_ms > maskvote_convert_to_ms(timing->record.round_period_s) ||
        announcement.layout.fragment_size_bytes + MASKVOTE_FRAGMENT_OVERHEAD_BYTES > config->max_datagram_bytes)
        return;
    const int64_t start_ms = header_ms + delay_ms, margin_ms = config->broadcast_jitter_ms + MARGIN_MS;
    plan->stage = MASKVOTE_ROUND_ANNOUNCED;
    plan->start_ms = start_ms - margin_ms;
    plan->end_ms = start_ms + announcement.duration_ms + margin_ms;
    plan->slot_ms = start_ms + announcement.slot_ms;
    plan->gateway_slot = gateway_slot;
    plan->layout = (maskvote_layout){0};
    if (announcement.checks.size_bytes <= sizeof plan->checks &&
        maskvote_get_fragment_buffer_size(&announcement.layout) <= MASKVOTE_FRAGMENT_BUFFER_BYTES) {
        plan->layout = announcement.layout;
        memcpy(plan->checks, announcement.checks.data, announcement.checks.size_bytes);
    }
}

void maskvote_listen_to_round(const maskvote_round_plan *plan, maskvote_listener *listener, maskvote_budget *budget,
                              maskvote_broadcast_workspace *workspace)
{
    const maskvote_storage *storage = listener->models->storage;
    const maskvote_config *config = listener->models->config;
    maskvote_reception reception = {.board = storage->board, .config = config,
                                    .gateway = &config->gateways[plan->gateway_slot], .datagram = workspace->datagram};
    const int64_t duration_ms = plan->end_ms - maskvote_read_counter_ms(storage);
    listener->has_fragments = false;
    if (!plan->layout.size_bytes || duration_ms < maskvote_compute_airtime_ms(config, plan->layout.size_bytes))
        return;
    const uint32_t startup_ms = maskvote_compute_airtime_ms(config, MASKVOTE_RECEIVER_STARTUP_BYTES);
    const maskvote_reservation reservation = maskvote_reserve_listening(
        budget, plan->gateway_slot, (uint32_t)duration_ms + startup_ms, LISTENING_SHARE, &reception.limit_ms);
    maskvote_select_object(listener, workspace, &(maskvote_broadcast_object){.layout = plan->layout},
                           MASKVOTE_ROUND_ORIGIN);
    maskvote_receive_fragments(workspace, &reception, plan->checks, (uint32_t)duration_ms);
    maskvote_settle_listening(budget, plan->gateway_slot, reservation, reception.listening_ms);
}

bool maskvote_decode_round(maskvote_listener *listener, maskvote_broadcast_workspace *workspace,
                           maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT])
{
    const bool is_complete = listener->has_fragments && !workspace->fragments.missing_count;
    listener->has_fragments = false;
    if (!is_complete || !maskvote_parse_sections(maskvote_decode_object(&workspace->fragments), sections))
        return false;
    sections[MASKVOTE_SECTION_RELEASE].data = sections[MASKVOTE_SECTION_SHARED_CLIPS].data = NULL;
    return sections[MASKVOTE_SECTION_VERSION].data;
}
