import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import Future

import pytest

from maskvote.errors import InputError, StalledError
from maskvote.runtime import process_pool
from maskvote.runtime.process_pool import map_in_processes, start_call


def test_call_runs_in_another_process():
    with start_call(os.getpid) as get_result:
        assert get_result() != os.getpid()


def test_call_raises_the_functions_error():
    def reject_input():
        raise InputError("rounds = 0")

    with start_call(reject_input) as get_result, pytest.raises(InputError, match="rounds = 0"):
        get_result()


def test_call_whose_process_dies_raises():
    with start_call(lambda: os._exit(7)) as get_result, pytest.raises(StalledError, match="exit code 7"):
        get_result()


def test_abandoned_call_leaves_no_process():
    before = set(multiprocessing.active_children())
    with start_call(lambda: time.sleep(600)):
        (process,) = set(multiprocessing.active_children()) - before
    assert not process.is_alive()


def test_killed_worker_of_a_pool_is_no_internal_error(monkeypatch):
    monkeypatch.setattr(process_pool, "count_usable_cores", lambda: 2)
    with pytest.raises(StalledError, match="worker processes was killed"):
        map_in_processes(signal.raise_signal, [signal.SIGKILL] * 2, 2)


def test_a_killed_worker_cancels_no_future_while_the_pool_breaks(monkeypatch):
    """The pool's thread raises at a cancelled future, so the caller's thread must cancel none."""
    cancellations, cancel = [], Future.cancel

    def record_cancellation(future):
        cancellations.append(threading.current_thread())
        return cancel(future)

    monkeypatch.setattr(Future, "cancel", record_cancellation)
    monkeypatch.setattr(process_pool, "count_usable_cores", lambda: 2)
    with pytest.raises(StalledError, match="was killed"):
        process_pool.map_in_processes(os._exit, [1] * 2, 2)
    assert threading.current_thread() not in cancellations


def test_jobs_run_in_this_process_without_shared_memory(monkeypatch):
    def fail_creation(*_):
        raise FileNotFoundError(2, "No such file or directory")

    monkeypatch.setattr(process_pool, "count_usable_cores", lambda: 2)
    monkeypatch.setattr("multiprocessing.synchronize.SemLock.__init__", lambda *_, **__: fail_creation())
    assert map_in_processes(abs, [-1, -2], 2) == [1, 2]
