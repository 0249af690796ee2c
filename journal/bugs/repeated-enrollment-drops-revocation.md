# An enrollment after a restore dropped or moved a revocation

## Found

An independent test of the upgrade repeated lost enrollments after a disk loss:

- In other batches or another order, a revoked sensor was active again, without a message.
- The same file was refused if its new district's gateway had been revoked since.
- Sensors that 0.2.0 had enrolled swapped their keys and revocations in another order.

## Cause

The revocation list knew sensors only by index, with one hash for each enrollment. At a mismatch it cleared the revocations. Enrollments of
0.2.0 had no hash, so any name inherited the index's key. And a restore applies `nodes revoke` before the operator can repeat anything.

## Fix

The list has a 5-byte hash of each revoked sensor's name, unless `init` enrolled it, and the revocation follows the name. Beyond 1,024 such
sensors, the lower indexes stay revoked by index. Every command that writes bundles says how many of them are revoked. An exact repetition
may name a revoked gateway. The upgrade derives the hashes of old enrollments from the audit trail.

A hash of every sensor would also keep the keys in other batches, but 200,000 take 400 s on a slow backhaul, for each revocation.

## Cost

Up to 7 kB in the list. 0.2.0 refuses a log or a backup with the new part.

## Test

`test_only_a_repeated_enrollment_gets_the_keys_of_a_lost_one`, and the five tests after it.
