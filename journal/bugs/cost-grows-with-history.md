# Some work grew with the fleet or its history

**Found by** independent tests of the system's limits and guards, by a design review, and the last two by a benchmark with ten years of history.

| Symptom | Cause | Test |
|---|---|---|
| With over 5,000,000 label rows, `alarms close` caused elections | The check of the limit resolved all rows on the event loop | `test_a_closure_resolves_only_its_own_sensors_labels` |
| With 120 events for each of 200,000 sensors, `sensors show` timed out | All events were sorted again after each commit | `test_an_unrelated_commit_does_not_sort_all_events_again`, `test_no_read_decodes_the_past_alarms_of_other_sensors` |
| 74 commands of 1,000 alarms with long texts blocked all dispatch, and each command cost 260 ms after ten years | Actions and command IDs grew in single parts | `test_the_history_of_actions_never_fills_an_entry`, `test_archived_commands_apply_once_and_stay_in_the_audit_trail` |
| The tenth import of 1,000,000 rows timed out | It resolved the whole table up to ten times | `test_an_import_resolves_each_stored_row_once_even_near_the_limit` |
| With 1,000,000 silent alarms, `alarms` timed out on every node | A node built the whole reply before it sent a byte | `test_a_long_alarm_list_is_sent_before_all_its_rows_are_built` |
| `sensors show` and each boot read every command since the last version | No scan could skip an entry | `test_no_scan_of_the_log_reads_a_routine_command` |
| The dashboard's sensor page took 2.8 s | It ranked the closed alarms of all sensors | `test_no_read_decodes_the_past_alarms_of_other_sensors` |

**Fix.** [Chunked tables and incremental indexes](../history-costs.md). They cost 16 to 32 bytes of memory per event, and a new format of the part `operations`.
A reply over 16 MiB has no `Content-Length`.

**Also fixed.** After 30,000 sensors had become silent, a leak was listed after 320 s, since each silent event queued its sensor as urgent.
The [priorities for a backlog](backlog-delays-leaks-and-labels.md) fixed that too: the same trigger now lists it after 1 s (`test_a_silent_fleet_does_not_delay_a_leak`).
