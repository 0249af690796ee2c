# A round omitted a district whose gateways were redialing

## Found

The test in which all gateways reconnect at the deadline failed after a change shifted the simulation's random numbers: 8 of 10
saved votes counted.

## Cause

The leader waited for such districts only before it resumed a pass. Sessions that ended a moment later, when others had already
returned, were not awaited.

## Fix

The pass itself checks before it finishes, within the same 1.5 s.

## Cost

None beyond that wait.

## Test

`test_round_waits_for_a_district_whose_sessions_end_after_the_others_have_returned` in `tests/cloud/test_round_closing.py`.
