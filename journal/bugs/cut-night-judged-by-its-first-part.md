# A night that two reports of a backlog shared was judged by the first

**Found by** an independent test of the core.

**Symptom.** A sensor sent a week of nights at once, and a report's size limit cut one night after its first batch. Three loud nights, a quiet one and three loud ones had no alarm, and two loud nights on either side of a quiet one had one.

**Cause.** Any report from after noon proved a night complete, although it was only the first of several. The night's other clips came together with a later night, and only the latest night is revised.

| Option | Result |
|---|---|
| Revise earlier nights too | [Tried before](contact-overtakes-backlog.md): a wrong event, and another that undoes it |
| A flag in the report that more follow | A new format, which sensors of 0.4.0 would lack |
| Wait for the sensor's next report | A backlog whose last night is really short would wait for days |
| **Wait two hours from the night's arrival, if a later night could already count** | Two hours cover a report that the hourly airtime budget has deferred. Last night is never delayed, since it can still be revised |

**Cost.** If a backlog ends with a short night that is two or more days old, and its missing clips could change the alarm, that night counts two hours later.

**Open.** The rest of the night can come later still, or in a replay, whose reports keep their first arrival (`cut_counts_whole_after_a_long_pause`).

**Test.** `test_a_night_that_a_report_of_a_backlog_has_cut_counts_whole`, and `test_a_short_last_night_of_a_backlog_counts_after_two_hours`.
