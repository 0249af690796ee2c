# Surging leaks are missed more often than steady ones (open)

**Found by** the benchmark of disturbed recordings.

**Symptom**, with 0.2.0. Their recall is 82%, against 88% with the first feature specification on other seeds.

**Cause.** Not isolated. The second specification suppresses transients, which probably removes a part of a surge.

**Attempts.** Recall of surging / broadband leaks at 5% false positives, for the last version of 300 `field` sensors on seeds 1 and 2:

| Score | Recall |
|---|---|
| Today's | 74 / 93 |
| The full view, which keeps a surge, counts 0.5 to 2 logits more | 73 to 74 / 91 to 92 |
| The full view alone | 67 / 83 |
| The steady view alone | 75 / 95 |
| A pooled dense CNN on the same features | 74 / 91 |

So our guess about the steady view was wrong, and the training is not the cause either. A customer's draw is also a varying jet. Telling them apart may need a feature for periodicity, and so new firmware.

**Test**, expected to fail: `test_surging_leaks_are_found_as_often_as_steady_ones` in `tests/model/test_known_limits.py`.

## A periodicity feature

We added a prototype to version 0's score: the strongest line from 0.8 to 5 Hz in the log envelope of any of 8 bands, as a share of that envelope's variance, beyond its 90th percentile on no-leak clips.
Recall at 5% false positives on 400 `field` sensors, seeds 1 and 2, with that percentile taken from the test clips:

| Weight | Surging | Broadband | All leaks |
|---|---|---|---|
| 0 | 45, 53 | 87, 89 | 78.2, 81.2 |
| 5 | 58, 66 | 87, 89 | 79.6, 82.8 |
| 10 | 68, 75 | 85, 88 | 78.8, 82.2 |
| 20 | 76, 79 | 75, 79 | 70.2, 75.0 |

So the information exists, and closes a third of the gap for free. It needs a new feature specification in both sensors and a new version 0, so it is not in the product. We did not test it on a trained version.

Street sounds in version 0 are not the cause. With half, a quarter and none of its clips carrying them, the last version found 76, 78 and 75% on seed 1, and 84, 80 and 84% on seed 2.
