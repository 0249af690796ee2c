# A clock step before the first clip after an upgrade separated the nights of 0.2.0

**Found by** an independent test of the fix in [step-after-upgrade-drops-nights.md](step-after-upgrade-drops-nights.md), which does not cover it.

**Symptom.** Real sensors recorded two leak nights under 0.2.0, and their recorders deleted the clips. After the upgrade and one wake, their clocks stepped
by -3, -30 or 30 days, or to 1970. The third leak night then raised no alarm. It did without the step, and after the step of -30 days if the clips were kept.

**Cause.** `align_positions` measures a step between two clips of the history. 0.2.0 kept no history, so no clip precedes this step, and the migrated nights do not move.

**Fix.** The first sample stores the time and the offset of the last migrated night, which then precedes the first scan in `align_positions`, under the same rules for
a lying gateway. That offset is the sample's, unless only the one that 0.2.0 knew makes the night past or recent. Before the sample, neither an earlier date nor
the window of 16 nights drops the migrated nights. Deferring every new epoch until then hid one leak in [the differential run](../random-clock-histories.md), so only one with earlier dates waits.

**Cost.** Two optional fields in the row of the time samples.

**Open.** After a backward step, a wake without contact still drops the migrated nights.

**Test.** `first_clip_after_an_upgrade` and `moves_no_migrated_night` in `tests/field/test_clock_resets.py`. The expected failure is `without_contact_after_an_upgrade`.
