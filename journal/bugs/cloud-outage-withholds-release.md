# A cloud outage stopped the rollout of a committed rollback

**Found by** an independent test of the gateways and sensors.

**Symptom.** The cloud failed after both gateways had stored a rollback. They refused every fetch, so their sensors kept the withdrawn model for the whole outage.

**Cause.** A gateway without a leader answered all requests with 5.03, to send its sensors to a partner that may know more.

**Fix.** It answers a fetch that lacks its release, with that release and the alarm rule, but no invitation, labels or time. The sleep is an eighth of a period,
after which the sensor is refused as before, and asks the partner. Admission control still applies.
A gateway that restarts during the outage serves nothing until it has a leader.

**Cost.** One more wake. The first form of this fix [served a withdrawn release](cut-gateway-serves-withdrawn-release.md), so the partner must be connected and not ahead.

**Tests.** `test_gateways_without_a_leader_deliver_their_release_and_nothing_else` and `test_the_release_of_a_gateway_without_a_leader_is_soon_replaced_by_its_partners`.
