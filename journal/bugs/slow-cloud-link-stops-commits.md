# A large entry on a slow link between cloud nodes stopped all commits

## Found

An independent check of the clients' history stopped one cloud node and imported labels. At 4 Mbit/s nothing committed in 180 s. At
10 Mbit/s a larger import made the sender grow by 530 MB.

## Cause

Only whole messages counted as contact, so a follower deposed the leader in the middle of an 8 MB `Accept`, and each new ballot sent
it again. A chunk of 4 MiB had the same effect, after which the follower repeated its request at every step, and each answer queued
behind the last. The simulated links had a latency, but no rate.

## Fix

Bytes of an unfinished message count as contact. A fetch is never repeated within its session, and goes only to a live peer. Chunks
start at 256 KiB and double while they arrive within an election timeout, so reads pass between them. An `Accept` carries at most 2
MiB of parts, and 256 KiB when it is repeated; the rest is fetched, which survives the end of a session.

## Cost

The two imports now commit in 27 and 31 s, including their preparation. A part above 2 MiB takes up to four more round trips while
the chunks grow.

## Test

`run_large_entry_on_slow_link` in `tests/simulation/deterministic/scenarios.py`, with the mutants `remove_partial_read_contact` and
`repeat_fetch_requests`.
