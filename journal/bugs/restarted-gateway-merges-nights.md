# A gateway that restarts twice in an outage merges nights (open)

**Found by** an independent test of the fixes to reports. 0.4.0 has it too.

**Symptom.** After five nights without the cloud, four clips of a sensor without a clock counted in the last night, and its leak was listed as `silent`.

**Cause.** A gateway has no receipt time for reports of an earlier boot without a token. The cloud cannot tell that from a delay of 0, and keeps the latest receipt, so it discards the partner's known time.

**Not fixed.** The upload would have to mark a receipt time as unknown, and the merge would have to prefer known ones.

**Test.** `test_a_gateway_that_restarts_in_an_outage_merges_no_nights`, an expected failure.
