# A stopped worker process blocked a node's jobs for 30 minutes

**Found by** an independent test of the core: one part by reading, the other under libfaketime.

**Symptom.** A worker process that was stopped or deadlocked held its job, such as a rollback's release, for 1,800 s. An error while an idle process was ended, such as EINVAL from a sleep, blocked all later jobs for good.

**Cause.** The only sign of a hang was the job's timeout, which must allow for the longest computation. The dispatch thread caught errors in jobs, but not in `_stop_child`.

**Fix.** Jobs only compute, so a process that uses no CPU time for 20 s is replaced, and its job repeated. `_stop_child` logs an error and goes on.

| Rejected by reasoning | Why |
|---|---|
| A shorter job timeout | A slow machine would never finish a release |
| A heartbeat from a thread of the worker | It continues through a deadlock of the job, and stops during a long call that holds the GIL |

**Cost.** One read of `/proc` per 0.1 s of a job. Without `/proc`, and for a job that loops forever, the 1,800 s still apply.

**Tests.** `test_only_a_worker_that_uses_no_cpu_time_is_replaced`, `test_worker_runs_jobs_after_an_error_in_stopping_its_process`.
