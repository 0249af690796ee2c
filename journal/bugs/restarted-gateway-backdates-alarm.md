# A restarted gateway dated alarms with the leader's wrong clock

## Found

An independent check of clients' requests set the leader's clock back ten days and restarted the gateways. Alarms of their first
second were logged as twelve days old, with the `no_leak` label of an old survey.

## Cause

The leader's time is a gateway's only reading until the other nodes' receipts arrive. Labels waited for a confirmed time, but
alarms and statuses did not.

## Fix

Until a wrong clock is outvoted, a gateway uses the later of its own time and the reading. It stores an alarm at once, remembers
its start on the monotonic clock, and dates it again before it reports it.

## Cost

With two clocks that disagree, an alarm waits up to 10 s. If no further cloud node answers by then and the later clock is the
wrong one, the alarm's start is too late, at most the time of its entry.

## Test

`test_one_wrong_clock_does_not_misdate_an_alarm_at_a_restarted_gateway` in `tests/field/test_cloud_time.py`.
