# Closures starved a large label import

**Found by** an independent test of the operator's tools.

**Symptom.** With 3,000,000 rows held and one `alarms close` per second, an import of 1,000,000 rows timed out after 60 s, and blamed an earlier import.

**Cause.** The leader resolves an import in a thread, and [discarded the result](overlapping-imports-block-leader.md) if the label tables had changed by its commit. Every closure changes them.

**Options.** If closures took the imports' lock, they would wait for the whole resolution and commit, against their limit of 2 s, and verdicts would still bypass it. Resolving everything again blocks the event loop for seconds.

**Fix.** At the commit, the leader finds the sensors whose closure rows have changed, and resolves only their rows again. The same import now commits in 10 s, as it does without closures.
The client still repeats the request after another import, or if those sensors have over 262,144 rows, and the message names both causes.

**Cost.** Only after such a closure, and for an import of 1,000,000 rows: 18 ms on the event loop with 3,000,000 rows held, and 60 ms with 9,000,000 and 300,000 closure rows (one run each).

**Tests.** `tests/dispatch/test_import_rebase.py`, which compares the result with a full resolution after random closures, repairs and reopenings, also with a compaction.
