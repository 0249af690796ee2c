# Replacing the cloud nodes one at a time lost the reports

**Found by** an independent test of the operator's tools.

**Symptom.** The documented steps (`nodes replace`, `status --wait`, `backup`) for each of the three nodes left most sensors without their nights.

**Cause.** `status --wait` and the backup waited only for the log, so each node was stopped before its successor had copied its reports.

**Fix.** The status has `are_reports_current`, and `status --wait` requires it of all three nodes. The command now lasts as long as the copy.

**Tests.** `test_a_current_node_replaces_a_leader_that_copies` checks the status, and `test_restore_continues_its_upload_joins_its_merge_and_refuses_without_changes`
waits with the command.
