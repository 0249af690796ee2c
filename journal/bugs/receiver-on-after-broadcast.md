# A C sensor's receiver stayed on after a broadcast release

**Found by** reading the code while porting broadcast rounds. It affects 0.5.0.

**Symptom.** The receiver was on while the sensor decoded, verified and stored a release and scored its batches again. The budget did not count that time.

**Cause.** A board keeps its receiver on until `maskvote_run_wake` returns, and the call that received the last fragment also applied the release.

**Fix.** That call returns, and the next one, which is due at once, applies the release.

**Test.** `test_the_receiver_is_off_while_the_sensor_verifies_and_stores_the_release` in `tests/firmware/test_broadcast_wakes.py`.
