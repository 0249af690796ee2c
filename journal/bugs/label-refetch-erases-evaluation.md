# A gateway's replacement empties the evaluation for one sleep

**Found by** an independent test of [the recounted evaluation](labels-of-last-wake-stay-in-evaluation.md), which introduced it.

**Symptom.** After `nodes replace` of its gateway, a real sensor without an invitation woke once, and `evaluate` counted 0 of its 36 clips until its next wake. After a restart of the gateway it counted 36.

**Cause.** The sensor drops its labels and fetches them again in the same wake. That fetch has a status that was recounted without labels.

**Fix.** A sensor does not recount while its labels have no source.

**Test.** `test_refetching_unchanged_labels_keeps_the_evaluation`.
