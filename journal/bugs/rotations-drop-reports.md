# Rotations discarded acknowledged reports

**Found by** an independent test of the operator's tools.

**Symptom.** After two rotations while a district's gateways were down, five loud nights never reached the cloud.

**Cause.** The log kept one earlier key. The cloud also refused every report of an earlier key once one of a later key had come through the other gateway.

**Fix.** All earlier keys stay, at 24 bytes per rotation. After a later key's report, an earlier key can still add missing batches that precede it, but no token.

**A restore had the same effect,** as a later independent test found. It adopts the latest key generation, and the log asked only for that key. Reports under a generation between the backup's and the latest
were skipped for ever, with their alarm. The log now asks for every generation from a sensor's first held one, or from 0. Starting at 0 for all would call the keys missing in each cluster of 0.4.0, which kept only two.

**Test.** `test_a_restore_stores_the_reports_of_a_key_that_its_backup_and_its_fleet_lack`, `test_reports_that_a_gateway_holds_through_several_rotations_are_stored`, `test_an_earlier_keys_report_that_arrives_late_fills_a_gap_and_changes_nothing_else`.
