# A short third night delayed its alarm by a week

**Found by** an independent review of the tests.

**Symptom.** A sensor recorded five clips a night, then one loud clip on each of three nights, and then none. It woke every 12 hours, and its alarm came after 169 hours.

**Cause.** A night that lacks usual clips waited for the first report after noon. A running sensor without a new clip sends none for 7 days.

**Options.** A report at each wake would cost airtime, and leave the installed sensors as they are. A fixed hour would judge the night of a sensor without contact by its first clip, while it holds the others.

**Attempt.** A contact from 17:00 on also ends the wait: a batch closes within 4 hours, and that fetch would have carried it. The summary marks the waiting sensors that could have an alarm or a verdict, and the sweep queues them.

**Why it is open.** The attempt assumed that late clips would revise a night that had counted early. They did not, which gave [lasting false alarms](contact-overtakes-backlog.md), so it was undone. A real fix needs the sensor's own authenticated statement, such as one report after noon when its last night was short. That was not tried.

**Tests.** `test_a_short_night_counts_at_a_contact_after_its_last_batch_has_closed`, and `test_a_short_last_night_counts_by_the_next_morning_without_a_further_clip` with the production sensor. Both are expected failures, except for the mode `once`.
