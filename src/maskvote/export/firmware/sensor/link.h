/* Runs one fetch or vote at one gateway: budget, timeouts and retries. The references are maskvote.sensor.link and
 * datagram_limits. */
#ifndef MASKVOTE_LINK_H
#define MASKVOTE_LINK_H

#include "failover.h"

/* Eighths of the budget. Beyond them, no operation starts or continues at a gateway, which may be wasting it. */
enum { MASKVOTE_DIVERTED_VOTE_SHARE = 3, MASKVOTE_START_SHARE = 4, MASKVOTE_CONTINUATION_SHARE = 5 };
enum { MASKVOTE_OPTIONAL_ATTEMPT_COUNT = 2, MASKVOTE_MAX_ATTEMPT_COUNT = 16 };

typedef enum { MASKVOTE_LINK_DONE, MASKVOTE_LINK_UNREACHABLE, MASKVOTE_LINK_OVER_BUDGET } maskvote_link_result;

/* `spare_bytes` of the budget must remain after each exchange. A query keeps no partial download. */
typedef struct {
    uint32_t max_attempt_count, spare_bytes, start_share;
    bool is_query;
} maskvote_operation;

void maskvote_load_paths(maskvote_sensor *sensor);

/* Return how much of the budget that gateway may cost. */
uint32_t maskvote_get_share_bytes(const maskvote_sensor *sensor, uint32_t slot, uint32_t share);
bool maskvote_has_share(maskvote_sensor *sensor, uint32_t slot, uint32_t share);

static inline uint32_t maskvote_count_optional_attempts(const maskvote_sensor *sensor, uint32_t slot)
{
    return maskvote_has_failed(sensor, slot) ? 1 : MASKVOTE_OPTIONAL_ATTEMPT_COUNT;
}

/* Complete the operation that the workspace's client has started. */
maskvote_link_result maskvote_run_operation(maskvote_sensor *sensor, maskvote_operation operation);
/* Make that gateway's next fetch an early one, whose keys depend on the current datagram limit. */
void maskvote_omit_hello(maskvote_sensor *sensor, uint32_t slot);

#endif
