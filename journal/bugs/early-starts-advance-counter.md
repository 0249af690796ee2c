# Each early start added a whole planned sleep to the sensor's counter

**Found by** an independent test of the clients.

**Symptom.** A sensor ran `--once` after each clip, 10 minutes apart, and planned sleeps of 6 hours. After a cloud outage, one night's clips were dated to several nights.

**Cause.** A start advanced the counter by the longer of the planned sleep and the clock's advance, since the clock may have been reset. Without the cloud, no time token corrected that.

**Fix.** Both sensors add only the clock's advance if that clock has evidently kept running: it shows at least 5 minutes, and has advanced by at least one. The Python sensor also requires the same kernel boot ID.
The thresholds are for the C sensor, which has no such ID, and whose counter may restart or stop without power. A test of this fix found runs under a minute apart, so the Python sensor waives the thresholds if its wall clock has advanced alike. After a real power-off, the planned sleep still counts.

**Test.** `test_the_planned_sleep_counts_only_after_a_reboot`, and for the C sensor `test_reporter_decides_like_the_python_one`.
