"""Chooses the leader's next log entry: a round, an operator's command, or uncounted votes."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from maskvote.cloud.gateways.late_votes import LateVoteIndex
from maskvote.cloud.gateways.publisher import Publisher
from maskvote.cloud.rounds.coordinator import Coordinator
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.former_assignments import select_own_votes
from maskvote.cloud.state.records import encode_change
from maskvote.cloud.state.version_lookup import CompactedVersionError, read_version_entry
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import InputError, StorageError
from maskvote.protocol.backhaul_messages import UncountedVotesReceipt
from maskvote.protocol.bitmaps import is_bit_set
from maskvote.protocol.entries import decode_record
from maskvote.protocol.keys import parse_node_name
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.runtime.host import Host, Timer

ChangeBuilder = Callable[[ClusterState], Change]
DoneCallback = Callable[[int | Exception], None]
Batches = dict[str, list[UncountedVote]]  # by gateway name
# Uncounted votes wait for an entry to travel in before they get their own. The wait doubles with each such
# entry of a round, up to a share of the period, because every entry costs each gateway a header and a sync.
# After a full entry it is the minimum again.
MIN_UNCOUNTED_DELAY_S, MAX_UNCOUNTED_DELAY_PERIODS = 0.25, 0.1
# A vote takes about 5 us of the event loop. A leader that exceeded election_timeout_s on an entry would
# be replaced before its receipts, and its successor would get the same votes (journal/promise-check.md).
MAX_UNCOUNTED_PER_ENTRY = 16384
# Sensors can declare votes of any round, and each lookup reads about 11 entries.
MAX_LOOKUPS_PER_STEP = 32


class NotLeaderError(RuntimeError):
    """The node is not the leader, or lost the leadership with the change's outcome unknown."""


@dataclass(frozen=True)
class Proposal:
    index: int
    on_done: DoneCallback | None
    uncounted: Batches = field(default_factory=dict)


