# From the deadline to the new version

## Problem

Commit latency is the time from a round's deadline until a gateway holds the next version. With 400 gateways, 100 ms round trips and
0.5% loss, its p99 was 1.7 s. Only five of about 13 round trips were the protocol's. Most others were retransmissions, since
each pass waited for the slowest of 400 links.

The roofline is two round trips, or 0.2 s: tallies in (a half), the witnesses (one), the version out (a half). The leader's CPU adds
about 0.2 s with every sensor invited. Taking the witnesses off the path would break P1. A failover adds its detection time and one
round trip for the ballot.

## Changes

`python -m experiments.commit_path` runs the production nodes on that network without CPU time: 400 gateways, 19 rounds.

| Change | p50, s | p99, s |
|---|---|---|
| None | 1.05 | 1.20 |
| First pass 3 s early; gateways hold the second request until the deadline | 0.64 | 0.78 |
| Ask both gateways of a district, and send the version on two paths | 0.71 | 0.86 |
| Send the version as a diff | 1.04 | 1.30 |
| **All three** | 0.32 | 0.43 |
| Leader killed at the deadline (9 rounds): none | 1.19 | 1.39 |
| Leader killed: all three, and followers get the first pass and the tallies (the *handover*) | 0.32 | 0.48 |

The diff gains no time alone; it stays for its bytes. Without the handover a killed leader still cost about 1.07 s.

## A paused leader

A killed leader's connections close at once. A paused one is noticed only after `election_timeout_s`. On separate machines, in single
runs with default settings, p99 was 0.70 s without a fault, 0.72 s with the leader killed, and 1.54 s with it paused, against a limit of 0.85 s.

| Design | Separate machines | Model: paused 5 s | Model: leader busy for 0.25 s |
|---|---|---|---|
| The new leader repeats both passes | 2.33 | | |
| Handover, timeout 0.75 s | 1.54 | 1.26 | 0.47 |
| Handover, timeout 0.3 s | | 0.78 | |
| Handover, timeout 0.15 s | | 0.65 | 0.60 |
| **Handover, and heartbeats that promise the next within 75 ms** | 0.70, 0.85 | | |

The values are p99 in seconds. The model's options are `--gateways 100 --rounds 10 --fault pause_leader`, `--pause-s` and `--election-timeout-s`.
Real machines add about 0.28 s to the model, so I expect neither shorter timeout to meet the limit. To meet it, detection would have to
take about 0.1 s, and a healthy leader is silent for 0.11 s while it aggregates 120,000 votes, and for longer in a larger fleet.

I first concluded that a timeout that is short only around the deadline has the same defect, because that is when the leader is busy. That was
wrong: the leader knows when it is about to compute, and can say so. It now sends heartbeats from 0.75 s before the deadline. Each promises the
next, and the last one withdraws the promise before the aggregation. The promised time grows with the intervals that the leader has lately
failed to keep. In a trace on separate machines, both followers gave up at 0.07 s, the ballot started at 0.09 s and ended at 0.22 s. The
tallies arrive at about 0.15 s anyway, so the failover added 0.1 s. Six healthy rounds and three pauses had no other election.

The whole training job, with a period of 5 s, then had one needless election in 70 rounds, and a p99 of 1.08 s over its healthy rounds. At that period the early pass
falls into the heartbeats' window, and fitting the probes blocks the event loop for 0.1 s. The heartbeats now start after it. The same job, on seed 911, then had no needless election
or delayed round. Its p99 was 0.80 s over 64 healthy rounds, 0.70 s over two kills and 0.75 s over two pauses. The two runs' releases scored 93.1 and 92.9%, against a target of 92.7.

This covers a failure up to the last tally. A leader that hangs while it aggregates or commits is still noticed after 0.75 s. Even a perfect
detector would miss the limit there, since a ballot, the aggregation and the commit need another 0.5 s. Heartbeats from a thread would
shorten that case, but need their own authenticated connection; they were not built.

The model also found a fault. A resumed node read the gateways' queued countdowns late, and as the next leader it postponed the
deadline by the length of its pause (p99 4.2 s). The arrival of the early pass now bounds the countdowns.

## One machine

`python -m benchmarks.round_trace --rounds 5` on 32 idle cores, with all 200,000 sensors invited. The limit is 0.5 s and the goal 0.2 s.

| | p99, s |
|---|---|
| `f7e13b8` | 0.33 / 0.27 / 0.26 |
| Redundancy chosen by the round trip, which a busy machine inflates; votes counted at the deadline | 0.71 / 0.60 / 0.56 |
| Redundancy only above 40 ms; votes counted while the request is held | 0.45 / 0.37 / 0.45 |
| **The last round's votes deleted after the final version is synced** (one run) | 0.36 |

This is slower than the baseline. Tallies take 117 ms to arrive, aggregation 114 ms (93 in the rule, with its audit of late votes), the commit about
65 ms and the publication 55 ms.

With the final rule (d180ba9), three alternating runs gave **0.56** / 0.35 / 0.37 s against 0.34 / 0.29 / 0.29 for `f7e13b8`. The first misses the
limit; its virtual CPUs waited seven times as long for the host as the second's. Median ms in the last two:

