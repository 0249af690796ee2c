# A restore that 0.2.0 committed could not be repeated

## Found

An independent test of the upgrade repeated such a `restore` with its command ID, and was told that the ID belongs to another command.

## Cause

The command has three more fields now, so its digest differs.

## Fix

A record without those fields is compared by the backup's version and the size of its training state.

## Test

`test_restore_that_an_earlier_release_committed_can_be_repeated_with_its_id`.
