#include "reception.h"

#define DATAGRAM_OVERHEAD_BYTES 48u

uint32_t maskvote_compute_airtime_ms(const maskvote_config *config, size_t size_bytes)
{
    return (uint32_t)MASKVOTE_MIN(8000.0f * (float)size_bytes / config->bits_per_second + 1.0f, 1e6f);
}

uint32_t maskvote_compute_spacing_ms(const maskvote_config *config, size_t size_bytes)
{
    const uint32_t airtime_ms = maskvote_compute_airtime_ms(config, size_bytes + DATAGRAM_OVERHEAD_BYTES);
    return MASKVOTE_MAX(airtime_ms, MASKVOTE_TICK_MS);
}

void maskvote_start_listening(maskvote_reception *reception, uint32_t duration_ms)
{
    const uint32_t charged_ms =
        reception->listening_ms + maskvote_compute_airtime_ms(reception->config, MASKVOTE_RECEIVER_STARTUP_BYTES);
    reception->start_ms = reception->end_ms = reception->board->read_counter_ms(reception->board->context);
    if (duration_ms && charged_ms < reception->limit_ms) {
        reception->listening_ms = charged_ms;
        reception->end_ms += MASKVOTE_MIN(duration_ms, reception->limit_ms - charged_ms);
    }
}

bool maskvote_receive_frame(maskvote_reception *reception, maskvote_span *frame)
{
    const maskvote_board *board = reception->board;
    uint8_t *datagram = reception->datagram;
    if (reception->start_ms >= reception->end_ms)
        return false;
    const size_t capacity_bytes = MASKVOTE_MIN(reception->config->max_datagram_bytes, MASKVOTE_MAX_DATAGRAM_BYTES);
    const uint32_t timeout_ms = (uint32_t)(reception->end_ms - reception->start_ms);
    *frame = MASKVOTE_SPAN(
        datagram, board->receive_broadcast(board->context, reception->gateway, datagram, capacity_bytes, timeout_ms));
    const uint64_t now_ms = board->read_counter_ms(board->context);
    reception->listening_ms += (uint32_t)(now_ms - reception->start_ms);
    reception->start_ms = now_ms;
    return true;
}
