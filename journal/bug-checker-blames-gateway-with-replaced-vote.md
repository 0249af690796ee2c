# The schedules' checker rejected a correct round

## Found

By one of 25,000 deterministic schedules, as a violation of P3.

## Cause

A cloned sensor gave its two gateways different votes. One gateway revealed its vote in the first pass, lost its disk, copied the
other vote from its partner, and tallied that. The audit found the contradiction and counted the revealed vote once, which is
right. The checker assumed that no gateway of a schedule ever fails the audit.

## Fix

The checker accepts a failed audit only if that gateway stored two votes of one sensor of that district in that round. The
committed state must still equal the recomputed one, bit for bit.

## Test

The schedule passes, and `test_random_schedules_catch_a_removed_guard` still catches every planted miscount.
