# A schedule waits only for its own cohort

[One wait rule](one-wait-rule.md) and the wake-up signal have replaced this design.

## Problem

After `retrain`, the first round lasted one longest sleep, so that every sensor had a wake from the new plan. For 1,000,000 sensors that is 12 h, before
3 h of rounds and the rollout. Starting sooner favors the attackers, who never sleep.

## The floor is the poll interval

I first aimed at a wait of 30 minutes and a total of 4 h. That was a wrong guess: a sleeping sensor learns of a release only at its next poll, so 99% of the
fleet hold it no sooner than 99% of the poll interval after `retrain`, whatever the rounds do. That is 10.9 h. The rounds only have to end within it.
A shorter wait still delivers the release sooner to the sensors that poll early.

## Options

| Option | Result |
|---|---|
| Start early, and invite as usual | After 3 h, 27% of the honest sensors have polled, so attackers cast 41% of the votes in place of 16% (calculated) |
| A shorter poll interval | A rollout after a failover needs about 7 h of it. That gives 11.7 h for 57% more idle polls (calculated) |
| Invite only sensors whose assigned poll has passed | No extra polls. But polls follow the roster's public order, and even a secret order can be overheard and stays for months: attackers with adjacent polls would have up to 4 times their share of a review. Each idle version also moves the polls. Not built |
| Announce the next cohort, and let it poll more often | It needs no clock. But its extra polls show an eavesdropper, a month ahead, the 2% of the fleet that will decide the review |
| The same, with a sleep that grows with the sensor's first round | Fewer polls for the same wait, but each change of the period or the round counts invalidates it |
| **The same with one sleep for all candidates, and a new order every day** | Chosen |

The candidates are a sample by a secret key, like any cohort, so an attacker gains nothing by its position, its district or the time of its polls. The gateway and the leader derive the day from the
cluster's time, which no single clock can shift. Nothing is stored per sensor, so a restart or a failover of a gateway changes nothing. My first version derived the gateway's time from the version's deadline. A restart of
all nodes resets that countdown, and would have left the gateways on a past day for good.

## Measurements

`python -m benchmarks.second_schedule` on 60,000 sensors with the radio and labels of `scenarios/metro.toml`, in districts of up to 25,000, with 45 rounds of 250 s. Seed 4001, one run each, counted from `retrain`:

| | Hours to the release | To 50% | To 99% | Radio seconds | Attackers' votes | Accuracy | Recall at 1% |
|---|---|---|---|---|---|---|---|
| Waiting for all sensors | 15.14 | 15.19 | 15.50 | 1.28 | 16.7% | 94.55 | 75.2 |
| **Early start** | 6.19 | 6.35 | 10.97 | 1.19 | 15.5% | 94.42 | 75.7 |

The simulator's attackers follow their wakes, so they cannot profit from an early start. I therefore made them poll in every period of the second schedule, and also let the leader take the wrong day.
That was a load test of 30,000 sensors with a poll interval of 6 h, 12 rounds that invite 120, and seed 4004. The first row has seed 4003 and sleeping attackers, who miss no invitation after a full wait.

| | Hours to the release | Attackers' votes, mean | Worst round |
|---|---|---|---|
| Waiting for all sensors | 7.39 | 12.0% | 20.6% |
| **Early start** | 2.48 | 12.5% | 17.3% |
| The wrong day | 4.78 | 15.4% | 20.1% |
| The wrong day, and a third of the sensors suffice | 3.60 | 20.2% | 25.5% |

The default plan for 1,000,000 sensors has 2.3% candidates, which poll four times as often: 7% more idle polls. For 200,000 sensors it has 9 to 12%, which poll twice as often (all calculated). Most sensors with a leak are candidates on every day, so they bear that cost all the time.

**The poll interval stands in the way of more.** The release exists after about 5 h, and the rest of the 11 h is the sleep of the sensors that have not polled. An interval of 7 h, about the least that a rollout after a failover allows, would end after 7 h, for 57% more idle polls (calculated).
`configure --poll-interval-s` makes that trade. A total of 4 h needs a wake-up beacon.

## When the prediction fails

A step of two cloud clocks into another day selects sensors that were no candidates. [Time slots](cohorts.md#rounds-or-time) had the same weakness. The leader cannot always know of a step, so
the rounds check the result: until one longest sleep has passed, they need half of their sensors in place of a third. A fleet that misses 40% of its wakes has about 60%. With the wrong sensors, the rounds
are delayed until enough have woken, and attackers give at most 20% of the answers. That is about what the plan already tolerates after a change of labels. A fleet that cannot reach half waits as long as before.
The bound is on a round's answers, not on each stratum's: sensors with a leak are candidates on every day, and can supply most of that half in a labelled round.

Changes between schedules add candidates who still have a long sleep. The leader sums their share, per stratum, and waits for the longest sleep above 5%. That is stricter than the 20% during a schedule,
because newly labelled sensors are the reason for most retraining.
