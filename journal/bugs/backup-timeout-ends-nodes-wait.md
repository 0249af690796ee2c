# `backup` with a short timeout called waiting nodes unreachable

**Found by** an independent test of backups.

**Symptom.** During a replay after a restore, `backup --timeout-s 10` failed, and called the cloud nodes unreachable.

**Cause.** A node holds the request for up to 5 s before it replies that the reports are pending, which restarts the client's timeout. The client allowed each node half of its timeout, so it never read that reply.

**Fix.** A node that has completed the handshake gets at least 12 s for a backup's reply, which covers its read barrier and that wait. On real processes with a replay that was slowed to 40 s,
the command failed after 20 s before the fix, and now waits and succeeds.

**Rejected.** A shorter wait in the node would have to be below the least reply timeout of 2 s. That leaves a node under load less time to show that its copy advances.

**Cost.** A node that hangs after its handshake delays `backup` by 12 s, whatever `--timeout-s` is.

**Test.** `tests/cli/test_backup_timeout.py`.
