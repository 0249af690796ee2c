"""Measures each version's test accuracy in a process of its own, so that no round waits for it."""

import asyncio
import contextlib
import os
from collections import deque
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.entries import EntryRecord
from maskvote.recordings.manifests import sample_balanced_rows
from maskvote.simulation.cluster.fork_server import ChildProcess, ForkServer, watch_channel
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.cluster.node_handle import describe_crash
from maskvote.simulation.run_plan import RunPlan

NICENESS = 5
# The release is scored on all test clips, and the versions on one sample of them.
MAX_CLIP_COUNT, MIN_CLIP_COUNT, MAX_CLIPS_PER_RUN = 10_000, 2000, 800_000


def _evaluate_versions(settings: TrainingSettings, test: LabelledClips, channel: Connection) -> None:
    os.nice(NICENESS)
    while True:
        version = channel.recv()
        _, is_leak = predict_clips(Model(settings, version.publication, version.number), test.features)
        channel.send(compute_balanced_accuracy(is_leak, test.labels))


class AccuracyMonitor:
    """`accuracies` is by version, and None without test clips. `on_result` is called in version order."""

    def __init__(
        self,
        plan: RunPlan,
        cluster: LocalCluster,
        fork_server: ForkServer,
        log_directory: Path,
        on_result: Callable[[EntryRecord, float | None], None],
    ) -> None:
        self._cluster, self._fork_server, self._on_result = cluster, fork_server, on_result
        self._log_file = log_directory / "evaluator.log"
        self._submitted_numbers: set[int] = set()
        self._pending: deque[EntryRecord] = deque()
        self._process: ChildProcess | None = None
        self.accuracies: dict[int, float | None] = {}
        if plan.has_test_clips:
            test = plan.fleet.test
            count = max(MIN_CLIP_COUNT, MAX_CLIPS_PER_RUN // plan.parameters.settings.round_count)
            rows = sample_balanced_rows(np.arange(len(test)), test.labels, min(count, MAX_CLIP_COUNT), 0)
            target = partial(_evaluate_versions, plan.parameters.settings, test.select_rows(rows))
            self._process = fork_server.start_process(target, self._log_file)
            watch_channel(self._process.channel, self._read_accuracy)

    def submit_new_versions(self) -> None:
        entries = self._cluster.observed.version_entries
        for number in sorted(entries.keys() - self._submitted_numbers):
            self._submitted_numbers.add(number)
            if entries[number].round is not None:
                self._pending.append(entries[number])
                if self._process is None:
                    self._record_result(None)
                else:
                    with contextlib.suppress(ConnectionError):  # `_read_accuracy` reports the crash.
                        self._process.channel.send(entries[number].version)

    def finish(self) -> None:
        """Block until every committed version has its result, and end the process."""
        self.submit_new_versions()
        while self._pending:
            self._read_accuracy()
        if self._process is not None:
            self._end_process(self._process)

    def _read_accuracy(self) -> None:
        assert self._process is not None
        try:
            accuracy = self._process.channel.recv()
        except (EOFError, OSError):
            self._cluster.report_crash(self._end_process(self._process))
            while self._pending:
                self._record_result(None)
        else:
            self._record_result(accuracy)

    def _record_result(self, accuracy: float | None) -> None:
        entry = self._pending.popleft()
        self.accuracies[entry.version_number] = accuracy
        self._on_result(entry, accuracy)

    def _end_process(self, process: ChildProcess) -> str:
        """Return how it ended."""
        asyncio.get_running_loop().remove_reader(process.channel.fileno())
        self._process = None
        return describe_crash("evaluator", self._fork_server.end_process(process), self._log_file)
