# In an outage, a sensor slept longer than the plan's longest sleep

**Found by** an independent test of sensors and the radio.

**Symptom.** `configure` shortened the poll interval, and printed 1.1 h as the time for a release. After a later outage of three days, an uninvited sensor slept about 4 h between attempts.

**Cause.** The backoff and the interval of the cross-checks follow the limit in the held version. A sensor that is not invited gets a newer version only if the limit has risen.

**Fix.** A gateway [announces the current limit](../sleep-limit.md#a-limit-that-falls) if the sensor's version may have another, and both sensors apply it if it is lower.

**Cost.** 5 or 6 bytes in those replies. Sensors of 0.4.0 ignore them.

**Test.** `test_an_outage_follows_a_lowered_limit_on_the_sleep_without_a_download_of_its_version`.
