# Which clips train version 0

## Problem

Where few sensors have labels, attackers can withhold what those would teach. They cannot touch version 0, but it trained on only half of the trusted clips.

## What each change gains alone

Accuracy / recall at 1% false positives of version 0, as means of `builtin`, `field` and `independent_a` on seeds 1 and 2:

| Training clips | 30 | 60 | 120 | 200 | 280 | 400 |
|---|---|---|---|---|---|---|
| Random materials as before: 30% up to 50 clips, none from 100 | 80.4 / 31 | 85.2 / 46 | 87.9 / 53 | 89.3 / 60 | 89.8 / 64 | 90.6 / 64 |
| Half of each batch on them, also while rounding | 80.3 / 31 | 85.8 / 47 | 86.9 / 51 | 88.9 / 55 | 89.6 / 60 | 89.7 / 59 |

Doubling the clips gains 4.8 points from 30, and 1.3 from 200. In a prototype, materials gained 9 points where the trusted clips lacked one, and ensembles, mixup and added noise gained nothing.
We expected materials to be free, but with many clips they cost half a point. The share is therefore 50% up to 50 clips, and 20% from 100. With 400 trusted clips of five families,
20% gave version 0 a recall 4 higher than 50%, and the last version 1.5.

## What stays held out

We hoped that 30 to 50 rounds and a distillation would make a release forget version 0's clips, so that all could be trained on and still be scored. They do not.
With 400 sensors and 400 trusted clips, on seed 1 with all or a tenth labelled:

| Release's accuracy on | Secret clips that version 0 trained on | Held-out clips | Test clips |
|---|---|---|---|
| `field` | 99.0 | 91.0 | 89.2 |
| `builtin` | 94.5 | 92.5 | 91.9 |

With 60 clips, the first column was 10 and 11 points above the last.

