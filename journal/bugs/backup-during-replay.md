# A backup during the gateways' replay lacked their reports

**Found by** an independent test of restores.

**Symptom.** The restore tells the operator to take a new backup. In `python -m benchmarks.report_storm restore --sensors 4000`, that backup lacked the last night of 2,695 sensors, and `backup` and `status --wait` both succeeded.

**Cause.** The barrier compared only the cloud nodes. After a restore the reports since the backup exist only on the gateways.

**Options.**

| Option | Why not |
|---|---|
| Wait until every gateway's queue is empty | Tampered sensors can keep it from emptying |
| Wait for all that the gateways hold at the request | Every backup would wait for an ordinary morning's backlog, which its cursors already cover |
| Only warn | The operator would have to repeat the command until the warning ends |
| **Wait for what a gateway held when the node asked for reports that it had lost** | Chosen |

**Fix.** The gateway notes the end of its queue when a node asks with no cursor, an adopted one, or one before what it had confirmed. That end travels in the cursor, so it survives restarts, and is in backups.
This also covers an old disk and a damaged row. `backup` and `status --wait` wait for it, and `status` names the gateways. A gateway that is silent for 15 s, or replays for over an hour, is not awaited, since a liar could
otherwise prevent all backups. `backup` then names it.

**Cost.** A backup after a restore takes as long as the replay. One in the first second after a gateway connects waits for its first upload.

**Tests.** `tests/reports/test_replays.py`, and `test_backup_names_a_gateway_that_has_not_replayed`.
