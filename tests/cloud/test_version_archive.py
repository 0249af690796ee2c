"""Compaction keeps every version, and no query gives a wrong answer about what it has dropped."""

import asyncio
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.cloud.api import queries
from maskvote.cloud.commands.training import find_version
from maskvote.cloud.state import commands, version_archive
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.version_archive import (
    archive_versions,
    find_archived_version,
    iterate_archived_versions,
)
from maskvote.consensus.backup import decode_snapshot
from maskvote.model.mask import LEVEL_COUNT, Publication
from maskvote.protocol.entries import EntryRecord, encode_record
from maskvote.protocol.versions import Version
from maskvote.simulation.deterministic.deployment import get_sensor_name
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until


def create_version(number):
    levels = np.random.default_rng(number).integers(0, LEVEL_COUNT, 200, np.uint8).tobytes()
    return Version(number, 0, 1000 + number, Publication(levels, number, 0.5), True)


def add_versions(parts, numbers):
    records = [
        encode_record(EntryRecord(float(number), number, create_version(number))) for number in numbers
    ]
    changed = parts | archive_versions(parts, records)
    return {name: data for name, data in changed.items() if data is not None}


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.lists(st.lists(st.integers(1, 3), max_size=6), max_size=20), st.sampled_from([500, 3000, 2**20]))
def test_archive_returns_exactly_the_versions_that_it_was_given(batches, max_size_bytes):
    parts, numbers = {"other": b"part"}, [0]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(version_archive, "MAX_SEGMENT_SIZE_BYTES", max_size_bytes)
        for steps in batches:
            repeated, batch = numbers[1:][-1:], (numbers[-1] + np.cumsum(steps, dtype=int)).tolist()
            parts, numbers = add_versions(parts, repeated + batch), numbers + batch
    expected = {number: create_version(number) for number in numbers[1:]}
    assert [item.version for item in iterate_archived_versions(parts)] == list(expected.values())[::-1]
    for number in range(numbers[-1] + 2):
        assert find_archived_version(parts, number) == expected.get(number)


def test_number_of_segments_grows_with_the_logarithm_of_the_versions():
    parts = {}
    for number in range(1, 513):
        parts = add_versions(parts, [number])
        assert len(parts) <= 1 + math.log2(number)


def compact_log(cluster):
    """Commit empty entries until compaction has examined all earlier ones."""
    log = cluster.leader.log
    log.retained_entry_count, last_index = 2, log.commit_index
    while log.compaction_index <= last_index:
        results = []
        cluster.leader.submit_change(lambda _: Change(), results.append)
        wait_until(cluster, lambda results=results: results, "an empty entry")


def list_masks(cluster, limit=100):
    rows = asyncio.run(queries.list_versions(cluster.state, limit))
    return [(row.version, row.time_s, row.source, row.mask_sha256) for row in rows]


def test_every_version_survives_compaction_a_backup_and_the_loss_of_all_cloud_disks():
    cluster = Cluster(round_count=3)
    cluster.run_command(commands.RollBack(1))
    commit_rounds(cluster, 3)
    cluster.run_command(commands.Pause())
    versions = [record.version for record in cluster.log.records.values() if record.version]
    expected_rows = list_masks(cluster)
    compact_log(cluster)
    assert cluster.state.find_version_record(2) is None
    assert (list_masks(cluster), list_masks(cluster, 3)) == (expected_rows, expected_rows[-3:])
    backup = decode_snapshot(b"".join(cluster.leader.log.export_snapshot()))
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    cluster.boot_machines()
    operator = OperatorClient(cluster)
    operator.submit_command(commands.RecordRecovery(versions[-1].number), backup=backup)
    wait_until(cluster, lambda: not operator.pending, "the restore")
    compact_log(cluster)
    assert [find_version(cluster.state, version.number) for version in versions] == versions


def test_late_vote_becomes_unknown_and_not_none_when_its_outcome_is_compacted():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(3)
    cluster.run_command(commands.RevokeSensors([get_sensor_name(2)]), is_immediate=True)
    round_number = cluster.log.version_number
    cluster.scheduler.run_for(3)

    def get_outcome():
        votes = asyncio.run(queries.trace_votes(cluster.state, get_sensor_name(0), 100)).votes
        return next(row.outcome for row in votes if row.round == round_number)

    assert get_outcome() == "late"
    compact_log(cluster)
    assert get_outcome() == "unknown"


def test_districts_show_the_last_round_after_compaction_in_a_pause():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    cluster.run_command(commands.RollBack(1))
    expected = asyncio.run(queries.list_districts(cluster.state))
    compact_log(cluster)
    assert asyncio.run(queries.list_districts(cluster.state)) == expected and expected[0].votes == 1
