# A short third night delayed its alarm by a week

**Found by** an independent review of the tests.

**Symptom.** A sensor recorded five clips a night, then one loud clip on each of three nights, and then none. It woke every 12 hours, and its alarm came after 169 hours.

**Cause.** A night that lacks usual clips waited for the first report after noon. A running sensor without a new clip sends none for 7 days.

**Options.** A report at each wake would cost airtime, and leave the installed sensors as they are. A fixed hour would judge the night of a sensor without contact by its first clip, while it holds the others.

**Attempt.** A contact from 17:00 on also ends the wait: a batch closes within 4 hours, and that fetch would have carried it. The summary marks the waiting sensors that could have an alarm or a verdict, and the sweep queues them.

It assumed that late clips would revise a night that had counted early. They did not, which gave [lasting false alarms](contact-overtakes-backlog.md), so it was undone.

**Fix.** The sensor's own report ends the wait, and a repeated time token is already such a report. While one of its recent batches is loud or uncertain, a sensor asks for a token with each batch, and repeats it after 24 hours at the latest, which is after that night's noon.
The next night's batch usually carries it. Both sensors do this, with no new stored state or message. Asking only the first gateway was not enough: the wake a day later was a cross-check at the other one, so the alarm came 12 hours later.

**Cost.** By `measure_daily_bytes`, a quiet nightly recorder's reports stay at 21 to 30 ms a day. A loud one's rise from 97 to 104 ms, or from 177 to 181 if it reboots for each wake.

**Still open.** A sensor of 0.4.0 sends no such report, nor does one whose recent nights all score at most 0, which matters under a negative threshold. They keep the bound of 7 days.

**Tests.** `test_a_short_last_night_counts_by_the_next_morning_without_a_further_clip` and `ends_an_alarm_a_day_after_its_report` show the fix, and `counts_within_7_days` the remaining bound.
`test_a_short_night_counts_at_a_contact_after_its_last_batch_has_closed` is an expected failure. Its assertions that hold today are in `awaits_a_report_after_noon`.
