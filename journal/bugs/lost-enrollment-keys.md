# After a restore, a new sensor got the key of a lost one

**Found by** a walk through the manual, which left the enrollment order as a caveat. A test of the cloud reproduced it.

**Symptom.** A sensor's key derives from its index. Sensors that were enrolled after the backup and then again in another order swapped identities,
so their alarms named the wrong pipe. One that had been revoked meanwhile worked again, under whichever name took its index.

**Cause.** The restored log did not know that those indexes had been used.

**Fix.** The revocation list covers every index that was ever used, and has a hash of the names of the last 256 enrollments. The restored state keeps it. An
enrollment with the same names at the same indexes, alone or within a larger one, gets its keys and revocations back. Any other gets the next key generation.

Listing the names themselves would allow any order, but a fleet that grew by enrollment would send each gateway all its names with every revocation.

An independent test of this fix found two faults in its first version. Enrollments of 0.2.0 have no hash, and lost their keys and revocations; an index
without a hash now keeps both. And a second restore, of a newer backup, applied the list to other sensors at the same indexes; it now compares the hashes with the
backup's names, keeps the backup's revocations where they differ, and raises those keys above both.

**Cost.** Sensors that are enrolled again in another order, or in smaller batches, need their new bundles.

**Tests.** `tests/cloud/test_restored_revocations.py`.
