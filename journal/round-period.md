# The shortest useful round period

**Problem.** The default period let the busiest gateway carry its district's proportional share of the cohort, even after a failover.
In `scenarios/metro.toml`, the mean gateway therefore idled for 93% of the labelled rounds.

**Decision.** The default is the shortest multiple of 10 s at which the channels carry the whole cohort, and each kind of round keeps 80% of the effective votes
(Kish's count) that unlimited channels would give. The allocation already capped each district, and weighted its votes by the inverse of their rate.

## Options

The planner's figures for the review rounds of `metro.toml`, seed 1, with 800 invitations and versions of 1,707 bytes. A weight is relative to the mean.

| Period | Invitations that fit | Effective votes | Per second | Largest weight |
|---|---|---|---|---|
| 400 s | 800 | 665 | 1.7 | 2.4 |
| **290 s** | 800 | 566 | 2.0 | 3.3 |
| 200 s | 624 | 400 | 2.0 | 3.8 |
| 100 s | 329 | 196 | 2.0 | 4.1 |

Below the chosen period every gateway is at its limit, so a shorter one only trades votes per round for rounds. [The cohort size](round-counts.md) makes that trade.
The default was 640 s, with 718 effective votes. `full_size.toml` went from 240 to 130 s, and from 674 to 549. With the [earlier, too small version size](bugs/underestimated-version-size.md), the new periods would be about 250 and 110 s.

We left the teacher's planned size at a version's, although a retracted one has half of that. A later schedule's teacher starts from a trained mask, and that schedule keeps the period.
We did not try periods under 90 s: the last vote's wake is at 70% of the period, and the slowest 1% of votes take 17 s.

## Attackers' weight

Half of the sensors in the smallest or the largest districts attack, a tenth of the fleet. They never sleep, and the others miss 40% of their wakes.
This is their share of a round's weight before any filtering, as mean and maximum over keys 4001 to 4006 (`measure_attacker_shares` in tests/training/test_plan_period.py).

| Fleet | Rounds, period, cohort | Smallest | Largest |
|---|---|---|---|
| `full_size.toml` | 70, 250 s, 800 | 10.9, 15.6% | 11.2, 16.4% |
| | 70, 130 s, 800 | 10.8, 15.9% | 11.1, 19.6% |
| | 35, 90 s, 560 | 11.0, 15.8% | 11.3, 19.7% |
| `metro.toml` | 25, 640 s, 800 | 10.9, 17.2% | 11.1, 16.3% |
| | 25, 150 s, 480 | 11.0, 16.3% | 11.1, 18.4% |

The mean stays. In the largest districts, the worst round's share rises by 2 to 3 points.

## After a failover

`maskvote simulate`, seed 1, with as many invitations as the channels carry. The largest district loses its gateway for good, and its standby has the second largest. Neither run had a violation.

| Districts | Period | Failure | Busiest channel | A gateway's worst hour | Delayed rounds |
|---|---|---|---|---|---|
| 7,000, 5,000 and three of 600; 2% labelled, 10% loss | 150 s | First review round | 23% | 7.7% | 4 of 55 |
| Two of 7,000 and three of 100; 2% loss | 90 s | Round 30 | 28% | 9.1% | 1 of 60 |

Those rounds invite only 12 and 16 sensors. Both runs took about 8 h, against a planned 3.2 to 3.5 h without a failure.

The difference is the rollout, not the rounds. A third run (two districts of 7,000, 55 rounds, a failure in round 30) computed its release after 3.2 h, against a plan of 3.1 h in all, and took 8.6 h.
99% of the standby's own district had the release after 0.17 h. In the adopted district, 10% had it after 0.07 h, half after 2.4 h, 90% after 4.9 h and the last after 5.6 h.
That even spread fits the poll interval of 6.2 h: a sleeping sensor finds the standby only at its next wake, and the plan's 13 minutes rely on the windows that its own gateway has announced. The printed bound of 6.8 h for any release held.
