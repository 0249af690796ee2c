# A lying primary could cancel a sensor's cross-checks

## Found

An independent test of the sensor's stored state showed two ways, neither of which a release had. A primary that exhausted the
budget at every second wake was never checked. Nor was one that refused a vote just before each daily check.

## Cause

To resume a download, the sensor marked its other gateway as suspected, so the liar's next reply counted as a check of that one.
The daily check suspected the gateway in use, which is the standby after a failed vote, although the standby had answered no
fetch.

## Fix

The gateway of an unfinished download is stored separately, and its reply ends no suspicion. The daily check suspects the
gateway of the last complete reply.

## Test

`test_a_lying_primary_cannot_cancel_the_daily_cross_check` in `tests/sensor/test_gateway_checks.py`.
