# A clock step before the first clip after an upgrade separates the nights of 0.2.0 (open)

**Found by** an independent test of the fix in [bug-step-after-upgrade-drops-nights.md](bug-step-after-upgrade-drops-nights.md), which does not cover it.

**Symptom.** Real sensors recorded two leak nights under 0.2.0, and their recorders deleted the clips. After the upgrade and one wake, their clocks stepped
by -3, -30 or 30 days, or to 1970. The third leak night then raised no alarm. It did without the step, and after the step of -30 days if the clips were kept.

**Cause.** `align_positions` measures a step between two clips of the history. 0.2.0 kept no history, so no clip precedes this step, and the migrated nights do not move.

**Fix.** None attempted. The migrated nights would need a position and an offset in the clip history, or the samples alone would have to move them.

**Test.** `test_a_step_before_the_first_clip_after_an_upgrade_hides_no_short_leak` is expected to fail.
