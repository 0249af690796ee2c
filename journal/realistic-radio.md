# Outages with a duration, slow sensors, and a month of radio time

**Problem.** The simulator drew each period's misses anew, so any shorter period looked better than it is. Replies came at once, all sensors had the full rate, and a sensor's clock showed the true time although its timers drifted.
The published radio time covered one schedule, which is a tenth of a month.

**A question for a separate machine.** How long do a first schedule, a later one and a rollback of `scenarios/metro.toml` take at full size with outages of 190 s, and what does a month cost, before and with
the wake-up signal? Which random radio settings does the plan accept although they break a promise? One full run needs 35 to 40 GB.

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
It adds 2 to 4 s to the built-in scenario's 38 to 47 s, in three alternating pairs on 32 cores.

## At full size

These are `python -m benchmarks.second_schedule scenarios/metro.toml DIR --seed 6001 --rollback --load-test` on 32 cores, one run each, without stages or a violation. Hours run until 99% hold the release.
The left run has the product code of 0.5.0, and its rounds met the outages at each wake's exact time. The right run adds the signal with two-hourly checks:
it still has the early start, and neither the signal's wait rule nor broadcast rounds. It also precedes the fix for a late time token, which could shift a gateway's checks.

| | 0.5.0 | With the signal |
|---|---|---|
| First schedule: hours; radio seconds until then | 9.15; 0.75 | 9.17; 0.84 |
| Later schedule: hours to the release; to 99%; radio seconds | 6.18; 10.95; 0.59 | 6.18; 7.64; 0.78 |
| Rollback: hours; radio seconds | 10.98; 0.52 | 0.37; 0.73 |
| Radio seconds per month | 6.71 | 9.74 |
| Attackers' mean share of the votes: first; later schedule | 16.0; 16.7% | 16.1; 16.9% |
| A gateway's worst hour | 6.8% | 9.5% |
| Wall minutes, beside other runs; the sensors' processor hours | 23; 3.3 | 50; 9.1 |

That rollback came 0.13 h before a check, so it took 0.24 h from the check on. Over the command's time that gives a mean of 1.24 h, and 2.24 h at worst (calculated).
**The later schedule with the wait rule, and broadcast rounds, have not been measured at full size.** That is the next run.

## Real links

One `load-test` each, of the same two programs and seed: districts of 25,000, 3,000, 3,000 and 3,000 sensors, and 60 rounds of 190 s with 40 invitations. So small a cohort delayed 11 to 22 rounds.
Cells have the first schedule's hours, and the radio seconds per month.

| Link | 0.5.0 | With the signal | A gateway's worst hour, of either |
|---|---|---|---|
| As in `metro.toml` | 10.6; 7.5 | 10.7; 10.5 | 9.1% |
| A reply after 50 ms | 10.6; 12.4 | 10.7; 15.3 | 9.2% |
| Outages of 1 h | 21.0; 7.4 | 13.6; 10.1 | 9.1% |
| 5% of the sensors are slow | 18.4; 10.8 | 18.5; 13.9 | **29%** |
| 20% are slow | 34.9; 22.7 | 37.2; 26.4 | **60%** |

Slow sensors break P13, because a gateway cannot know their rate. That is a known issue. Charging them correctly is not enough: their downloads would then miss P10, so they also need slow windows of their own.
A reply delay broke P6, with 7.2 s against a budget of 5 s at a delay of 0.5 s. Both sensors now charge `reply_delay_s`.

## Random settings

`python -m benchmarks.random_radio DIR --first-seed 6031 --count 40 --rollback` draws links of 2,400 to 20,000 bit/s with little airtime. It ran after [the fixes to the windows](bugs/windows-exceed-credit.md), for which
seeds 1 to 30 and 6001 to 6030 were used, and before rounds were broadcast by default. The plan refused 9 settings, and the other 31 kept every promise.

| The plan's estimate is within a third of the run's | Runs of 31 | The run over the plan |
|---|---|---|
| Hours | 28 | 0.93 to 1.80 |
| Radio seconds | 30 | 0.73 to 1.17 |

Before the plan counted the wait for labels, 12 of 25 runs met that for the hours. What remains is the last 1% of the sensors, which miss their announcement or all windows and wait for a poll. The plan assumes a miss rate of 40%, and some districts have 60%.
