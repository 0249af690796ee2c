# Outages with a duration, slow sensors, and a month of radio time

**Problem.** The simulator drew each period's misses anew, so any shorter period looked better than it is. Replies came at once, all sensors had the full rate, and a sensor's clock showed the true time although its timers drifted.
The published radio time covered one schedule, which is a tenth of a month.

**A question for a separate machine.** How long do a first schedule, a later one and a rollback of `scenarios/metro.toml` take at full size with outages of 190 s, and what does a month cost, before and with
the wake-up signal? Which random radio settings does the plan accept although they break a promise? One full run needs 35 GB and about 12 processor hours.

## Outages

A sensor's outages are a two-state Markov chain. It is a function of the seed, the sensor and the time, so two protocols meet the same outages. An outage keeps a wake from starting: a fetch is repeated one period later,
and a check or window starts late, which the production code notices.

| Option | Result |
|---|---|
| The state at each wake's exact time, also in rounds | Failed. A fault shifts wakes, and so changed who voted: nine tests that compare masks with a fault-free run or the in-process runner failed |
| **That between rounds, and one sample per period in a round** | Chosen. Consecutive rounds have the chain's correlation: 0.19 at a period of 190 s, 0.45 at 90 s, and none from 530 s on |
| Slots of fixed length with independent states | It has the right mean, but no correlation beyond one slot |
| A missed fetch runs at the outage's end | With periods of 600 s, most missing voters would still vote, and a miss rate of 40% would mean little |
| A deaf radio in place of a sleeping sensor | A sensor could not know that it has missed a check, and a rollback would need five of them |

## The month

After the run, 4 to 16 honest sensors go on until 30 days are full, against the real gateways, with one batch a night. The meter's rows are summed, and added to the schedule's mean. Slow sensors, and those that only poll, are sampled separately.
The cloud's clock stands still, or it would raise an alarm for each sensor that is switched off.

| Option, for 200 sensors that poll every 6 h | Month, s | Wall time, s, on a shared machine |
|---|---|---|
| All sensors, and the cloud's clock runs | 13.70 | 43.5 |
| **The sample**, on that seed and another | 14.00; 13.78 | 6.0; 5.5 |

The sample has no collisions with other sensors' polls. Polls have slots, but this was not checked for a district of 25,000.

