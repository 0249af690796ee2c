# The dashboard shows all labels as confirmed while a withdrawal is pending

**Found by** an independent test of [the fix of the label counts](label-status-counts-stored-rows.md).

**Symptom.** Two sensors confirmed one label each, and one label was withdrawn while its sensor slept. The dashboard showed "1 of 1" labels confirmed,
both before and after that sensor's wake. Before that fix, it showed "2 of 3" until the wake. `labels status` is right.

**Cause.** A withdrawal no longer counts as a label, and the page did not show `pending_sensor_count`.

**Fix.** The page shows that count.

**Test.** `test_dashboard_shows_an_undelivered_withdrawal` fails without it.
