# A witness that lost its promise during phase 1 could fork the log

## Found

A reading of the model's reductions: it ran phase 1 at the witnesses in one step. With single steps spin finds the fork, and so
does a directed test. A slow candidate gets one witness's promise. That witness is wiped, and the old leader admits it and commits
an entry. One cloud disk then becomes old, and the candidate completes its quorum with the stale promise.

## Cause

A promise counted for as long as the ballot ran. So no quorum ever held it at one instant, and the old leader's check could pass.

## Fix

Phase 1 ends with a second round, in which the same peer and witnesses confirm the ballot from the same boot and sessions. All of
them thus held the promise when that round began. If one of them fails, the round is repeated after two ticks with all that have
promised.

The first attempt asked the witnesses only after a peer had promised, and then asked that peer again. It is safe too, and sends
nothing more to the gateways, but takes three round trips: a failover with 50 ms round trips took 0.218 s, against the test's
limit of 0.2.

## Cost

Each election takes one more round trip to 60% of the gateways, without a sync. Commits under a stable leader are unchanged.
With 400 gateways on one machine and a killed leader, the p99 is 0.1 s above 0.2.0's ([method](../../docs/reference/benchmarks.md#commit-latency)); that includes all other changes.

## Test

`test_promise_that_a_witness_has_lost_since_does_not_count` in `tests/consensus/test_blank_witnesses.py`, which also shows the
fork without the second round, and three cases of `spec/check`.
Those have one wipe; a single run with two wipes found no violation in 35 million states.
