"""Keeps a vote until its round has ended, sends it, and follows each acknowledged vote to its outcome."""

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.sensor_messages import FetchReply, Vote
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.sensor.link import CONTINUATION_SHARE, Failure, Operation, RadioLink, Task
from maskvote.sensor.state import VOTE_TABLE, SensorStore, VoteRecord

# With more pending votes, the oldest could be evicted here or at the gateway before it is declared again.
MAX_ROTATED_VOTE_COUNT = messages.MAX_UNLOGGED_VOTE_COUNT // 2
# The oldest has then outlasted the time in which further votes would evict it, so its entry may be damaged.
MAX_PENDING_REPLY_COUNT = messages.MAX_UNLOGGED_VOTE_COUNT
# Of the budget. A gateway that refuses votes, or saves none, must not use up the other one's share.
DIVERTED_VOTE_SHARE = 0.375


class PendingVotes:
    __slots__ = ("_link", "_store", "record")

    def __init__(self, store: SensorStore, link: RadioLink) -> None:
        self._store, self._link = store, link
        self.record = store.load_row(VOTE_TABLE, VoteRecord) or VoteRecord()

    def get_vote(self, version: Version) -> Vote | None:
        vote = self.record.vote
        return vote if vote is not None and vote.round_number == version.number + 1 else None

    def store_vote(self, version: Version, payload: bytes) -> Vote:
        prefix = compute_version_hash(version)[: messages.HASH_PREFIX_SIZE_BYTES]
        vote = Vote(version.number + 1, prefix, version.epoch, payload)
        self.record.vote, self.record.status = vote, None
        self.save_rows()
        self._store.record_event("vote_sent", round_number=vote.round_number, payload=payload)
        return vote

    def send_vote(
        self, vote: Vote, inviting_gateway: int | None, is_second_copy: bool = False
    ) -> Task[Failure | None]:
        """Return None once a gateway has acknowledged or refused it. A second copy goes only to the other."""
        link, order = self._link, self._link.failover.list_gateways(inviting_gateway)
        for index in order[is_second_copy:]:
            share = CONTINUATION_SHARE if index == order[0] else DIVERTED_VOTE_SHARE
            attempt_count = link.count_optional_attempts(index) if is_second_copy else None
            link.clients[index].start_vote(vote)
            operation = Operation(attempt_count, start_share=share, is_vote=True)
            status = yield from link.run_operation(link.clients[index], operation)
            if isinstance(status, VoteStatus):
                self.record_status(vote, status, index)
                return None
            if status is Failure.OVER_BUDGET:  # The upload continues at this gateway in a later wake.
                return Failure.OVER_BUDGET
            self._store.host.counters["failovers"] += index != order[-1]
        return Failure.UNREACHABLE

    def record_status(self, vote: Vote, status: VoteStatus, gateway_index: int) -> None:
        record, fields = self.record, {"round_number": vote.round_number, "status": status}
        if status not in (VoteStatus.RECEIVED, VoteStatus.SAVED):
            self._store.record_event("vote_refused", **fields)
            if status in (VoteStatus.CONFLICT, VoteStatus.MALFORMED) and record.status is None:
                record.vote = None  # A later acknowledgment would be for another payload.
                self.save_rows()
        elif record.status is None or status > record.status:
            record.status, record.acknowledged_round = status, vote.round_number
            self.save_rows()
            self._store.record_event(
                "vote_acknowledged", **fields, gateway_index=gateway_index, payload=vote.payload
            )

    def record_outcomes(self, reply: FetchReply, version_number: int) -> None:
        """An uncounted vote is declared until the log has it, since the gateway may lose its disk first."""
        record = self.record
        if record.unlogged_rounds and reply.unlogged_outcome is not Outcome.PENDING:
            self._settle_unlogged_vote(record.unlogged_rounds[0], reply.unlogged_outcome)
        else:
            self.rotate_unlogged_rounds()
        self.record_outcome(reply.outcome, version_number)

    def record_outcome(self, outcome: Outcome, version_number: int) -> None:
        """`outcome` is the last reply's. Call this again if `version_number` has arrived after that reply."""
        record = self.record
        round_number, is_pending = record.acknowledged_round, outcome is Outcome.PENDING
        if not round_number or (is_pending and round_number > version_number):
            return
        if not is_pending:
            self._store.record_event("vote_outcome", round_number=round_number, outcome=outcome)
        else:
            record.unlogged_rounds.append(round_number)
            if len(record.unlogged_rounds) > MAX_ROTATED_VOTE_COUNT:
                record.unlogged_rounds.sort()
            if len(record.unlogged_rounds) > messages.MAX_UNLOGGED_VOTE_COUNT:
                self._settle_unlogged_vote(min(record.unlogged_rounds), Outcome.UNKNOWN)
        if record.vote is not None and record.vote.round_number == round_number:
            record.vote = record.status = None
        record.acknowledged_round = 0
        self.save_rows()

    def rotate_unlogged_rounds(self) -> None:
        """The declared round's entry may be damaged. Call this only while no fetch awaits its reply."""
        record, rounds = self.record, self.record.unlogged_rounds
        if len(rounds) > MAX_ROTATED_VOTE_COUNT and record.pending_reply_count < MAX_PENDING_REPLY_COUNT:
            record.pending_reply_count += 1
            self.save_rows()
        elif len(rounds) > 1:
            rounds.append(rounds.pop(0))
            self.save_rows()

    def save_rows(self) -> None:
        self._store.save_row(VOTE_TABLE, self.record)

    def _settle_unlogged_vote(self, round_number: int, outcome: Outcome) -> None:
        rounds = self.record.unlogged_rounds
        is_oldest = round_number == min(rounds)
        rounds.remove(round_number)
        if is_oldest:
            self.record.pending_reply_count = 0
            if len(rounds) > MAX_ROTATED_VOTE_COUNT:
                rounds.sort()
        self._store.record_event("vote_outcome", round_number=round_number, outcome=outcome)
        self.save_rows()
