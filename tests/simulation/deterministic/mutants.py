"""Each function removes one guard from the production code, through a pytest MonkeyPatch."""

import random
from functools import partial
from types import SimpleNamespace

from maskvote.cloud import collection
from maskvote.consensus import log, recovery, witness_set
from maskvote.consensus.proposer import Proposer
from maskvote.consensus.recovery import RecoveryProposer
from maskvote.consensus.snapshot import Snapshot
from maskvote.consensus.witness import Witness
from maskvote.gateway import held_version
from maskvote.gateway.vote_log import VoteLog
from maskvote.protocol.log_messages import Ballot, Header
from maskvote.runtime.host import Host
from maskvote.sensor import agent
from maskvote.sensor.budget import AirtimeBudget


def _remove_sync(monkeypatch, role):
    """Writes become durable half a second after the sync returns, as with a write-back cache."""
    initialize = Host.__init__

    def initialize_with_cached_store(host, store, transport, clock, *arguments):
        if transport.name.startswith(role):
            methods = {name: getattr(store, name) for name in ("get", "put", "scan", "delete")}
            store = SimpleNamespace(sync=partial(clock.call_later, 0.5, store.sync), **methods)
        initialize(host, store, transport, clock, *arguments)

    monkeypatch.setattr(Host, "__init__", initialize_with_cached_store)


def remove_gateway_fsync(monkeypatch):
    _remove_sync(monkeypatch, "gateway")


def remove_cloud_fsync(monkeypatch):
    _remove_sync(monkeypatch, "cloud")


def remove_deduplication(monkeypatch):
    add_vote = VoteLog.add_vote

    def replace_vote(vote_log, sensor_index, *arguments, **options):
        vote_log.payloads.pop(sensor_index, None)
        return add_vote(vote_log, sensor_index, *arguments, **options)

    monkeypatch.setattr(VoteLog, "add_vote", replace_vote)


def overwrite_unwritten_vote(monkeypatch):
    """A second vote is refused, but replaces the first in the batch that the next sync writes."""
    add_vote = VoteLog.add_vote

    def overwrite_vote(vote_log, sensor_index, payload, is_copy):
        if sensor_index in vote_log._unwritten.get(is_copy, {}):
            vote_log._unwritten[is_copy][sensor_index] = payload
        return add_vote(vote_log, sensor_index, payload, is_copy)

    monkeypatch.setattr(VoteLog, "add_vote", overwrite_vote)


def remove_witness_promise(monkeypatch):
    monkeypatch.setattr(Witness, "_is_superseded", lambda witness, ballot: False)


def remove_boot_id(monkeypatch):
    monkeypatch.setattr(log, "Ballot", lambda counter, node, boot_id: Ballot(counter, node, bytes(8)))


def remove_60_percent_rule(monkeypatch):
    monkeypatch.setattr(collection, "get_quorum_size", lambda gateway_count: (gateway_count + 1) // 2)


def remove_sensor_certificate_check(monkeypatch):
    monkeypatch.setattr(agent, "is_certificate_valid", lambda anchor, certified: True)


def remove_gateway_certificate_check(monkeypatch):
    monkeypatch.setattr(held_version, "is_certificate_valid", lambda anchor, certified: True)


def remove_witness_headers(monkeypatch):
    monkeypatch.setattr(Proposer, "_record_header", lambda proposer, signed: True)


def remove_witness_quorum(monkeypatch):
    monkeypatch.setattr(witness_set, "get_quorum_size", lambda gateway_count: 1)


def remove_second_copy(monkeypatch):
    monkeypatch.setattr(Proposer, "_count_copies", lambda proposer, acceptors: 2)


def remove_leadership_confirmation(monkeypatch):
    monkeypatch.setattr(log.QuorumLog, "confirm_leadership", lambda quorum_log, callback: callback())


def remove_third_cloud_node(monkeypatch):
    """Two cloud nodes suffice for any override."""
    monkeypatch.setattr(recovery, "has_half", lambda answered, members: True)


def remove_header_witnesses(monkeypatch):
    """A restore waits only for the gateways that its backup lists."""
    monkeypatch.setattr(
        RecoveryProposer, "_list_witness_sets", lambda proposer, _: (proposer._backup_header.next_witnesses,)
    )


def remove_incarnation(monkeypatch):
    monkeypatch.setattr(Header, "position", property(lambda header: header.index))
    monkeypatch.setattr(Snapshot, "position", property(lambda snapshot: snapshot.head.index))


def remove_airtime_ledger(monkeypatch):
    monkeypatch.setattr(AirtimeBudget, "save_ledger", lambda budget: None)


def remove_session_randomness(monkeypatch):
    """Sensors and gateways draw the same bytes at each boot, as they would from a stored counter."""
    initialize = Host.__init__

    def initialize_with_fixed_seed(host, *arguments):
        initialize(host, *arguments)
        if not host.transport.name.startswith("cloud"):
            host.get_random_bytes = random.Random(host.transport.name).randbytes

    monkeypatch.setattr(Host, "__init__", initialize_with_fixed_seed)


def count_reports_twice(monkeypatch):
    """The cloud uses one district's tally twice, in place of another's, and leaves the bitmaps intact."""
    decide_round = collection.decide_round

    def decide_with_repeated_tally(settings, state, plan, probes, tallies, voters, *arguments):
        first, last = min(tallies), max(tallies)
        if len(voters[first]) == len(voters[last]):
            tallies = tallies | {last: tallies[first]}
        return decide_round(settings, state, plan, probes, tallies, voters, *arguments)

    monkeypatch.setattr(collection, "decide_round", decide_with_repeated_tally)
