# A large district on a 20 kbit/s backhaul

**Problem.** With the default timeouts, the load test counted 1,208 of 5,415 votes in round 1: the 7,000-sensor district was omitted.
The rounds took 251 and 389 s, and 15 of 10,906 votes were `saved`. The first guess was that the report queued behind the vote copies.

## Roofline

The line carries 2,500 B/s each way, and the district has 4,200 votes of 228 B.

| Step | Bytes | Seconds | A district of 500, s |
|---|---|---|---|
| Copies, in batches | 980 kB up | 392 | 28 |
| Copies, one per message with headers | 1.7 MB up | 677 | 48 |
| Preparation, before the deadline except in the load test | 90 kB down | 36 | 5 |
| First pass: 1,024 sampled votes | 238 kB up | 95 | 10 |
| Second pass | 23 kB down, 38 kB up | 24 | 9 |
| New version, with each sensor's counted round | 37 kB down | 15 | 4 |

From the deadline that is 134 s, or 141 s with headers, or 170 s with the preparation. The table also shows that **the guess was
wrong**. The leader omitted a district after 6 times the quorum's time, about 57 s, and this report needs 95 s on an idle line. Round 2
had succeeded only because round 1's leftover traffic slowed the quorum too. With paced sensors the old code omitted the district in
rounds 1 and 3 of three, on all three seeds, so this was not a start-up effect.

## What each part gains

`python -m experiments.slow_backhaul_parts WORKLOAD DISABLED...`, in simulated time, on seed 1. `paced` is three rounds of 5,383
votes. In `burst`, 2,600 sensors vote 5 s before the deadline and none resends.

| Enabled | Paced: rounds that count every vote | Latency, s | `saved` in round 3 | Burst: counted | Commit, s |
|---|---|---|---|---|---|
| Nothing | 1 | 109 / 288 / 111 | 1,420 | 860 | 106 |
| Window alone | 1 | 106 / 387 / 304 | 4,618 | 852 | 105 |
| Transfer time alone | 3 | 170 / 171 / 173 | 2,293 | 2,600 | 222 |
| Transfer time and window | 3 | 142 | 4,773 | 2,600 | 210 |
| and announcements | 3 | 142 | 5,383 | 2,600 | 212 |
| and suspension (the product) | 3 | 142 | 5,383 | 2,600 | 124 |
| All but the transfer time | 1 | 106 / 346 / 96 | 5,383 | 624 | 50 |

Only the transfer time fixes the omission; without it the other parts make the burst worse (624 votes against 860). The window
batches the copies, and drops a closed round's queue. Announcements and suspension need the window's queue, so they cannot run alone.

## How long the leader waits

| Option | Verdict |
|---|---|
| Wait while a report's bytes arrive | Not built. In the load test the request sits behind the preparation for 37 s, with nothing to see, and a lying gateway could trickle bytes into every round |
| Scale the timeout only if the quorum's reports were slow | Not built. With 400 districts the median first report is one vote, and takes 0.1 s even at 20 kbit/s |
| Sizes from the registry, rate from the quorum's last update | Chosen. It needs no message and trusts no single gateway |

An update's time includes latency and CPU, so it understates a fast line's rate. The standby is therefore still asked at the usual time
unless that update took over 1 s. The cost of a wrong verdict is that a paused gateway holds a round for up to `link_timeout_s`.

## Faults found on the way

- **Announcements first carried only indexes.** A sensor that sent different votes to its two gateways would have been told `saved`
  with one copy of each. They now carry a CRC-32, which costs the load test about 4 s. An inventory at a new session still compares
  indexes only.
- **A dialer's inventories starved its partner.** With two adjacent districts of 7,000, the gateway that serves both needed 1,215 s to
  download its assignment. Until it had that, it refused its partner, which sent a 13 kB inventory with every redial. The model lets a
  refused session's bytes drain, which overstates the effect. The gateway that was dialed now speaks first, and all three rounds count
  every vote in 122 to 139 s (`python -m benchmarks.slow_backhaul --seed 3 --district-sizes 7000 7000` and 18 districts of 50).

