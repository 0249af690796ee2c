# A forward step at an upgrade hides a short leak if the clips are retained

**Found by** an independent test of the fixes for clock steps, on real processes. 6b3b753 has it too.

**Symptom.** After two leak nights on 0.2.0, the clock steps forward by 30 days before the upgraded sensor's first wake. The third leak night starts no alarm.
It does if the earlier clips were deleted, or without the step.

**Cause**, from reading the code. No sample measures the retained clips. They follow the migrated night in `align_positions`, so the clip before the step
has no `offset_s`, and `_continue_series` moves nothing.

**Open.** No fix was attempted.

**Test.** The expected failure `upgrade_with_retained_clips` in `tests/field/test_clock_errors_with_stored_nights.py`.
