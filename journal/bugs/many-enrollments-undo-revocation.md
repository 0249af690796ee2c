# After many enrollments, a restore undid a revocation

**Found by** an independent test at size.

**Symptom.** 257 enrollments followed a backup, and the first of those sensors was revoked. After a restore and an enrollment in another order it was
active, and the sensor at its old index was revoked.

**Cause.** The revocation list names the last 256 enrollments. It took the start of the oldest of them for the end of the sensors of `init`, which
need no hash of their names.

**Fix.** The first enrollment stays in the list. A revoked index whose new name is not among the revoked ones is taken for another sensor's, even if its
enrollment is not listed: it is active, and gets a later key.
An independent test of that fix showed the bug again with enrollments that 0.2.0 had committed, so the upgrade now derives the first one too.

**Cost.** One more enrollment in the list.

**Swapped sensors.** In the enrollments that the list omits, two sensors that swapped their indexes also swapped their keys. The secrets of added sensors now derive from
their IDs too. One gap remained, in a second restore: an old backup is restored, the enrollments are repeated in another order, and then the newer backup is restored.
That merge went by index. In 7 of 8 histories with swapped sensors, it revoked a sensor that nobody had revoked, or made a replaced key valid again. The merge and the
enrollment now share `mark_foreign`, and the list has the index of each of the last 1,024 rotations, by name. A sensor that is found at another index gets a later key.

These options were rejected without being built:

| Option | Why not |
|---|---|
| List every enrollment | Each adds about 14 bytes to a list that every gateway rewrites with each command, and that a new one downloads: a minute at 20 kbit/s for 10,000 |
| Give all omitted ones later keys | Sensors that are enrolled again in the right order would need new bundles |
| Merge the old enrollments into one hash | It cannot be checked until the last of them is repeated, when the others have their keys |

**Tests.** `tests/cloud/test_many_enrollments.py` and `test_upgrade_derives_the_enrollments_from_the_records`.
