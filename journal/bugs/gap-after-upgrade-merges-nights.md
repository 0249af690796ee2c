# A night without clips at an upgrade merges two nights

**Found by** an independent test of the fixes for clock steps, on real processes. It is a regression of c5ca1ef; 6b3b753 raises the alarm.

**Symptom.** The clock is constantly two days ahead, and the recorder deletes scanned clips. Two leak nights precede the upgrade from 0.2.0, one night has no clip,
and a third leak night follows. No alarm starts. It does without the upgrade, with retained clips, or with a right clock.

**Cause.** `_estimate_night_offset_s` prefers the offset that makes the migrated night recent, here 0. `_continue_series` then sees a forward step of two days
and moves the migrated night onto the first new one, which replaces it.

**Fix.** That offset is an estimate, so `_continue_series` does not merge a migrated night with a later date. The alarm's start can still be off by the clock's error.

**Test.** `night_without_clips_at_an_upgrade` in `tests/field/test_clock_errors_with_stored_nights.py`.
`test_an_alarm_starts_at_the_cloud_time_of_a_migrated_night` is expected to fail: with a clock that is one day ahead, the start is one day late. 6b3b753 has the right date.
