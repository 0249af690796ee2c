# Moving a sensor moved its ended alarms

**Found by** an independent test of daily dispatch.

**Symptom.** `sensors update` moved a sensor 5 km, next to an open alarm. Its ended alarm gave that group its name, and got its `no_leak` label.

**Cause.** Groups used each sensor's current position for all of its alarms.

**Fix.** An update appends the positions that it replaces to the log. An alarm has the position at its end or closure, and an open one the current
position, since the update may be a correction. Dropping the position of an ended alarm would have needed no history, but splits and renames its old
group. Recording only the sensors with alarms would have made an entry depend on data outside the log.

**Cost.** 16 bytes per moved sensor. Beyond 2,097,152 moves, the older half is dropped. Sorting that many took 0.53 s, once per change, and finding
100,000 alarms' positions 17 ms.

**Test.** `test_an_alarm_that_has_ended_stays_where_its_sensor_was`.
