# `silent` alarms vanished at a cloud restart

## Found

An independent test of labels and alarms restarted the cloud nodes in turn while a district's gateways were down. `alarms` then
showed an all-clear.

## Cause

Cloud nodes had statuses only in memory, and hid the districts that had not sent theirs again.

## Fix

Each node stores a copy (`cloud/field/status_cache.py`), and `alarms` and the dashboard warn of unreported districts. Fetching the
rows from a peer was rejected, since all three nodes may restart together. A node that was down for over 12 hours discards its
copy, which would show working sensors as silent.

## Cost

At most 100 kB and one sync per second on each cloud node. A node without a usable copy has only the warning.

## Test

`test_a_restarted_cloud_lists_the_silent_sensors_of_an_unreported_district` in `tests/field/test_alarm_lists.py`.
