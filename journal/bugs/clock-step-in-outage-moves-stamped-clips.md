# A clock step in a gateway outage moved stamped clips between nights

**Found by** an independent test of the fix for [late starts](early-starts-advance-counter.md), which introduced it.

**Symptom.** A sensor powered off between its wakes, and its wall clock stepped 24 to 44 hours ahead while its gateways were down. Three nights of two clips became nights of 4, 1 and 1.
In process, a step of 12 hours sufficed, and three loud nights sometimes raised no alarm.

**Cause.** The sensor takes a step of up to two days for a late start, and adds it to its counter. The cloud saw that the counter was ahead, but shrank all sleeps since the last contact in proportion.

| Option | Result |
|---|---|
| Ignore late starts again | A device that boots for each clip then gets wrong nights with a right clock, in every outage |
| Trust the clock only on a device that has left its plan before | By reading: one that boots for clips 20 minutes apart follows its retries all night, and is then a day late, exactly as after a step |
| The cloud takes the excess from the interval that is longest for its number of boots | Right for steps of 24 and 44 hours. For 6 and 12 it chose the regular sleep of 16 hours before the outage, and dated up to all six clips early by the whole step |
| **The same, only if exactly one interval fits** | Steps of 24 and 44 hours at four times each: 15 of 48 clips were in another night before, and none is now. Other cases keep their earlier dates |

**Fix.** `Timeline._find_step_boot`, which uses the stamps of stamped batches. It changes only estimates, so no bound of a label.
The tester's two devices now have 2, 2 and 2 clips. In 36 random histories of clock faults, no alarm list or label was wrong before or after.

**Still open.** If several intervals fit, as when the step is shorter than the last regular sleep, the clips still move. So can those after a backward step that is shorter than a sleep, by at most that step.

**Tests.** `tests/field/test_clock_step_in_outage.py`, with one expected failure.
