# A backward step in an outage repeats an alarm (open)

**Found by** [the differential run](../random-clock-histories.md), seed 2,508.

**Symptom.** Just after an alarm starts, the clock loses 42 hours between two wakes that are 48 hours apart, while the recorder continues. The alarm ends, starts and ends again.
That already happened with both gateways. It now also does with one, where the step was ignored before.

**Cause.** The wall clock has ascended, so no step is suspected. The first scan adds a quiet clip to the night that started the alarm, which withdraws it. The sample then separates the nights.

**Fix.** None attempted. Every revision of a judged night would have to wait for a sample.

**Test.** `outage_repeats_no_alarm` in `tests/field/test_clock_resets.py` is expected to fail.
