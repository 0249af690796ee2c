# A deferred download made a candidate sleep through its round

**Found by** a developer, in a review of the [early start](../early-start.md).

**Symptom.** Between schedules, a candidate of the next cohort whose download was deferred slept until its slot, for up to a longest sleep. `retrain` waits only a quarter of that, so the sensor could miss its invitation, which favors attackers.

**Cause.** The slot replaced the next poll, also a candidate's extra one.

**Fix.** A candidate keeps its extra polls, and its slot. That costs up to three polls per deferral.

**Test.** `test_a_deferred_download_does_not_lengthen_a_candidates_sleep`.
