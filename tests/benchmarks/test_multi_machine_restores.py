"""The independent checker after restores: it accepts the documented releases, and excuses nothing else."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.multi_machine.command_checks import check_commands_take_effect
from benchmarks.multi_machine.delivery_checks import check_releases_follow_commands
from benchmarks.multi_machine.run_record import MAX_INDEX_GAP, create_index_mapper
from benchmarks.multi_machine.vote_checks import check_told_outcomes
from maskvote.protocol.entries import CommandRecord
from maskvote.protocol.releases import Release
from maskvote.protocol.votes import Outcome
from tests.benchmarks.test_multi_machine_checks import (
    VERSIONS,
    create_entry,
    create_event,
    create_record,
    list_failed_checks,
)

RESTORED_NUMBER = 100


def append_command(record, action, number=None, release=None, **arguments):
    """The command publishes version `number`, unless that is None."""
    command = CommandRecord(f"command-{len(record.entries)}", "admin", action, arguments)
    version = None if number is None else replace(VERSIONS[1], number=number)
    version_number = number or record.entries[-1].version_number
    record.entries.append(create_entry(30, version_number, version, command=command, release=release))


def append_release(record, number, mask_index=1):
    release = Release(number, VERSIONS[mask_index].publication)
    record.entries.append(create_entry(30, record.entries[-1].version_number, release=release))


def append_recovery(record, backup_index, number=RESTORED_NUMBER, skipped_count=0, release=None):
    """Restore a backup that ends with entry `backup_index`, after `skipped_count` unused indexes."""
    record.entries += [create_entry(0, record.entries[-1].version_number, format=0)] * skipped_count
    record.discarded_indexes = range(backup_index + 1, len(record.entries))
    for name in ("cloud-0", "cloud-1"):
        record.events[name].append(create_event("entry_accepted", 30, index=len(record.entries), hash="ab"))
    restored_version = record.entries[backup_index].version_number
    append_command(record, "recovery", number, release, restored_version=restored_version)


def create_pending_rollback_record():
    """Releases need approval. Entry 6 is a rollback that publishes version 3, whose release is pending."""
    record = create_record()
    append_command(record, "configure", requires_approval=True)
    append_command(record, "rollback", 3, version=1)
    return record


@pytest.mark.parametrize("backup_version", [2, 3])
@pytest.mark.parametrize("is_after_disk_loss", [False, True])
@pytest.mark.parametrize("has_release", [False, True])
def test_restore_needs_an_unapproved_release_only_for_a_pending_rollback(
    backup_version, is_after_disk_loss, has_release
):
    record = create_pending_rollback_record()
    append_release(record, 3)
    if is_after_disk_loss:
        append_recovery(record, backup_index=backup_version + 3)
    else:
        append_command(record, "restore", RESTORED_NUMBER, version=backup_version)
    if has_release:
        append_release(record, RESTORED_NUMBER)
    assert bool(check_releases_follow_commands(record)) == (has_release != (backup_version == 3))


@pytest.mark.parametrize(
    ("releases", "is_valid"),
    [
        ([(3, 1), (RESTORED_NUMBER, 1)], True),
        ([(3, 0), (RESTORED_NUMBER, 1)], False),
        ([(2, 2), (RESTORED_NUMBER, 1)], False),
        ([(3, 1), (3, 1), (RESTORED_NUMBER, 1)], False),
        ([(RESTORED_NUMBER, 1), (3, 1), (RESTORED_NUMBER, 1)], False),
    ],
)
def test_discarded_release_may_be_adopted_once_and_unchanged(releases, is_valid):
    record = create_pending_rollback_record()
    append_release(record, 3)
    append_recovery(record, backup_index=6)
    for number, mask_index in releases:
        append_release(record, number, mask_index)
    assert bool(check_releases_follow_commands(record)) != is_valid


@pytest.mark.parametrize(("target", "is_adopted"), [(3, False), (3, True), (2, False)])
def test_rollback_may_compute_only_a_discarded_release_again(target, is_adopted):
    record = create_pending_rollback_record()
    append_release(record, 3)
    append_recovery(record, backup_index=6)
    if is_adopted:
        append_release(record, 3)
    append_command(record, "rollback", RESTORED_NUMBER + 1, version=target)
    append_release(record, RESTORED_NUMBER + 1)
    assert bool(check_releases_follow_commands(record)) == ((target, is_adopted) != (3, False))


@pytest.mark.parametrize(
    ("backup_index", "is_adopted", "levels", "mask_index", "is_valid"),
    [
        (3, True, [2] * 4 + [0] * 4, 2, True),
        (3, True, [2] * 8, 2, False),
        (3, True, [1] * 4 + [0] * 4, 2, False),
        (3, True, [2] * 4 + [0] * 4, 0, False),
        (3, False, [2] * 4 + [0] * 4, 2, False),
        (3, False, [2] * 8, 2, False),
        (4, False, [2] * 8, 2, True),
        (4, False, [2] * 4 + [0] * 4, 2, False),
    ],
)
def test_rollback_to_a_discarded_version_needs_its_adopted_release_and_takes_its_voted_levels(
    backup_index, is_adopted, levels, mask_index, is_valid
):
    """Entry 4 has version 2 and its release. Each level of version `n` is `n`."""
    record = create_record()
    record.voted_indexes = np.arange(4)
    append_command(record, "resume")
    append_recovery(record, backup_index)
    if is_adopted:
        append_release(record, 2, mask_index=2)
    release = Release(RESTORED_NUMBER + 1, VERSIONS[mask_index].publication)
    append_command(record, "rollback", release.number, release, version=2)
    version = record.entries[-1].version
    version = replace(version, publication=replace(version.publication, levels=bytes(levels)))
    record.entries[-1] = replace(record.entries[-1], version=version)
    assert bool(check_commands_take_effect(record) + check_releases_follow_commands(record)) != is_valid


@pytest.mark.parametrize("number", [2, 3])
def test_restore_must_skip_the_discarded_version_numbers(number):
    record = create_record()
    append_recovery(record, backup_index=3, number=number)
    assert ("check_final_logs_agree" in list_failed_checks(record)) == (number == 2)


def test_only_the_gap_before_a_restore_is_shortened():
    map_index = create_index_mapper([0, 1, 5, 2**24, 2**24 + 1])
    assert list(map(map_index, [5, 6, 2**24, 2**24 + 2])) == [5, 6, 5 + MAX_INDEX_GAP, 7 + MAX_INDEX_GAP]


def test_indexes_that_a_restore_skips_do_not_count_as_compaction():
    record = create_record()
    record.events["cloud-2"].append(create_event("process_started", 0, retained_entry_count=64))
    append_recovery(record, backup_index=3, skipped_count=95)
    record.tables["outcomes"]["outcome"][0], record.outcome_times_s[0] = Outcome.UNKNOWN, 35
    assert check_told_outcomes(record)
