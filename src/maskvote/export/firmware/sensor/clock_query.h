/* Other nodes' clocks, by which a sensor counts its time without power. The references are
 * maskvote.sensor.clock_query and maskvote.protocol.clock_proofs. */
#ifndef MASKVOTE_CLOCK_QUERY_H
#define MASKVOTE_CLOCK_QUERY_H

#include "link.h"

#define MASKVOTE_CLOCK_NONCE_SIZE_BYTES 8

/* Return false if `data` is malformed. It answers a request of `start_ms`. */
bool maskvote_parse_clock_reading(const maskvote_sensor *sensor, maskvote_span data, int64_t start_ms,
                                  maskvote_clock_reading *reading);

/* Return the reading in `proof`, or an empty span unless a cloud node has made it after it received `nonce`. */
maskvote_span maskvote_verify_clock_proof(maskvote_span proof, maskvote_span secret, maskvote_span nonce);

/* Apply a cloud node's clock to the ledger. Return false if that gateway has delivered no valid proof. */
bool maskvote_query_cloud_clock(maskvote_sensor *sensor, uint32_t slot);

#endif
