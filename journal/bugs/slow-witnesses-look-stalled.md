# `status` says `stalled` on a healthy slow backhaul

**Found by** an independent test of the core, and reproduced by a second one. 0.2.0 has it too.

**Symptom.** At 20 kbit/s and a round trip of 0.8 s, with a command every few seconds, 14 of 64 `status` calls exited 3 with "0 of 5 gateways answered" and advised an override.
Other reads and commands were refused at those moments, and succeeded on the client's retry.

**Cause.** An entry's witnesses got one election timeout, 0.75 s, which suits the cloud's own links. On these lines every commit takes longer.

**Fix.** They get at least as long as the watchdog waits before a ping: 6 times the duration of the measured update. Fast and unmeasured lines keep the election timeout.

**Cost.** On slow lines, witnesses that fall silent are reported that much later, or when their sessions time out. Lines that have just become slow can look stalled until the next version.

**Tests.** `test_entry_on_measured_slow_lines_has_no_wait_reason`, and `test_entry_without_witnesses_has_a_wait_reason_before_the_sessions_end` for the opposite case.
