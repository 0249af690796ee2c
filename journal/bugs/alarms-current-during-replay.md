# Alarm lists were called current during a replay

**Found by** the independent record of clients.

**Symptom.** After a restore, `alarms`, the event stream and `sensors show` said that they were current while a gateway still replayed the reports that the backup lacks. `status` said otherwise.
The forwarder relies on that flag to decide that an event was discarded.

**Cause.** These reads checked only that the node had caught up with its peers.

**Fix.** They are not current while an awaited gateway has announced a replay, in its session or in the stored cursor.

**Rejected.** Also counting a gateway whose first upload is still awaited failed `test_a_backup_brings_reports_and_alarms_back_after_the_loss_of_every_disk`, which lists alarms right after a restore with empty gateways.
For that time the list names `unreported_districts`.

**Cost.** A lying gateway can have the lists marked as not current, and delay the forwarder's `discarded` notices, for an hour.

**Test.** `test_no_alarm_list_is_current_until_a_replay_ends`.
