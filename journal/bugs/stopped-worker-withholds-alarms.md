# A stopped worker withholds alarms

**Found by** an independent test of the [analysis workers](../report-throughput.md), which had caused it.

**Symptom.** With one worker process stopped, a lone cloud node listed about 1,980 of 2,000 leaks for as long as it stayed so.

**Cause.** Its two jobs had the release's timeout of 30 minutes, and sweeps skip the sensors that a worker has.

**Fix.** After 10 s the node cancels the job, which replaces the process, and analyzes those records on its event loop.

**Test.** `test_a_hanging_worker_withholds_an_alarm_only_until_the_timeout`.
