# A gateway that restarts twice in an outage merges nights

**Found by** an independent test of the fixes to reports. 0.4.0 has it too.

**Symptom.** After five nights without the cloud, four clips of a sensor without a clock counted in the last night, and its leak was listed as `silent`.

**Cause.** A gateway has no receipt time for reports of an earlier boot without a token. The cloud stored that like a delay of 0, and keeps the latest receipt, so it discarded the partner's known time.

**Fix.** Each arrival has the flag `IS_DELAY_UNKNOWN`, in the record's extension. Among the arrivals with the best confirmation, the merge takes the latest known receipt, and keeps the flag only if none is known.
That is a maximum in one order, so it stays commutative, associative and idempotent. A row of 0.4.0 has no flag, and keeps its bytes and its meaning.

**Cost.** If the honest gateway does not know its receipt time, a lying one's counts, as when it alone has forwarded the report. The neighboring reports still limit it.

**Tests.** `test_a_gateway_that_restarts_in_an_outage_merges_no_nights` and `test_any_grouping_of_merges_keeps_the_latest_known_receipt_of_the_best_arrivals`.
