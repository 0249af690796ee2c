# A restarted gateway crashed on a round's preparation, and the restore waited for it

## Found

A restore beside a log that had started again sometimes timed out, because one gateway never answered. An independent test of the restore's fixes kept the logs:
in 3 of 9 runs that gateway had exited with status 70. With a round period of 600 s it did so at every start. 0.2.0 exits too.

## Cause

The gateway refused the new log's version, which had the number, mask and epoch of the one on its disk. The preparation's key therefore matched, and its handler read
the parameters that only an accepted update sets. A leader sends no preparation for an overdue round, so a period of 1 s usually hid the bug.

## Fix

The handler reads the parameters from the stored assignment. The gateway's other uses of them follow an accepted update.

## Cost

None.

## Test

`test_restarted_gateway_that_refuses_the_version_of_a_fork_answers_the_restore`.
