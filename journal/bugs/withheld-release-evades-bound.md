# A gateway that withheld only the release evaded the bound of 8 rounds

**Found by** an independent test of the gateways and sensors.

**Symptom.** While every sensor was invited, a primary that relayed versions but no release kept a rollback from its sensors for a day.

**Cause.** The sensor watched only the versions' lag, and a version does not name the latest release.

**Fix.** A sensor asks its other gateway after 2.9 of its signed longest sleeps, which is every sixth or seventh round if all are invited. That fetch
replaces the usual one. A dead partner gets two attempts, so that the vote is still in time. With a cohort, the bound falls from a day plus one
longest sleep to at most four of them.

**Rejected.** The release's number in each signed version: firmware of format 2 could no longer verify it. Elapsed time as the trigger: it
discarded downloads that take several hours, and sent a sensor to its standby after every outage, so only time between replies counts. Asking both
gateways at every poll would remove the delay, but doubles an idle sensor's airtime, beyond the tested 840 bytes a day.

**Tried for one longest sleep.** A sensor knows of a withheld release only from a second source, so it must hear from both gateways in each
longest sleep. A prototype that asks the other one in the same wake passes the expected failure. An idle sensor then takes 1,128 bytes a day, six rounds
take 360 datagrams in place of 260, and ten tests of radio use fail. It also puts a handshake and a poll per sensor on each partner's channel during
a rollout, which is already near its limit. A proof that the partner computes for the sensor's nonce, relayed over the backhaul, would cost only about 15
bytes. It was not built: each fetch would wait for the backhaul, and each download would differ, so that none could resume at the other gateway.

The query of [update checks](endless-reply-takes-budget.md) at every wake also passes it, with 1,132 bytes a day in place of 593. Not tried: a proof of about 12 bytes
that the partner sends ahead for each sensor, dated by its clock. It would fit that bound, but needs a new backhaul stream and a ninth kind of section.

**Cost.** One more handshake for a running sensor.

**Tests.** `test_a_gateway_that_withholds_only_releases_delays_them_by_four_longest_sleeps`. The remaining delay is the expected failure after it.
