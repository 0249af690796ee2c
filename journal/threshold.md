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

## Attackers in small districts

The cap at the third largest district was meant for two lying gateways. It gave the median to a tenth of the sensors wherever they filled small districts: half of the weight in a fleet of 170, 170 and six times 10, and up to 68% in the full-size fleet,
whose cohort oversamples small districts. With only loud trusted leaks that cost up to 6.7 points.

We first measured what a shifted median costs, by rescoring releases of that uneven fleet at each quantile of its honest statistics. Points against the median, on seeds 1 and 2:

| Quantile | 0 | 0.2 | 0.65 | 0.75 | 0.85 | 1 |
|---|---|---|---|---|---|---|
| `utility`, loud trusted leaks | +4.0, +1.9 | +2.2, +0.7 | -0.6, -0.6 | -1.4, -1.5 | -2.9, -3.2 | -5.0, -7.0 |
| `utility` | +0.9, +2.0 | +0.7, +1.3 | -0.9, -0.4 | -2.2, -1.1 | -3.6, -2.4 | -3.6, -2.4 |
| `hydrophone` | -1.6, -0.6 | -1.5, -0.4 | +0.3, -0.2 | +0.4, -0.2 | +0.4, -0.2 | +0.4, -0.2 |

`field` and `builtin` moved by at most 0.2. So a raised median is the danger, and a share of 40%, which reaches the quantile 0.83, is as bad as a majority. The shares below are calculated for the uneven fleet.

| Option | Result |
|---|---|
| Weigh each vote by the sensors that it stands for | Tampered sensors have their tenth. The two large districts' gateways own the median |
| The cap that minimizes the larger of both shares | Both have 40%, and 43% once honest sensors miss 40% of the rounds |
| Move only as far as the capped and the uncapped median agree | Either attacker can hold the offset at 0, which is the whole loss |
| The value with equal honest support on both sides | Gateways reach the quantile 0.95 |
| **The weighted median, clipped to quantiles of the other districts** | Chosen |

The upper limit is the lowest quantile that remains after removing any two districts, so two gateways cannot raise it. Its level rises from 0.6 with the share of those districts that tampered sensors could have, and the lower limit mirrors it.
The two differ on purpose. The lower limit could raise the threshold, so it assumes that attackers cast every vote they can. The upper one assumes an equal turnout: with the strict bound, gateways reached the quantile 0.8 and more.

Shifts in standard deviations, on real cohorts with a turnout of 60% (`tests/aggregation/test_threshold_median.py`):

| Attack | Shift |
|---|---|
| Full size, attackers in the smallest districts | Under 0.25 |
| They vote only in every second round; every fifth, with 15% of the districts silent; with 40% | Under 0.4; 0.6; 0.85 |
| Sensors raise it, in any of five layouts | Under 0.5 |
| Two gateways, in the full-size, an equal and a spread layout | Under 0.75 |
| The gateways of 85% of the uneven fleet raise it | Under 1 |

The risk now also follows from the statistics that arrived. Before, five attackers could set the median if the honest sensors had too few clips for one. The offset is limited to 3 logits, so a schedule's last rounds undo any earlier one.

Releases of the uneven fleet, on seeds 4001 to 4003. The gateways forge only the statistics:

| Fleet | Version 0 | Attack-free | Attackers fill four small districts | 70% of all six | Both large districts' gateways |
|---|---|---|---|---|---|
| Loud trusted leaks; the liars raise it | 78.3, 74.8, 77.3 | 83.6, 79.8, 84.0 | 83.4, 78.9, 83.6 | 83.8, 79.6, 83.6 | 80.9, 77.9, **79.6** |
| `hydrophone`; they lower it | 92.3, 92.8, 92.3 | 94.3, 94.2, 94.9 | | 94.0, 94.8, 95.0 | 94.2, 93.2, 94.6 |

The gateways of 85% of the fleet thus cost up to 4.4 points, probably more than under the old cap. A lower upper limit (0.05 in place of 0.2 for the honest quantile that attackers may reach) saved 0.3 to 0.7 of that on seeds 1 and 2.
We did not take it, because attackers in half of each small district then captured single rounds.

