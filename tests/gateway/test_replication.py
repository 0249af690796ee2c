import zlib

import numpy as np
import pytest

from maskvote.gateway.copy_queue import MIN_WINDOW_SIZE
from maskvote.gateway.districts import ServedDistrict
from maskvote.gateway.replication import Replicator
from maskvote.gateway.vote_log import VoteLog
from maskvote.protocol.backhaul_messages import DistrictAssignment, HeldVotes, VoteCopies
from maskvote.protocol.registry import District
from maskvote.protocol.votes import VoteStatus
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from tests.runtime.fakes import ManualClock, RecordingTransport

ROSTER_SIZE = 96
ASSIGNMENT = DistrictAssignment(
    0, District("a", 0, 1), None, np.arange(ROSTER_SIZE, dtype="<u4").tobytes(), bytes(16 * ROSTER_SIZE)
)


class Replica:
    def __init__(self, directory, index, clock):
        self.clock, self.transport, self.statuses = clock, RecordingTransport(), []
        self.host = Host(SqliteStore(directory / str(index)), self.transport, clock, clock, lambda *_: None)
        self.vote_log = VoteLog(self.host, 1)
        self.replicator = Replicator(self.host, ServedDistrict(ASSIGNMENT, index), self.vote_log, 2, 1.0)

    def submit_vote(self, sensor_index, payload=b"ab"):
        assert self.vote_log.add_vote(sensor_index, payload, is_copy=False)
        self.replicator.replicate_vote(sensor_index, True, self.statuses.append)
        self.clock.advance_time()


@pytest.fixture
def replicas(tmp_path):
    clock = ManualClock()
    return Replica(tmp_path, 0, clock), Replica(tmp_path, 1, clock)


def deliver_messages(replicas):
    for _ in range(6):
        for sender, receiver in (replicas, replicas[::-1]):
            sender.clock.advance_time()
            for message in sender.transport.take_messages():
                receiver.replicator.handle_message("partner", message)


def connect_replicas(replicas):
    for replica in replicas:
        replica.replicator.start_exchange("partner")
    deliver_messages(replicas)


def test_saved_is_answered_only_after_the_partner_stored_the_copy(replicas):
    primary, standby = replicas
    connect_replicas(replicas)
    primary.submit_vote(3)
    assert primary.statuses == []
    deliver_messages(replicas)
    assert primary.statuses == [VoteStatus.SAVED]
    assert VoteLog(standby.host, 1).payloads == {3: b"ab"}


def test_silent_partner_costs_one_timeout(replicas):
    primary, _ = replicas
    connect_replicas(replicas)
    primary.submit_vote(3)
    primary.clock.advance_time(1.0)
    primary.submit_vote(4)
    assert primary.statuses == [VoteStatus.RECEIVED] * 2


def test_votes_from_a_partition_are_merged_both_ways(replicas):
    primary, standby = replicas
    primary.submit_vote(1)
    standby.submit_vote(2)
    assert primary.statuses == [VoteStatus.RECEIVED]
    assert not primary.replicator.is_merged
    connect_replicas(replicas)
    for replica in replicas:
        assert replica.replicator.is_merged
        assert replica.vote_log.payloads.keys() == {1, 2}
        assert replica.replicator.get_status(1) == VoteStatus.SAVED


def test_partner_that_opens_the_round_later_gets_its_votes(replicas):
    primary, standby = replicas
    connect_replicas(replicas)
    primary.vote_log.open_round(2)
    primary.replicator.handle_new_round()
    primary.submit_vote(5)
    deliver_messages(replicas)
    standby.vote_log.open_round(2)
    standby.replicator.handle_new_round()
    deliver_messages(replicas)
    assert (standby.vote_log.payloads, primary.statuses) == ({5: b"ab"}, [VoteStatus.SAVED])


def test_foreign_malformed_and_conflicting_copies_change_nothing(replicas):
    primary, _ = replicas
    primary.submit_vote(1)
    primary.replicator.handle_message("partner", VoteCopies(1, 0, {99: b"ab", 2: b"a", 1: b"xy"}, 1))
    primary.replicator.handle_message("partner", VoteCopies(2, 0, {3: b"ab"}, 2))
    assert primary.vote_log.payloads == {1: b"ab"}
    assert sum(count for name, count in primary.host.counters.items() if name.startswith("rejected")) == 4


def create_backlog(replicas):
    """Return the primary's messages, which are not delivered."""
    primary, _ = replicas
    connect_replicas(replicas)
    for sensor_index in range(ROSTER_SIZE):
        primary.submit_vote(sensor_index)
    primary.clock.advance_time(5.0)
    return primary.transport.take_messages()


def count_copies(messages):
    return sum(len(message.payloads) for message in messages if isinstance(message, VoteCopies))


def test_copies_in_flight_are_limited_and_the_backlog_follows(replicas):
    primary, standby = replicas
    messages = create_backlog(replicas)
    assert count_copies(messages) == MIN_WINDOW_SIZE
    for message in messages:
        standby.replicator.handle_message("partner", message)
    assert not standby.replicator.is_merged
    deliver_messages(replicas)
    assert standby.replicator.is_merged and standby.vote_log.payloads == primary.vote_log.payloads


