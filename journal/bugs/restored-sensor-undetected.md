# A restored sensor raised no alarm

**Found by** an independent test of the clients.

**Symptom.** A sensor returned from a disk image after 20 days, or at other gateways. Its leak nights were dated up to a month early.

**Cause.** Only a gateway detected the reused boots, from its own queue. The old arrivals of higher boots then bounded the new stamps.

**Fix.** The cloud detects a reused batch number, or a token that follows the arrival of a later stamp, and tells the gateways. The sensor starts a new journal at its next report. The one or two reports before that [moved its earlier nights](restored-sensor-moves-earlier-nights.md).

**Test.** `test_a_gateway_without_the_earlier_reports_learns_of_a_restored_sensor_from_the_cloud`.