| Option | Result |
|---|---|
| Train on all; the gate's reference is a second version 0 without the secret clips | The reference is unbiased, but the release gains 3 to 11 points, and no accuracy can be reported. Chosen under 80 clips of a label: a quarter would cost most there, and measure nothing |
| Hold out half, as before | Version 0 is about 0.6 points worse with 400 clips, and 1 with 240 |
| **Hold out a quarter** | Chosen from 80 clips of a label. [The gate](release-gate.md#three-verdicts) makes up for the smaller sample |

The settings identify the secret training clips by 16 bytes each: level differences of adjacent bands, which are mostly sampling noise. Model files and backups carry the settings,
so no stored format changed, and a cluster of an earlier release holds out all its secret clips as before. A third role in the clips' flags would have been lost whenever a clip left the set and returned.

## A test limit that changed with it

| Measurement | 0.3.0 | Now | Required difference |
|---|---|---|---|
| Share of drawn clips that the teacher calls leaks, if the reference never alarms / is the teacher (`test_materials.py`) | 0.656 / 0.430 | 0.596 / 0.398 | 0.2 |

The test uses version 0 as its teacher; the ratio of its shares went from 1.53 to 1.50. Raising `LEARNED_CHANGE_WEIGHT` from 0.5 to 0.6 met its limit again.

## Street sounds

Version 0 alarmed on 50 to 73% of `field`'s pumps and 63 to 78% of its traffic, and [attackers amplified that](review-rounds.md#bounding-the-teacher). The synthetic interference changed only the full view, since we had assumed that the steady view removes such sounds.
It alone alarmed on 34% of the pumps and 60% of the traffic. We now synthesize 512 machines and vehicles as waveforms, extract their features, and add those to both views. Accuracy / recall at 1% with 240 clips, seeds 1 and 2:

| Share of a batch | `field` | `builtin` | `independent_a` | `independent_b` | `independent_c` | `hydrophone` | `utility` |
|---|---|---|---|---|---|---|---|
| 0 | 87.8 / 23 | 89.7 / 68 | 90.5 / 69 | 88.6 / 57 | 88.8 / 44 | 91.5 / 6 | 78.2 / 23 |
| 0.25 | 89.2 / 46 | 89.8 / 65 | 91.1 / 69 | 89.0 / 60 | 88.6 / 43 | 91.7 / 53 | 78.4 / 33 |
| 0.4, with 0.1 for the earlier interference | 90.4 / 50 | 89.1 / 62 | 91.2 / 69 | 88.3 / 53 | 88.6 / 39 | 91.5 / 53 | 78.0 / 35 |
| **0.5, with 0.2 for it** | 89.9 / 50 | 89.8 / 68 | 91.0 / 68 | 89.1 / 58 | 88.5 / 42 | 92.0 / 55 | 78.4 / 33 |

We had read `field`'s generator before we wrote these sounds, so its gain is optimistic; that of `hydrophone` is not. Twice the steps gained 0.3 for twice the time. A material share of 0.4 cost 0.5, and gained 1 to 4 where a material is uncovered.
The harnesses of the rule's and the release's unit tests pretrain without street sounds, because their limits hold for one particular network: with another, seven of them missed by small amounts, in changing combinations.

## What street sounds cost with complete labels

`scenarios/radio/standard.toml` and the demo trailed 0.3.0 by 0.1 to 1.2 points on all six seeds that we first compared (911 to 913, 3031 to 3033), and by 0.8 on average. The limit is 0.2.
We suspected the fleet's threshold and the release's combs. One change at a time, in process, as means of `builtin` on seeds 1 to 7:

| | Version 0 | Version 4 | Last version | Release |
|---|---|---|---|---|
| 0.3.0 | 89.8 | 92.0 | 93.5 | 93.3 |
| **Now** | 90.2 | 91.0 | 93.2 | 93.0 |
| The release at the trusted clips' threshold; at the best one | | | | 93.0; 93.1 |
| The release without combs | | | | 92.9 |
| No street sounds | 90.6 | 91.9 | 93.4 | 93.3 |
| A share of 0.25, not 0.5 | 90.5 | 91.7 | 93.3 | |
| Only in the first half of the steps; the second | 90.6; 90.5 | 91.7; 91.3 | 93.3; 93.3 | |
| Not while rounding | 90.1 | 91.0 | 93.1 | |
| The earlier interference on 90% of the other clips; on half of all | 90.2; 90.3 | 91.1; 91.4 | 93.2; 93.2 | |
| Twice the steps | 90.8 | 91.5 | 93.4 | |

So street sounds are the cause, and they cost `builtin` about two rounds. Then 24 new pairs of real runs, with 0.3.0 / now, on seeds 3041 to 3043, and for `builtin` also 3051 to 3053 and 3061 to 3063:

| Family | Version 4 | Release | Radio s: mean | Worst sensor |
|---|---|---|---|---|
| `builtin` | 92.4 / 91.6 | 93.55 / 93.51 | 3.3 / 3.4 | 6.7 / 6.5 |
| `independent_a` | 93.4 / 93.4 | 94.37 / 94.28 | 3.4 / 3.5 | 6.4 / 6.5 |
| `independent_b` | 91.8 / 91.7 | 92.42 / 92.47 | 3.4 / 3.5 | 6.7 / 6.5 |
| `independent_c` | 90.3 / 90.5 | 91.36 / 91.44 | 3.4 / 3.5 | 6.7 / 6.5 |
| `field` | 91.2 / 92.0 | 93.10 / 93.23 | 3.3 / **5.9** | 8.5 / **13.3** |
| `hydrophone` | 93.3 / 94.4 | 95.11 / 95.21 | 3.4 / **5.9** | 7.5 / **11.5** |

The first six seeds overstated the loss. A run does not depend on the core count, but a processor with AVX-512 gave two of them releases 0.6 higher, so single runs differ by that much.
Over all 15 pairs `builtin` loses 0.35, and no other family loses 0.1. `field` and `hydrophone` learn faster with street sounds, and the bounds for few labels rest on them, so we changed nothing.
The share of 0.25 is the next thing to try, with the suites for few labels and backdoors. Those two families' radio time has another cause: few of their sensors have heard a leak, so the plan adds [review rounds](review-rounds.md).

## Fewer street sounds

They slow `builtin`. With half, a quarter and none of the clips carrying one, its fourth version has 91.8, 91.9 and 92.5 on seed 1, and 91.4, 91.5 and 92.3 on seed 2.
A quarter thus gains nothing, and none costs `field`'s version 0 over 2 points, so the share stays.
