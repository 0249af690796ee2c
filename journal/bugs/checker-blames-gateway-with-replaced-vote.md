# The schedules' checker rejected a correct round

## Found

By one of 25,000 deterministic schedules, as a violation of P3.

## Cause

A cloned sensor gave its two gateways different votes. One gateway revealed its vote in the first pass, lost its disk, copied the
other vote from its partner, and tallied that. The audit found the contradiction and counted the revealed vote once, which is
right. The checker assumed that no gateway of a schedule ever fails the audit.

## Fix

The checker accepts a failed audit only if that gateway reported from two disks, which held different votes of one sensor that the round counted
in that district. The first fix asked for neither the two reports nor the counting; an independent review added them. The
committed state must still equal the recomputed one, bit for bit.

## Test

`test_failed_audit_needs_two_reported_votes_of_a_counted_sensor`. The schedule passes, and `test_random_schedules_catch_a_removed_guard` still catches every planted miscount.
