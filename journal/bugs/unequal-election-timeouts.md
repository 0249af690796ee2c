# A longer `election_timeout_s` on one node made its peers drop it

## Found

A design review read it in the code, and a test confirmed it: with 10 s on one of two running nodes, an election followed the next commit.

## Cause

Each node sent its status five times per own timeout, and judged its peers by its own timeout too.

## Fix

A status carries the sender's interval, and a peer counts as silent after the longer of the two timeouts.

## Cost

None with equal settings.

## Test

The last test of `tests/consensus/test_election.py`.