| | `f7e13b8` | d180ba9 |
|---|---|---|
| Until the leader has the tallies | 150, 164 | 112, 113 |
| Aggregation | 24, 26 | 111, 115 |
| of which the refit for late votes | | 50, 54 |
| Commit and publication | 79, 85 | 118, 123 |

Without network delay, the early pass thus saves no more than its refit costs. Outside the rule, the gateways' tallies take 0.6 CPU seconds
and their records of late votes up to 0.4, which is 30 ms on 32 cores. A gateway now reuses its held tally if the district has no new vote,
as in 216 of 399 districts. I expect under 10 ms from that, and did not time it alone. Untried: refitting from the first pass's directions,
with one iteration in place of four.

A million sensors behind 2,000 gateways (`--scenario scenarios/load/headroom.toml --rounds 2`, one run) commit with p50 1.92 s and p99 2.30 s, without a violation.

A later comparison gave 0.61 / 0.37 / 0.42 s at d0ab881 against 1.12 / 0.26 / 0.26 s. In the first pair, the VM waited over 800 CPU seconds for its host.

## Reconnecting

400 TLS handshakes took 2.3 s of a cloud node's event loop.

| Option | Result |
|---|---|
| Session resumption | 4.0 to 2.6 ms per handshake, and tickets expire after 2 hours |
| **Handshakes on 3 threads** | 0.5 s of the event loop |

The leader also keeps the early pass while gateways redial. On separate machines with a 50 ms round trip, p99 was 1.59 s in one run; the limit is 1.9 s.

## Releases 0.1.0 to 0.3.0 compared

This is the time from a round's deadline until a gateway has stored the new version, as the 99th percentile over rounds and live gateways.
The fleet has 200,000 sensors and 400 gateways, on 16 machines with a 100 ms round trip. The versions ran alternately.
0.1.0 invites every sensor, so 0.2.0 ran both that way and with its default cohort. Later code has not run on this network, where each election now takes one more round trip.

| Seconds | 0.1.0 | 0.2.0, all invited | 0.2.0, default |
|---|---|---|---|
| Limit; goal | | 1.3; 0.7 | 0.85; 0.5 |
| No failure | 1.95 / 1.68 / 1.81 | 0.77 / 0.76 / 0.76 | 0.59 / 0.55 / 0.64 |
| Leader and largest gateway killed at the deadline | 2.17 / 2.30 / 2.21 | 0.82 / 0.84 / 0.83 | 0.64 / 0.72 / 0.64 |
| Both paused | 2.90 / 2.84 / 2.97 | 0.85 / 0.86 / 0.82 | 0.69 / 0.71 / 0.69 |
| All gateways reconnect (limit 1.9, goal 1) | 2.99 / 2.35 / 2.78 | | 1.23 / 1.23 / 1.42 |

No goal is met. A leader that hangs [after the last tally](commit-path.md#a-paused-leader), or in a small or nearby fleet, is noticed only after 0.75 s.
The baseline and other systems were not run on this network, and only 0.1.0 was compared with Flower.

On one 32-core machine, `maskvote load-test` with 10 rounds of `scenarios/load/full_size.toml` and seed 901 gives 0.40 / 0.38 / 0.37 s, against 0.44 / 0.39 / 0.33 for 0.2.0
in alternating runs. `full_size_cohort.toml` gives 0.44 / 0.44 / 0.42 s against 0.24 / 0.20 / 0.23, with a median of 0.20 s against 0.16; the worst of three other runs was **0.53** s. That run takes 16% longer than with 0.2.0, and 12% more CPU.
With six rounds of the latter, and the leader killed in the report phase of every second one, it gives 0.95 / 0.97 / 0.88 s against 0.85 / 0.83 / 0.87.
Without failures the limit is 0.5 s, and the goal 0.2. With every sensor invited, 0.2.0 was slower than 0.1.0:
0.61 / 0.37 / 0.42 s against 1.12 / 0.26 / 0.26, the first pair on a contended host (`python -m benchmarks.round_trace --rounds 5`), and its whole run took three times as long.

The runs on separate machines used this setup:

| | |
|---|---|
| Fleet | 200,000 sensors in 400 uneven districts. 40% miss each wake, 10% attack, and 2% vote at the deadline. The period is 12 s |
| Machines | AMD EPYC VMs: 3 of 4 cores for the cloud, 8 of 8 cores for the gateways, 5 of 8 for the sensors |
| Network | 100 ms round trip and 0.5% loss to and between gateways, 25 ms between cloud nodes, MTU 1500, BBR. Reconnection: 50 ms, no loss |
| A run | At least four rounds without a failure, or one or two with one at the deadline. A failed node returns after 5 s |
| Latency | From the deadline until each surviving gateway has stored the version |

Traffic passes through tunnels that use the VMs' own cores, and processor speeds differ by up to a factor of 2. The clocks were
synchronized first, and drifted by at most 0.05 s. An `fsync` takes under a millisecond.
