import asyncio
import errno
import os
import signal
import subprocess
import sys
import threading
import time

import psutil
import pytest
import uvloop

from maskvote.runtime.host import InlineWorker
from maskvote.runtime.worker import ProcessWorker, WorkerError
from tests.runtime.fakes import ManualClock


def die_once(marker):
    if not marker.exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return os.getpid()


def submit_job(worker, function, *arguments):
    future = asyncio.get_running_loop().create_future()
    worker.submit_job(function, arguments, future.set_result, future.set_exception)
    return future


def test_worker_survives_exceptions_deaths_and_cancellations(tmp_path):
    async def run_jobs():
        worker, outcomes = ProcessWorker(), []
        first_id = await submit_job(worker, os.getpid)
        with pytest.raises(ValueError, match="invalid literal"):
            await submit_job(worker, int, "x")
        assert await submit_job(worker, os.getpid) == first_id != os.getpid()
        assert await submit_job(worker, die_once, tmp_path / "marker") != first_id
        with pytest.raises(WorkerError, match="_exit failed in 3 worker processes"):
            await submit_job(worker, os._exit, 1)
        job = worker.submit_job(time.sleep, (3600,), outcomes.append, outcomes.append)
        await asyncio.sleep(0.2)
        job.cancel()
        assert (await submit_job(worker, len, bytes(2**24)), outcomes) == (2**24, [])

    uvloop.run(run_jobs())


def test_worker_ends_with_its_node_during_a_job():
    script = (
        "import asyncio, os, time; from maskvote.runtime.worker import ProcessWorker\n"
        "async def main():\n"
        "    worker = ProcessWorker()\n"
        "    worker.submit_job(os.getpid, (), lambda pid: print(pid, flush=True), print)\n"
        "    worker.submit_job(time.sleep, (3600,), print, print)\n"
        "    await asyncio.sleep(3600)\n"
        "asyncio.run(main())"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as node:
        assert psutil.Process(int(node.stdout.readline())).ppid() == node.pid
        node.kill()
        assert node.communicate(timeout=60)[0] == b""  # The worker holds the pipe open until it ends.


def test_inline_worker_uses_the_arguments_as_they_were_submitted():
    clock, values, outcomes = ManualClock(), [1, 2], []
    worker = InlineWorker(clock)
    worker.submit_job(sum, (values,), outcomes.append, pytest.fail)
    worker.submit_job(sum, (values,), pytest.fail, pytest.fail).cancel()
    worker.submit_job(int, ("x",), pytest.fail, lambda error: outcomes.append(type(error)))
    values.append(3)
    clock.advance_time()
    assert outcomes == [3, ValueError]


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_stopped_worker_is_replaced_while_a_large_job_is_sent(monkeypatch, is_cancelled):
    async def run_jobs():
        worker = ProcessWorker()
        process = psutil.Process(await submit_job(worker, os.getpid))
        process.suspend()
        try:
            if is_cancelled:
                job = worker.submit_job(len, (bytes(2**24),), pytest.fail, pytest.fail)
                await asyncio.sleep(0.2)
                job.cancel()
            else:
                monkeypatch.setattr("maskvote.runtime.worker.JOB_TIMEOUT_S", 0.2)
                monkeypatch.setattr("maskvote.runtime.worker.logger.warning", lambda *_: monkeypatch.undo())
            result = submit_job(worker, len, bytes(2**24))
            async with asyncio.timeout(60):
                assert await result == 2**24
        finally:
            if process.is_running():
                process.kill()

    uvloop.run(run_jobs())


def block_once(marker):
    if not marker.exists():
        marker.touch()
        threading.Event().wait()
    return os.getpid()


def compute_for(cpu_time_s):
    end_s = time.process_time() + cpu_time_s
    while time.process_time() < end_s:
        pass
    return os.getpid()


@pytest.mark.parametrize("fault", ["stopped", "deadlocked", None])
def test_only_a_worker_that_uses_no_cpu_time_is_replaced(monkeypatch, tmp_path, fault):
    async def run_jobs():
        worker = ProcessWorker()
        process = psutil.Process(await submit_job(worker, compute_for, 0))
        monkeypatch.setattr("maskvote.runtime.worker.IDLE_TIMEOUT_S", 2.0, raising=False)
        if fault == "stopped":
            process.suspend()
        job = (
            (block_once, tmp_path / "marker") if fault == "deadlocked" else (compute_for, 0 if fault else 2.5)
        )
        try:
            async with asyncio.timeout(120):
                assert (await submit_job(worker, *job) == process.pid) == (fault is None)
        finally:
            if process.is_running():
                process.kill()

    uvloop.run(run_jobs())


@pytest.mark.parametrize("method", ["kill", "wait"])
def test_worker_runs_jobs_after_an_error_in_stopping_its_process(monkeypatch, method):
    def raise_error(*_):
        raise OSError(errno.EINVAL, "invalid argument")

    async def run_jobs():
        worker = ProcessWorker()
        first_id = await submit_job(worker, os.getpid)
        monkeypatch.setattr(subprocess.Popen, method, raise_error)
        worker.stop_process()
        async with asyncio.timeout(60):
            assert await submit_job(worker, os.getpid) != first_id

    uvloop.run(run_jobs())
