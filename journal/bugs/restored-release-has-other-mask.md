# A restored release seemed to come from the restored mask

## Found

A manual test on real processes restored a backup whose training had gone on after its release. `rounds` showed the restore's version as
released, with the later mask.

## Cause

Release numbers must rise, so the backup's release takes the number of the restore's version, and the log did not say where it came from.
`download --version` and `rollback` did give that release. But `rollback` recorded the later mask as its source, so the next `retrain`
started from a mask that was never released, and that the gate may have withheld.

## Fix

An entry that deploys a release stores its source mask if the version of that number has another. `rollback` keeps that source, and
`rounds` and the dashboard show it. A version number would be smaller, but that version may be on a branch that a restore has discarded.

## Cost

One more mask in the entries of restores and late approvals. Entries of 0.2.0 lack it.

## Test

`test_restored_release_keeps_the_mask_that_it_came_from`.
