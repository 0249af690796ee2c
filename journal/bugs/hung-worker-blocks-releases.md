# A hung worker process blocked every release

## Found

An independent design review stopped the leader's idle worker with SIGSTOP. No release or rollback followed, even after the job
timeout, and nothing was logged.

## Cause

The timeout and the cancellation applied only while the node polled for the reply. A job exceeds the socket buffer, so the send
blocked first. A partial reply could block in the same way.

## Fix

A watchdog thread covers the whole exchange. At the timeout or a cancellation it shuts the socket down, which ends a blocked read
or write whatever the child's state. The wait for the killed child is bounded too.

## Test

`test_stopped_worker_is_replaced_while_a_large_job_is_sent` in `tests/runtime/test_worker.py`.
