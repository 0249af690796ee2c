# A backward step by whole days that reuses clip names hides a short leak

**Found by** an independent test of the fixes for clock steps, on real processes. 6b3b753 has it too.

**Symptom.** The recorder names its clips by their times, which recur daily to the second. After two leak nights, the clock steps back by exactly two days,
so new clips overwrite earlier ones. No alarm starts, although both gateways measure the step. After a step of 47 hours, it does.

**Cause**, from reading the code. `_is_same_recording` treats a file with a known name and time as a rewrite, so `_add_records` deletes the earlier night's record
before a sample can measure the step.

**Open.** No fix was attempted.

**Test.** The expected failure `reuses_clip_names` in `tests/field/test_clock_errors_with_stored_nights.py`.
