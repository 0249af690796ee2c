# A closed alarm that had ended could not be found or reopened

**Found by** an independent test of the dashboard.

**Symptom.** With the status `closed` or `all`, no list had it, and its sensor's page said "No alarm.". Confirmed repairs vanished likewise.

**Cause.** The list had only open alarms, and ended ones without an outcome.

**Fix.** A filter that includes `closed` adds them, from the latest action on. The default list does not build them.

**Cost.** Those lists grow with the years, and are paged.

**Test.** `test_closed_alarms_that_have_ended_are_listed_on_request_from_the_latest_closure_on`.
