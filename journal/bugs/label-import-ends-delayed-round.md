# A label import discarded a delayed round's votes

## Found

An independent test of the rounds imported one label during a short outage of two gateways. The import ended the round, and its
saved votes were late.

## Cause

An import changes the sensors' strata, which are part of the fleet, and any change of the fleet ended a delayed round.

## Fix

Strata only choose who is invited. So an import ends a delayed round only if every district reported in its last attempt, and none
had a vote. The leader applies the same rule to strata that were imported before the delay.

An independent test then found that one unreachable district kept such a round from ever ending. From the second deadline on, omitted districts
are ignored if a single vote would close the round.

## Cost

The first votes of a round that had none at its last deadline can still become late.

## Test

`test_only_a_change_of_sensors_or_plan_ends_a_delayed_round` and
`test_imported_labels_end_a_delayed_round_only_if_it_has_no_vote`.
