# Overlapping label imports deposed the leader

**Found by** an independent test at size, on a loaded machine.

**Symptom.** Two imports of 1,000,000 rows at once caused an election. So did one that had timed out, followed by the next file. Of ten such files, three
never committed, and the leader grew to 3.6 GB.

**Cause.** An import is resolved against the label table in a thread. If the table or the sensors' names changed meanwhile, it was resolved again on the
event loop, for seconds. Each retry of a client also started a thread of its own.

**Fix.** Imports take turns from their resolution to their commit, so a retry finds its first attempt committed. The result no longer depends on later
enrollments. If the table still changes, because an earlier import's entry outlasted its request, the node answers 503 and the client repeats the request.

**Result.** The two imports caused no election in three of four runs. The fourth, with 130 runnable processes on 20 cores, had one whose cause is unknown.

**Cost.** A small import waits for a large one that precedes it. A large one can still outlast the default `--timeout-s`, and then commits afterwards.

**Tests.** `tests/cloud/api/test_concurrent_imports.py`.
