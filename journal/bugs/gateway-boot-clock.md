# A gateway that started with a wrong clock deleted reports at once

**Found by** an independent test of the core.

**Symptom.** Reports that a gateway had received before its first token were gone a minute later, and a restore lacked them.

**Cause.** They kept the time of the gateway's own clock, which was 20 days behind.

**Fix.** The first token stores a correction for those reports. Those of an earlier boot without a token count from that token.

**Test.** `test_a_gateway_that_starts_with_a_wrong_clock_keeps_its_reports_for_16_days`.
