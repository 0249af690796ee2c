# A recorder's own wrong clock shifts labels (open)

**Found by** an independent test of clocks.

**Symptom.** With the sensor's clock right and the recorder's five days ahead, labels reach other clips or none.

**Cause.** A sensor measures only its own clock against the cloud's. Its estimate of the recorder's error is in whole days, and serves only nights and `silent`.

**Attempts.** None. A clip's time could be bounded by the two scans between which it appeared, but that would also move the labels of old clips that are copied in.

**Test.** `test_labels_follow_a_recorder_whose_own_clock_is_wrong`, an expected failure.
