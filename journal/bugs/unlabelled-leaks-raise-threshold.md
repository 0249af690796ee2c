# Unlabelled leaks raised the threshold (partly open)

**Found by** an independent test of learning.

**Symptom.** With a leak in every clip of a third of the sites, and no labels, `utility` lost up to 3.2 points and fell to about version 0.

**Cause.** We suspected the review, which takes four of such a site's clips as quiet. But at its best threshold the release had lost at most 0.5. Those sites' statistics are leak scores, and had moved the median from about -1.7 to -0.1.

**Fix.** Statistics above 1 logit keep at most a fifth of the weight, and at least a quarter of their own. That can only lower the median, and does nothing in most fleets.

| Above; their share; their least weight | Leaking fleet, seeds 1 and 2 | `builtin` with 60 trusted clips, seed 1: attack-free; a seventh lowers it |
|---|---|---|
| No discount | 79.7, 82.1 | 83.9; 83.9 |
| **1; 0.2; 0.25** | 80.1, 82.4 | 83.9; 84.1 |
| 0.5; 0.2; 0.1 | 80.5, 82.5 | 83.8; 83.3 |
| 0; 0.25; 0.1 | 80.6 on seed 1 | 83.3; 83.3 |

Stronger discounts gain more, but give attackers more weight where leaks are common. We chose the row before any run, and had seen seeds 4001 to 4003 when we kept it.

| 400 sensors, seeds | Ordinary fleet, before and after | Leaking, before | After |
|---|---|---|---|
| 4001 to 4003 | 84.9, 85.0, 85.2 | 82.1, 83.4, 82.0 | 83.0, 84.3, 83.8 |
| 4004 to 4006 | 82.9, 83.0, 83.0 | 81.2, 81.5, 82.3 | 81.5, 82.4, 82.9 |

These figures replay each run's statistics against its release. In six families, no attack-free release lost over 0.1, and none over 0.3 more to a seventh of the sensors that lower the median.

**Tests.** `test_unlabelled_leaks_at_two_fifths_of_the_sites_raise_the_median_little`; the one that asks for no rise is expected to fail.
