# Nights that arrive after a later event are missing from the history (open)

**Found by** an independent test of late reports.

**Symptom.** Of the nights `LLLQQQLLL`, the first two arrive last. The history has one alarm, and not two. The list of open alarms is right.

**Cause.** An ID counts the sensor's alarms, and the open alarm already has the number that the late one needs.

Two prototypes made the test pass. Each ran with a crew that is assigned to the open alarm before the late nights arrive:

| Attempt | Result |
|---|---|
| Replay all nights, and merge the events | The assigned alarm 1 becomes `clear` while its leak continues, and the leak is listed again as alarm 2, without a crew. That breaks the stable ID |
| Evaluate nothing while earlier batches are missing | The open leak has no alarm until they arrive, so one gateway that withholds a report hides it. That breaks P12 |

Both are worse than the bug. Not built: a second series of IDs for alarms that had ended before they were derived. It changes the events' format and every reader of an ID, and it cannot split an alarm that late quiet nights should have ended.

**Test.** `test_late_nights_add_their_alarm_to_the_history`, which is expected to fail.
