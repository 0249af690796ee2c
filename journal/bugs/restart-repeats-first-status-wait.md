# Each cloud restart repeated the wait for first statuses

## Found

An independent test of labels and alarms ran 2 of 5 sensors on a CoAP client that sends no status, and restarted the cloud nodes
every 2 days. A leak had no alarm after 7 nights. Without the restarts it had one after 3.

## Cause

For 3 days, sensors without any status count toward the 80% that a release waits for. Each node measured those days from its own
first wait, in memory.

## Fix

A node starts from the age of the release's log entry, and continues on its monotonic clock. No stored format changes.

## Cost

The entry has the time of the leader that committed it. If that clock was wrong, a restart changed the wait
by its error, until the log got [the time on the median clock](leader-clock-skips-rollout-wait.md).

## Test

`test_a_cloud_restart_does_not_repeat_the_wait_for_first_statuses` in `tests/field/test_alarm_lists.py`.
