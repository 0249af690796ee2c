# Delayed reports merged or split nights

**Found by** an independent test of limits, as a lead, and one of the clients.

**Symptom.** Three nights of a sensor that boots for each wake got one date if their reports arrived 20 minutes apart. After a cloud outage, early wakes moved clips to other nights.

**Cause.** The estimate was the arrival, or the planned sleeps if arrivals were within 10 minutes.

**Fix.** The gateway's time of receipt gives the estimate. Without it, confirmed sleeps apply at any interval ([design](../report-dates.md)). A delayed report adds a few bits to its record.

**Test.** `test_a_slowly_forwarded_backlog_keeps_its_nights_apart`, `test_reports_of_a_cloud_outage_get_the_nights_of_their_receipts_and_no_bound_from_them`.