## Cost on a fast backhaul

A load test of 40 gateways and 20,000 sensors on three cores, with the largest gateway paused in rounds 1 and 5, old and new alternately:

| | Old | New |
|---|---|---|
| Round 1, s | 0.48 / 0.47 / 0.47 | 0.51 / 0.48 / 0.52 |
| Round 5, s | 0.47 / 0.42 / 0.51 | 0.46 / 0.48 / 0.44 |
| Gateway CPU, s | 29.5 / 23.3 / 30.0 | 31.7 / 30.1 / 28.7 |
| The same, over the cloud's CPU | 9.6 / 9.7 / 9.5 | 9.7 / 9.9 / 10.2 |

The machine was busy, so the last row is the best estimate: about 3% more gateway CPU.

## Still missed

A burst cannot be `saved` within `replication_timeout_s`: the line copies 10 votes a second, and announces 300. The load test's
sensors resend within seconds, mostly before the announcement arrives. A roster bitmap would be 40 times smaller, but has no checksums,
and deployed sensors resend minutes later.

## A small fleet, where every vote is revealed

**Problem.** A scenario with districts of 120, 80 and 55 sensors, all invited, took 80 s a round at 20 kbit/s, against 38 s in 0.1.0: 55 minutes for
its 40 rounds. The guesses were hedged requests, copies to followers and relays. A trace of every message showed **none of them**. A vote has grown
from 228 to 582 bytes, and crosses the line twice.

| Largest gateway, about 107 votes | Before, kB a round | After | Seconds after | Needed because |
|---|---|---|---|---|
| Vote copies, up | 64 | 64 | 26, before the deadline | `saved` means two disks |
| First pass, up | 63 | 63 | 25 | Below 1,280 invited sensors the rule sees every vote |
| Probes, down | 17.3 | 0 | | |
| Tally, up | 4.8 | 0 | | |
| Deltas for sensors, down | 2.7 in round 4, growing to 8 deltas | 0 | | |
| Version, down | 2.4 | 2.4 | 1 | |

If the first pass reveals every vote, the audit replaces each tally by the cloud's own sum, so the second pass carried no information. On a slow
backhaul the leader now computes the tallies (`aggregation/revealed_tallies.py`), with identical versions. The time from the deadline to the version fell
from about 36 s to 26.6 s, against a roofline of 26.2 s for this design. That is still above 0.1.0's 21.9 s, and the 156 kB a round above its 98 kB.

| Other option | Verdict |
|---|---|
| Send each vote to the cloud as it arrives | Not built. The latency would be about 2 s, with the same bytes |
| Count the cloud's copy as the second one | Not built. It halves the bytes, but needs a durable vote store on the leader and a new failover argument |
| Repeat the whole update as soon as a slow line is free, to measure its rate | Failed. A gateway's unrelated `GatewayState` confirmed it after 0.8 s, the line counted as fast, and a round with a large district did not commit in its period. Instead, a level diff that takes 0.5 to 1 s no longer overturns a slow result |

### Skipping idle time in the simulator

Since the line's roofline is 50 s a round, the simulator skips the time in which every process sleeps (`simulation/cluster/network_clock.py`). The relay
and the nodes' timers share one clock, which jumps to the next transmission's end or the next timer. Running the line faster by a factor was rejected,
because it would multiply every computation's time too. A fault's `duration_s` is in wall-clock seconds, so nothing is skipped while it lasts.

Six rounds of that scenario, with a gateway killed in round 5; one run each, on a machine that was oversubscribed 6 to 10 times:

| | Wall time, s | Commit latency by round, s |
|---|---|---|
| 0.1.0 | 242 | 21.9, 21.3, 22.5, 21.9, 32.0, 21.8 |
| `real_time = true` | 582 | 29.1, 25.8, 26.9, 27.3, 50.7, 26.5 |
| Default | 89 | 28.8, 25.8, 26.8, 27.0, 50.7, 26.3 |

The last two have the same masks. All 40 rounds took 253 and 417 s on that machine, and about 100 CPU seconds in the nodes and sensors.
