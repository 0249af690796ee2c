# Some work still grows with the fleet or its history (open)

**Found by** independent tests of the system's limits and guards, and by a design review. No fix has been tried yet for those in the table.

| Symptom | Cause | Test, expected to fail |
|---|---|---|
| With over 5,000,000 label rows, `alarms close` causes elections | The check of the limit resolves all rows on the event loop | `test_a_closure_resolves_only_its_own_sensors_labels` |
| With 120 events for each of 200,000 sensors, `sensors show` times out | All events are sorted again after each commit | `test_an_unrelated_commit_does_not_sort_all_events_again` |
| 74 commands of 1,000 alarms with long texts block all dispatch, and each command costs 260 ms after ten years | Actions and command IDs grow in single parts, which are never sealed | `test_the_history_of_actions_never_fills_an_entry` |

**Fixed.** After 30,000 sensors had become silent, a leak was listed after 320 s, since each silent event queued its sensor as urgent.
The [priorities for a backlog](backlog-delays-leaks-and-labels.md) fixed that too: the same trigger now lists it after 1 s (`test_a_silent_fleet_does_not_delay_a_leak`).
