import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.chain import create_entry
from maskvote.errors import InputError
from tests.consensus.log_harness import LogCluster


def create_backup():
    cluster = LogCluster(retained_count=2)
    for record in (b"permanent", b"second", b"third", b"fourth", b"fifth"):
        cluster.commit(record)
    return cluster.create_backup()


def test_backup_is_of_the_moment_of_its_start_although_commits_go_on():
    cluster = LogCluster()
    cluster.commit(b"first")
    pieces = []
    for piece in cluster.find_leader().node.export_snapshot():
        pieces.append(piece)
        cluster.commit(b"later %d" % len(pieces))
        cluster.run_for(0.5)
    backup = decode_snapshot(b"".join(pieces))
    assert [entry.record for entry in backup.entries] == [b"genesis", b"first"]
    assert backup.parts[backup.snapshot.head.part_hashes["value"]] == b"first"


@pytest.mark.parametrize("position", range(4))
def test_backup_without_one_of_its_entries_is_refused(position):
    content = msgspec.msgpack.decode(create_backup())
    assert [entry[0] for entry in content["entries"]] == [0, 1, 3, 4, 5]
    index = content["entries"].pop(position)[0]
    with pytest.raises(InputError, match=f"entry {index} is missing"):
        decode_snapshot(msgspec.msgpack.encode(content))


def test_backup_with_a_huge_gap_is_refused_without_a_walk_through_it():
    parent, _ = create_entry(None, 2**60, b"parent", {})
    head, _ = create_entry(parent, 2**60 + 1, b"head", {})
    with pytest.raises(InputError, match=f"entry {2**60} is missing"):
        decode_snapshot(
            msgspec.msgpack.encode({"format": "maskvote backup 2", "parts": [], "entries": [head]})
        )


def test_damaged_backup_is_refused_or_has_the_original_content():
    backup = create_backup()

    @settings(derandomize=True, deadline=None, max_examples=300)
    @given(st.integers(0, len(backup) - 1), st.integers(1, 255), st.booleans())
    def check_damage(position, mask, is_truncated):
        suffix = b"" if is_truncated else bytes([backup[position] ^ mask]) + backup[position + 1 :]
        with contextlib.suppress(InputError):
            assert decode_snapshot(backup[:position] + suffix) == decode_snapshot(backup)

    check_damage()
