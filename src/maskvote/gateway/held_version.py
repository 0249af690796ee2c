"""The latest committed state that a gateway has learned, and recent versions to take deltas from."""

from msgspec.structs import replace

from maskvote.gateway import storage
from maskvote.gateway.release_bases import ReleaseBases
from maskvote.gateway.review_service import ReviewService
from maskvote.gateway.storage import ASSIGNMENT_TABLE, LEVELS_TABLE, RELEASE_TABLE, ROUND_TABLE, HeldRound
from maskvote.protocol.backhaul_messages import Assignment, RoundKey, RoundUpdate
from maskvote.protocol.cohorts import compute_sleep_limit_s
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.level_diffs import decode_level_diff, replace_levels
from maskvote.protocol.releases import CertifiedRelease, is_release_certificate_valid
from maskvote.protocol.stages import Stage
from maskvote.protocol.versions import compute_version_hash, get_signed_content, is_certificate_valid
from maskvote.runtime.host import Host

RETAINED_VERSION_COUNT = 32


class HeldVersion:
    """`round` and `assignment` are None only on an empty or damaged disk.

    A stage is not stored, since a gateway serves nothing until a leader has updated it.
    """

    def __init__(self, host: Host, anchor: TrustAnchor) -> None:
        self._host, self.anchor = host, anchor
        self.assignment = storage.load_row(host, ASSIGNMENT_TABLE, Assignment)
        self.release = storage.load_row(host, RELEASE_TABLE, CertifiedRelease)
        self.release_bases = ReleaseBases(self.release)
        self.stage: Stage | None = None
        self.staged_release: CertifiedRelease | None = None  # It may outlast its stage.
        self.deltas: dict[int, bytes] = {}
        self.review = ReviewService(anchor)
        self._set_round(storage.load_row(host, ROUND_TABLE, HeldRound))
        # The held round's deadline on the duration clock. Only after a restart does it rely on wall clocks.
        self._deadline_s = self._round_start_s
        if self.round is not None:
            self._deadline_s += self.round.certified.version.deadline_s - host.schedule_clock.get_time_s()

    @property
    def assignment_digest(self) -> bytes:
        return b"" if self.round is None or self.assignment is None else self.round.assignment_digest

    @property
    def staged_number(self) -> int:
        return 0 if self.round is None else self.round.staged_number

    def expand_update(self, update: RoundUpdate) -> RoundUpdate | None:
        """Return `update` with its whole levels, or None if this gateway lacks the base of their diff.

        It omits a release below the held one, which a restored log may have until it adopts the fleet's.
        """
        if update.release and self.release and update.release.release.number < self.release.release.number:
            update = replace(update, release=None)
        if update.base_number is None:
            return update
        if (base := self.get_levels(update.base_number)) is None:
            return None
        try:
            levels = decode_level_diff(update.certified.version.publication.levels, base)
        except ValueError:
            return None
        return replace(update, certified=replace_levels(update.certified, levels), base_number=None)

    def find_rejection_reason(self, update: RoundUpdate) -> str | None:
        """Return why `update` must not replace the held state, or None."""
        if not is_certificate_valid(self.anchor, update.certified):
            return "invalid_certificate"
        releases = filter(None, (update.release, update.staged_release))
        if not all(is_release_certificate_valid(self.anchor, release) for release in releases):
            return "invalid_certificate"
        if self.round is None:
            return None
        held, offered = self.round.certified.version, update.certified.version
        if update.log_index < self.round.log_index or offered.number < held.number:
            return "stale_version"
        if update.certified.key_set.generation < self.round.certified.key_set.generation:
            return "stale_key_set"
        cluster_id = self.anchor.cluster_id
        if offered.number == held.number and get_signed_content(cluster_id, offered) != get_signed_content(
            cluster_id, held
        ):
            return "forked_version"
        return None

    def store_update(self, update: RoundUpdate) -> None:
        earlier_sleep_s = self.get_max_sleep_s()
        if update.assignment is not None:
            self.assignment = update.assignment
            self.write_row(ASSIGNMENT_TABLE)
        if update.release is not None:
            self.release = update.release
            self.write_row(RELEASE_TABLE)
        if (version := update.certified.version).number >= self.key.round_number:
            self.deltas = {}
        self.stage, self.staged_release = update.stage, update.staged_release or self.staged_release
        self.release_bases.record_releases(self.release, self.staged_release)
        staged_number = max(self.staged_number, update.stage.release_number if update.stage else 0)
        self._set_round(
            HeldRound(
                update.log_index,
                update.certified,
                update.assignment_digest,
                update.cohorts,
                staged_number,
                earlier_sleep_s=earlier_sleep_s,
            )
        )
        self._deadline_s = self._round_start_s + update.schedule.remaining_s
        self.write_row(ROUND_TABLE)
        self._host.store.put(LEVELS_TABLE, version.number, version.publication.levels)
        self._host.store.delete(LEVELS_TABLE, 0, version.number - RETAINED_VERSION_COUNT)

    def get_max_sleep_s(self) -> float:
        """Return the time within which every sleep ends that this gateway has given."""
        if self.round is None:
            return 0.0
        now_s, version = self._host.duration_clock.get_time_s(), self.round.certified.version
        sleeps_s = [
            cohort.plan.max_sleep_s
            if self.assignment is None
            else compute_sleep_limit_s(
                version, self.assignment.parameters, cohort.plan, self._deadline_s - now_s
            )
            for cohort in self.round.cohorts.values()
        ]
        return max([0.0, self.round.earlier_sleep_s - (now_s - self._round_start_s), *sleeps_s])

    def write_row(self, table: str) -> None:
        values = {ROUND_TABLE: self.round, ASSIGNMENT_TABLE: self.assignment, RELEASE_TABLE: self.release}
        storage.save_row(self._host, table, values[table])

    def get_levels(self, version_number: int) -> bytes | None:
        if self.round is not None and version_number == self.round.certified.version.number:
            return self.round.certified.version.publication.levels
        assignment = self.assignment
        if version_number == 0 and assignment is not None:
            levels = assignment.genesis_levels or assignment.parameters.settings.initial_levels
            if levels:
                return levels
        is_held = 0 <= version_number < self.key.round_number
        return storage.read_row(self._host, LEVELS_TABLE, version_number) if is_held else None

    def _set_round(self, held: HeldRound | None) -> None:
        self.round, self.key = held, RoundKey(0, b"", 0)
        self._round_start_s = self._host.duration_clock.get_time_s()  # A restart only lengthens the wait.
        if held is not None:
            version = held.certified.version
            self.key = RoundKey(version.number + 1, compute_version_hash(version), version.epoch)
