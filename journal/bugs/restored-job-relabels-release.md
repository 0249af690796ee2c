# A restore made a deployed release look withheld

**Found by** an independent test of the operator's tools.

**Symptom.** A backup was taken while a release was being computed, and restored after that release had been deployed. `releases list` then called it `withheld`, without its approver or its deployment.

**Cause.** The backup's job keeps its version number, so the gate records a second verdict for that number. The history replaced the first row with it.

**Fix.** A verdict for a number that sensors have been served is kept apart, and goes to the row of the new number if that release is deployed.

The same test noticed that an unapproved release showed the note of a later, withheld candidate, since the log has one note. It now shows only its own.

**Tests.** `test_a_restored_job_leaves_the_row_of_the_release_that_it_has_produced_since`, `test_an_unapproved_release_does_not_show_a_later_candidates_note`.
