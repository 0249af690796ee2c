"""The latest committed state that a gateway has learned, and recent versions to take deltas from."""

import msgspec

from maskvote.protocol.backhaul_messages import Assignment, RoundKey, RoundUpdate
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.releases import CertifiedRelease, is_release_certificate_valid
from maskvote.protocol.versions import compute_version_hash, get_signed_content, is_certificate_valid
from maskvote.runtime.store import Store

UPDATE_TABLE, ASSIGNMENT_TABLE, LEVELS_TABLE = "round_update", "assignment", "levels"
RELEASE_TABLE = "release"
RETAINED_VERSION_COUNT = 32


class HeldVersion:
    """`update` and `assignment` are None only on an empty disk."""

    def __init__(self, store: Store, anchor: TrustAnchor) -> None:
        self._store, self._anchor = store, anchor
        self.update: RoundUpdate | None = None
        self.assignment: Assignment | None = None
        self.key = RoundKey(0, b"", 0)
        self.deltas: dict[int, bytes] = {}
        self.release: CertifiedRelease | None = None
        if (stored_release := store.get(RELEASE_TABLE)) is not None:
            self.release = msgspec.msgpack.decode(stored_release, type=CertifiedRelease)
        stored_update, stored_assignment = store.get(UPDATE_TABLE), store.get(ASSIGNMENT_TABLE)
        if stored_update is not None and stored_assignment is not None:
            self.assignment = msgspec.msgpack.decode(stored_assignment, type=Assignment)
            self._set_update(msgspec.msgpack.decode(stored_update, type=RoundUpdate))

    @property
    def assignment_digest(self) -> bytes:
        return b"" if self.update is None else self.update.assignment_digest

    def find_rejection_reason(self, update: RoundUpdate) -> str | None:
        """Return why `update` must not replace the held state, or None."""
        if not is_certificate_valid(self._anchor, update.certified):
            return "invalid_certificate"
        if update.release is not None and not is_release_certificate_valid(self._anchor, update.release):
            return "invalid_certificate"
        if update.release and self.release and update.release.release.number < self.release.release.number:
            return "stale_version"
        if self.update is None:
            return None
        held, offered = self.update.certified.version, update.certified.version
        if update.log_index < self.update.log_index or offered.number < held.number:
            return "stale_version"
        if update.certified.key_set.generation < self.update.certified.key_set.generation:
            return "stale_key_set"
        cluster_id = self._anchor.cluster_id
        if offered.number == held.number and get_signed_content(cluster_id, offered) != get_signed_content(
            cluster_id, held
        ):
            return "forked_version"
        return None

    def store_update(self, update: RoundUpdate) -> None:
        if update.assignment is not None:
            self.assignment = update.assignment
            self._store.put(ASSIGNMENT_TABLE, 0, msgspec.msgpack.encode(update.assignment))
        if update.release is not None:
            self.release = update.release
            self._store.put(RELEASE_TABLE, 0, msgspec.msgpack.encode(update.release))
        self._set_update(
            msgspec.structs.replace(update, assignment=None, counted_votes={}, deltas={}, release=None)
        )
        self.deltas = update.deltas
        self._store.put(UPDATE_TABLE, 0, msgspec.msgpack.encode(self.update))
        version = update.certified.version
        self._store.put(LEVELS_TABLE, version.number, version.publication.levels)
        self._store.delete(LEVELS_TABLE, 0, version.number - RETAINED_VERSION_COUNT)

    def get_levels(self, version_number: int) -> bytes | None:
        if version_number == 0 and self.assignment is not None and self.assignment.genesis_levels:
            return self.assignment.genesis_levels
        return (
            self._store.get(LEVELS_TABLE, version_number)
            if 0 <= version_number < self.key.round_number
            else None
        )

    def _set_update(self, update: RoundUpdate) -> None:
        self.update = update
        version = update.certified.version
        self.key = RoundKey(version.number + 1, compute_version_hash(version), version.epoch)
