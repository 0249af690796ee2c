# A slow first scan made a sensor abstain

**Found by** an independent test of the sensors and votes.

**Symptom.** With thousands of new clips, a `--once` sensor with enough labels abstained in every wake.

**Cause.** The first wake waits at most 10 s for the scan, and an unfinished scan counted as having no labels.

**Fix.** Until the scan ends, the sensor neither abstains nor votes. If it was invited, it fetches again then.

**Test.** `test_an_invitation_waits_for_a_first_scan_that_outlasts_the_wake`.
