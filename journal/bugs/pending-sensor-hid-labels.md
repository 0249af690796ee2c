# The labels of a sensor that awaited the next version were not shown

**Found by** an independent test of the operator's tools.

**Symptom.** After an enrollment without `--now` and an import, `labels status` said "0 of 0", and `sensors show` had no label.

**Cause.** Both read only the open round's fleet.

**Fix.** They read the next version's, which also covers a pending reinstatement.

**Test.** `tests/field/test_pending_labels.py`.
