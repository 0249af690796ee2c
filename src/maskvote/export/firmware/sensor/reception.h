/* Listens to one gateway's broadcasts for a limited time, and meters that time. */
#ifndef MASKVOTE_RECEPTION_H
#define MASKVOTE_RECEPTION_H

#include "config.h"

#define MASKVOTE_TICK_MS 8u /* rounded up */
#define MASKVOTE_RECEIVER_STARTUP_BYTES 38u

typedef struct {
    const maskvote_board *board;
    const maskvote_config *config;
    const maskvote_gateway *gateway;
    uint8_t *datagram;         /* [MASKVOTE_MAX_DATAGRAM_BYTES] */
    uint32_t limit_ms;         /* of `listening_ms` */
    uint32_t listening_ms;     /* up to `start_ms`, with each start of the receiver */
    uint64_t start_ms, end_ms; /* of the remaining listening, on the board's counter */
} maskvote_reception;

uint32_t maskvote_compute_airtime_ms(const maskvote_config *config, size_t size_bytes); /* rounded up */
/* Return the time between the starts of consecutive frames of that size. */
uint32_t maskvote_compute_spacing_ms(const maskvote_config *config, size_t size_bytes);

/* Listen for `duration_ms` from now, or until the limit. */
void maskvote_start_listening(maskvote_reception *reception, uint32_t duration_ms);

/* Return false at the end of the listening. `frame` is empty if none has arrived, and otherwise ended at `start_ms`. */
bool maskvote_receive_frame(maskvote_reception *reception, maskvote_span *frame);

#endif
