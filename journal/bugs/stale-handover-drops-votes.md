# A new leader dropped the votes that were saved in a pause

## Found

An independent check of the clients' history paused between the early pass and the deadline, let 10 more sensors vote, and killed
the leader. The round counted 20 of 30 saved votes.

## Cause

Followers keep the deadline's tallies for a failover, and used them whenever the round's parts had the same hashes. `resume` gives
the `control` part its earlier hash again.

## Fix

The early pass carries the hash of the `operations` part, which every command changes, and a handover with another hash is void.
This also holds for a follower that skips both commands in one catch-up, which dropping the handover at each commit would miss.

A limit on the handover's age was tried as well and removed. Gateways without a leader refuse votes after the deadline, so no test
could show its effect.

## Cost

A failover after any command in a round's last 3 s repeats both passes.

## Test

`run_pause_across_deadline` in `tests/simulation/deterministic/scenarios.py`. The schedules' checker requires each vote that was
saved in a pause, and catches the mutant `remove_handover_check`.
