# A sensor with many reports lost its labels

**Found by** an independent test of sensors.

**Symptom.** After 1,024 further reports, the cloud signed pages that erased the labels, and the sensor abstained.

**Cause.** The oldest tokens and arrivals were dropped at their limit, but a batch's times were archived only when the batch expired.

**Fix.** A batch is archived before an anchor that bounds it is dropped, and the evaluation uses the archived times too.

**Test.** `test_a_batch_keeps_its_times_when_its_anchors_exceed_their_limit`.
