# More accuracy from fewer rounds

The rotation has since been dropped ([one-bit-mask.md](one-bit-mask.md)). The sweep commands here, in network-and-mask.md and in votes-and-schedule.md run in f7e13b8.

## Problem

With 32 rounds the final mask was about 0.4 points above its target, the target took about 17 rounds, and 2 of 9
runs missed it. Every attended round costs about 410 bytes of headers, so the rounds had to do more each. The aims
were 1 more point on every family and half the bytes to the target.

## Method

Tuning used `builtin`, `independent_a`, `independent_b`, `temporal` and `linear_peaks`, on seeds 0 to 2. A figure is
their mean. `independent_c` was first run after the defaults were final.

*Exploratory* figures come from a script that is not in the repository. It had a C kernel (3 µs per clip and
gradient), modelled the vote noise as normal, and ran about 20 variants a minute. Each is relative to the defaults of
its moment, with about 0.1 of noise. A regression over 540 runs with 33 randomized parameters found no effect above
0.3: the remaining gains were structural.

## Each change alone

Each row undoes or changes one thing in the final defaults, in production code, on seeds that tuning did not use:

    python -m experiments.learning.sweep VARIANT --seeds 3 4 5 \
        --families builtin independent_a independent_b temporal linear_peaks

| Variant | Version 0 | A quarter of the rounds | Final | Estimated radio s |
|---|---|---|---|---|
| The earlier defaults (commit `03132be`, 32 rounds) | 80.2 | 84.8 | 87.89 | 8.3 |
| **Defaults, 20 rounds** | **83.3** | **86.3** | **88.55** | **4.8** |
| `round_count=12` | 83.3 | 85.4 | 88.07 | 2.9 |
| `round_count=32` | 83.3 | 87.3 | 89.02 | 7.4 |
| `variant='no_variations'`: pretraining with shifts only | 81.5 | 84.8 | 88.11 | 4.8 |
| `pretraining_step_count=120` | 81.7 | 85.7 | 88.28 | 4.9 |
| `pretraining_step_count=0` | 51.1 | 79.5 | 86.95 | 4.9 |
| `variant='no_curvature'` | 83.3 | 85.3 | 88.08 | 4.8 |
| The same with the earlier `update.MOMENTUM=0.6` | 83.3 | 85.0 | 88.39 | 4.8 |
| `variant='joint_curvature'` | 83.3 | 85.1 | 88.16 | 4.8 |
| `variant='no_rotation'` | 83.3 | 86.4 | 88.35 | 4.8 |
| `variant='positive_connections'` | 83.1 | 86.0 | 88.33 | 5.0 |
| `variant='four_bit_mask'` | 83.6 | 86.7 | 88.91 | 5.8 |
| `variant='one_bit_mask';learning_rate=0.13` | 83.2 | 84.3 | 86.42 | 6.2 |
| `group_count=1` | 83.3 | 86.4 | 88.75 | 5.9 |
| `variant='no_orthogonalization'` (also in pretraining) | 82.7 | 85.2 | 88.22 | 4.8 |
| `variant='no_sensor_whitening'` | 83.3 | 86.2 | 88.38 | 4.8 |
| `variant='bare_signs'` | 83.3 | 86.4 | 88.46 | 4.8 |
| `variant='local_whitening'` | 83.3 | 85.8 | 86.96 | 4.8 |

Twelve rounds now beat the earlier 32, for 35% of the radio time. Four bits, full votes and more rounds each buy
0.2 to 0.35 points per second of radio. Twenty rounds of three bits keep a whole run near 5 s. Four bits are the
best of the three here, but gained only half as much on the tuning seeds.

## Version 0

Sounds add in power, and a leak stays a leak while a pump runs. Mixing a clip with a random no-leak clip therefore
turns 200 clips into 20,000 combinations. It is done on the features, because the cloud holds no audio.

| Added alone to 400 steps with shifts (exploratory) | Version 0 |
|---|---|
| **Mixing in a no-leak clip at the same background level** | **+2.1** |
| **Weight decay** (with mixing as well: +3.4) | **+1.0** |
| Adding 0.3 of the difference of two no-leak clips | +0.7; nothing once clips are mixed |
| Gain, label smoothing, noise on the features, mixup | −0.2 to +0.1 |
| A random frequency response, deviation 0.3 | −1.4. At 0.1, with a random gain, +0.3; kept |
| Shifts of 12 or 20 bands instead of 6 | −0.3 and −0.8 |

Two mixed clips, a maximum in place of the sum, 1,200 steps and a wider network gained nothing. Training on all 400
trusted clips would add 1.6, but the release gate needs its half. One pretraining run on `linear_peaks` ended at 50%,
with its hidden units switching off in the first 40 steps. A warmup of 50 steps raised the lowest share of active
units from 0.29 to 0.33 on average. The collapse was too rare to show that this prevents it; it has not recurred.

## Curvature

A few directions, such as the one that shifts every score, dominate the tally and overshoot. An earlier Gauss-Newton
correction lost 11 points because it inverted the matrix, and so amplified what the trusted clips do not constrain.
Damping only the top directions works: 100 clips are as good as 800, and weaker damping or more clips gain nothing.
The best momentum then falls from 0.6 to 0.3. It mainly speeds up the first rounds.

