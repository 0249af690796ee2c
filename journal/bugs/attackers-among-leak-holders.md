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

**Still open.** With 100 trusted clips, `label_flip` by every leak holder costs 8 points before and after; the result is 3 above version 0. No honest sensor is left that has heard a leak.

With 40 trusted clips, `hide_leaks` by every leak holder costs the last version 0.1, 4.1 and 3.1 points at the trusted clips' threshold (seeds 1 to 3), and each ends above version 0.
A quarter of version 0 in the mask makes that 1.1, 1.7 and 2.5, but about half of the gain is a lower attack-free accuracy. The mean or the maximum of the two models' scores lowers that by 1 to 5 points.

With the version 0 that trains on street sounds, these are the releases, and in parentheses their accuracy at a threshold for 10% false positives:

| Seed | Version 0 | No attack | `hide_leaks` | The holders only omit their leak clips |
|---|---|---|---|---|
| 1 | 83.7 | 89.9 (89.8) | 88.6 | 89.0 (88.5) |
| 2 | 80.6 | 86.3 (87.9) | **76.2** (85.2) | 84.4 (85.0) |
| 3 | 77.3 | 85.2 (85.9) | 80.3 (80.9) | 81.8 (83.7) |

Seed 2 loses by its threshold, which is fitted on 40 memorized clips and leaves 2% false positives. The version's threshold plus the fleet's offset was worse: 67.8 and 72.6 on seeds 2 and 3.
A threshold from a quantile of the fleet's scores under the release itself is untried. On seed 3 the missing clips alone cost 3.4 points, which no filter can recover.

**Tests.** `test_attackers_among_the_leak_holders_of_a_sampled_fleet_cost_at_most_3_points`, `test_colluders_cannot_widen_the_scale_of_a_small_stratum_to_include_them`,
`test_attacker_vote_share_is_the_largest_share_that_a_tenth_of_the_fleet_can_hold`.
