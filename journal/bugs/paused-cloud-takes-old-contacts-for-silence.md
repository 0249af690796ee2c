# After a pause of all cloud nodes, old contacts counted as silence

**Found by** a search for checks that never reset.

**Symptom.** None was seen. A district stayed "reported" from its gateway's first complete upload until the node stopped, so nodes that resumed after days could raise
silent alarms before they had read the gateways' queues. The same held for empty nodes that had waited over a day for their restore.

**Cause.** The flags and their timeout of a day counted from the boot.

**Fix.** Both count from when the node starts to read the queues, and start again after a pause of over 60 s. A gateway that is down then delays its district's silent
alarms on that node by up to a day, as after a restart.

**Tests.** `test_no_district_counts_as_reported_after_all_nodes_were_paused_until_its_gateway_reports_again`.
