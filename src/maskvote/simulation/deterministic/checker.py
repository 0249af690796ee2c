"""Checks the promises at every step of a schedule, from the nodes' events, messages and synced rows.

The history checker of real runs sees only what nodes report, after the run. This one also sees the disks and
the wire, and raises at the first violating event, so that the trace ends at the cause.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import msgspec

from maskvote.consensus.chain import compute_hash
from maskvote.consensus.storage import ACCEPTED_KEY, ENTRY_TABLE, PART_TABLE, STATE_TABLE
from maskvote.gateway.vote_log import SENSOR_INDEX_BITS, VOTE_TABLE, Payloads, VoteLog, get_vote_key
from maskvote.protocol.backhaul_messages import SummaryReport, TallyReport, UncountedVotesReceipt
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import EntryRecord, RoundRecord, decode_record
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.log_messages import Accept, Ballot, Entry, Header, WitnessAccepted
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.review_messages import compute_teacher_hash
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.runtime.store import Store, scan_intact_rows
from maskvote.simulation import invariants
from maskvote.simulation.deterministic.committed_log import CommittedLog, VoteKey, list_counted_sensors
from maskvote.simulation.deterministic.recomputation import compare_round
from maskvote.simulation.history.round_checks import decode_registry


class ViolationError(BaseException):
    """The message starts with the broken promise: P1 to P11, alarms, nonce, Paxos or liveness.

    It is not an Exception, which a node may catch so that a lying peer cannot stop it.
    """


def require(condition: object, describe: Callable[[], str]) -> None:
    if not condition:
        raise ViolationError(describe())


def raise_violation(violations: Iterable[invariants.Violation]) -> None:
    for violation in violations:
        raise ViolationError(str(violation))


class Checker:
    def __init__(self, genesis: bytes) -> None:
        self.log = CommittedLog(genesis)
        self.on_commit: Callable[[], None] = lambda: None
        self.acknowledged: dict[VoteKey, VoteStatus] = {}
        self.vote_holders: dict[VoteKey, set[str]] = defaultdict(set)
        self.outcomes: dict[VoteKey, Outcome] = {}
        self.highest_versions: dict[str, int] = {}
        self._highest_releases: dict[str, int] = {}
        # By sensor: its highest version and release at its last transmission. They outlast its disk.
        self.start_markers: dict[str, tuple[int, int]] = defaultdict(lambda: (0, 0))
        self.recomputed_round_count = 0
        self.restore_counts: Counter[str] = Counter()
        self._entry_holders: dict[bytes, set[str]] = defaultdict(set)
        self._proposed_hashes: dict[tuple[Ballot, int], bytes] = {}
        self._witnessed_ballots: dict[str, Ballot] = {}
        self._first_votes: dict[str, dict[VoteKey, bytes]] = {}  # by gateway, since its last boot
        self._stored_votes: dict[tuple[str, int, VoteKey], bytes] = {}
        self._sent_votes: dict[VoteKey, set[bytes]] = {}
        self._tally_voters: dict[tuple[str, int, int], list[bytes]] = defaultdict(list)
        self._reporters: dict[int, set[tuple[str, int]]] = defaultdict(set)  # (name, restore count) by round
        self.refused_command_ids: set[str] = set()
        self.unknown_votes: set[VoteKey] = set()
        # The holders of each vote that was saved before the end of a pause in its round, at that time.
        self._paused_votes: dict[VoteKey, set[str]] = {}
        self._nonces: set[tuple[int, int, bytes, int]] = set()

    def update_start_marker(self, name: str) -> None:
        version_number, release_number = self.start_markers[name]
        self.start_markers[name] = (
            max(version_number, self.highest_versions.get(name, 0)),
            max(release_number, self._highest_releases.get(name, 0)),
        )

    def observe_vote_log(self, name: str, vote_log: VoteLog) -> None:
        """Check each later `add_vote`, since a vote that is replaced before a sync never reaches the disk."""
        add_vote = vote_log.add_vote
        first_votes = self._first_votes[name] = {
            (vote_log.round_number, sensor): payload for sensor, payload in vote_log.payloads.items()
        }

        def add_checked_vote(sensor_index: int, payload: bytes, is_copy: bool) -> bool:
            vote = vote_log.round_number, sensor_index
            first = first_votes.setdefault(vote, payload)
            is_accepted = add_vote(sensor_index, payload, is_copy)
            require(
                vote_log.payloads.get(sensor_index) == first and is_accepted == (payload == first),
                lambda: f"P3: {name} did not keep only the first vote for (round, sensor) {vote}",
            )
            return is_accepted

        vote_log.add_vote = add_checked_vote  # type: ignore[method-assign]

    def observe_put(
        self, name: str, disk: Store, table: str, key: int, old: bytes | None, new: bytes
    ) -> None:
        """A transaction that changed a row from `old` to `new` has become durable on the disk of `name`."""
        if name.startswith("gateway") and table == VOTE_TABLE:
            require(old is None, lambda: f"P3: {name} overwrote the votes in row {key}")
            round_number = key >> SENSOR_INDEX_BITS
            rows, _ = scan_intact_rows(
                disk, table, get_vote_key(round_number, 0), get_vote_key(round_number + 1, 0)
            )
            batches = [msgspec.msgpack.decode(row, type=Payloads) for _, row in rows]
            for sensor, payload in msgspec.msgpack.decode(new, type=Payloads).items():
                vote = round_number, sensor
                # The disk alone does not show a conflict whose round the same transaction deleted.
                first = self._stored_votes.setdefault((name, self.restore_counts[name], vote), payload)
                require(
                    first == payload == self._first_votes[name].get(vote)
                    and all(batch.get(sensor, payload) == payload for batch in batches),
                    partial("P3: {} stored a second vote for (round, sensor) {}".format, name, vote),
                )
                self.vote_holders[vote].add(name)
        elif table == PART_TABLE:
            self.log.parts[compute_hash(new)] = new
        elif table == ENTRY_TABLE:
            self._entry_holders[msgspec.msgpack.decode(new, type=Entry).hash].add(name)
        elif table == STATE_TABLE and key == ACCEPTED_KEY:
            self._entry_holders[msgspec.msgpack.decode(new, type=tuple[Header, Entry])[1].hash].add(name)

    def observe_message(self, name: str, message: object) -> None:
        if isinstance(message, Accept):
            if message.entry.hash not in self.log.proposals:
                self._record_paused_votes(message.entry)
            self.log.add_proposal(message)
            entry_hash = self._proposed_hashes.setdefault(
                (message.ballot, message.entry.index), message.entry.hash
            )
            require(
                entry_hash == message.entry.hash,
                lambda: f"Paxos: {message.ballot} proposed two entries for slot {message.entry.index}",
            )
        elif isinstance(message, WitnessAccepted):
            promised = self._witnessed_ballots.get(name, message.ballot)
            require(
                promised <= message.ballot,
                lambda: f"Paxos: {name} accepted {message.ballot} after {promised}",
            )
            self._witnessed_ballots[name] = message.ballot
        elif isinstance(message, UncountedVotesReceipt):
            self.unknown_votes.update(
                (vote.round_number, vote.sensor_index)
                for vote in message.votes
                if vote.outcome is Outcome.UNKNOWN
            )
        elif isinstance(message, SummaryReport | TallyReport) and message.voters is not None:
            self._reporters[message.key.round_number].add((name, self.restore_counts[name]))
            if message.voters and self._has_all_votes(message):
                self._tally_voters[name, message.key.round_number, message.district].append(message.voters)

    def _record_paused_votes(self, entry: Entry) -> None:
        """No leader collects a paused round, so it must count each vote that precedes this proposal."""
        log = self.log
        if (
            entry.parent_hash == log.last.hash
            and msgspec.msgpack.decode(log.get_part("control"))["is_paused"]
        ):
            self._paused_votes.update(
                (vote, set(self.vote_holders[vote]))
                for vote, status in self.acknowledged.items()
                if vote[0] == log.version_number + 1 and status is VoteStatus.SAVED
            )

    def _check_paused_votes(self, number: int, record: RoundRecord, counted: list[int]) -> None:
        """A vote is excused if its district is omitted, or one of its gateways may have lost or lacked it."""
        districts = self.log.fleet.get_districts()
        for vote in sorted(self._paused_votes):
            if vote[0] == number and vote[1] not in counted and districts[vote[1]] in record.reporters:
                names = set(
                    map(get_gateway_name, self.log.topology.districts[districts[vote[1]]].get_gateways())
                )
                if names <= self._paused_votes[vote] and names.isdisjoint(self.restore_counts):
                    raise ViolationError(
                        f"P3: round {number} dropped the vote of sensor {vote[1]}, saved in a pause"
                    )

    def _has_all_votes(self, report: SummaryReport | TallyReport) -> bool:
        """The leader can tally a summary itself only if that reveals the payload of every voter."""
        if isinstance(report, TallyReport):
            return True
        parameters = msgspec.msgpack.decode(self.log.get_part("parameters"), type=ClusterParameters)
        vote_size_bytes = parameters.settings.vote_size_bytes
        return (
            len(report.content or b"") == int.from_bytes(report.voters or b"").bit_count() * vote_size_bytes
        )

    def observe_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        if kind == "nonce_used":
            nonce = (
                fields["sensor_index"],
                fields["gateway_index"],
                fields["id_context"],
                fields["sequence_number"],
            )
            require(nonce not in self._nonces, lambda: f"nonce: {name} repeated {nonce}")
            self._nonces.add(nonce)
        elif kind == "log_committed":
            self._check_commit(name, fields["index"], fields["hash"])
        elif kind == "entry_committed":
            entry = self.log.entries.get(fields["index"])
            require(
                entry is not None and entry.record == fields["record"],
                lambda: f"P1: {name} holds another record for entry {fields['index']}",
            )
        elif kind in ("version_held", "version_accepted", "version_certified"):
            self._check_version(name, kind, fields["version_number"], fields["version_hash"])
        elif kind in ("release_held", "release_accepted", "release_certified"):
            self._check_release(name, kind, fields["release_number"], fields.get("release_hash"))
        elif kind == "teacher_accepted":
            self._check_teacher(name, fields["teacher_number"], fields["teacher_hash"])
        elif kind == "vote_sent":
            vote = (fields["round_number"], fields["sensor_index"])
            self._sent_votes.setdefault(vote, set()).add(fields["payload"])
        elif kind == "vote_acknowledged":
            vote = (fields["round_number"], fields["sensor_index"])
            self._check_acknowledgment(vote, fields["status"], get_gateway_name(fields["gateway_index"]))
        elif kind == "vote_outcome":
            self._check_outcome((fields["round_number"], fields["sensor_index"]), fields["outcome"])
        elif kind in ("disk_restored", "disk_damaged"):
            self.restore_counts[name] += 1
            self._witnessed_ballots.pop(name, None)
            if name.startswith("sensor"):  # It may accept those of its marker again, but no older ones.
                version_number, release_number = self.start_markers[name]
                self.highest_versions[name] = version_number - 1
                self._highest_releases[name] = release_number - 1

    def list_unaccounted_votes(self, last_round: int) -> list[VoteKey]:
        """Return the acknowledged votes up to `last_round` that are neither counted nor uncounted."""
        accounted = self.log.counted | self.log.uncounted
        return sorted(vote for vote in self.acknowledged if vote[0] <= last_round and vote not in accounted)

    def _check_teacher(self, name: str, number: int, teacher_hash: bytes) -> None:
        teachers = filter(None, (record.teacher for record in self.log.records.values()))
        require(
            any(
                (teacher.number, compute_teacher_hash(teacher)) == (number, teacher_hash)
                for teacher in teachers
            ),
            lambda: f"P2: {name} accepted a teacher {number} that was not committed",
        )

    def _check_commit(self, name: str, index: int, entry_hash: bytes) -> None:
        log = self.log
        if index in log.entries:
            require(
                log.entries[index].hash == entry_hash, lambda: f"P1: {name} forked the log at entry {index}"
            )
            return
        entry, holders = log.proposals[entry_hash], self._entry_holders[entry_hash]
        is_restore = entry_hash in log.restore_hashes
        if entry.parent_index > log.last.index:
            # The parent's leader committed it, but crashed before the sync that releases its event.
            self._check_commit(name, entry.parent_index, entry.parent_hash)
        require(
            index > log.last.index and (entry.parent_hash == log.last.hash or is_restore),
            lambda: f"P1: entry {index} of {name} does not follow the committed entry {log.last.index}",
        )
        raise_violation(invariants.check_copies(index, holders))
        record = decode_record(entry.record)
        self._check_record(entry, record)
        if record.round is not None:
            self.recomputed_round_count += 1
            require(
                compare_round(log, entry, record, self._sent_votes, self._find_replaced_votes(record)),
                lambda: f"P3: the votes counted in entry {index}, each taken once, give another state",
            )
        log.append_entry(entry, record)
        both = log.counted & log.uncounted
        require(not both, lambda: f"P3: entry {index} leaves the votes {sorted(both)} counted and uncounted")
        self.on_commit()

    def _find_replaced_votes(self, record: EntryRecord) -> set[int]:
        """Return the districts whose reporter reported from two disks, with two votes of a counted sensor."""
        assert record.round is not None
        districts, reporters = self.log.fleet.get_districts(), record.round.reporters
        payloads: dict[int, set[bytes]] = defaultdict(set)
        counted = set(list_counted_sensors(record))
        for (name, restore_count, (round_number, sensor)), payload in self._stored_votes.items():
            if (
                round_number == record.version_number
                and sensor in counted
                and (name, restore_count) in self._reporters[round_number]
                and (gateway := reporters.get(districts[sensor])) is not None
                and name == get_gateway_name(gateway)
            ):
                payloads[sensor].add(payload)
        return {int(districts[sensor]) for sensor, stored in payloads.items() if len(stored) > 1}

    def _check_record(self, entry: Entry, record: EntryRecord) -> None:
        history = {index: self.log.records[index] for index in self.log.list_chain(entry.parent_index)}
        raise_violation(invariants.check_sequence(history | {entry.index: record}))
        raise_violation(
            invariants.check_increase(
                "the log", "version", self.log.version_number, record.version_number, record.version is None
            )
        )
        if record.command is not None:
            command_id = record.command.command_id
            require(
                command_id not in self.refused_command_ids,
                lambda: f"P8: {command_id} was refused, and then applied",
            )
        if record.round is not None:
            self._check_round(record.version_number, record.round, list_counted_sensors(record))

    def _check_round(self, number: int, record: RoundRecord, counted: list[int]) -> None:
        topology = self.log.topology
        cohort = decode_registry(self.log.get_part).cohort
        names = {name for name, _ in self._reporters[number]}
        asked = [index for index in record.list_reporting_gateways() if get_gateway_name(index) in names]
        holders = [
            index
            for index in topology.list_enrolled_gateways()
            if self.highest_versions.get(get_gateway_name(index), -1) >= number - 1
        ]
        raise_violation(
            invariants.check_round(number, record, topology, self.log.fleet, cohort, asked, holders)
        )
        self._check_paused_votes(number, record, counted)
        unsent = [index for index in counted if (number, index) not in self._sent_votes]
        require(
            not unsent, lambda: f"P3: round {number} counted the sensors {unsent}, which sent no vote for it"
        )
        rosters = self.log.fleet.build_rosters(len(topology.districts))
        for district, gateway in record.reporters.items():
            voters = sorted(set(rosters[district].tolist()).intersection(counted))
            bitmaps = self._tally_voters[get_gateway_name(gateway), number, district]
            if not any(rosters[district][decode_bitmap(bitmap)].tolist() == voters for bitmap in bitmaps):
                raise ViolationError(
                    f"P3: round {number} counted {voters}, which gateway {gateway} never tallied"
                )

    def _check_version(self, name: str, kind: str, number: int, version_hash: bytes) -> None:
        require(
            self.log.version_hashes.get(number) == version_hash,
            lambda: f"P2: {name} has a version {number} that is not committed",
        )
        if kind != "version_certified":
            highest = self.highest_versions.get(name, -1)
            raise_violation(
                invariants.check_increase(name, "version", highest, number, kind == "version_held")
            )
            self.highest_versions[name] = number

    def _check_release(self, name: str, kind: str, number: int, release_hash: bytes | None) -> None:
        require(
            number in self.log.release_hashes and release_hash in (None, self.log.release_hashes[number]),
            lambda: f"P2: {name} has a release {number} that is not committed",
        )
        if kind != "release_certified":
            highest = self._highest_releases.get(name, -1)
            raise_violation(
                invariants.check_increase(name, "release", highest, number, kind == "release_held")
            )
            self._highest_releases[name] = number

    def _check_acknowledgment(self, vote: VoteKey, status: VoteStatus, gateway: str) -> None:
        holders = self.vote_holders[vote]
        require(
            gateway in holders and len(holders) >= (2 if status is VoteStatus.SAVED else 1),
            lambda: (
                f"P3: {gateway} acknowledged vote {vote} as {status.name}, durable only on {sorted(holders)}"
            ),
        )
        self.acknowledged[vote] = max(status, self.acknowledged.get(vote, status))

    def _check_outcome(self, vote: VoteKey, outcome: Outcome) -> None:
        self.outcomes[vote] = outcome
        is_counted = vote in self.log.counted
        require(
            vote[0] <= self.log.version_number
            and (outcome is Outcome.UNKNOWN or is_counted == (outcome is Outcome.COUNTED)),
            lambda: f"P3: vote {vote} was answered {outcome.name}, but the log has is_counted = {is_counted}",
        )
        require(
            outcome not in (Outcome.LATE, Outcome.LOST) or vote in self.log.uncounted,
            lambda: f"P3: vote {vote} was answered {outcome.name} before the log had that outcome",
        )
