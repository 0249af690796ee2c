# A poisoned version of 0.4.0 got a later schedule's risk

**Found by** a review of [the previous fix](second-rollback-unretracted.md).

**Symptom.** After `retrain` with more labels, a rollback to a labelled round of 0.4.0's attacked schedule had the risk 0, and released the attackers' whole change. So did any step beyond the new schedule's labelled rounds, which are 25 in a large fleet where 0.4.0 had 70.

**Cause.** Such a version stores no risk, and both earlier fixes estimated it from the current schedule, whichever schedule had trained it.

**Fix.** This was the third fix, so the rule changed. The current optimizer is used only for a version that no `retrain` or `rollback` has followed. A version whose entry shows a review round needs no retraction, and neither does a schedule's released last version. Every other one has the risk 1.

Storing 0.4.0's risk at the upgrade would cover only its last schedule, and needs a new part of the log for a case that ends with the next release.

An independent test found one gap: every version at step 0 counted as safe. But 0.4.0's `retrain` could give that step to an unretracted mask, and a rollback to it deployed 84.9% in place of 88.6%. Only version 0 is safe now.

**Cost.** An honest version of unknown risk loses three quarters of its training. That now includes a reviewed one whose entry has been compacted.

**Tests.** `test_the_start_of_a_schedule_of_0_4_0_is_not_taken_for_version_0`, `test_unreviewed_version_of_0_4_0_does_not_get_a_later_schedules_risk`. `test_version_of_0_4_0_without_a_risk_keeps_its_training` is expected to fail.
