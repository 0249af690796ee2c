# The release gate uses held-out trusted clips

## Problem

The first gate compared each version with the best one so far, on all trusted clips. Then the first mask became
pretrained on those clips. Their accuracy was 98% in round 2 and 84% in round 8 while test accuracy rose, so the gate
withheld every later version, and a rehearsal cluster stayed on version 1 for good.

## Options

| Option | Why not, or what it costs |
|---|---|
| Ignore the first 8 steps | Memorization fades more slowly in a small fleet, whose steps are smaller; an attack in those steps sets a low reference |
| Allow a fixed drop at first | The drop depends on how hard the recordings are |
| No pretraining | About 0.4 points |
| **Pretrain and harden on alternate clips of each class; gate on the rest** | The gate has 200 clips |

Only the last was built; the others were rejected by reasoning.

With 200 clips, two equally good versions differ by about 2.3 points, so the tolerance is twice that, and it scales
with the clip count. The reference is the peak of a moving average, because the best single version is the luckiest
one. The gate therefore catches a broken run, not a loss of one or two points; the filter has to prevent those.
The gate's clips still set the decision threshold and take part in the filter's trusted vote, but the cloud never
trains on them.

## References that survive a change of the trusted clips

The gate stored its reference as two numbers. They meant nothing on other clips, so `retrain` had to forget them, and a trusted
set with swapped labels then released a model with 21% accuracy. The gate now stores the best *mask*, and scores it, the deployed release
and the unrounded version again on the current clips. With one release per schedule there are too few for a moving average. Swapped labels are
refused when they are offered: the current model is then worse than chance in both classes together, which a new kind of leak does not cause.

The tolerance now follows each class's clip count. With the total alone, one error among 10 leaks in 2,000 clips withheld a release.

## Comparing with version 0

Attackers who owned every sensor with a leak clip made the first release worse than version 0, with which sensors detect until then. The gate had no earlier
release to compare with, and its tolerance of 4.5 points was too wide anyway.

Exploratory: attacked versions, extrapolated from version 0 until they are worse than it, each on 300 draws of 200 clips. Percent withheld:

| Points below version 0 | Models | Accuracy and recall tolerances | Paired cross-entropy, 1.645 deviations | 2 deviations |
|---|---|---|---|---|
| −1.4 (better) | 25 | 0 | 0.4 | 0.2 |
| −0.1 | 8 | 1 | 3.5 | 1.5 |
| 1.0 | 7 | 4 | 17 | 10 |
| 2.1 | 3 | 14 | 51 | 38 |
| 3.2 | 1 | 40 | 51 | 42 |

Each model's scores are first scaled to its lowest cross-entropy, or the test would compare confidence.

We assumed that withholding a release that is no better than version 0 costs nothing. That is wrong when the trusted clips lack a material. With 5,000 of them
from two districts, an honest release was significantly worse *on those clips* (0.261 against 0.230), and 28 points better in the fleet. Seven more such fleets
with 2,000 or 5,000 clips passed or rose by at most 0.022. The gate therefore allows a rise of 0.06, which is 2 to 3 points, and gives up part of the power in the table. Of 25 honest
runs with 40 sensors and narrow networks, a margin of 0.03 withheld one more than before, which was 2.2 points below its version 0.

The paired test does not use the other references. A release always trails its version slightly, and a model that is retrained for a new season may trail the
deployed release on the old season's clips. A candidate below version 0 still replaces a deployed release that is worse.

## Three verdicts

[No limit ranks two models on a few dozen clips](bugs/gate-misranks-with-few-clips.md), and a jury of unlabelled sensors withheld 26 of 54 good models in a prototype. So where the clips cannot decide,
the gate now asks the operator. That includes a rise that near copies among the trusted clips can explain. The comparison with the unrounded version is gone: sensors never detect with that one.

On 60 clips, the Brier score and two smoothed error counts caught 77, 81 and 73% of the models that were over 5 points worse, the cross-entropy 79%, and the error count 61%, each with 1% false verdicts. We kept the cross-entropy.

With only [a quarter held out](version-0.md), one unlucky sample misjudges all versions of a fleet. We had assumed that version 0's training clips were useless here, because it has memorized them.
But a good model loses little on them, and a bad one much. Percent of versions withheld, on four families and tuning seeds (`benchmarks/learning/gate.py`):

| Trusted clips | Rule | Over 5 points worse | 3 to 5 worse | 1 to 3 better | Over 3 better |
|---|---|---|---|---|---|
| 240 | The held-out rise exceeds 0.05 | 77 | 73 | 16 | 21 |
| | **It exceeds 0.16 less the training clips' rise, kept within 0 to 0.09** | 95 | 82 | 13 | 2 |
| 400 | The first | 92 | 74 | 3 | 6 |
| | **The second** | 95 | 82 | 1 | 4 |

A floor of -0.05 caught 97 to 99%, but would withhold a better model whenever version 0 has memorized wrong labels.

The upper limit of 0.09 caused nearly all wrong verdicts on better models: a held-out sample that is unlucky by itself is not confirmed by the training clips. Percent withheld of 1,147 versions of 100 sensors on seeds 1 to 3, with 240 / 400 clips:

| Rule | Over 5 points worse | 3 to 5 worse | 0 to 3 better | Over 3 better |
|---|---|---|---|---|
| The allowance within 0 to 0.09 | 98 / 99 | 72 / 94 | 10 / 2 | 3 / 0 |
| and the t-test, with approval for the rest | 32 / 69 | 5 / 36 | 2 / 2 | 0 / 0 |
| **Within 0 to 0.16** | 98 / 99 | 72 / 94 | 0 / 1 | 0 / 0 |
| Both rises on copies with synthetic interference sum to over 0.12 | 99 / 100 | 90 / 98 | 0 / 2 | 0 / 0 |

The last row is the strongest, but we had not tried it on uncovered materials, where honest models trail version 0 on the trusted clips.

## How often it withholds

Percent of undistilled versions that are withheld where attackers could be most voters. With 60 trusted clips, all awaited approval.

| Trusted clips | Over 5 points below version 0 | 3 to 5 below | 0 to 3 above | Over 3 above |
|---|---|---|---|---|
| 240 | 96 | 74 | 0 | 0 |
| 400 | 100 | 84 | 0 | 0 |

    python -m benchmarks.learning.gate --cases none+n100+d12 --families builtin field independent_a independent_b --seeds 3011 3012
