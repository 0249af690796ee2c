# `sensor --once` did not exit after a lost ledger

**Found by** a developer, while testing sensors that run once.

**Symptom.** The run repeated wakes without a budget for the two hours of silence, and blocked the script that had started it.

**Cause.** Time without power drains the ledger only after a gateway has confirmed it, which needs a transmission. So a sensor without a budget stayed on, even on a device that never powers off.

**Fix.** It stays on only if the kernel has rebooted since the ledger's last run, or has no boot ID. A device that does power off therefore exits once, and stays on from its next boot. The C sensor does the same with the board's new `counter_id`, which the POSIX port takes from the boot ID.

**Cost.** That device runs for two hours. Trusting its wall clock or its planned sleep would end this, but a reboot with a clock step then looks like two hours without power, and the sensor could spend a second budget within one hour.

**Test.** `test_a_run_without_a_ledger_exits_unless_the_device_has_rebooted`, the last step of `test_sensor_votes_on_its_recordings_scores_them_and_survives_outages`, `test_only_a_device_that_has_rebooted_must_run_until_its_ledger_drains` and `test_a_silenced_sensor_stays_on_only_after_its_counter_has_restarted`.
