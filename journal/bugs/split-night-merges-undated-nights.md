# A clock step within a night merged two other nights (the rest is open)

**Found by** the random histories of clock faults, with plain files (seed 318).

**Symptom.** A sensor slept for four nights. Its clock stepped forward before them, and back during the last one. A leak of three nights raised no alarm.

**Cause.** The last night's clips formed two batches, of which one had a usable file time. The four others took the three nights that remained, so the two oldest shared one.

**Fix.** With more such batches than unused nights, they take all nights of the scan. In a night that has a better dated batch, only that one counts.

**Result.** Of the seeds 0 to 799 and 4001 to 5000, 348 have a step and over 26 hours between two wakes, and were run. The fix changes dates in 6, repairs seed 318, and makes no list of alarms worse.
13 of the 348 still have a wrong list, so the rate has hardly changed. The tuning seeds among them, and seed 531 of the test, have these causes:

| Seeds | Cause |
|---|---|
| 68, 437 | A step puts the files of two nights an hour or two apart, so the sensor reports them as one batch |
| 343 | The recorder's ring buffer has overwritten two loud nights during an outage |
| 429 | Old loud files are copied in, with times that fit the stepped clock |
| 531 | A quiet file appears with a time from before the last scan, as a copy would. It does not count beside a loud file of the same night |

Apart from 343, they resemble the [cases that the inputs cannot decide](../../docs/reference/fault-model.md#alarms-and-labels), so no further rule was tried.

**Test.** `test_plain_files_give_the_right_alarms_under_clock_faults`, whose second case is expected to fail.
