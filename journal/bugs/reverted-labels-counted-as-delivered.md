# Labels that were changed back counted as delivered

**Found by** an independent test of the core.

**Symptom.** A sensor fetched a mistaken import, and the earlier labels were imported again before its next wake. `labels status` said that all had
arrived, and a new leader signed no pages for it.

**Cause.** The cloud knew only the cursor that the sensor had sent before the last delivery. Cursors hash the labels, so it equalled the expected one
again.

**Fix.** A gateway that serves a page reports a cursor that no page has, until the next fetch. Cursors that include the log entry would have needed no
change in the gateway, but every labelled sensor would fetch its labels again after each import.

**Cost.** One more contact row of 16 bytes per served page.

**Test.** `test_labels_that_are_changed_back_after_a_fetch_are_pending`.
