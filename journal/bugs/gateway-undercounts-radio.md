# Open: the gateways' count of a sensor's radio use can be too low

**Found by** a review of the dashboard's figures: at 30% loss and 10% duplicates, the busiest sensor read 6% below the simulator's meter.

**Cause.** A gateway infers what it did not hear, from gaps in sequence numbers and from repeated challenges. Nothing shows a lost hello, the attempts
before a failover, or a duplicate of which one copy was lost. The busiest sensor is the one with the most such losses.

Gateways' count / transmitted airtime, for 150 sensors in 5 rounds of the in-memory radio:

| Loss, duplicates | All sensors | The ten busiest |
|---|---|---|
| 2%, 0 | 1.00 | 0.98 to 1.02 |
| 10%, 0 | 1.02 | 0.98 to 1.08 |
| 30%, 0 | 1.01 | 0.91 to 1.05 |
| 30%, 10% | 0.97 | 0.77 to 1.04 |

**Why it stays.** The estimate has no bias without duplicates, so a correction factor would only move the error to other links. The sensor could
report its unanswered requests, but it cannot see duplicates either, a lost vote would be reported hours later, and a tampered sensor would report nothing.
Its ledger is an upper bound, but twice the real use by default. The budget does not depend on this count; the sensor's ledger enforces it.

**Failed attempt.** In a prototype, the sensor's unanswered attempts before each failover were added to the count, over an ideal channel. The sensor cannot
tell which of them a gateway has heard, so many counted twice. At 30% loss all sensors read 1.13 to 1.14, and the ten busiest up to 1.52 (seeds 901 and 902).

**Test.** `test_hourly_figure_includes_requests_that_no_gateway_heard` is expected to fail.
