# Votes, optimizer and schedule

The experiments that this entry names changed code that has since been replaced. They run at f7e13b8 (0.1.0).

The figures here are from commit `03132be` or earlier, with 32 rounds and connections of one sign.
[curvature-and-rotation.md](curvature-and-rotation.md) repeats the main comparisons for the present design.

## Problem

Ten seconds of radio are 25,000 bytes. At 60% attendance that pays for about 35 rounds, so the network gets about
35 gradient steps where a pooled model takes thousands. [network-and-mask.md](network-and-mask.md) describes the
families and the two kinds of figures.

## Each change alone

Each row undoes or changes one thing in the final defaults: `python -m experiments.learning.sweep VARIANT`, the mean
of four families and two seeds. Differences under about 0.2 are noise.

| Variant | After 8 rounds | Final | Estimated radio s |
|---|---|---|---|
| **Defaults** | **83.4** | **87.15** | **8.3** |
| `variant='local_whitening'`: the prototype's Newton-Schulz on each sensor | 80.0 | 84.80 | 8.0 |
| `pretraining_step_count=0` | 80.4 | 86.43 | 8.5 |
| `variant='no_orthogonalization'` in the cloud | 82.0 | 86.88 | 8.1 |
| `variant='no_sensor_whitening'` | 83.2 | 86.91 | 8.4 |
| `variant='bare_signs'`: no subtractive dither | 83.2 | 86.95 | 8.4 |
| `training.FULL_VOTE_ERROR=1e-9`: every vote at full size | 84.0 | 87.16 | 8.3 |
| `group_count=1` | 84.1 | 87.42 | 10.0 |
| `group_count=4` | 83.7 | 86.76 | 7.5 |
| `round_count=16` | | 85.95 | 4.3 |
| `round_count=64` | | 87.92 | 15.5 |

The wrong guess was the prototype's whitening. A sensor's own gradient is mostly the noise of its 32 clips, and
orthogonalizing it is not linear, so the mean over sensors is no longer the fleet's direction. A map that all
sensors share has no such bias. The shared whitening and the cloud's orthogonalization overlap: removing either
alone costs only a quarter of a point. Shrinking small-error votes gains nothing on these families. It is there so
that a fleet of mostly leak-free sensors has an equilibrium, but that benefit was not measured alone.

Measured on intermediate defaults, on `builtin` and `independent_a` unless noted:

| Change | Effect |
|---|---|
| Shared leak clips, with 90% of sensors leak-free | 0 clips 85.0, **1 clip 86.3**, 4 clips 83.5. Many copies of 200 trusted leaks are memorized |
| Shifting clips by one band on the sensor (with `temporal`) | +0.6 with 100 sensors, +0.2 or less with 1,000 |
| Shifting clips in pretraining (with `temporal`) | +3.3 at version 0, +0.1 at the end |
| A smaller step with few votes, 20 sensors | exponent 0: 79.4, 0.25: 80.7, 0.5: 81.5 |
| Threshold by logistic fit, against smoothed accuracy (four families) | +0.1 |
| Hysteresis of 0.1 or 0.3 levels (four families) | −0.4 and −0.6 points, for 0.4 and 0.8 s; removed |

## Failed attempts (exploratory)

| Attempt | Result |
|---|---|
| Two to four local steps | Within 0.2 at small rates, −1 at large ones, for twice the computation or more |
| A Gauss-Newton correction from the trusted clips | −11 or worse. Probably the normalized step moves into directions that 400 clips do not constrain |
| Whitening with each sensor's own covariance | −1.2 to −1.6 |
| A genesis mask pretrained on the other three families | −0.3 to −0.8 |
| Nesterov momentum, or gradients at a look-ahead point | −0.8 to −2 |
| Computing the loss relative to the published threshold | −5 to −9 |
| Rounding with error compensation at 8 levels | +0.1 at most, with a larger download |
| Four times the rounds with a quarter of the sensors | +0.7 at equal uplink, but larger deltas and four times the calendar time |
| A stochastic search over 39 parameters | Stopped after 36 pairs of runs: the noise exceeded the effects |

## Bytes and their floors

About 1,080 bytes per attended round, by the sweep's estimate.

| Part | Bytes | Floor |
|---|---|---|
| Headers and certificate | 405 | [radio-overhead.md](radio-overhead.md) |
| Vote | 228 | One bit per weight sent; a fixed size rules out entropy coding. Halving the weights sent saves 0.8 s and costs 0.4 points |
| Delta | about 450 | The entropy of a level given its base. A test holds the coder within 5% of it. Only fewer levels or smaller steps lower it |

The first codec made several binary decisions per level. One multi-symbol step per level has the same size at
typical deltas (391 against 392 bytes), is 7 bytes longer on nearly empty ones, and encodes in 2 ms against 13,
partly because it skips a snapshot that cannot be shorter.

The roofline for accuracy is this network trained pooled for 1,500 steps: 95.4 on `independent_a`. In the same
exploratory set-up, 30 rounds gave 93.8 and 100 rounds 94.4. At 100 rounds, removing the vote noise added 0.3,
removing the rounding 0.2, and removing all distortions together 0.5. The rest is the step count. The goal of 1
point below the pooled CNN is therefore out of reach on this budget.

## Schedule length

On `builtin` and `independent_a`, 24 rounds with `group_count=1` were as accurate as 36 with two groups (93.1
against 93.2) in 7.8 s against 9.7. Two groups were kept: a vote is half as large, for gateways and for 222-byte
datagrams, and a run with `rounds = 40` stays near 10 s. That choice costs about 1 s at equal accuracy.

## Convergence stop

Mean of `builtin` and `independent_a`, on intermediate defaults:

| Limit | Stop | Rounds run | Accuracy | Estimated radio s |
|---|---|---|---|---|
| 200 | on | 134 | 93.4 | 32 |
| 200 | off | 200 | 93.6 | 47 |
| 400 | off | 400 | 93.6 | 89 |
| 1,000 | on | 154 | 93.4 | 37 |

## Restart

`python -m experiments.learning.restart`: the deployed mask was trained without one material's leak labels.

| Rounds after the labels arrive | builtin, restart / from scratch | independent_a |
|---|---|---|
| 0 | 89.7 | 91.3 |
| 8 | 92.0 / 88.6 | 93.4 / 92.2 |
| 16 | 92.3 / 91.7 | 93.6 / 93.1 |
| 32 | 93.0 / 92.7 | 93.9 / 93.4 |

## The held-out family

The learning defaults were fixed before `independent_b` was first run, and have not changed since. One change to
the features landed in the same commit, also before that run: the frame length became 128 ms at every sample rate.
The aggregation rule was still being changed afterwards. Under
attack the family missed its target by 0.3 points on average.

Runs afterwards looked for the cause, and changed no default (`--families independent_b --seeds 101 102 103`, a
plain mean, no attackers; the mean target is 91.7):

| Variant | Accuracy |
|---|---|
| Defaults | 92.2 |
| `round_count=64` | 92.7 |
| `training.LEAK_WEIGHT=5` | 92.2 |
| `training.FULL_VOTE_ERROR=1` | 92.3 |
| `settings.SHARED_CLIPS_PER_CLASS=0` | 91.9 |
| `group_count=1` | 92.1 |

With the production filter the same fleets give 91.7 without attackers and 91.3 with them, although attendance is
drawn differently there. The learning defaults thus carried over, with half a point to spare, and the filter and
the attack use that up. The filter removes weight from a few honest districts on this family.
