# With wakes a day apart, a sensor never asked its primary again

**Found by** an independent test of the sensors; 0.2.0 has it too.

**Symptom.** With a period of 12 h, or a device that its own timer starts daily, all wakes went to the standby. A lying one withheld a release for as
long as the test ran, 8 days.

**Cause.** Each wake was then the daily cross-check, which suspected the gateway in use. That is the primary, unless it has failed.

**Fix.** The daily check suspects the gateway of the last complete reply, so such wakes alternate.

**Test.** `test_wakes_that_are_a_day_apart_alternate_between_the_gateways`.

A test of the link's cost, whose period is 28 h, had relied on this: its one warm-up wake opened the only session that it needed. It now has two.