class Proposer:
    def __init__(
        self,
        host: Host,
        state: ClusterState,
        coordinator: Coordinator,
        publisher: Publisher,
        get_time_s: Callable[[], float],
    ) -> None:
        """`get_time_s` is the cluster's time: evaluations and schedules compare entries' times with it."""
        self._get_time_s = get_time_s
        self._host, self._state, self._coordinator, self._publisher = host, state, coordinator, publisher
        self._commands: deque[tuple[ChangeBuilder, DoneCallback]] = deque()
        self._uncounted: Batches = {}
        self._bitmaps: dict[
            int, bytes | None
        ] = {}  # by round: its counted sensors, or None without its entry
        # By round, the index of a damaged entry of which only an unreachable cloud node may have a copy.
        self._deferred_rounds: dict[int, int] = {}
        self._late_votes = LateVoteIndex(state.log)
        self._uncounted_timer: Timer | None = None
        self._uncounted_delay_s = MIN_UNCOUNTED_DELAY_S
        self._in_flight: Proposal | None = None

    def submit_change(self, build: ChangeBuilder, on_done: DoneCallback) -> None:
        self._commands.append((build, on_done))
        self.advance_log()

    def add_uncounted_votes(self, peer: str, votes: list[UncountedVote]) -> None:
        if self._state.log.is_leader:
            self._uncounted[peer] = votes
            self._schedule_uncounted_entry()

    def settle_proposal(self) -> None:
        """Tell the submitters once the entry in flight is committed, or the leadership is lost."""
        log = self._state.log
        if not log.is_leader:
            self._fail_pending_changes()
        elif self._in_flight is not None and log.commit_index >= self._in_flight.index:
            proposal, self._in_flight = self._in_flight, None
            for peer, votes in proposal.uncounted.items():
                self._host.send(peer, UncountedVotesReceipt(votes))
            if proposal.on_done is not None:
                self._notify_submitter(proposal.on_done, proposal.index)

    def advance_log(self) -> None:
        """Propose the next entry, if the log is ready for it."""
        self.settle_proposal()
        log = self._state.log
        if self._in_flight is not None or not log.can_propose:
            return
        if (change := self._coordinator.take_change()) is not None:
            self._propose_change(change, None)
        while self._in_flight is None and self._commands:
            build, on_done = self._commands.popleft()
            try:
                change = build(self._state)
            except StorageError:
                raise
            except Exception as error:  # `build` changes nothing, so its failure need not stop the leader.
                self._notify_submitter(on_done, error)
                continue
            try:
                self._propose_change(change, on_done)
            except InputError as error:  # The log refuses an oversized entry before it changes anything.
                self._notify_submitter(on_done, error)

    def _notify_submitter(self, on_done: DoneCallback, result: int | Exception) -> None:
        self._host.call_after_sync(lambda: on_done(result))

    def _fail_pending_changes(self) -> None:
        callbacks = [on_done for _, on_done in self._commands]
        if self._in_flight is not None and self._in_flight.on_done is not None:
            callbacks.append(self._in_flight.on_done)
        self._commands.clear()
        self._uncounted, self._bitmaps, self._in_flight = {}, {}, None
        self._late_votes = LateVoteIndex(self._state.log)
        for on_done in callbacks:
            self._notify_submitter(on_done, NotLeaderError("this cloud node is not the leader"))

    def _schedule_uncounted_entry(self) -> None:
        if self._uncounted and self._uncounted_timer is None:
            self._uncounted_timer = self._host.clock.call_later(
                self._uncounted_delay_s, self._propose_uncounted_entry
            )

    def _propose_uncounted_entry(self) -> None:
        self._uncounted_timer = None
        log = self._state.log
        is_idle = log.can_propose and self._in_flight is None
        is_due = is_idle and self._coordinator.get_phase() not in ("report", "commit")
        uncounted = self._resolve_uncounted_batches() if is_due else {}
        if any(uncounted.values()):
            self._propose_change(Change(), None, uncounted)
            max_delay_s = MAX_UNCOUNTED_DELAY_PERIODS * self._state.parameters.round_period_s
            delay_s = 0 if self._uncounted else min(2 * self._uncounted_delay_s, max_delay_s)
            self._uncounted_delay_s = max(MIN_UNCOUNTED_DELAY_S, delay_s)
        else:
            for peer in uncounted:  # All its votes are deferred, and its next batch waits for a receipt.
                del self._uncounted[peer]
                self._host.send(peer, UncountedVotesReceipt([]))
        self._schedule_uncounted_entry()

    def _propose_change(
        self, change: Change, on_done: DoneCallback | None, uncounted: Batches | None = None
    ) -> None:
        part = change.parts.get("version")
        version = part if isinstance(part, Version) else None
        uncounted = uncounted or self._resolve_uncounted_batches()
        recorded = self._select_uncounted_votes(uncounted)
        index = self._state.log.propose(*encode_change(self._state, change, self._get_time_s(), recorded))
        self._in_flight = Proposal(index, on_done, self._mark_late_votes(uncounted, recorded))
        self._uncounted = {peer: votes for peer, votes in self._uncounted.items() if peer not in uncounted}
        if version is not None:
            self._reset_uncounted_delay()

    def _reset_uncounted_delay(self) -> None:
        if self._uncounted_timer is not None:
            self._uncounted_timer.cancel()
        self._uncounted_timer, self._uncounted_delay_s = None, MIN_UNCOUNTED_DELAY_S
        self._schedule_uncounted_entry()

    def _load_round_bitmaps(self) -> set[int]:
        """Look up some rounds of the queued votes, latest first, and return those that are still unknown.

        A round stays unknown while its entry is repaired. It is deferred if that needs an unreachable node.
        """
        log, last_round = self._state.log, self._state.version.number
        rounds = {vote.round_number for votes in self._uncounted.values() for vote in votes}
        rounds = {number for number in rounds if 1 <= number <= last_round}
        bitmaps = self._bitmaps = {number: self._bitmaps[number] for number in rounds & self._bitmaps.keys()}
        deferred = self._deferred_rounds = {
            number: index for number, index in self._deferred_rounds.items() if self._is_repair_blocked(index)
        }
        for number in sorted(rounds - bitmaps.keys() - deferred.keys(), reverse=True)[:MAX_LOOKUPS_PER_STEP]:
            try:
                data = read_version_entry(log, number)
            except (CompactedVersionError, DamagedEntryError) as error:
                if isinstance(error, DamagedEntryError) and self._is_repair_blocked(error.index):
                    deferred[number] = error.index
                elif isinstance(error, CompactedVersionError) or log.is_entry_lost(error.index):
                    bitmaps[number] = None
                continue
            if data is None:  # A restore has discarded the round, which may have counted any vote.
                bitmaps[number] = None
            else:
                bitmaps[number] = record.counted if (record := decode_record(data).round) else b""
        return rounds - bitmaps.keys() - deferred.keys()

    def _is_repair_blocked(self, index: int) -> bool:
        """Return whether entry `index` is damaged on every live node, and a cloud node is unreachable."""
        log = self._state.log
        return not log.are_all_peers_live and log.is_entry_lost(index) and not log.get_intact_record(index)

    def _load_late_votes(self) -> set[int]:
        """Read some entries that may have a lost vote as late, and return the rounds that need more."""
        rounds = {vote.round_number for vote in self._list_lost_votes(self._uncounted)}
        first_round = self._late_votes.load_entries(min(rounds)) if rounds else 0
        return {number for number in rounds if number < first_round}

    def _list_lost_votes(self, batches: Batches) -> list[UncountedVote]:
        lost = (vote for votes in batches.values() for vote in votes if vote.outcome is Outcome.LOST)
        return [vote for vote in lost if self._resolve_vote(vote).outcome is Outcome.LOST]

    def _mark_late_votes(self, batches: Batches, recorded: tuple[UncountedVote, ...]) -> Batches:
        """Return the receipts: a lost vote is late if the log or the new entry, with `recorded`, says so."""
        if not (lost := self._list_lost_votes(batches)):
            return batches
        late = self._late_votes.select_late_votes(lost)
        late.update(replace(vote, outcome=Outcome.LOST) for vote in recorded if vote.outcome is Outcome.LATE)
        return {
            peer: [replace(vote, outcome=Outcome.LATE) if vote in late else vote for vote in votes]
            for peer, votes in batches.items()
        }

    def _resolve_uncounted_batches(self) -> Batches:
        """Return the oldest batches whose rounds are known, up to MAX_UNCOUNTED_PER_ENTRY votes in all.

        They omit the votes of deferred rounds, which the gateway then retries.
        """
        unknown_rounds, batches, vote_count = self._load_round_bitmaps(), {}, 0
        unknown_rounds |= self._load_late_votes()
        for peer, votes in self._uncounted.items():
            if unknown_rounds.isdisjoint(vote.round_number for vote in votes):
                if (vote_count := vote_count + len(votes)) > MAX_UNCOUNTED_PER_ENTRY:
                    break
                decidable = (vote for vote in votes if vote.round_number not in self._deferred_rounds)
                batches[peer] = list(map(self._resolve_vote, decidable))
        return batches

    def _resolve_vote(self, vote: UncountedVote) -> UncountedVote:
        """Mark a vote that its round counted: a gateway knows only each sensor's latest counted round."""
        if (bitmap := self._bitmaps.get(vote.round_number)) is None:
            return replace(vote, outcome=Outcome.UNKNOWN)
        is_counted = is_bit_set(bitmap, vote.sensor_index)
        return replace(vote, outcome=Outcome.COUNTED) if is_counted else vote

    def _select_uncounted_votes(self, batches: Batches) -> tuple[UncountedVote, ...]:
        """Keep the late and lost votes of each gateway's own sensors.

        `batches` come from _resolve_vote, so those are of ended rounds.
        """
        selected: set[UncountedVote] = set()
        for peer, votes in batches.items():
            uncounted = [vote for vote in votes if vote.outcome in (Outcome.LATE, Outcome.LOST)]
            own_votes = select_own_votes(self._state, parse_node_name(peer)[1], uncounted)
            self._host.counters["rejected_foreign_district"] += len(uncounted) - len(own_votes)
            selected.update(own_votes)
        return tuple(sorted(selected))
