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
