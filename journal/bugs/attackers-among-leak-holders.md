# Attackers among the few sensors with a leak cost 9 points

**Found by** an independent test of poisoning.

**Symptom.** A quarter of 1,000 labelled sensors held a leak, and 100 of those ran `min_max`. The release lost 9 points, and nobody was listed. With 200 sensors, a reversed mean vote cost 6.

**Cause.** The rule assumed twice that attackers spread over the strata. Its bound on their share of the votes ignored that the leak stratum gets half of a cohort, so the
defenses against a large share stayed off. And each stratum set its own scale for outliers, although attackers could cast half of its votes.

**Fix.** The bound fills the strata with a tenth of the fleet, in descending order of weight per sensor. A stratum's outlier scale includes other strata's votes until
attackers can be at most a quarter of them. Mean (worst) loss of the last version, on three or four tuning seeds:

| Attack | Before the change | The bound alone | Pooled scales alone |
|---|---|---|---|
| `min_max`, 1,000 sensors, a quarter with a leak | 4.5 (6.4) | 0.8 (1.3) | |
| `min_max` by every leak holder, a tenth of the fleet | 2.5 (4.3) | 1.0 (1.4) | |
| `hide_leaks` by them | 1.9 (3.0) | 1.2 (1.6) | |
| Reversed mean, 200 sensors, all invited | 3.4 (4.9) | no change in the bound | 0.9 (2.9) |
| `min_max`, the same fleet | 4.0 (5.9) | | 1.2 (2.5) |

**Failed.** Capping the bound at 30%, to keep such fleets out of [the few-voter mode](few-labelled-sensors.md), let label flippers cost 70 points on one seed. Pooling the
centers too removed honest leak holders that share a direction. Pooling only the benefit and the drift gained nothing.

**Cost.** Fleets with rare leaks now count parallel votes once. Without attackers that changes the accuracy by about 0.1. If the trusted clips also lack a material, it cost 4.4 points (84.5 to 80.1),
because honest votes on that material have cosines of up to 0.5. Moving the range of cosines from 0.35-0.7 to 0.5-0.75 recovered 2.8, and no attack gained. Larger groups or 0.6-0.85 helped `min_max` by a point.
With an outage as well, an independent test measured a fall from 87.2 to 79.3 in one such fleet. That is open.

**Every leak holder.** With 100 trusted clips, `label_flip` by every leak holder costs 8 points before and after; the result is 3 above version 0. No honest sensor is left that has heard a leak.

With 40 trusted clips, `hide_leaks` by every leak holder costs the last version 0.1, 4.1 and 3.1 points at the trusted clips' threshold (seeds 1 to 3), and each ends above version 0.
A quarter of version 0 in the mask makes that 1.1, 1.7 and 2.5, but about half of the gain is a lower attack-free accuracy. The mean or the maximum of the two models' scores lowers that by 1 to 5 points.

With the version 0 that trains on street sounds, releases lost 1.3, 10.1 and 4.9, and the second was below version 0. Part of that was [the threshold](../threshold.md#releases-from-few-clips), which is fixed.
The rest is [a limit](../../docs/reference/fault-model.md#learning): the holders can delete the only copies of the fleet's leak clips. Releases and pooled CNNs, from `benchmarks.attacks.leak_holders`:

| Seed | Version 0 | No attack | Deleted | `hide_leaks` | CNN | CNN, deleted | Needed without the clips |
|---|---|---|---|---|---|---|---|
| 1 | 83.7 | 90.3 | 88.0 | 88.5 | 94.0 | 85.4 | 88.0 |
| 2 | 80.6 | 87.3 | 84.3 | 82.5 | 91.1 | 78.1 | **85.1** |
| 3 | 77.3 | 84.2 | 82.5 | 82.4 | 91.7 | 77.7 | **85.7** |
| 3031 | 85.4 | 88.5 | 86.6 | 86.8 | 91.6 | 81.5 | 85.6 |
| 3032 | 79.8 | 89.8 | 88.7 | 87.2 | 94.2 | 80.7 | 88.2 |
| 3033 | 79.3 | 82.0 | 80.8 | 80.8 | 88.3 | 75.7 | **82.3** |

The last column is the CNN less 6: 3 for the target, and 3 for P5. No model reaches the bold values. That is evidence and no proof, and our own attack-free releases miss the target in all six fleets.
We found no pair of histories that needs different answers: 20 random leak clips rarely lack a sound that is common enough to cost 3 points both ways.
A second reader accepted the argument for the deletion only, so the test requires every attack to stay within 3 points of *deleted*, and above version 0.

| Seed | Deleted | `label_flip` | `min_max` | `basis_noise` | `preserve_errors` | `informed_noise` |
|---|---|---|---|---|---|---|
| 2 | 84.3 | 84.9 | 85.7 | 84.0 | 82.7 | 80.9 |
| 3 | 82.5 | 82.1 | 80.1 | 81.0 | 82.4 | 78.7 |
| 3033 | 80.8 | 81.6 | 81.5 | 80.8 | 80.7 | 80.3 |

`informed_noise` goes up to 3.8 below, but knows the secret clips, which P5 excludes. The majority risk is 0 in these fleets, so their teacher is not retracted. Retracting it gained 3 points against that attack on seeds 2 and 3,
and cost 0.9 without attackers on seeds 1 to 3; half of that risk gained 1.9 and cost 0.7. We took neither.

**Tests.** `test_attackers_who_own_every_leak_holder_cost_at_most_3_points_beyond_the_deleted_clips`, `test_attackers_among_the_leak_holders_of_a_sampled_fleet_cost_at_most_3_points`, `test_colluders_cannot_widen_the_scale_of_a_small_stratum_to_include_them`,
`test_attacker_vote_share_is_the_largest_share_that_a_tenth_of_the_fleet_can_hold`.
