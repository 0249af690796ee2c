# An ended alarm showed the label of its sensor's next alarm

**Found by** an independent test of the clients.

**Symptom.** An alarm was closed as `no_leak`, and the sensor's next one as `leak`. The list of closed alarms then gave both the label `leak`.

**Cause.** The column took the highest label from the alarm's start until now.

**Fix.** For an ended alarm, the labels stop a day before the next alarm starts. Stopping at the alarm's own end would hide what a crew found on a later visit.

**Test.** `test_an_ended_alarm_does_not_show_the_label_of_a_later_one`.
