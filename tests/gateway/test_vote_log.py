import pytest

from maskvote.errors import StorageError
from maskvote.gateway.vote_log import VOTE_TABLE, VoteLog, get_vote_key
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from tests.gateway.test_wakes import District
from tests.runtime.fakes import ManualClock, RecordingTransport


def create_host(directory, events):
    clock = ManualClock()
    return Host(
        SqliteStore(directory), RecordingTransport(), clock, clock, lambda _, fields: events.append(fields)
    )


def test_a_group_commit_is_one_row_and_a_restart_appends_after_it(tmp_path):
    expected = {}
    for sensor_indexes in ((7, 3, 5), (1,), (2, 9)):
        host = create_host(tmp_path, [])
        vote_log = VoteLog(host, 4)
        assert vote_log.payloads == expected
        for index in sensor_indexes:
            expected[index] = bytes([index])
            assert vote_log.add_vote(index, expected[index], is_copy=False)
        host.flush()
        vote_log.add_vote(100, b"never synced", is_copy=False)
        host.store.close()
    host = create_host(tmp_path, [])
    assert VoteLog(host, 4).payloads == expected
    assert len(host.store.scan(VOTE_TABLE)) == 3


def test_an_unwritten_vote_does_not_move_to_the_next_round(tmp_path):
    events = []
    host = create_host(tmp_path, events)
    vote_log = VoteLog(host, 1)
    vote_log.add_vote(1, b"old", is_copy=False)
    vote_log.open_round(2)
    vote_log.add_vote(2, b"new", is_copy=True)
    host.flush()
    assert [(event["round_number"], event["payloads"]) for event in events] == [
        (1, {1: b"old"}),
        (2, {2: b"new"}),
    ]
    assert (VoteLog(host, 1).payloads, VoteLog(host, 2).payloads) == ({}, {2: b"new"})


def test_a_round_deletes_the_earlier_rows_with_its_first_vote_also_after_a_restart(tmp_path):
    host = create_host(tmp_path, [])
    vote_log = VoteLog(host, 1)
    vote_log.add_vote(1, b"old", is_copy=False)
    vote_log.open_round(2)
    host.flush()
    host.store.close()
    host = create_host(tmp_path, [])
    vote_log = VoteLog(host, 2)
    assert vote_log.payloads == {}
    for index in (2, 3):
        vote_log.add_vote(index, b"new", is_copy=False)
        host.flush()
    assert (VoteLog(host, 1).payloads, VoteLog(host, 2).payloads) == ({}, {2: b"new", 3: b"new"})


def test_no_flush_acknowledges_a_vote_whose_write_failed(tmp_path, monkeypatch):
    def fail_write(*_):
        raise StorageError("disk full")

    outputs = []
    host = create_host(tmp_path, outputs)
    VoteLog(host, 1).add_vote(1, b"vote", is_copy=False)
    host.call_after_sync(lambda: outputs.append("acknowledgment"))
    monkeypatch.setattr(host.store, "put", fail_write)
    for _ in range(2):
        with pytest.raises(StorageError):
            host.flush()
    assert outputs == []


def test_last_round_of_a_schedule_is_deleted_without_a_timer():
    district = District(20, 20)
    host = district.node.host
    district.node.intake.vote_log.add_vote(1, b"vote", is_copy=False)
    host.flush()
    assert len(host.store.scan(VOTE_TABLE)) == 1
    district.network.commit_round(counted=[1], is_training=False)
    assert not host.store.scan(VOTE_TABLE)
    host.store.put(VOTE_TABLE, get_vote_key(1, 0), b"left by a crash before the deletion")
    district.network.publish_release()
    assert not host.store.scan(VOTE_TABLE)
