# A gateway's old machine counted toward a restore's quorum

## Found

An independent test of the restore suspected it from the code, and a test in simulated time reproduced it. The machine with a replaced key still ran. With one gateway
that had been down, it formed the quorum of a restore, which then lost a revocation and reused a version number.

## Cause

A restore accepted every gateway that the root key had certified, since the empty log knows no replacement.

## Fix

It ends the session of a gateway whose generation is below the backup's, or below that of the latest revocation list so far. Phase 1 asks its quorum twice, so an
earlier answer of that gateway does not count.

## Test

`test_machine_with_a_replaced_key_does_not_count_toward_a_restore`.