Without attackers, we scored one release at the old and the new offset: `field`, `hydrophone` and `utility`, 600 sensors in 12 uneven districts, all or 2% labelled, seeds 4001 to 4003. The accuracy changed by -0.02 to +0.18.

A later attempt discounted the widened upper limit by a fixed number of logits, which no round can capture. Points lost on seeds 1 to 3:

| Upper limit | Both gateways raise it; loud trusted leaks | Attackers in all small districts lower it; `hydrophone` |
|---|---|---|
| As it is | 1.8, 2.0, 2.8 | 1.3, 0.2, 0.2 |
| 0.35 logits lower, but not below the quantile 0.6 | 1.3, 1.3, 2.4 | 1.7, 0.1, 0.3 |
| Always the quantile 0.6 (seeds 1 and 2) | 1.0, 0.7 | 1.6, 0.1 |

Each moves the loss from the gateways to a tenth of the sensors, which P5 names. With the second row those lowered the median by 1.44 deviations, against a tested limit of 1.25, so we kept the first.

A third attempt replayed seven seeds of the gateways' attack (1 to 4 and 4001 to 4003), and five of the sensors' (1, 2 and 4001 to 4003). Worst points lost:

| Upper limit | Both gateways raise it | Attackers in small districts lower it; `hydrophone` |
|---|---|---|
| As it is | 4.4 | 1.4 |
| Always the quantile 0.6 | 2.0 | 2.1 |
| Always the quantile 0.5 | 1.5 | 2.1 |

The second row looks like a fix, but it lets a tenth of the sensors own the limit, so only the trusted clips' false positives bound their attack. We had put that bound at under 2 points.
In `hydrophone` fleets of 20 districts, the lowest threshold that it allows cost up to 4.7 (seed 1). So that row would trade the gateways' attack for a breach of P5.

## Abstentions

The first form of that risk stopped the offset altogether. With 59% of the sensors abstaining, a tenth of the fleet is nearly half of a round's statistics, so the offset stayed at 0 without any attacker.
We had taken a frozen offset for the safe side, although the table above says that it is the whole loss. The risk now stops only increases. A decrease follows the quantile just above the attackers' greatest share, which is never below all honest values.

| 400 `utility` sensors, loud trusted leaks | 0.4.0 or attack-free | Frozen by the risk | Now |
|---|---|---|---|
| 59% abstain, seed 4101 | 80.3 | 77.4 | 79.9 |
| 59% abstain, seed 4102 | 80.5 | 74.2 | 80.2 |
| 45% abstain and a tenth stays offline, seed 4102 | 81.5 | 75.2 | 80.6 |

**Still open,** each with an expected failure. In the uneven fleet, both gateways can lower the median, and so can attackers who are 70% of all six small districts. Both give the same statistics as the other's attack with the opposite sign.
The limit on trusted false positives bounds the loss, to 1.6 points above. In a fleet of 180, 10 and 10, the large district's gateway owns the median, because the tenth could be all the rest.
Not tried: pooling the last five rounds by sensor, which would show that the small districts have more voters than can attack.

## Attacks after the two discounts

Releases of 400 sensors with 400 trusted clips, in process, on seeds 4001 to 4003, after the fixes for [wrong labels](bugs/wrong-labels-raise-threshold.md) and [unlabelled leaks](bugs/unlabelled-leaks-raise-threshold.md). The gate passed all of them.

| Fleet | Version 0 | Attack-free | Attacks | Lowest attacked |
|---|---|---|---|---|
| `field`, 14% labelled | 92.2, 90.0, 90.6 | 93.4, 92.2, 91.8 | `preserve_errors`, `informed_noise` and `ambiguous_sites` from labelled sensors | 92.6, 91.1, 91.3 |
| `utility` | 82.0, 82.8, 81.8 | 84.1, 84.8, 85.3 | `min_max` and `hide_leaks` from the smallest districts | 84.4, 84.5, 85.3 |

An independent test then ran 42 of the attack grid's 126 cases on seed 4001, which lost at most 0.9 points. It also found that [statistics just under 1](bugs/statistics-below-the-discount.md) evaded the discount.
After that fix, all 126 cases on seed 4002 lost 0.2 points on average, and at most 1.7. No release was withheld.
