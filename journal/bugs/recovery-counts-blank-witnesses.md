# Overrides and restores trusted wiped gateways

## Found

A review of the rule for blank witnesses, which covered only ordinary ballots, and an independent test on real processes. An
override by two cloud nodes forked the log and lost an acknowledged revocation. A restore with one wiped and two stopped gateways
of five reused version numbers, and undid revocations.

## Cause

A recovery ballot counted every answer. Its witnesses then need not include one that saw the last entry or the last revocation
list.

## Fix

An override by two cloud nodes needs its half of the witnesses from admitted ones. A restore waits until 60% have answered with
their disks, and names the gateways that it lacks. It goes on with blank ones only once every gateway has answered or is
overridden, since nothing more can then be learned. It then behaves as with an override: it skips 2²⁰ indexes, refuses the other
operators, and says that revocations may be lost.

The first version went on at once in that way. That reused no number, but dropped revocations that a stopped gateway still held.

## Cost

A restore can wait for a stopped gateway that it used to ignore. After one with too few disks, the other operators must be issued
again.

## Test

`tests/consensus/test_blank_witnesses.py`, the last test of `tests/cloud/test_restored_revocations.py`, and two cases of
`spec/check`.
