# A label import discarded a delayed round's votes

## Found

An independent test of the rounds imported one label during a short outage of two gateways. The import ended the round, and its
saved votes were late.

## Cause

An import changes the sensors' strata, which are part of the fleet, and any change of the fleet ended a delayed round.

## Fix

An import is no longer immediate in a delayed round. Strata only choose who is invited, so the leader ends a round for them only
if every district has reported and no sensor has voted.

## Cost

A round that waits for its first labels adopts them at its next deadline, not at once.

## Test

`test_only_a_change_of_sensors_or_plan_ends_a_delayed_round` and
`test_imported_labels_end_a_delayed_round_only_if_it_has_no_vote`.
