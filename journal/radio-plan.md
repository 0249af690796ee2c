# Fitting the job to the channels

## Problem

At the first release's defaults, the largest district needed 3.3 to 5.5 times its channel. A datagram-level model with 10% loss then
predicted 2.2 s of radio per sensor and 22 h for 200 rounds of 600 votes, with 48% of the busiest channel. The limits are 2.5 s, 24 h
and 50%, and the goals 1.5 s and 8 h.

Unless stated, figures here are from tuning seeds, and accuracy is at the test set's best threshold, which halves its noise.
Differences under 0.15 are noise.

## How many votes

Prototype of the training loop with a plain mean, `builtin`, 200,000 sensors, one seed. Radio is calculated, without the release.

| Rounds | Invited | Accuracy | Radio |
|---|---|---|---|
| 200 | 700 | 94.0 | 0.76 s |
| 200 | 350 | 94.2 | 0.44 s |
| 120 | 700 | 94.1 | 0.50 s |
| 120 | 350 | 94.0 | 0.31 s |
| 60 | 700 | 94.1 | 0.30 s |

I had expected accuracy to need every vote. The default is 70 rounds of 800, of which a quarter go to small districts.

The plan first chose more voted layers for a large fleet. With all layers, the same prototype reached the same 93.9 for 2.12 s in place
of 0.77 s, so every fleet now votes on the same three.

At 1,000 sensors, ten runs over five signal families:

| Rounds, invited | Change | Accuracy | Radio |
|---|---|---|---|
| 30, 210 | | 93.15 | 4.06 s |
| 45, 130 | | 93.14 | 3.91 s |
| 36, 110 | | 93.12 | 2.81 s |
| **30, 130** | | 92.96 | 2.70 s |
| 30, 130 | A level changes only when it is off by 0.75 steps | 92.84 | 2.57 s |
| 30, 150 | 4 levels per weight in place of 8 | 92.91 | 2.45 s |
| 30, 130 | The optimizer pulls toward version 0 | 92.78 | 2.59 s |

Versions are the largest cost there, but all three ways to shrink them lose as much as inviting fewer sensors does. With the
product's rule and an attack, 105 invitations cost 0.09 points against 130, and would save about 0.45 s. The default stays at 130,
because the worst attack already costs 2.1 of the allowed 3 points with it.

## The release

It is the largest cost at full size, and it sets the rollout's duration. Distillation has many equally good roundings, so it can prefer
those of version 0, which every sensor holds. Four families, 1,000 sensors:

| Pull toward version 0 | Mask | Accuracy | Error of the logits |
|---|---|---|---|
| 0 | 1,461 B | 92.88 | 0.54 |
| 0.1 | 1,072 B | 92.83 | 0.54 |
| 0.25 | 795 B | 92.77 | 0.54 |
| 0.4 | 665 B | 92.69 | 0.56 |
| 0.7 | 542 B | 92.63 | 0.59 |

Broadcast would save 4 to 7 hours in the model and no battery. Unicast meets the goal, so I did not build it.

## Collisions

My estimate ignored them, and was wrong by half: a channel planned at 18% ran at 28%. Sensors cannot hear each other, and any request
destroys a vote that is on the air. Load tests with 7,000 sensors on one channel, 90 s rounds and 2% loss:

| | Transmissions per vote | Busiest round |
|---|---|---|
| Polls at any time | 1.99 | 53% |
| Polls outside the votes' window | 1.73 | 49% |

The plan now allows votes 22% of a channel after a failover, in place of 30%. Exclusive slots for votes would need a wake that is exact to
a fraction of a second after hours of sleep, and a clock that is off by 20 ppm misses that. The whole fleet sends a vote 1.16 times.

## Overload in the rollout

`scenarios/load/channel_failover.toml` puts 14,000 sensors on one channel, with 10% loss. The last two rows have 8 rounds in place of 70.

| Admission of downloads | Busiest period | Polls per sensor |
|---|---|---|
| An allowance per period; deferred sensors return in the next periods | 71% | 5.2 |
| Paced within the period; deferred sensors return after the last slot | 52% | 2.0 |
| And gaps in sequence numbers count as airtime (with a larger release) | 48% | 2.7 |

The first design spent each period's allowance in a congested burst, and its queue competed with the slots.

## Not built

- Sending a download's two blocks in one burst would save 0.03 s per download. A lost request would then reserve twice as much of
  the sensor's budget, and 17 of them would exhaust it.
- Letting sensors sleep through training would save 0.03 s, and double the time that a rollback needs.

## Radio time by the kind of wake

`python -m benchmarks.radio_costs DIR` splits a run's metered radio time by the kind of wake. Mean seconds per sensor, at default
settings with 40% missed wakes and 2% datagram loss:

| `maskvote simulate` of | First contact | Idle polls | Versions and votes | Release | Listening |
|---|---|---|---|---|---|
| `scenarios/radio/standard.toml`: 1,000 sensors, seeds 901 to 903 | 0.13 | 0.02 | 2.57 | 0.53 | 0.09 |
| `scenarios/full_size.toml`: 200,000 sensors, seeds 1 and 902 | 0.13 | 0.04 | 0.28 | 0.79 | 0.05 |

`maskvote load-test scenarios/load/channel_failover.toml --seed 901` is the worst case for a channel: two districts of 7,000 sensors
end up on one gateway, with 10% loss.

## Where the remaining hours and seconds go

`full_size.toml` misses its limits of 4 h and 0.9 s. A load test with its largest district, period and share of the cohort shows why (districts of 7,000, 1,000, 400, 100 and 30; 70 rounds of 240 s; 2% loss; seed 1).

| Part | Hours | Seconds per sensor |
|---|---|---|
| First contact | 1.57 | 0.13 |
| Rounds: versions and votes | 4.60 | 0.20 |
| Idle polls, 2.5 per sensor | | 0.15 |
| Rollout of a 957-byte mask, with all other listening | 0.36 | 0.63 |

A trained mask of a large fleet has about 1,500 bytes. These changes are designed but not built, and their figures are calculated:

| Change | Expected gain | To check |
|---|---|---|
| Distill toward 700 bytes | 0.3 s | The prototype lost 3 points of triggered recall |
| Choose the shortest period that keeps 80% of the effective vote count. The allocation already caps districts and weights their votes | Up to 2.7 h at a period of 100 s, and a third of the polls | Accuracy under attack, with weights of up to 2.4 in the largest districts |
| Invite 560 in place of 800 | 0.08 s, and 30% of the period | The same |
| Code a later release against the held one | Most of a second schedule's rollout | It changes the wire and the C sensor |

Announcing a schedule cannot shorten the time from `retrain` below the poll interval, 4.1 h here, since every sensor must poll once to learn of the release's windows.
