# The log waited for an entry that a reachable node held

## Found

An independent check of the clients' history cut one link between cloud nodes. The node with the last entry reached only the middle
one, which followed a leader that lacked the entry.

## Cause

A follower copied only from its leader, even one that was stuck in phase 1. Nobody replaced such a leader either, since a campaign
needs a peer without one.

## Fix

A follower prefers its leader only while that one serves. This does not cover an entry that the third node has accepted without
learning of its commit, since only a proposer may adopt it. A waiting leader therefore names the entry in its status, and a node
that holds it or reaches its holder takes over after one election timeout.

Letting the waiting leader resign would not work: with the lowest index, it would win the next election too.

## Cost

32 more bytes in a status, while the log waits.

## Test

`run_chain_partition` in `tests/simulation/deterministic/scenarios.py`, with one mutant for each half. Random schedules must also
commit while one cloud link stays cut.
