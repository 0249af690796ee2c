# One slow gateway with many districts froze each leader

## Found

An independent test at size ran 10,000 districts on 3 gateways, one of them slow. Each leader's event loop was blocked for over two
minutes, and no round committed.

## Cause

Every overdue request summed the sizes of all districts of its gateway. Every expired timer also intersected two sets of requests,
and every report searched a list of districts.

## Fix

The estimate is computed once per gateway and pass, the pass keeps the set of districts that it still awaits, and a report looks up
its own district.

## Cost

None. That cluster now commits three rounds of 10 s in 41 s, without an election.

## Test

`tests/cloud/test_transfer_estimator.py`.
