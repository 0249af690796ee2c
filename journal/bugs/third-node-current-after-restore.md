# After a restore, the third node called an incomplete copy current

**Found by** the [restore of a million sensors](../report-storm.md).

**Symptom.** One node logged `reports_caught_up` 0.15 s after it had begun its pass, and then read 23,000,000 reports from the gateways, against 1,500,000 for the others. Until its copy ended, it could have listed alarms or written a backup without the restored rows.

**Cause.** Passes over both peers suffice unless the log awaits a backup's pages. The node had finished two while all three were empty. Once the other two completed the restore, the exception ended, and those passes counted. Their markers had no cursors.

**Fix.** An incomplete node discards its passes when the restore ends.

**Test.** `test_the_third_node_is_not_current_when_the_other_two_finish_a_restore`.
