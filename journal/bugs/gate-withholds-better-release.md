# The gate withheld a better model if the trusted clips came from a few recordings

**Found by** an independent test of learning.

**Symptom.** With 400 clips cut from 20 recordings, a release that was 7 points better than version 0 was withheld, so the fleet raised no leak alarm.

**Cause.** Every recording was in both halves. Version 0's score on the secret half was a training score: 96%, against 84% on other sites.

**Fix.** The gate measures the share of secret clips that have a near copy among the shared ones, and lets earlier models lead in proportion to its excess.
This also works for roles that are already stored.

| Recordings | Near copies among secret leaks | Rise of the cross-entropy, at most | True gain, in points |
|---|---|---|---|
| 2 | 96 to 100% | 0.05 | 29 to 37 |
| 6 | 88 to 92% | 0.24 | 9 to 32 |
| 20 | 64 to 72% | 0.07 | 8 |
| 40 | 46 to 57% | 0.05 | 4 to 6 |
| 80 | 24 to 41% | 0.01 | 3 to 5 |

**Failed.** Plain spectral distances of one recording's clips overlap those of distinct sites, so no threshold groups them. A second reference, trained
on half of the spectral clusters, was 0 to 48 points below version 0 on such clips, but also up to 42 on distinct ones.

**Cost.** On such clips the gate catches only a large loss. Sensors still hold near copies of the secret clips.

**Tests.** `test_clips_of_few_recordings_count_as_memorized_and_distinct_clips_do_not`, `test_training_score_of_a_reference_withholds_only_a_broken_release`.
