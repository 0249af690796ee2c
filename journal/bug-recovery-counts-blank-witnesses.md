# Overrides and restores trusted wiped gateways

## Found

A review of the rule for blank witnesses, which covered only ordinary ballots. In directed tests an override by two cloud nodes
forked the log, and a restore reused committed indexes. The restore also reported that it had kept all revocations.

## Cause

A recovery ballot counted every answer. Its witnesses then need not include one that saw the last entry or the last revocation
list.

## Fix

An override by two cloud nodes needs its half of the witnesses from admitted ones. A restore still accepts blank witnesses, since
it could otherwise never finish. But if fewer than 60% have kept their disks, it behaves as with an override: it skips 2²⁰
indexes, refuses the other operators, and says that revocations may be lost.

## Cost

After such a restore, the other operators must be issued again.

## Test

`tests/consensus/test_blank_witnesses.py`, the last test of `tests/cloud/test_restored_revocations.py`, and two cases of
`spec/check`.
