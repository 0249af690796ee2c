import multiprocessing
import os
import signal
import time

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
