"""A thread's long function runs in another process, with the same result."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from maskvote.cloud.dispatch import groups
from maskvote.runtime import thread_workers, worker
from maskvote.runtime.thread_workers import MAX_WORKER_COUNT, ThreadWorkers
from tests.dispatch.test_groups import compute_groups
from tests.provisioning.running_cluster import wait_until


def test_threads_share_a_few_processes_which_end_when_idle(monkeypatch):
    workers = ThreadWorkers()
    with ThreadPoolExecutor(6) as threads:
        process_ids = set(threads.map(lambda _: workers.call_function(os.getpid), range(12)))
    assert os.getpid() not in process_ids and len(process_ids) <= MAX_WORKER_COUNT
    monkeypatch.setattr(thread_workers, "IDLE_TIMEOUT_S", 0)
    process_id = workers.call_function(os.getpid)
    wait_until(lambda: not os.path.exists(f"/proc/{process_id}"), "the process to end")  # noqa: PTH110
    with pytest.raises(ZeroDivisionError):
        workers.call_function(divmod, 1, 0)


def test_the_thread_computes_if_no_process_starts(monkeypatch):
    monkeypatch.setattr(worker.sys, "executable", "/nonexistent")
    assert ThreadWorkers().call_function(os.getpid) == os.getpid()


def test_a_process_divides_a_long_chain_like_the_thread(monkeypatch):
    alarms = [(150 * index, 0, 0, 9) for index in range(20)]
    expected = compute_groups(alarms, list(range(len(alarms))))
    monkeypatch.setattr(groups, "MAX_THREAD_ALARM_COUNT", 0)
    monkeypatch.setattr(groups, "_workers", workers := ThreadWorkers())
    assert np.array_equal(compute_groups(alarms, list(range(len(alarms)))), expected) and workers._idle_timers
