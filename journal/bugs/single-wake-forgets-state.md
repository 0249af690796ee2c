# `--once` forgot most of its schedule

**Found by** independent tests of the gateways and sensors, of alarms, and a design review.

**Symptom.** With a dead primary it sent 60 datagrams in 4 periods, where a running sensor sent 8. It never told its standby of an alarm, was not
paced, and without a real-time clock never made its daily cross-check. With one gateway, a damaged version was never replaced.

**Cause.** The failover, the retry, the pacer, the informed gateways and the base of the next delta were only in memory. The stored times were on the
wall clock.

**Fix.** All of them are stored, with times on a `PersistentClock` that continues across restarts. A cross-check has precedence over an alarm report.
A running sensor now measures sleeps on a clock that includes suspends.

**Cost.** Three new tables, and a new format of three others, which 0.2.0 refuses.

**Test.** `test_restarts_change_no_gateway_choice_alarm_label_or_release` runs the same losses, outages, alarms, labels and releases with and without restarts.
