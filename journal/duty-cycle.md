# The gateways' duty cycle

**Problem.** The gateway of 7,000 sensors transmitted for 24% of its worst hour, and unlicensed bands allow 10%. The limit must hold in every hour,
also across a crash loop, an old or empty disk, and a clock step.

## The limiter

| Option | Result |
|---|---|
| A sliding window on disk | Not built. It allows the full 10%, and a burst of 360 s. But an old disk looks current, so each restore can add a whole allowance |
| Silence for an hour after each start | Not built. It withholds alarms and votes for that hour |
| Reservations at the cloud or the partner | Not built. A gateway without backhaul could not acknowledge reports |
| **A token bucket that starts empty** | It needs no state, since a restart only loses credit. With 360 s of credit it sustains 9%, and a burst of 32 s |

Tokens are intervals of time, not a level, because the simulator delivers a failed-over sensor's request after later ones. Each interval is spent once, in any order.

A suppressed reply is silent, since a "retry later" reply costs as much as a poll's. A hello is not authenticated, so the hello of a sensor with an urgent report
has a 4-byte tag under its pair key. A mere flag would let anyone take four challenges per enrolled sensor at the highest priority.

## The plan

Estimates with broadcast, for the district sizes of seed 1:

| Fleet | Period without a duty cycle | With 10% | Hours |
|---|---|---|---|
| 200,000 sensors, 70 rounds | 150 s | 230 s | 6.4 |
| The same with 25 review rounds and 255-byte datagrams | 190 s | 510 s | 15.8 |
| 1,000,000 sensors, likewise | refused | 630 s | 23.0 |

The downloads of versions and teachers at the largest gateway now set the period.

## The plan against the meter

`scenarios/load/largest_district.toml`, seed 3014, with broadcast, by `benchmarks.gateway_airtime`:

| Phase | Hours: planned, metered | Gateway's duty cycle: planned, metered |
|---|---|---|
| First contact | 1.5, 1.56 | 7.0%, 7.4% |
| Rounds | 3.7, 3.85 | 8.9%, 8.7% |
| Rollout | 0.32, 0.28 | 2.2%, 5.1% |

A sensor spent 1.26 s, against 1.3 planned. The rounds leave no margin where the largest gateway has a small partner: 308 replies were suppressed, and 4 rounds delayed.
With that gateway and the leader killed after the first window, the rollout took 3.1 h, and a sensor 1.83 s. The worst hour was 9.65% in both runs.

## Rollouts after a failover

The poll interval now has room for both districts of a gateway, which [was rejected](bugs/late-rollback.md) while all releases went by unicast. Two more changes were needed.
Polls fill their interval evenly, or a rollback would find half of it unused. And a sensor skips its poll for its slot only if a failover leaves room:
without that, 2,156 of 6,000 sensors missed a rollback shortly before a schedule's end.

Two districts of 2,000 sensors on one gateway, by unicast with 10% loss: 99% held the release after about 9.1 h, with a longest sleep of 11.8 h. The worst hour was 9.7%.

A plan whose rollout exceeds 11 h is refused, which without broadcast is any pair of gateways with over about 4,000 sensors. Accepting it and printing its longer time was tried,
but that weakens P10: 6,780 of 200,000 sensors waited over 12 h. Clusters of 0.3.0 first kept the shorter interval under a flag. That left them the failover's bug, and the interval
is derived, not configured, so the flag was deleted.

## Voters without airtime

500 voters moved to their standby, which suppressed 870 replies. Each voter retried, tried the dead primary and opened a new session, whose challenge outranked the downloads.
The plan had omitted an adopted voter's session and its second poll. With them, the period rises from 880 to 1,180 s or more, and nothing is suppressed.
The gateway's part was measured at the old period and at a shorter one. Votes of 516 in the round after the failover, one run each:

| Without airtime for a download | 880 s | 600 s |
|---|---|---|
| Silence | 503 | 309 |
| A short reply with a later slot | 474 | 294 |
| **The same, and a download with a slot outranks short replies** | 512 | 372 |

The slots alone lost votes, because the deferrals kept the credit below the level that a download needed.

## A power cut

`scenarios/load/power_cut.toml`, seed 3011: of 25,000 sensors that reboot within one second, half had a reply after 1.5 h, 99% after 6.7 h, and all after 10.9 h.
The gateway's worst hour was 9.77%, and a sensor's 16.2 s. The run cost a sensor 4.1 s, against 1.2 planned without faults or losses, and 15 of its 24 rounds were delayed.
With slots for voters and the period's margin, seed 3021 cost 2.5 s, and 10 rounds were delayed. The recovery took as long: a challenge and a reply per sensor need 4.2 h of the duty cycle.

## A power cut, and the cost of a metro run

A run of `metro.toml` takes 29 GB and 3.9 core-hours, which were 33 to 41 minutes on 32 cores with a load of 50 to 130.
After the power cut of `scenarios/load/power_cut.toml` (seed 3021), 99% of 25,000 sensors have a reply within 6.5 h, and all within 11.9 h. A sensor's worst hour has 10.7 s, and the gateway's 9.8%.
