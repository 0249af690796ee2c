# A sensor's alarm never reached the log

**Found by** independent tests of alarms and of the gateways and sensors.

**Symptom.** With `--once` and 64-byte datagrams, no alarm arrived and nothing said so. After a gateway's restart and a restore, an alarm returned
one wake late.

**Cause.** A session's first request has 25 bytes less room, so the status was omitted, and with `--once` every request was a first one. A request
that was repeated in a new session lacked the status that the old session had carried.

**Fix.** The sensor fetches again in the same wake, at most twice, if the status was cut or the reply shows that the log lacks the alarm. A new
session always gets the status. If even a confirmed session has no room, the nights and the evaluation are omitted.

Reading the code showed that a lying primary could also hide an alarm with forged receipts, once the standby had missed its report. The standby's
contradiction was answered at the next wake, at the liar again. The repeated fetch closes that too.

**Cost.** One more exchange per wake with `--once` and datagrams below about 100 bytes.

**Tests.** `test_both_gateways_hear_of_an_alarm_in_two_wakes` and the three tests after it in `tests/sensor/test_restarts.py`.
