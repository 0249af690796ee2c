# Rotations discarded acknowledged reports

**Found by** an independent test of the operator's tools.

**Symptom.** After two rotations while a district's gateways were down, five loud nights never reached the cloud.

**Cause.** The log kept one earlier key. The cloud also refused every report of an earlier key once one of a later key had come through the other gateway.

**Fix.** All earlier keys stay, at 24 bytes per rotation. After a later key's report, an earlier key can still add missing batches that precede it, but no token.

**Test.** `test_reports_that_a_gateway_holds_through_several_rotations_are_stored`, `test_an_earlier_keys_report_that_arrives_late_fills_a_gap_and_changes_nothing_else`.
