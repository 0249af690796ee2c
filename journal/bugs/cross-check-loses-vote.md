# A cross-check could cost a sensor its vote

## Found

A fault test on real processes failed on a loaded machine, in 3 of 37 repetitions: one sensor cast no vote in the last round. No
release had this fault.

## Cause

That wake was a cross-check, in which the standby gets only two attempts, so that the primary is still reached before the
deadline. Both went unanswered, and the primary was restarting. Without the cross-check, the standby would have had four.

## Fix

If the second gateway fails too, the first is tried again with all attempts, except in an outage.

## Cost

Up to two more datagrams in such a wake at the start of an outage.

## Test

`test_a_cross_check_keeps_the_standbys_attempts_if_the_primary_is_down` in `tests/sensor/test_gateway_checks.py`.
