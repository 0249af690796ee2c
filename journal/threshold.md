# The threshold follows the fleet's background

## Problem

Crews record loud leaks, so a threshold between the trusted classes misses faint ones. On `utility`, the last version of 300 sensors had 76.7 with 400 clips and 72.5 with 60, and 81.1 and 80.6 at the best threshold.
That one has 12 to 13% false positives. Where the trusted leaks are representative, it has about 6%.

## Options

| Option | Result |
|---|---|
| The 85th percentile of all sensors' scores | Gained 3.6 to 4.6 in a prototype, but assumes rare leaks. 28% of `builtin`'s clips are leaks |
| The best threshold for the labelled sensors' clips | Gained 1.7 to 5.9 there, but attackers can own most of those sensors |
| The median of the sensors' translations of the teacher's threshold | Keeps the teacher's bias toward loud leaks. Without a cap per district, two gateways cost it 43 points |
| The median of each site's median or 75th percentile | The second gained 4.7 on `utility`, but lost up to 1.6 elsewhere: it does not show how wide a background is |
| **The median of each site's 90th percentile** | Chosen. Where leaks are common and unlabelled, that median is a leak's score, so at first it only lowered the threshold |

The offset is `a * median + b`. Gains in points, rescored offline on seeds 1 to 3 with 60 to 400 clips. *Loud trusted* is `utility` with only loud trusted leaks, and *all loud* has no other leaks at all:

| `a`, `b`, limit on trusted false positives | `utility` | Loud trusted | All loud | Worst of four other families |
|---|---|---|---|---|
| 0.8, 0.7, 10% | 2.7 | 4.8 | -1.5 | -0.2 |
| 0.8, 0.7, 3% | 1.1 | 4.3 | -1.5 | 0.0 |
| 0.6, 0.35, 10% | 2.5 | 4.4 | -1.1 | -0.2 |
| 0.6, 0.7, 10% | 1.8 | 3.6 | -0.5 | 0.0 |
| 0.6, 0.7, 5% | 1.3 | 3.6 | -0.5 | 0.0 |

We first took 0.6, 0.5 and 8%. `independent_a` with complete labels then trailed 0.3.0 by 0.46 on seeds 3001 to 3003, so we took the last row. With a quarter of the numbers forged in either direction, the rows with 0.6 moved by at most 0.7 points.

## Raising it too

The fit was up to 2 logits too *low* with 60 trusted clips, which the model has memorized, and on `field` with few labels. That cost up to 5.4 points. Points lost against the best threshold, on 91 last versions of seeds 1 to 5, attacked or not:

| Threshold | `builtin`, 40 or 60 clips | `field`, 60 clips | `field`, 2% labelled | `independent_a`, few labels | with all labels | `utility` | Worst run |
|---|---|---|---|---|---|---|---|
| Only lowered | 1.43 | 0.81 | 1.33 | 0.25 | 0.41 | 1.78 | 5.4 |
| and fitted on clips with synthetic interference | 1.11 | 0.31 | 1.13 | 0.24 | 0.51 | 1.73 | 4.1 |
| Raised by up to 5 / √clips; `b` = 0.5 | 0.62 | 0.46 | 0.69 | 0.34 | 0.53 | 1.39 | 2.5 |
| `b` = 0.6 | 0.62 | 0.45 | 0.69 | 0.34 | 0.45 | 1.59 | 2.7 |
| The same limit with the 75th percentile, `a` = 0.5, `b` = 0.6 | 0.46 | 0.57 | 0.92 | 0.24 | 0.65 | 1.14 | 2.3 |

We took `b` = 0.55. A fixed limit of 0.7 logits cost `independent_a` with few labels 1.1. A fit on the pretraining's augmented clips lowered the threshold, and lost up to 4.6.

## What failed

*Loud trusted* and *all loud* have the same trusted clips and backgrounds, and differ only at the 15% of sites with a leak. We looked for evidence of faint leaks there, to spare the second its loss.
The share of sites between the background and the loud leaks was 7 to 8% against 4 to 6%, too close for a cohort. The median score of the alarming sites does separate them,
but a tenth of the sensors can set it, and would then cost the first fleet 5 points.

Capping each district at the median district's weight would let attackers in many small districts dominate, so the cap is the third largest.

## Releases from few clips

The tables above score last versions. A release from 40 or 60 clips has a better fit than its version, so the same rise left it only 2.5 to 6% false positives, and up to 4 points below its best threshold.
Points lost against that one, on 35 releases of seeds 1 to 7, attacked or not. *Holders* is `hide_leaks+n300+d6+leak_free90`, with 40 clips; the others have 60, and a tenth labelled:

| Threshold | Holders: attack-free | Attacked | `builtin` | `field` | `independent_a` | `utility` | Worst run |
|---|---|---|---|---|---|---|---|
| Before | 1.21 | 1.87 | 0.72 | 0.26 | 0.55 | 1.43 | 4.0 |
| A rise of at most 3 / √clips | 1.18 | 1.63 | 0.27 | 0.26 | 0.07 | 1.43 | 3.9 |
| No rise | 0.43 | 0.41 | 0.44 | 0.26 | 0.50 | 1.43 | 1.9 |
| `b` = 0.2 | 0.29 | 0.64 | 0.72 | 0.05 | 0.55 | 0.87 | 1.7 |
| `b` = 0 | 0.26 | 0.32 | 0.72 | 0.12 | 0.55 | 0.50 | 1.4 |
| `b` = 0, and 3 / √clips | 0.26 | 0.32 | 0.27 | 0.12 | 0.07 | 0.50 | 1.3 |
| The version's threshold, converted by equal alarm rates on augmented no-leak clips | 0.93 | 1.94 | 1.04 | 0.50 | 1.07 | 2.60 | 4.5 |
| The 85th percentile of those clips | 0.58 | 0.53 | 0.72 | 0.11 | 3.78 | 0.77 | 6.6 |

We took `b` = 0.1 up to 60 clips, rising to 0.55 at 240, and a rise of at most 0.35. Nothing changes from 240 clips on. One `builtin` fleet with 60 clips and complete labels loses 0.6 by it.
We had expected the conversion to win, and the limit of 5% false positives to be the cause. That limit was not active in the bad runs: their threshold had been *raised*.
