# A contact that overtook a night's clips left a false alarm

**Found by** an independent test of the report path's fixes.

**Symptom.** The cloud was down from 02:06 until the next morning. Afterwards 49 of 120 sensors with the nights quiet, quiet, loud, loud, quiet, loud had an open leak alarm, in a fleet of 6,000.

**Cause.** The [fix for short nights](short-night-waits-a-week.md) let a contact from 17:00 on end a night's wait for its usual clips. An upload has 32 reports and fills up with the latest contacts, so those overtake a backlog, and the night was judged by its first clip. Its other clips came with the next night, and only the latest night is revised.

**Options.**

| Option | Result |
|---|---|
| Revise earlier nights too | Tried. Both cases of the test still get a wrong event, and then a `late_clips` event that undoes it |
| Count a contact only once both gateways are drained | Not built. A contact has no MAC, so one gateway could still forge it while the sensor holds the clips |
| **Let no contact end the wait** | Both cases have the right history |

**Fix.** The earlier fix is undone, so only the sensor's own reports complete a night.

**Cost.** The earlier bug is open again: a short last night can delay its alarm by up to 7 days.

**Test.** `test_a_contact_that_overtakes_the_clips_of_a_night_changes_no_alarm`.
