# After the cloud's clocks stepped back, later statuses were ignored

**Found by** an independent test of the operator's tools, from reading, and then on real processes.

**Symptom.** Two cloud clocks were a day ahead for 70 s, and were then corrected. Four minutes after the next release and label import, `evaluate` showed a rollout of 25% and
`labels status` 1 of 4 labels, although all four sensors had the release. Without the step both were complete after a minute.

**Cause.** A row with a future time was replaced only by one that was dated in the current second. A gateway's batch leaves up to a second after the contact, so few rows were, until the future time had passed.

**Fix.** A row of the last hour replaces one that is over a minute in the future. An older row, which a restarted standby may send again, does not. A replaced contact keeps its later time,
because the step may be the error: clocks that were days behind for a moment would otherwise make every sensor that woke `silent`.

**Cost.** A sensor that sends its nights while the clocks are over 3 days behind is `silent` from their correction until its next status. For one that fails while its contact is still dated in the future,
see [future-contact-delays-silent.md](future-contact-delays-silent.md).

**Tests.** `test_a_status_replaces_one_that_was_dated_while_the_cloud_clocks_were_ahead` and the next in `tests/field/test_cloud_time.py`.
