# A clock step without contact hid a short leak

**Found by** an independent test of sensors over many nights (forward), and [the differential run](../random-clock-histories.md) (backward).

**Symptom.** The clock stepped by 30 days during a leak of three nights, and no gateway answered for two nights. No alarm followed.

**Cause.** After a forward step, the later nights were judged without the earlier ones, and not again once a sample had closed the gap. After a backward step,
`_append_series` required a current date of the last clip before the step, which it lacks if its first scan follows the step.

**Fix.** `night_before_gap` stores the last judged night before a gap. If a forward step is measured, judging resumes there. Any event clears it, so none repeats;
a leak across the step stays unreported if a later one has raised an alarm meanwhile. An event that started after the step no longer moves with it.
`_append_series` accepts a current date in any of the series' last three nights.

**Cost.** One optional field in the alarm row.

**Test.** `long_forward_step_without_contact`, `measured_late` and `between_a_clip_and_its_scan` in `tests/field/test_clock_resets.py`.
