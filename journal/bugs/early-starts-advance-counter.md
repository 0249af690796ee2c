# Each early start added a whole planned sleep to the sensor's counter

**Found by** an independent test of the clients.

**Symptom.** A sensor ran `--once` after each clip, 10 minutes apart, and planned sleeps of 6 hours. After a cloud outage, one night's clips were dated to several nights.

**Cause.** A start advanced the counter by the longer of the planned sleep and the clock's advance, since the clock may have been reset. Without the cloud, no time token corrected that.

**Fix.** Both sensors add only the clock's advance if that clock has evidently kept running: it shows at least 5 minutes, and has advanced by at least one. The Python sensor also requires the same kernel boot ID.
The thresholds are for the C sensor, which has no such ID, and whose counter may restart or stop without power. A test of this fix found runs under a minute apart, so the Python sensor waives the thresholds if its wall clock has advanced alike. 
**After a power-off.** With only the cloud down, the gateways' times of receipt already dated all 12 clips of three nights right. With the gateways down, 8 were wrong.
The Python sensor now takes the sleep from a wall clock that has run without power, whenever that differs from the plan by over 5 minutes.
A first version did so only after an early start. In a real outage the planned sleep is a retry of 10 to 25 minutes, so an independent test still got nights of 2, 7 and 6 clips in place of 5 each. Doing so for plain files raised a false alarm in `clip_before_a_power_cut`,
since the planned sleeps are what exposes a step of their clock, so it applies only to stamped clips. The C board's `counter_id` replaces the thresholds.
Without such a clock or a gateway, nothing measures the sleep (`test_early_starts_without_any_clock_or_gateway_keep_their_nights`, an expected failure).

**Test.** `tests/field/test_early_start_nights.py`, `test_the_planned_sleep_counts_only_after_a_reboot`, and for the C sensor `test_reporter_decides_like_the_python_one`.
