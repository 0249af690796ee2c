# A restore succeeded while one node had its reports

**Found by** an independent test of the operator's tools.

**Symptom.** The node that had received the backup lost its disk right after "The log is restored", and a sensor's five nights and its alarm were gone.

**Cause.** The reply waited for the second copy of the log entry, and not of the rows.

**Fix.** The restore's entry names the pages, and a further entry clears that once two nodes have their rows. The command waits for it, and sends the pages again if their
only node is lost before. It costs that entry, and the time of one copy.

**Tests.** `test_the_reports_survive_the_loss_of_any_node_once_the_restore_has_finished`, `test_a_restore_whose_pages_are_lost_waits_until_they_are_sent_again`.
