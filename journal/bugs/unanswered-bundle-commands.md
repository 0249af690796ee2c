# Commands that issue a bundle went wrong after a timeout

**Found by** an independent test of the operator's commands, which dropped requests and replies with a proxy.

| Symptom | Cause | Fix |
|---|---|---|
| `nodes replace --command-id ID` could not be repeated if an earlier attempt had no ID | The reused bundle did not record the new ID | A bundle lists every ID that it was sent with |
| `maskvote start` ran a bundle whose command never committed | It took the highest generation | It takes the last confirmed one, and switches once a cloud node lists the other |
| `operators recover` advised an option that it lacked | It built its own session | It has `--command-id` and `--timeout-s` |
| `operators issue` succeeded with a credential that had been revoked since | Any provisional bundle counted as this command's | Only one that is, or can still become, the enrolled one |
| With a read-only authority, a committed `nodes replace` exited with 2 | It could not save the bind addresses | That is a warning |

**Failed attempt.** `start` first only skipped the unconfirmed bundle. If that had committed and the quorum needed it, the command could not be repeated.

**Tests.** `tests/cli/test_node_replacement.py`.
