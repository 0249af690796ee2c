# `init` refused its own plan on a slow radio

**Found by** a test of the planner.

**Symptom.** For 800 sensors in 400 districts at 2 kbit/s, `init` chose 600 s, refused it because a sensor needs 32 s of its 30 s per hour, and advised 600 s.

**Cause.** The search for the period checked a sensor's mean share of the rounds. The validation checks its worst hour, in which one invitation can bring three votes in a row.

**Fix.** The search also checks the worst hour, with the validation's own estimate. That fleet now gets 1,800 s. This is the second time that [the two disagreed](refused-default-period.md).

**Test.** `test_the_default_plan_fits_tiny_districts_on_a_slow_radio`, and `test_the_default_plan_is_never_refused_for_its_period`.
