# Changing a standby twice discarded a round's votes

## Found

An independent test of the rounds corrected a district's new standby within one round. The round ended, although the primary held
every vote.

## Cause

A round must end once no gateway has had the district throughout. The log recorded only when a gateway left, so any second removal
counted as that. It also missed the opposite case: a standby that joined a district without one could replace the primary in the
same round.

## Fix

The log also records the round in which a gateway joined a district. The round ends only if every remaining gateway joined in it.

## Test

The last two tests of `tests/cloud/test_vote_outcomes.py`.
