# A rebooted leader's old heartbeats could slow a failover

## Found

An independent test's reading of the code; a directed test reproduced it.

## Cause

A follower allows a heartbeat the delay of the slowest one in its series, which includes the offset between the two monotonic
clocks. A leader that failed within its first five heartbeats left that series open, and its reboot changed the offset. Its next
failure then waited for the ordinary election timeout.

## Fix

A new session with a cloud node starts a new series.

## Test

`test_heartbeats_of_a_leader_before_its_reboot_do_not_delay_the_next_failover`.
