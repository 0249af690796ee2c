# The clips of a dead sensor stayed in the field accuracy

**Found by** an independent test of the figures that operators see.

**Symptom.** 100 days after a sensor's last wake, `evaluate` still counted its 3 labelled clips, and showed a recall of 0% from them. The window is 90 days.

**Cause.** A sensor applies that window, and withdrawn labels, to its own counts. The cloud used its last counts until the next release.

**Fix.** The counts of a sensor without contact for 90 days, or for 2 days with undelivered labels, are left out until it returns.

**Cost.** See [outage-erases-field-accuracy.md](outage-erases-field-accuracy.md).

**Test.** `test_the_clips_of_a_dead_sensor_leave_the_evaluation`.
