# Where the time goes with the signal and broadcast rounds

## Question

The wake-up signal, the single wait rule and broadcast rounds were each measured alone, or on small fleets. How long does `scenarios/metro.toml` take with all three, which is the default, and which phase is now the longest?
One run needs about 30 GB and half an hour of a whole machine, so it runs on a separate one with 32 cores.

## Result

The [table](time-tables/metro-broadcast-rounds.md) is from one run of commit 067a9da9, with seed 6001 and the recipe `teacher`. It had no violation.
The column for 0.5.0 is [the earlier table](time-tables/metro-after.md), with seed 4004. With seed 6001, 0.5.0 needed 9.15 hours in a load test.

| Hours | 0.5.0 | Now | Limit now |
|---|---|---|---|
| Wait for round 1 | 5.64 | 5.59 | 2.45, for the first contacts |
| 60 rounds | 3.17 | 1.50 | 0.18 |
| Rollout to 99% | 0.26 | 0.29 | 0.01 |
| **Total** | **9.08** | **7.39** | **2.64** |

The release has an accuracy of 93.1% and a recall of 71%, as before. The target of 2.5 hours for this schedule is missed.

- **The wait for first contacts is now 76% of the time.** Gateways idle for 85% of it. A sensor that has never reached a gateway lacks the key that authenticates the signal, so it does not listen, and its first wake is random within the longest sleep.
  The last sensors are last because they wake last. The next step is to put that key's hash into the bundle.
- **The rounds are bound by the busiest gateway.** In review rounds it transmits for 9.0% of the time, against a duty cycle of 10%, while the mean gateway idles for 65%.
- **Radio time rose from 0.87 s to 1.15 s per sensor.** Until 99% hold the release, it rose from 0.75 s to 0.80 s. Most of the rest is listening to broadcasts after that.
- **The attackers' mean share of the counted votes is 15.7%.** The earlier table has 13.3%, with another seed and outages that were drawn anew in each period.
  With this seed and lasting outages, [a load test of 0.5.0](realistic-radio.md) had 16.0%, so the shorter rounds did not raise it.

## What failed

A load test of a later schedule and a rollback ran beside this one, and was ended after 8 minutes because the two exceeded the machine's 64 GB. Those two figures are therefore not measured for this default,
and the table's wall times include the load of that run. The hours are simulated, and do not depend on it.
