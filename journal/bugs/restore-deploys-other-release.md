# `restore` deployed another release than the backup's

**Found by** an independent test of the operator's tools, and by one of the log's history.

**Symptom.** The command succeeded, and the fleet got a release that was approved after the backup, an older backup's release, or, in a
cluster upgraded from 0.1.0, kept the release that the operator wanted to undo.

**Cause.** The command carried no release. The cloud picked one from the running log by comparing version numbers, which says nothing about
when a release was deployed, and needs a log that still has it.

**Fix.** The command line reads the releases and the release jobs from the backup's own log, upgrades them like any stored part, and sends
them. The deployed mask, the gate's state, a pending approval and an unfinished computation all come from there. A restore after disk loss uses the
same function. A backup without a release cannot take one away from the sensors, and the command now says so.

**Cost.** The API's `restore` command has three more required fields.

**Tests.** `tests/cloud/test_restore_model.py`, `tests/upgrade/test_restored_backups.py`.
