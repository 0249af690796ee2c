# A forward step before a wake with a release made the sensor silent

**Found by** an independent test of files and power cuts, on real processes.

**Symptom.** After a step of 4 days, the sensor was `silent` until its next wake.

**Cause.** The first status had an age from the stepped clock. The repeated fetch that corrects it names the new release, which has scored no night yet.

**Fix.** While a step is suspected, a status omits nights that are old enough to make the sensor `silent`. The gateway's stored nights then age as usual, so a stopped
recorder stays `silent`. The fetch is repeated with the nights after the sample. A corrected age without scores was rejected: it would count toward the new release's rollout.

**Cost.** One more fetch if the recorder has stopped and the last sample is over 36 hours old.

**Open.** An age of exactly 3 nights is still sent, because a true one ends `silent`. If it is wrong, the sensor is `silent` from midnight to its next wake.

**Test.** `wake_of_a_release` and `delivers_old_nights` in `tests/field/test_clock_resets.py`. The expected failure is `three_days_before_a_release`.
