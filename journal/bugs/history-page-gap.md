# A walk through the alarm history skipped a row

**Found by** an independent test of bugs that other projects have had.

**Symptom.** If an event was logged in the cursor's second during a walk through `/v1/alarm-events`, one row was missing.

**Cause.** The cursor was a row index, and the events of one second are sorted by sensor.

**Fix.** The cursor is a key of the time, the sensor, and the event's rank among that sensor's in that second.

**Test.** `tests/field/test_history_pages.py`.
