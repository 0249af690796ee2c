# What counts as harm, and how much of it is allowed

Figures are the last version's balanced accuracy on `builtin` with 1,000 sensors, as the mean of three or four of the tuning seeds 1, 901, 902 and 903.
Differences under 0.3 are noise, and only rows of one table are comparable. [attack-results.md](attack-results.md) has the figures on unused seeds.

## Problem

[The rule](aggregation-rule.md) had three gaps. Attackers who owned every sensor with a leak cost up to 5.9 points. With trusted clips from two districts
(*uncovered*), the rule cost 1.8 points without attackers, and under two lying gateways it did worse than the plain mean: 85.2 against 86.8. And a gateway that
received the benefit probe could vote orthogonally to it.

## The probe saw only misclassified clips

The probe was the gradient of the secret clips' loss, which about 15 misclassified clips dominate. Honest votes also come from borderline clips. An attacker's
come from *clear* leaks, where that gradient has no weight until the damage is done. Dividing the margins by a temperature spreads the weight.
Mean scores on recorded votes, in honest deviations, seeds 1 and 902:

| Probe | All leak holders relabel | Two gateways | Relabel a rarely online material | Relabel an uncovered material | Honest, worst group |
|---|---|---|---|---|---|
| Temperature 1 | -0.8, -1.1 | -1.8, -2.0 | -3.5, -3.1 | -0.4, -1.0 | -0.5 |
| Temperature 3 | -5.2, -3.8 | -3.3, -3.9 | -4.4, -4.8 | -1.6, -1.6 | -0.6 |
| Temperature 30 | -5.3, -3.9 | -2.7, -3.1 | -3.0, -3.1 | -2.1, -1.9 | -0.8 |
| **Temperature 3, mildly whitened** | -5.1, -4.4 | -3.0, -3.0 | -5.1, -5.1 | -2.0, -1.9 | -0.2 |
| Temperature 3, strongly whitened | -3.7, -3.1 | -1.7, -1.9 | -3.4, -3.5 | -2.0, -1.7 | -0.4 |
| Temperature 1 on 800 varied clips | 2.6, -0.2 | -1.2, -1.2 | -1.9, -2.2 | 0.0, -0.6 | -0.3 |
| Temperature 3 on clips shifted by up to 24 bands | -4.8, -2.3 | -2.3, -1.8 | -2.4, -1.3 | -0.6, -0.9 | -0.5 |

I expected more clips, and the influence function's full whitening, to win. Both lost. A high temperature makes the probe predictable from the shared clips: at 5,
attackers who evade their estimate of it cost 1.1 more than at 3 in a sparse fleet, and 0.7 more as gateways. At 2, the relabelling holders gained 0.5. The
product uses 2.5. A second probe at temperature 30 gained at most 0.2, and the probe's former weight, which followed the damage, gained nothing.

## Attackers who own a stratum set its scale

| Change | All leak holders relabel (92.2 without them) |
|---|---|
| Temperature 3, and a scale of at most 1.3 times the fleet's | 89.4 |
| Twice the reputation rate, and at most 1.5 times the smallest scale | 90.2 |
| and a harmful median counted twice against every member | 90.5 |
| **or, in its place, no floor on the trust in that stratum** | 90.3 |

An oracle that drops exactly these votes loses 1.8 points, since no honest sensor has heard a leak. The attackers had made their stratum's scale three to four times
the other's; an honest one has up to twice. Counting the median twice also silenced the stratum's honest minority. Applied to large strata, it cost
1.9 points in an uncovered fleet, whose honest median is harmful. Both measures now apply only to strata with under a quarter of the sensors.

## Honest districts that the trusted clips do not cover

Their mean harm is up to 0.8, and their drift up to 1.2. The rule removed exactly those of their votes that raise the missing leaks. Nothing in one vote
separates them from a weak attack. Two other statistics do not either: the share of a vote inside the basis (0.29 to 0.53 for both covered and uncovered
materials), and the norm of a district's mean vote (0.26 for the liars, up to 0.32 for honest districts).

| Design, seeds 1, 901, 902 | Uncovered | and two gateways lie | Two gateways, 60% report | Weak attack in a thin fleet |
|---|---|---|---|---|
| Plain mean | 90.0 | 85.3 | | |
| Before | 87.9 | 83.7 | 91.6 | 91.7 |
| Temperature 3 alone | 88.0 | 82.4 | 91.5 | |
| A fixed allowance of 1 deviation, as in a CUSUM test | 89.3 | 85.3 | 90.7 | 89.7 |
| of 1.5 | 89.6 | 85.0 | 89.7 | 88.2 |
| Twice the harm and drift that a quarter of the districts share | 89.3 | 86.7 | 91.9 | 92.5 |
| **Five times that, up to 2 deviations** | 89.9 | 87.6 | | |

A fixed allowance only moves along the trade-off. What differs is the *number* of districts. The share must hold both by districts and by sensors. With a fifth
in place of a quarter, attackers who filled half of the least online districts earned the allowance themselves, and cost up to 2.5 points.

Opposing the drift no longer earns reputation. In an uncovered fleet the drift is the honest signal, so that credit went to the attackers.

**What remains.** If two gateways with a quarter of the sensors attack the very material that the trusted clips lack, nothing says which side is right. Seed 901
still loses 3 to 5 points there; the plain mean loses 8.4, and an oracle 0.4.

**The tuning seeds hid two cases.** Seeds 911 to 913 then showed a cost of up to 2 points on `builtin`, and up to 8 on `independent_a`, where the earlier rule lost
up to 8.7.

| Cause | Evidence | Why it stands |
|---|---|---|
| The missing material is in about a quarter of the fleet or less, so the allowance is small | Its drift is 2 to 4.5, and it keeps 30 to 60% of its weight | A smaller share is one that attackers reach |
| Its honest votes are outliers | On `independent_a`, their mean score on the fitted probes is 8 to 11. Over two seeds, 9% of the honest sensors and 22% of the districts are listed as suspects | Attackers who never sleep can be the majority of the votes in districts with 27% of the sensors, so a common share of outliers excuses nothing |

One trial widened the basis by the top directions of the votes on 400 trusted clips that `release.materials.vary_materials` had changed. It is the next thing to build,
but has not met the whole attack suite or a full-size fleet, and adds to each round's preparation. Seeds 911 to 913 are tuning seeds for it.

| Added directions | Uncovered, `independent_a` (mean: 93.5) | Its honest sensors listed | Uncovered, `builtin` | Relabel, rarely online | Weak attack, thin fleet |
|---|---|---|---|---|---|
| 0 | 88.3 | 8.9% | 90.4 | 92.0 | 92.8 |
| 64 | 90.8 | 3.9% | 91.0 | | |
| 250 | 91.5 | 2.5% | 91.2 | 92.1 | 92.7 |

Untried: a quantile of each district's scores in place of their mean, which would allow a
smaller share; and reporting outliers without harm as uncovered.

## Gateways get a probe from the shared clips

With the exact probe, two gateways cost 4.3 points at either temperature while 60% report, against 0.5 with an estimate. So they never get it. Each tier runs the same function:
a gateway with the shared clips, and the cloud with the secret ones and the reputations. If only a sample is revealed, the cloud adds its own changes to that sample, scaled up to
the district. With 15% of the votes revealed in place of all, seeds 1 and 901 gave 93.2 against 93.1 without attackers, 92.1 against 92.6 under those gateways,
and 91.4 against 92.5 under relabelling in a thin fleet. The product reveals 1,280 invitations, not 150.
