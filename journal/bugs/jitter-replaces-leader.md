# Network jitter replaced a healthy leader at the deadline

## Found

An existing test failed after an unrelated change shifted the simulation's random numbers. On 0.2.0 it fails for 4 of 16 seeds.

## Cause

Around a deadline, followers suspect the leader after 75 ms without a heartbeat. The leader allowed for its own stalls, but nobody
for the link, whose delay in that test varies by 90 ms.

## Fix

A heartbeat carries its sending time. The follower adds to the timeout how much slower the slowest heartbeat of the series was than
the last, and suspects nobody before the sixth.

## Cost

A failover at the deadline takes longer by the link's jitter.

## Test

`test_jitter_above_the_heartbeats_timeout_replaces_no_leader` in `tests/cloud/test_round_closing.py`.
