# `--repaired` misread `14.30` and `08:00-10:00`

**Found by** an independent test of bugs that other projects have had.

**Symptom.** `14.30` became 14:00, and the range became 08:00 at UTC−10. The labels ended at that time.

**Cause.** `datetime.fromisoformat` takes a fraction after any field, and any separator.

**Fix.** The text must match ISO 8601 first. After a space and without seconds, a negative offset is accepted only if it is the cluster's own.

**Test.** `tests/dispatch/test_repair_times.py`.
