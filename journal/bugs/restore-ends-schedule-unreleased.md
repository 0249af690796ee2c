# A restore ended the schedule without a release

## Found

An independent test of the rounds paused a cluster, lowered `--rounds` to the current step, and restored a backup of that state. The
schedule was then finished and `status` was healthy, but no release was ever computed.

## Cause

The restore's version adopted the pending plan, which ended the schedule and added a release job. The backup's own jobs then replaced it.
Keeping both would give two releases one number, since the backup's release takes the number of that version.

## Fix

A version whose number goes to another mask's release leaves such a plan pending, as it was in the backup. The next round adopts it, and
gets the release. The same holds for an approval or a verdict that needs a new number.

## Test

`test_pending_plan_that_ends_the_restored_schedule_gets_its_release`.
