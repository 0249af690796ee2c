# `sensors update` moved closed alarms

**Symptom.** After an update of its sensor, a closed or ended alarm and its past events had the new position and address.

**Cause.** Only the groups read the former positions. The list and the event stream read the current site, and no former address was stored.

**Fix.** Both read the site at the time when the alarm ended or was closed. An update appends the addresses and materials that it replaces to two new parts, so the parts of 0.5.0 need no migration.
Texts that 0.5.0 replaced are lost; its former positions apply. Times have whole seconds, so a closure that follows an update of its site in the same second is dated one second later.
It would otherwise keep the site from before that correction.

**Option that lost.** A copy of the site in each closure would miss the alarms that end by themselves, since they have no entry in the log.

**Test.** `test_an_alarm_that_is_closed_or_has_ended_keeps_its_site`.