def test_vote_that_both_gateways_got_from_its_sensor_is_saved_without_a_copy(replicas):
    primary, standby = replicas
    standby.replicator.handle_message("partner", create_backlog(replicas)[-1])
    standby.submit_vote(50)
    assert standby.statuses == [VoteStatus.SAVED]
    standby.clock.advance_time(1.0)
    assert [(type(message), list(message.checksums)) for _, message in standby.transport.sent] == [
        (HeldVotes, [50])
    ]
    deliver_messages(replicas)
    assert primary.replicator.get_status(50) == VoteStatus.SAVED


@pytest.mark.parametrize("is_announced_first", [True, False])
def test_vote_that_differs_from_the_announced_one_is_not_saved(replicas, is_announced_first):
    primary, standby = replicas
    announcement = create_backlog(replicas)[-1]
    if is_announced_first:
        standby.replicator.handle_message("partner", announcement)
    standby.submit_vote(50, b"xy")
    standby.replicator.handle_message("partner", announcement)
    deliver_messages(replicas)
    assert [replica.replicator.get_status(50) for replica in replicas] == [VoteStatus.RECEIVED] * 2
    assert primary.host.counters["rejected_conflicting_vote"] == 1


def test_announcement_of_an_ended_session_saves_no_vote(replicas):
    _, standby = replicas
    standby.replicator.handle_message("partner", create_backlog(replicas)[-1])
    standby.replicator.stop_exchange()
    standby.submit_vote(50)
    assert standby.statuses == [VoteStatus.RECEIVED]


def test_conflicting_copies_do_not_block_the_window(replicas):
    primary, standby = replicas
    messages = create_backlog(replicas)
    for sensor_index in range(MIN_WINDOW_SIZE):
        standby.vote_log.add_vote(sensor_index, b"xy", is_copy=False)
    for message in messages:
        standby.replicator.handle_message("partner", message)
    deliver_messages(replicas)
    assert len(standby.vote_log.payloads) == ROSTER_SIZE
    assert primary.replicator.get_status(0) == VoteStatus.RECEIVED


def test_backlog_is_suspended_for_the_transfer_time_of_a_report(replicas):
    primary, standby = replicas
    for message in create_backlog(replicas):
        standby.replicator.handle_message("partner", message)
    primary.replicator.suspend_backlog(bytes(2 * 5 * MIN_WINDOW_SIZE))  # 5 windows, of 2 s each
    primary.clock.advance_time(9.9)
    deliver_messages(replicas)
    assert len(standby.vote_log.payloads) == MIN_WINDOW_SIZE
    primary.clock.advance_time(0.3)
    deliver_messages(replicas)
    assert len(standby.vote_log.payloads) == ROSTER_SIZE


@pytest.mark.parametrize("is_connected_first", [True, False])
def test_different_votes_of_one_sensor_are_saved_at_neither_gateway(replicas, is_connected_first):
    if is_connected_first:
        connect_replicas(replicas)
    for replica, payload in zip(replicas, (b"ab", b"xy"), strict=True):
        replica.submit_vote(1, payload)
        replica.submit_vote(2)
    for _ in range(2):
        connect_replicas(replicas)
        for replica in replicas:
            assert replica.replicator.is_merged
            assert [replica.replicator.get_status(index) for index in (1, 2)] == [
                VoteStatus.RECEIVED,
                VoteStatus.SAVED,
            ]


def test_votes_with_one_crc_are_told_apart(replicas):
    payloads = b"plumless", b"buckeroo"
    assert zlib.crc32(payloads[0]) == zlib.crc32(payloads[1])
    for replica, payload in zip(replicas, payloads, strict=True):
        replica.submit_vote(1, payload)
    connect_replicas(replicas)
    assert [replica.replicator.get_status(1) for replica in replicas] == [VoteStatus.RECEIVED] * 2


@pytest.mark.parametrize("is_connected_first", [True, False])
def test_conflicting_vote_does_not_mark_the_partner_as_lagging(replicas, is_connected_first):
    primary, standby = replicas
    if is_connected_first:
        connect_replicas(replicas)
    primary.submit_vote(1, b"ab")
    standby.submit_vote(1, b"xy")
    deliver_messages(replicas) if is_connected_first else connect_replicas(replicas)
    primary.replicator.replicate_vote(1, False, primary.statuses.append)
    primary.clock.advance_time(2.0)
    primary.submit_vote(2)
    deliver_messages(replicas)
    assert primary.statuses == [VoteStatus.RECEIVED, VoteStatus.RECEIVED, VoteStatus.SAVED]


def test_abstention_during_the_exchange_of_inventories_reaches_the_partner(replicas):
    primary, standby = replicas
    primary.replicator.start_exchange("partner")
    standby.replicator.start_exchange("partner", is_initiator=False)
    primary.vote_log.add_abstentions([7, ROSTER_SIZE])
    primary.replicator.replicate_abstention(7)
    deliver_messages(replicas)
    assert VoteLog(standby.host, 1).abstainers == {7} and not VoteLog(standby.host, 2).abstainers
