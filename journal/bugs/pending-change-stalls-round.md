# A round waited forever for sensors that were already revoked

## Found

Independent tests of the operator's tools and of the clients' history revoked the missing sensors before the deadline. `status` then
advised revoking them, in every later period.

## Cause

The change waited for the next version, and that version for the revoked sensors. Only the command's handler ended a delayed round,
and only if it was delayed already.

## Fix

The leader ends a delayed round for a pending change, with a version whose source is `pending_change`: at once if the round would be
sufficient without the sensors that the change affects, and else after a second deadline at which every district reported. The first
fix ended any delayed round, and an independent test lost 27 saved votes to one unrelated revocation and a short outage.
 It
does so only after an attempt that 60% of the gateways answered. During an outage of gateways the entry could not commit anyway, and
would discard the votes at their return.

## Cost

The ended round's votes become `late`, as with `--now`.

## Test

`run_revocation_before_deadline` in `tests/simulation/deterministic/scenarios.py`, and `tests/cloud/test_stalls.py`. Random
schedules now enroll and revoke absent sensors, and catch the mutant `remove_pending_change_adoption`.
