# A pending change of sensors that had voted discarded a round's votes

## Found

An independent test of the rounds rotated four sensors whose votes were saved, and stopped another district's gateways for some
seconds at the deadline. The round ended as `pending_change`, and all 28 saved votes were late.

## Cause

The leader asked whether the round would be sufficient without the affected sensors. It took them out of the invited, but kept
their votes.

## Fix

Only affected sensors that have not answered are taken out. Those of a district without a report may have voted, so they are taken
out only after the second deadline. A district that the change empties adds its gateway to the 60% only if that gateway has
reported and is not counted yet.

## Cost

Revoking the sensors of an unreachable district before the deadline ends the round one period later. `--now` still ends it at
once.

## Test

`test_pending_change_of_sensors_that_have_voted_keeps_the_votes_during_an_outage` and the test after it, in
`tests/cloud/test_stalls.py`.
