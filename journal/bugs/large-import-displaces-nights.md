# A large import displaced a sensor's recorded nights in the cloud

**Found by** an independent test of the clients.

**Symptom.** After two loud nights, `sensor import` added 4,380 old batches. The cloud dropped the recorded nights, so the third loud one raised no alarm.

**Cause.** A record keeps 4,096 batches, and dropped those that had arrived first.

**Fix.** Imported batches expire first, and among them those without `--alarms`; a test of the fix showed that the latter was missing. The order is a function of each row alone, so records still merge in any order. Expired batches keep their times in the archive, as before, and so get their labels.
Refusing such an import would have withheld its clips from training too.

**Test.** `test_a_large_import_displaces_no_recorded_batch`.
