#ifndef FUZZER_H
#define FUZZER_H

#include "maskvote_sensor.h"

#define BLOCK_SIZE_BYTES 4096

typedef struct {
    uint8_t data[64 * BLOCK_SIZE_BYTES];
    size_t size_bytes;
} buffer;

/* Return true if `input` is well-formed and needs no signature, so that it may change the stored state. */
typedef bool fuzz_function(maskvote_sensor *sensor, maskvote_span input);

typedef struct {
    const char *name;
    fuzz_function *run;
} fuzz_target;

extern const fuzz_target fuzz_targets[]; /* ends with a NULL name */

/* The board's radio, which targets.c defines. */
size_t receive_fuzzed_datagram(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                               uint32_t timeout_ms);

extern uint64_t counter_ms;
extern buffer image;

uint32_t draw_below(size_t limit);

#endif
