"""Each function removes one guard from the production code, through a pytest MonkeyPatch."""

import random
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

from maskvote.aggregation.rule import DistrictVotes
from maskvote.cloud import node as cloud_node
from maskvote.cloud.commands import apply as commands_apply
from maskvote.cloud.field import record_analysis
from maskvote.cloud.reports.anti_entropy import AntiEntropy
from maskvote.cloud.reports.catch_up import CatchUp
from maskvote.cloud.reports.label_pages import PageDistributor
from maskvote.cloud.reports.records import Record
from maskvote.cloud.rounds import collection
from maskvote.cloud.rounds import proposer as cloud_proposer
from maskvote.cloud.rounds.coordinator import Coordinator
from maskvote.cloud.rounds.handover import Handover
from maskvote.cloud.rounds.releaser import Releaser
from maskvote.cloud.state.version_lookup import CompactedVersionError, read_version_entry
from maskvote.consensus import log, recovery, replica, restore, storage, witness_set
from maskvote.consensus.acceptor import Acceptor
from maskvote.consensus.election import TICKS_PER_TIMEOUT, Election
from maskvote.consensus.proposer import Proposer
from maskvote.consensus.read_barrier import ReadBarrier
from maskvote.consensus.repair import Repairer
from maskvote.consensus.restore import RestoreProposer
from maskvote.consensus.transfer import Fetcher
from maskvote.consensus.witness import Witness
from maskvote.gateway import held_version, reporter
from maskvote.gateway.report_queue import ReportQueue
from maskvote.gateway.vote_log import VoteLog
from maskvote.protocol import round_quorum
from maskvote.protocol.entries import EntryRecord, encode_record
from maskvote.protocol.incarnations import Incarnation
from maskvote.protocol.log_messages import Ballot
from maskvote.runtime.host import Host
from maskvote.sensor import held_models
from maskvote.sensor.budget import AirtimeBudget
from maskvote.simulation.deterministic.backhaul import SimulatedTransport


def _remove_sync(monkeypatch, role):
    """Writes become durable half a second after the sync returns, as with a write-back cache."""
    initialize = Host.__init__

    def initialize_with_cached_store(host, store, transport, clock, *arguments):
        if transport.name.startswith(role):
            methods = {name: getattr(store, name) for name in ("get", "put", "scan", "delete", "verify_rows")}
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
    monkeypatch.setattr(replica, "Ballot", lambda counter, node, boot_id: Ballot(counter, node, bytes(8)))


def remove_60_percent_rule(monkeypatch):
    monkeypatch.setattr(round_quorum, "get_quorum_size", lambda gateway_count: (gateway_count + 1) // 2)


def remove_sensor_certificate_check(monkeypatch):
    monkeypatch.setattr(held_models, "is_certificate_valid", lambda anchor, certified: True)


def remove_gateway_certificate_check(monkeypatch):
    monkeypatch.setattr(held_version, "is_certificate_valid", lambda anchor, certified: True)


def remove_witness_headers(monkeypatch):
    monkeypatch.setattr(Proposer, "_record_header", lambda proposer, signed: True)


def remove_witness_quorum(monkeypatch):
    monkeypatch.setattr(witness_set, "get_quorum_size", lambda gateway_count: 1)


def remove_witness_quorum_and_admission(monkeypatch):
    """One witness suffices, even one that has lost its disk."""
    monkeypatch.setattr(Witness, "_is_blank", lambda witness: False)
    remove_witness_quorum(monkeypatch)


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
        RestoreProposer, "_list_witness_sets", lambda proposer, _: (proposer._backup_header.next_witnesses,)
    )


def remove_incarnation_range(monkeypatch):
    """A restore's index follows the backup and the node's own disk, whatever its certificate says."""
    handle_missing_entry = RestoreProposer._handle_missing_entry

    def propose_next_index(proposer, header):
        index = max(proposer._backup_header.index, proposer._storage.committed.index) + 2
        signed = Incarnation(2, bytes(32), (), index)
        monkeypatch.setattr(restore, "verify_incarnation", lambda *_: signed)
        return handle_missing_entry(proposer, header)

    monkeypatch.setattr(RestoreProposer, "_handle_missing_entry", propose_next_index)


def remove_airtime_ledger(monkeypatch):
    monkeypatch.setattr(AirtimeBudget, "save_rows", lambda budget: None)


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
    complete_round = collection.complete_round

    def complete_with_repeated_tally(settings, state, first_pass, tallies, voters, statistics):
        first, last = min(tallies), max(tallies)
        if len(voters[first]) == len(voters[last]):
            tallies = tallies | {last: tallies[first]}
        return complete_round(settings, state, first_pass, tallies, voters, statistics)

    monkeypatch.setattr(collection, "complete_round", complete_with_repeated_tally)


def count_vote_twice(monkeypatch):
    """A gateway reports its first sensor's vote in place of every other, in both passes."""

    def create_votes(round_number, sensor_indexes, strata, payloads):
        return DistrictVotes(round_number, sensor_indexes, strata, payloads[[0] * len(payloads)])

    monkeypatch.setattr(reporter, "DistrictVotes", create_votes)


def remove_sensor_release_check(monkeypatch):
    monkeypatch.setattr(held_models, "is_release_certificate_valid", lambda anchor, certified: True)


