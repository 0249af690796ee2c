# A tenth of the fleet stopped better releases

**Found by** a review of the stages against the fault model, which said that such a release waits.

**Symptom.** Liars who all had a leak label stopped nearly every release that was 1 or 2 points better, wherever an eighth to a third of the sensors had a leak.

**Cause.** The trim removes a little over a tenth of each pool, and these liars were most of the leak holders' pool, or a third.

**Fix.** A stop also needs a negative estimate after the least favorable sensors are dropped, as many as a tenth of the fleet could be, in the best of six divisions between the pools. Otherwise the release waits, and reaches no wider sample.

| Option, on 200 scripted samples of 200 sensors (seeds 200 to 399) | 5 points worse and vouched for: stopped | 1 better, opposed by half of the leak holders: stopped |
|---|---|---|
| The trim alone | 191 | 200 |
| Drop them, and trim the smaller pools | 175 | 30 |
| and drop two standard deviations more | 133 | 1 |
| **Drop them, and trim by the pools' full sizes** | 191 | 7 |
| and drop one standard deviation more | 180 | 2 |

The second row failed because liars who vouch were then more than the smaller trim. A first version needed 4 sensors after the trim, and so stopped nothing in a fleet of 40.

Samples stopped of 200, before / after, on seeds 4001 to 4200:

| Release | 200 sensors | 600 sensors |
|---|---|---|
| 5 points worse, vouched for | 191 / 190 | 200 / 200 |
| 1 better; 12, 20 and 33% have a leak | 200, 200, 83 / 1, 11, 12 | 200 each / 0, 8, 0 |
| 2 better | 200, 200, 15 / 0 | 200 each / 0 |

**Cost.** Where about an eighth of the sensors have a leak, a real loss at those sites now waits too. Of trained versions that are 5 points worse, in a labelled fleet of 800 without liars, 75% stop, where 92% did. None of the others is deployed.

**Tests.** `test_better_release_that_lying_leak_holders_oppose_waits`. The tests that better releases *deploy* against liars had been rewritten when [deploying began to need evidence](../staged-releases.md#deploying-needs-evidence).
They are back at their earlier limits, as expected failures, in `tests/field/test_known_stage_faults.py` and `tests/cli/test_stages.py`.