**The first version could diverge.** It used one matrix for all layers. In a few runs on `linear_peaks` the mean score
rose from 0 to 2.8 while every sensor voted it down, and one ended at 39%. The whole step pointed downhill (cosine
0.5), but the output layer's part pointed uphill (−0.8), and each layer is normalized afterwards. A matrix per layer is
positive definite on that layer, is also faster early, and has not diverged.

## Rotation

With the better start, 64 rounds were only 0.7 better than 16, which pointed to a bias and not to the step count.
Unclipped, unnormalized gradients gained 0.6, and clipping them lost all of it. A layer's gradient is a sum of a few
outer products, so its entries are heavy-tailed. After a rotation they are nearly normal, and a vote can use an RMS of
1.0 instead of 0.7.

| Rotation (exploratory) | Final |
|---|---|
| Rows and columns separately, folded into the whitening | +0.2 |
| **Each layer as one vector, fixed** | **+0.35** |
| The same, new in each round | +0.4 |
| All layers as one vector | +0.45 |

The last was rejected: an attacker could put a whole vote's energy into the 18 output weights. The frozen signs
already randomize the input of the transform, and the Hartley transform is its own inverse.

The cost is that a bit no longer belongs to one weight, and code that builds a vote from a gradient must rotate it.
The backdoor hardening at first did not, and a weak backdoor then cost 55 points of recall.

## A negative connection

A third of the weights sat at level 0, where half of their votes were wasted, and only 2 to 6% used the top level.
Connections of +4, −2 and +1 cover −2 to 5 with the same three bits, and the deltas get slightly smaller. A symmetric
range of 15 levels gained 0.15 more for 11% more bytes; −3 to 4 gained nothing. Ignoring the votes of weights at a
bound seemed to gain 0.2, but the regression showed that to be noise.

## Failed attempts (exploratory)

| Attempt | Final |
|---|---|
| Publishing an average of the iterates | 0 |
| Hysteresis of 0.2 or 0.35 levels | −0.25 and −0.3, for 8 and 12% fewer bytes; fewer rounds are cheaper |
| Freezing one of the first three layers | −0.35 to −0.4, for 4 to 9% fewer bytes |
| Freezing the last two layers | 0, for 2% fewer bytes |
| Rounding that minimizes the change of the trusted scores | 0 to −0.2, with larger deltas |
| Keeping only the step's part in the span of 1,000 clip gradients | −0.3 |
| Damping the curvature after the orthogonalization | −16 |
| A gradient on varied trusted clips added to each tally | −0.1 |
| Focal loss, label smoothing, other leak weights | 0 to +0.2 at first; 0 after the rotation |
| Shifts of 2 bands on the sensors | −0.2 |
| A threshold from the gate's half, or from the test clips themselves | 0 |
| Moving width between layers at an equal weight count | Within 0.1 |

Mixing clips on the sensors was not tried, because it cost a pooled model 0.2.

## Roofline (exploratory, final design, tuning seeds)

| Training | Mean | `builtin` | `independent_a` | `independent_b` |
|---|---|---|---|---|
| 20 rounds | 89.35 | 93.5 | 94.3 | 94.2 |
| and no vote noise | 89.64 | 93.6 | 94.4 | 94.3 |
| and no clipping or normalization of a sensor's gradient | 89.94 | 93.8 | 94.4 | 94.5 |
| and 85 levels | 90.27 | 93.9 | 94.8 | 94.6 |
| and 64 rounds | 90.82 | 94.2 | 95.2 | 94.8 |
| 3,000 pooled steps, then rounded to 8 levels | 91.10 | 94.5 | 95.1 | 95.1 |

The mask could hold 1.75 more points, or about 0.9 on the three product families, and four causes share that almost
equally. Bounded votes are what limits an attacker, so that part stays. With exact gradients and levels, round 8 is
only 0.4 points better, so no vote format would save this optimizer more than 2 or 3 rounds to the target.

## Result

With the production filter and 10% adaptive attackers, on seeds 301 to 303 (`benchmarks/federated_accuracy.py`):

| Family | Final, `03132be` | Final, now | First version at the target, `03132be` | Now |
|---|---|---|---|---|
| `builtin` | 91.8 | 92.6 | 16 / never / never | 15 / 8 / 8 |
| `independent_a` | 93.2 | 93.6 | 20 / 9 / 12 | 4 / 5 / 5 |
| `independent_b` | 91.3 | 91.7 | 17 / 19 / 16 | 4 / 12 / 6 |
| `independent_c`, held out | | 91.2 | | 9 / 13 / 5 |

The filter changed between the two commits as well. The rounds to the target fell by more than half. **The aim of 1
more point is missed**: the default spends most of the gain on a shorter schedule. Small fleets gain more: 2.7 points
with 20 sensors and 1.4 with 100 (`sensor_count=20`, three families, seeds 0 and 1).

Accuracy still moves between late versions: one run on `independent_c` went 91.9, 90.7, 91.8 in its last three. The
cause was not examined, because that family must not guide a change.

Without any filter, 10% adaptive attackers now cost about 4 points, where they cost 11 to 20. The filter's test on 240
sensors therefore lost its control: the plain mean fell only 1.3 to 3.1 points on three seeds. It now uses 15% attackers
with the same limits, which costs the mean 6 to 9.5 points and the filter at most 0.2.
