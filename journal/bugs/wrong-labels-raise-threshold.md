# Wrong labels left a release below version 0 (partly open)

**Found by** an independent test of learning.

**Symptom.** With 5% of the labels inverted, releases of 400 sensors lost 1 to 4 points, and half of them were below version 0.

**Causes.** We expected the skipped review to be all of it: most sensors then have a leak label, so the plan has no review rounds. But wrong labels also halve every logit.
The classes' median scores were 3 to 4 apart, against 7 to 9 for version 0, so the threshold's fixed clearance of 0.55 was twice too large.

| Option, seeds 1 and 2 | `utility`; 81.1, 82.9 with right labels | `field`; 92.1, 93.2 |
|---|---|---|
| None | 77.7, 79.9 | 88.6, 90.1 |
| **The clearance shrinks with the separation, below 85% of version 0's** | 78.2, 81.5 | 89.7, 91.2 |
| Review rounds in every fleet | 79.8, 80.8 | 91.1, 92.3 |

The last row adds 20 to 25 rounds to every fully labelled fleet. Not tried: starting a review only once the separation has fallen, which changes a schedule's length after its radio plan.

On seeds 4001 to 4003:

| | Version 0 | Right labels | Wrong labels, before | After |
|---|---|---|---|---|
| `utility` | 82.0, 82.8, 81.8 | 84.1, 84.8, 85.3 | 80.5, 82.5, 83.2 | 83.0, 84.0, 84.6 |
| `field` | 92.2, 90.0, 90.6 | 93.8, 93.4, 93.5 | 91.9, 92.3, 92.0 | 92.8, 92.9, 92.4 |

**Cost.** No release with right labels changed, in 47 runs of six families. One fleet of 200 with wrong labels lost 0.2.

**Tests.** `test_wrong_labels_lower_the_threshold_by_a_part_of_the_clearance`. `test_5_percent_of_wrong_labels_cost_at_most_1_point` is expected to fail.
