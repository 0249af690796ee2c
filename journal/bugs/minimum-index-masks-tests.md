# The restore's minimum index hid reused version numbers from the tests

## Found

An independent review removed the witnessed index from a restore's choice of its entry. None of the first 15 fault schedules with a restore failed, and 28 test cases no longer did.

## Cause

No test log reaches `MIN_RESTORED_INDEX`, so a first restore was above every earlier version whatever the witnesses named.

## Fix

The fault schedules set the minimum to 0, and 10 of those 15 then catch the removal. The affected tests run with and without the minimum. Two upgrade tests run without it.

## Test

`test_random_schedules_catch_a_removed_guard[remove_witnessed_index-P1]`.