def remove_gateway_release_check(monkeypatch):
    monkeypatch.setattr(held_version, "is_release_certificate_valid", lambda anchor, certified: True)


def remove_turnout_rule(monkeypatch):
    monkeypatch.setattr(round_quorum, "MIN_TURNOUT", 0)


def remove_read_barrier(monkeypatch):
    monkeypatch.setattr(
        log.QuorumLog, "request_read_barrier", lambda quorum_log, _, on_done: on_done(quorum_log.is_caught_up)
    )


def remove_read_index(monkeypatch):
    """A read waits for the leadership check, but not for the entries that the leader had."""
    release_reads = ReadBarrier.release_reads
    monkeypatch.setattr(ReadBarrier, "release_reads", lambda barrier, _: release_reads(barrier, 2**62))


def remove_entry_verification(monkeypatch):
    monkeypatch.setattr(storage, "_verify_entry", lambda entry, index: entry)


def remove_repair(monkeypatch):
    monkeypatch.setattr(Repairer, "handle_tick", lambda repairer: None)


def remove_scrubbing(monkeypatch):
    monkeypatch.setattr(cloud_node, "start_scrubbing", lambda *arguments: None)


def compact_permanent_entries(monkeypatch):
    monkeypatch.setattr(EntryRecord, "is_permanent", lambda record: False)


def remove_unknown_outcome(monkeypatch):
    """A compacted or damaged round is taken for one that counted no vote."""

    def read_or_ignore(reader, number):
        with suppress(CompactedVersionError, storage.DamagedEntryError):
            return read_version_entry(reader, number)
        return encode_record(EntryRecord(0.0, number))

    monkeypatch.setattr(cloud_proposer, "read_version_entry", read_or_ignore)


def remove_command_deduplication(monkeypatch):
    monkeypatch.setattr(commands_apply, "find_command_index", lambda *_: None)


def reuse_version_after_restore(monkeypatch):
    monkeypatch.setattr(log.QuorumLog, "needs_new_version", False)


def remove_label_distribution(monkeypatch):
    monkeypatch.setattr(PageDistributor, "set_pages", lambda *_: None)


def confirm_unforwarded_reports(monkeypatch):
    monkeypatch.setattr(ReportQueue, "_get_stored_sequence", lambda queue, _: queue.end_sequence)


def remove_report_backlog(monkeypatch):
    """A cloud node gets only the reports that arrive during its session, from gateways and peers."""
    monkeypatch.setattr(ReportQueue, "find_sequence", lambda queue, _: queue.end_sequence)
    monkeypatch.setattr(AntiEntropy, "_request_buckets", lambda *_: None)


def complete_copy_without_peers(monkeypatch):
    """As in release 0.4.0, a node that has no peer counts as caught up."""
    has_evidence, is_passed = CatchUp._has_sufficient_evidence, CatchUp.is_barrier_passed

    def is_alone(catch_up):
        return catch_up._log.is_caught_up and not catch_up._sessions

    monkeypatch.setattr(
        CatchUp,
        "_has_sufficient_evidence",
        lambda self, evidence: is_alone(self) or has_evidence(self, evidence),
    )
    monkeypatch.setattr(
        CatchUp, "is_barrier_passed", lambda self, number: is_alone(self) or is_passed(self, number)
    )


def remove_alarm_derivation(monkeypatch):
    monkeypatch.setattr(record_analysis, "Record", lambda _: Record())


def remove_release_computation(monkeypatch):
    monkeypatch.setattr(Releaser, "update_job", lambda releaser: None)


def remove_version_archive(monkeypatch):
    monkeypatch.setattr(cloud_node, "archive_versions", lambda parts, records: {})


def remove_handover_check(monkeypatch):
    """A handover serves whenever the round's parts and the attempt are those of its early pass."""
    monkeypatch.setattr(
        Handover,
        "is_current",
        lambda handover, _, part_hashes, attempt: (
            (handover.part_hashes, handover.summaries.attempt) == (part_hashes, attempt)
        ),
    )


def remove_pending_change_adoption(monkeypatch):
    monkeypatch.setattr(Coordinator, "_has_pending_change", lambda coordinator: False)


def remove_catch_up_from_follower(monkeypatch):
    """A follower asks only its leader, also if that is in phase 1."""
    catch_up = Acceptor._catch_up

    def ask_leader(acceptor, live, leader):
        return catch_up(acceptor, {leader: live[leader]} if leader in live else live, leader)

    monkeypatch.setattr(Acceptor, "_catch_up", ask_leader)


def remove_proposer_replacement(monkeypatch):
    monkeypatch.setattr(Election, "should_replace_proposer", lambda election: False)


def remove_partial_read_contact(monkeypatch):
    monkeypatch.setattr(SimulatedTransport, "record_partial_read", lambda transport, endpoint: None)


def repeat_fetch_requests(monkeypatch):
    """A request counts as lost after one election timeout."""
    handle_tick = Fetcher.handle_tick

    def forget_old_requests(fetcher):
        handle_tick(fetcher)
        ages = fetcher._request_ages_ticks
        fetcher._request_ages_ticks = {peer: age for peer, age in ages.items() if age <= TICKS_PER_TIMEOUT}

    monkeypatch.setattr(Fetcher, "handle_tick", forget_old_requests)
