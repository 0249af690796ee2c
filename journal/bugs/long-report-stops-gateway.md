# One long report ended a gateway at each start

**Found by** a design review and an independent test of guards.

**Symptom.** With a larger `max_datagram_bytes`, a report of 4,366 bytes was acknowledged, and both gateways then exited with 70.

**Cause.** msgspec checks a length only when it decodes, so the row was stored and could not be read.

**Fix.** A row is decoded before it is stored. One that is already stored and cannot be decoded counts as damaged.

**Test.** `test_an_oversized_report_is_refused_before_it_is_stored`, `test_an_undecodable_row_counts_as_damaged_and_delays_no_other_report`.
