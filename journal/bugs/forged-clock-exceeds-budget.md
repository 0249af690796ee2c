# Forged clock readings refilled the radio budget

**Found by** an independent test of the gateways and sensors.

**Symptom.** A `--once` sensor used 39 s of radio in 75 s, when its gateway's clock advanced two hours per reply.

**Cause.** The ledger aged its charges by any unsigned reading.

**Fix.** It ages them by the smaller of two measurements: the gateway's, and that of the sensor's `PersistentClock`. Between runs that clock
follows the wall clock. Only if the wall clock was reset, or stood still across a reboot, does it take the printed sleep.

**Rejected.** The larger of wall clock and printed sleep: a liar could then name a long sleep to a device that starts earlier. The wall clock
alone: it would starve devices without a real-time clock.

**What remains.** It takes two faults to exceed the budget: a lying gateway, and a device whose clock leaps forward or that lacks one and ignores the
printed sleep. A reading stored by 0.2.0 has no second measurement, so the next one is trusted once.

**Test.** `test_a_forged_clock_does_not_refill_the_budget`.
