# A new sensor could not use a gateway of 0.2.0, and did not say why

**Found by** an independent test of upgrades.

**Symptom.** Every wake ended as `unreachable` until the gateway was upgraded, and the log gave no cause.

**Cause.** The first fetch after a start asks for the usage, with a flag that 0.2.0 answers with 4.00. Only 4.04 and 4.06 were logged.

**Fix.** After a protected 4.00, the sensor repeats the fetch without that flag, and omits it at that gateway until its next start. Sensors and gateways
can thus be upgraded in either order. A wake that fails after 4.00 or 4.03 logs `gateway_incompatible` with a reason, which also covers a wrong
secret and a sensor that is not enrolled there.

**Cost.** One more exchange per start at such a gateway.

**Tests.** `test_a_gateway_of_0_2_0_that_refuses_the_usage_flag_is_asked_without_it` and `test_a_refused_sensor_logs_the_reason`.
