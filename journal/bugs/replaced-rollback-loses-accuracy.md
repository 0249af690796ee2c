# `rounds` lost a rollback's accuracy

**Found by** an independent test.

**Symptom.** Once a later release had replaced a rollback, `rounds` and the dashboard showed no accuracy for it.

**Cause.** The gate records no figure for a rollback, and only the deployed release was evaluated on demand.

**Fix.** Every listed release without a figure is evaluated on the current trusted clips, in a thread, and cached until the releases or the clips change. Copying the target's figure would not cover version 0, which has none.

**Test.** `test_a_replaced_rollback_keeps_its_accuracy`.
