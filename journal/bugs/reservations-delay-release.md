# Reservations for retries delay a release on a very slow or lossy link

**Found by** an independent test of the gateways and sensors, with the production agent and gateways in memory. It was not run on separate processes.

**Symptom.** Every sensor is invited, with rounds of 600 s and a longest sleep of 1,200 s. With a round trip of 8 s, or 30% loss, a release took up to 2,457 s in 5 seeds each.
Wakes ended `over_budget`, although no hour had 9 s of airtime. With 4 s, or 10% loss, all releases were in time.

**Cause.** Each attempt reserves the largest possible reply for two hours. Only the reply that the sensor uses releases its reservation, so retries fill the ledger.

**Fix.** See [the ledger](../airtime-ledger.md#a-ledger-that-a-microcontroller-can-hold).

**Test.** `test_reserved_replies_of_retries_delay_no_release`.
