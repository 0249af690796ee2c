# A returning gateway without a district does not end a round's delay

**Found by** an independent test of the rule that 60% of all gateways report.

**Symptom.** A delayed round lacked only such a gateway, which returned with an old version and a round trip of 0.6 s. The round closed at its next deadline: after 44 s at a period of 40 s,
in one of five runs of real processes, and after 55 s of 60 in the simulator.

**Cause.** The retry starts 0.2 s after the leader sends the update. It waits for the reports of other gateways, but this one reports by confirming the version, and that started no retry.

**Fix.** The confirmation of a gateway without a district counts as its return.

**Cost.** One more attempt when such a gateway returns.

**Test.** `test_delayed_round_is_retried_when_a_gateway_without_a_district_confirms_the_version`.
