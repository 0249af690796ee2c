# A killed worker could hang its command

**Found by** the full test suite, in which `test_all_processes_end_when_one_is_killed` failed once.

**Symptom.** With 5,000 pending jobs and a worker that exits, 12 of 12 runs hung after the error, some with a traceback of `InvalidStateError`.

**Cause.** The pool's thread fails the pending futures in turn. The first failure wakes the caller, and `Executor.map` then cancels the others. Python 3.11's thread raises at a cancelled future, and so never ends the other workers.

**Fix.** The jobs are submitted directly, and only the pool's shutdown cancels them. 12 of 12 runs then ended with the error.

**Test.** `test_a_killed_worker_cancels_no_future_while_the_pool_breaks`.
