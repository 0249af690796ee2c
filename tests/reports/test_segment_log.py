"""The segment log, against a list of reports per sensor, through crashes and damage."""

import os
import random
from collections import defaultdict
from contextlib import ExitStack, closing

import msgspec
import numpy as np
import pytest

from maskvote.cloud.reports import segment_log
from maskvote.cloud.reports.records import AdmittedReport
from maskvote.cloud.reports.segment_blocks import Lane, build_block
from maskvote.cloud.reports.segment_log import SEGMENT_TABLE, SegmentLog
from maskvote.errors import StorageError
from maskvote.protocol.report_backhaul import ForwardedReport
from maskvote.protocol.reports import encode_report
from maskvote.runtime.host import Host
from maskvote.runtime.segment_files import SegmentDirectory
from maskvote.runtime.store import SqliteStore
from maskvote.simulation.deterministic.disk import FILE_TABLE, SimulatedDisk
from tests.reports.report_harness import create_report
from tests.runtime.fakes import ManualClock, RecordingTransport


def create_admitted_report(sensor, number):
    data = encode_report(create_report(number), bytes(16), 0)
    return AdmittedReport(ForwardedReport(sensor, 0, 0, data, sequence=number), 1000, None, True, True, False)


class LogProcess:
    """One run of a node's log. `losses` has the argument of each `on_loss`."""

    def __init__(self, store, files):
        self.clock, self.losses = ManualClock(), []
        self.host = Host(store, RecordingTransport(), self.clock, self.clock, lambda *_: None)
        self.host.segment_files = files
        self.log = SegmentLog(self.host, self.losses.append)
        self.log.load_segments()

    def append_reports(self, pairs, gateway=0):
        """Each of `pairs` is a sensor and a batch number."""
        reports = [create_admitted_report(*pair) for pair in pairs]
        self.log.append_block(build_block(((item, item.decode_report()) for item in reports), Lane(gateway)))

    def list_numbers(self, sensor):
        reports = self.log.read_reports(sensor).reports
        return [msgspec.msgpack.decode(data, type=AdmittedReport).forwarded.sequence for data in reports]

    def run_maintenance(self, duration_s):
        for _ in range(0, duration_s, 10):
            self.clock.advance_time(10)
            self.log.run_maintenance(10)
        self.host.flush()


@pytest.fixture
def start_process(tmp_path):
    """Each call ends the previous process without a sync, and starts one on real files."""
    with ExitStack() as resources:

        def restart_process():
            resources.close()
            store = resources.enter_context(closing(SqliteStore(tmp_path)))
            return LogProcess(store, resources.enter_context(closing(SegmentDirectory(tmp_path))))

        yield restart_process


def store_two_blocks(start_process):
    process = start_process()
    process.append_reports([(0, 1), (1, 2)], gateway=3)
    process.append_reports([(0, 3), (2, 4)], gateway=5)
    process.host.flush()
    return process, process.host.segment_files.get_path(1)


@pytest.mark.parametrize("seed", range(20))
def test_a_synced_report_is_pending_until_its_removal_through_power_losses(monkeypatch, seed):
    monkeypatch.setattr(segment_log, "SEGMENT_ENTRY_COUNT", 16)
    rng, disk, next_number = random.Random(seed), SimulatedDisk(), 0
    process, reads = LogProcess(disk, disk.segment_files), {}
    pending, synced, appended = defaultdict(list), {}, defaultdict(list)
    for _ in range(300):
        action, sensor = (
            rng.choices(["append", "read", "remove", "sync", "tick", "crash"], [6, 4, 4, 3, 2, 1])[0],
            rng.randrange(6),
        )
        if action == "append":
            pairs = [(rng.randrange(6), next_number + offset) for offset in range(rng.randint(1, 6))]
            process.append_reports(pairs)
            next_number += len(pairs)
            for sensor, number in pairs:
                pending[sensor].append(number)
                appended[sensor].append(number)
        elif action == "read" and pending[sensor]:
            reads[sensor] = process.log.read_reports(sensor)
        elif action == "remove" and sensor in reads:
            process.log.remove_reports(sensor, read := reads.pop(sensor))
            del pending[sensor][: len(read.reports)]
            assert not process.log.is_pending(read)
        elif action in ("sync", "tick"):
            process.run_maintenance(30 * (action == "tick"))
            synced = {key: set(numbers) for key, numbers in pending.items()}
        elif action == "crash":
            disk.drop_unsynced_writes()
            process, reads = LogProcess(disk, disk.segment_files), {}
            for sensor in range(6):  # A removed report may return.
                pending[sensor] = process.list_numbers(sensor)
                assert synced.get(sensor, set()) <= set(pending[sensor]) <= set(appended[sensor])
                assert pending[sensor] == sorted(set(pending[sensor]))
        assert [process.list_numbers(key) for key in range(6)] == [pending[key] for key in range(6)]
        assert process.log.get_weights(np.arange(7)).tolist() == [9 * len(pending[key]) for key in range(7)]
        assert not process.losses and process.log.pending_count == sum(map(len, pending.values()))
        first_number = min((numbers[0] for numbers in pending.values() if numbers), default=next_number)
        assert process.log.find_first_sequences().get(0, next_number) <= first_number


