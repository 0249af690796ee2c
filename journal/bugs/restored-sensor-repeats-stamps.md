# A restored sensor's loud night passed for an earlier batch

**Found by** an independent test of restores, once. A second run of its script did not show it.

**Symptom.** A sensor that reboots for each wake returned from a disk image. Its first loud night was missing, and a second restore lost it.

**Cause.** Across reboots the counter advances by the planned sleeps, so the restored sensor can give a new batch the number, boot and minutes of one that it has reported since the image. The cloud merges the two.
The gateway should have noticed the reused boot. But it exempted each report whose stamp equals its first batch's end, because the smallest datagrams use that form for old batches.
A clip that is reported within its own minute has that form too. In process, with the stamps repeated, the sensor kept its journal. That this caused the original case is an inference.

| Option | Result |
|---|---|
| Scores in the batch's checksum | Rescoring changes them, and queued rows and label pages hold that checksum |
| A random offset of the counter at each boot | It costs dating accuracy, and helps no sensor of 0.4.0 |
| **Exempt only the form that sensors send** | A query with one batch and no token, in Python and in C, also in 0.4.0 |

**Fix.** Any other report with an earlier boot now gets a conflict. The sensor starts a new journal, and a Python sensor reports its clips again. No format changes.

**What remains.** If the gateway has seen no later boot than the repeated one, only the scores differ, and the night is merged with the earlier one.
A C sensor does not report a batch again in its new journal, so it loses that one night even after a conflict. Both need a random value per boot in the batch's key, which changes the report's format.

**Tests.** `test_a_restored_sensor_that_repeats_the_stamps_of_a_batch_starts_a_new_journal`, and an expected failure after it.
