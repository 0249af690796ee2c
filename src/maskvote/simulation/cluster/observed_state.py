"""What the controller has learned from the nodes' events."""

from collections import defaultdict
from dataclasses import dataclass

from maskvote.protocol.bitmaps import is_bit_set
from maskvote.protocol.entries import EntryRecord, GateRecord, decode_record
from maskvote.protocol.releases import Release
from maskvote.protocol.versions import Version
from maskvote.simulation.cluster.messages import NodeEvent


@dataclass(frozen=True)
class Delay:
    attempt: int
    deadline_s: float
    reason: str


class ObservedState:
    """A gateway is live from when it serves the latest version until a fault hits it."""

    def __init__(self, genesis: Version) -> None:
        self.version = self.genesis = genesis
        self.version_entries: dict[int, EntryRecord] = {}
        self.release: Release | None = None
        self.verdict: GateRecord | None = None  # the latest
        self._due_release_number = 0
        self._held_releases: dict[int, int] = {}
        self.leader_index = self.early_pass_count = 0
        self.label_indexes: dict[int, int] = {}  # by gateway, the entry of the last import that it holds
        self.delays: dict[int, Delay] = {}  # by round, the latest
        self.commit_indexes: dict[int, int] = {}  # by cloud node
        self.live_gateways: set[int] = set()
        self.lagging_gateways: set[int] = set()  # live, but without the latest version
        self.milestone_times_s: defaultdict[int, dict[str, float]] = defaultdict(dict)  # by round
        self.held_times_s: defaultdict[int, list[float]] = defaultdict(list)  # by version, of live gateways
        self.commit_gateways: dict[int, frozenset[int]] = {}  # by version, those live at its commit
        self._held_versions: dict[int, int] = {}
        self._serving_gateways: set[int] = set()
        self._seen_indexes: set[int] = set()
        self._uncommitted_votes: defaultdict[int, set[tuple[int, int]]] = defaultdict(set)  # by gateway
        self._committed_votes: set[tuple[int, int]] = set()

    @property
    def is_release_pending(self) -> bool:
        judged_number = self.verdict.version_number if self.verdict else 0
        return self._due_release_number > max(judged_number, self.release.number if self.release else 0)

    @property
    def is_verdict_deployed(self) -> bool:
        return bool(self.verdict and self.release and self.release.number >= self.verdict.version_number)

    def have_gateways_got_release(self) -> bool:
        number = self.release.number if self.release else 0
        return all(self._held_releases.get(gateway, 0) >= number for gateway in self.live_gateways)

    def handle_cloud_event(self, cloud: int, event: NodeEvent) -> None:
        fields = event.fields
        match event.kind:
            case "leader_ready":
                self.leader_index = cloud
            case "early_pass_ended":
                self.early_pass_count += 1
            case "round_delayed":
                self.delays[fields["round_number"]] = Delay(
                    fields["attempt"], fields["deadline_s"], fields["reason"]
                )
            case "collection_started" | "round_proposed":
                self.milestone_times_s[fields["round_number"]][event.kind] = event.time_s
            case "entry_committed":
                self.commit_indexes[cloud] = fields["index"]
                if fields["index"] not in self._seen_indexes:
                    self._seen_indexes.add(fields["index"])
                    self._add_entry(decode_record(fields["record"]), event.time_s)

    def handle_gateway_event(self, gateway: int, event: NodeEvent) -> None:
        match event.kind:
            case "serving":
                self._serving_gateways.add(gateway)
            case "version_held":
                self._held_versions[gateway] = event.fields["version_number"]
                if gateway in self.live_gateways:
                    self.held_times_s[event.fields["version_number"]].append(event.time_s)
            case "labels_held":
                self.label_indexes[gateway] = event.fields["entry_index"]
            case "release_held":
                self._held_releases[gateway] = event.fields["release_number"]
            case "votes_uncounted":
                votes = event.fields["votes"]
                self._uncommitted_votes[gateway].update(
                    (vote.round_number, vote.sensor_index) for vote in votes
                )

    def update_gateway(self, gateway: int, is_reachable: bool) -> None:
        """Call after each event of the gateway, and after each change of its faults."""
        if not is_reachable:
            self.live_gateways.discard(gateway)
            self.lagging_gateways.discard(gateway)
        elif gateway in self._serving_gateways and self._held_versions[gateway] >= self.version.number:
            self.live_gateways.add(gateway)
            self.lagging_gateways.discard(gateway)

    def forget_gateway(self, gateway: int, has_lost_disk: bool) -> None:
        self._serving_gateways.discard(gateway)
        if has_lost_disk:
            self._uncommitted_votes.pop(gateway, None)
            self._held_releases.pop(gateway, None)

    def count_uncommitted_outcomes(self) -> int:
        """Return how many of the votes that live gateways found uncounted are not in the log yet."""
        votes = set().union(*(self._uncommitted_votes.get(gateway, ()) for gateway in self.live_gateways))
        return sum(not self._is_counted(*vote) for vote in votes - self._committed_votes)

    def _is_counted(self, round_number: int, sensor_index: int) -> bool:
        entry = self.version_entries.get(round_number)
        return entry is not None and entry.round is not None and is_bit_set(entry.round.counted, sensor_index)

    def _add_entry(self, entry: EntryRecord, time_s: float) -> None:
        self._committed_votes.update((vote.round_number, vote.sensor_index) for vote in entry.uncounted)
        if entry.release and not (self.release and self.release.number > entry.release.number):
            self.release = entry.release
        self.verdict = entry.gate or self.verdict
        if entry.is_release_due:
            self._due_release_number = max(self._due_release_number, entry.version_number)
        if entry.version is None:
            return
        number = entry.version.number
        self.version_entries[number] = entry
        self.commit_gateways[number] = frozenset(self.live_gateways)
        self.milestone_times_s[number]["entry_committed"] = time_s
        if number > self.version.number:
            self.version = entry.version
            self.lagging_gateways = {
                index for index in self.live_gateways if self._held_versions[index] < number
            }