def test_a_torn_tail_and_an_unlisted_file_are_no_damage(start_process):
    process, path = store_two_blocks(start_process)
    process.append_reports([(0, 5)])
    os.truncate(path, path.stat().st_size - 7)
    path.with_stem("0000000002").write_bytes(b"torn")
    process = start_process()
    process.append_reports([(0, 6)])
    process.host.flush()
    process = start_process()
    assert process.list_numbers(0) == [1, 3, 6] and not process.losses and not process.host.counters
    assert process.host.segment_files.list_numbers() == [1, 3]


@pytest.mark.parametrize("damage", ["missing", "truncated", "other_history"])
def test_a_start_finds_a_file_that_differs_from_its_row(start_process, damage):
    _, path = store_two_blocks(start_process)
    if damage == "missing":
        path.unlink()
    elif damage == "truncated":
        os.truncate(path, path.stat().st_size - 1)
    else:
        disk = SimulatedDisk()
        other = LogProcess(disk, disk.segment_files)
        other.append_reports([(0, 7), (1, 2)])
        other.append_reports([(0, 8), (2, 4)])
        other.host.flush()
        path.write_bytes(disk.durable[FILE_TABLE][1])
    process = start_process()
    assert process.losses == [None] and process.list_numbers(0) == [1] * (damage == "truncated")
    process.host.flush()
    assert not start_process().losses


@pytest.mark.parametrize("is_running", [False, True])
def test_each_flipped_bit_is_found_without_a_read_and_never_returned(is_running):
    disk = SimulatedDisk()
    process = LogProcess(disk, disk.segment_files)
    process.append_reports([(0, 1), (1, 2)], gateway=3)
    process.append_reports([(0, 3)], gateway=5)
    process.host.flush()
    snapshot, expected = disk.take_snapshot(), {sensor: process.log.read_reports(sensor) for sensor in (0, 1)}
    for offset in range(len(snapshot[FILE_TABLE][1])):
        disk.restore_snapshot(snapshot)
        process, data = LogProcess(disk, disk.segment_files), bytearray(snapshot[FILE_TABLE][1])
        data[offset] ^= 1 << offset % 8
        disk.durable[FILE_TABLE][1] = bytes(data)
        process = process if is_running else LogProcess(disk, disk.segment_files)
        process.run_maintenance(20)
        assert (
            process.losses == [{3, 5} if is_running else None] and process.host.counters["damaged_rows"] == 1
        )
        for sensor, reports in expected.items():
            assert set(process.log.read_reports(sensor).reports) <= set(reports.reports)


def test_damage_is_found_within_the_scrub_interval_in_a_large_log(start_process, monkeypatch):
    monkeypatch.setattr(segment_log, "MIN_VERIFIED_SIZE_BYTES", 1)
    process = start_process()
    for number in range(400):
        process.append_reports([(number, number)])
    process.run_maintenance(30)
    with process.host.segment_files.get_path(1).open("r+b") as file:
        file.write(b"???")
    process.run_maintenance(int(process.host.scrub_interval_s))
    assert process.losses == [{0}]


def test_a_damaged_row_is_written_again_or_loses_its_segment():
    disk = SimulatedDisk()
    process = LogProcess(disk, disk.segment_files)
    process.append_reports([(0, 1)])
    process.host.flush()
    disk.damage_row(SEGMENT_TABLE, 1)
    snapshot = disk.take_snapshot()
    process.log.repair_row(1)
    process.host.flush()
    assert LogProcess(disk, disk.segment_files).list_numbers(0) == [1]
    disk.restore_snapshot(snapshot)
    assert LogProcess(disk, disk.segment_files).losses == [None]


def test_a_failed_sync_of_a_file_commits_nothing_then_or_later(start_process, monkeypatch):
    process, outputs = start_process(), []
    process.append_reports([(0, 1)])
    process.host.call_after_sync(lambda: outputs.append("receipt"))
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="cannot write the segments"):
        patch.setattr(os, "fsync", lambda _: os.close(-1))
        process.host.flush()
    with pytest.raises(StorageError, match="cannot write the segments"):
        process.host.flush()
    assert not outputs and start_process().list_numbers(0) == []


def test_merged_segments_leave_the_disk_and_discarded_reports_never_return(start_process):
    process, _ = store_two_blocks(start_process)
    process.log.discard_reports(0)
    process.host.flush()
    process = start_process()
    assert process.log.list_sensors().tolist() == [1, 2]
    for sensor in (1, 2):
        process.log.remove_reports(sensor, process.log.read_reports(sensor))
    process.run_maintenance(10)
    assert not process.host.segment_files.list_numbers() and not process.host.store.scan(SEGMENT_TABLE)


def test_a_full_log_holds_back_only_the_lanes_beyond_their_share(start_process, monkeypatch):
    monkeypatch.setattr(segment_log, "MAX_ENTRY_COUNT", 40)
    process = start_process()
    process.append_reports([(0, 0)], gateway=1)
    process.append_reports([(1, number) for number in range(38)], gateway=2)
    assert not process.log.is_lane_full(Lane(2))
    process.append_reports([(1, 38)], gateway=2)
    lanes = Lane(1), Lane(2), Lane(2, is_urgent=True), Lane(3)
    assert list(map(process.log.is_lane_full, lanes)) == [False, True, False, False]
