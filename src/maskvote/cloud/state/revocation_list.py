"""The revocation list: which credentials the log accepts, and which trusted clips sensors may hold.

Every gateway stores a signed copy, and a restore after disk loss applies the latest to the backup
(journal/bugs/revocations-lost-with-disks.md).

After a command that may change a credential, the cloud signs a list of the operators, the gateways that
differ from the genesis, each sensor's revocation and key generation, and hashes of the first and the last 256
enrollments, of up to 1,024 each of their revoked, reinstated and rotated sensors' IDs, and of the shared
clips. Every gateway stores the latest, and gets it as a patch if it holds one of the last 16. The command is
acknowledged once 60% of them have it, or all connected ones if fewer remain. A restore collects the lists
before the promises, and applies the latest to the backup. If that list follows a partial restore of an
earlier backup, it only adds revocations.
"""

from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.enrollments import ENROLLMENTS_PART, Enrollment, build_enrollment, compute_name_hash
from maskvote.cloud.state.operators import Operator
from maskvote.model.clip_copies import FINGERPRINT_SIZE, FINGERPRINT_TOLERANCE, Fingerprints, mark_known
from maskvote.protocol.keys import select_secret_ids
from maskvote.protocol.registry import NodeRecord

# The list that the last restore applied, and the reinstatements since. It also describes sensors and clips
# that the backup lacked.
INHERITED_PART = "inherited_revocations"
# Their hashes take 2 s on a backhaul of 20 kbit/s.
MAX_REVOKED_NAME_COUNT = 1024
# A clip's summary has some bands of its fingerprint, in steps that add the tolerance once more.
SUMMARY_SIZE, SUMMARY_STEP = 8, 2 * FINGERPRINT_TOLERANCE


class RevocationList(msgspec.Struct, frozen=True):
    """`revoked_sensors` is a bitmap, and `key_generations` is uint16[N], as in the next fleet.

    `exposed_clips` is int8[n, SUMMARY_SIZE]. `revoked_name_hashes` identify the revoked sensors from index
    `first_hashed_index` on, so that they stay revoked at any other index. Restores without a full quorum
    may have lost the revocations of the entries between each pair of `unknown_indexes`.
    `reinstated_name_hashes` identify the latest reinstated sensors, which a backup may have at other indexes.
    `rotated_indexes` has, by that hash, the index at which each of the latest rotations replaced a key.
    From `first_named_index` on, a secret also derives from the sensor's ID, so another sensor that gets the
    index after a restore has another secret. It is None until `sensors enroll` of release 0.4.0 or later.
    """

    format: Literal[1] = 1
    operators: dict[str, Operator] = {}
    gateways: tuple[NodeRecord, ...] = ()
    revoked_sensors: bytes = b""
    key_generations: bytes = b""
    enrollments: list[Enrollment] = []
    exposed_clips: bytes = b""
    revoked_name_hashes: list[bytes] = []
    first_hashed_index: int = 0
    unknown_indexes: list[tuple[int, int]] = []
    reinstated_name_hashes: list[bytes] = []
    first_named_index: int | None = None
    rotated_indexes: list[tuple[bytes, int]] = []

    def get_key_generations(self) -> NDArray[np.uint16]:
        return np.frombuffer(self.key_generations, "<u2")

    def get_revoked(self) -> NDArray[np.bool_]:
        bits = np.frombuffer(self.revoked_sensors, np.uint8)
        return np.unpackbits(bits, count=len(self.get_key_generations())).astype(np.bool_)

    def get_exposed_clips(self) -> NDArray[np.int8]:
        return np.frombuffer(self.exposed_clips, np.int8).reshape(-1, SUMMARY_SIZE)

    def may_lack_entry(self, index: int) -> bool:
        return any(start < index < stop for start, stop in self.unknown_indexes)

    def mark_exposed(self, fingerprints: Fingerprints) -> NDArray[np.bool_]:
        scale = np.float32(FINGERPRINT_TOLERANCE)  # The tolerance is then one step.
        return mark_known(_scale_fingerprints(fingerprints) * scale, self.get_exposed_clips() * scale)

    def update_reinstated_names(self, names: Sequence[str], is_revoked: bool) -> "RevocationList":
        if is_revoked and not self.reinstated_name_hashes:
            return self
        changed = dict.fromkeys(map(compute_name_hash, names))
        hashes = [value for value in self.reinstated_name_hashes if value not in changed]
        hashes += [] if is_revoked else changed
        return msgspec.structs.replace(self, reinstated_name_hashes=hashes[-MAX_REVOKED_NAME_COUNT:])

    def add_rotations(self, names: Sequence[str], indexes: Sequence[int]) -> "RevocationList":
        recent = slice(-MAX_REVOKED_NAME_COUNT, None)
        added = dict(zip(map(compute_name_hash, names[recent]), indexes[recent], strict=True))
        rotations = [*(item for item in self.rotated_indexes if item[0] not in added), *added.items()]
        return msgspec.structs.replace(self, rotated_indexes=rotations[recent])

    def move_rotations(self, start: int, names: Sequence[str]) -> tuple["RevocationList", list[int]]:
        """Follow the sensors `names` to the indexes from `start` on. Also return the rows that have moved.

        Those need a later key, since a bundle that a rotation has replaced may be one for their new index.
        """
        indexes = dict(self.rotated_indexes)
        hashes = enumerate(map(compute_name_hash, names) if indexes else (), start)
        moved = {value: index for index, value in hashes if indexes.get(value, index) != index}
        updated = msgspec.structs.replace(self, rotated_indexes=list((indexes | moved).items()))
        return updated, [index - start for index in moved.values()]

    def mark_foreign(self, start: int, names: Sequence[str]) -> NDArray[np.bool_]:
        """Return which of the indexes from `start` on are known to have had other sensors than `names`."""
        stop, is_foreign = start + len(names), np.zeros(len(names), np.bool_)
        # Between the listed enrollments, only a revoked index shows that another sensor has had it.
        rows = np.flatnonzero(self.get_revoked()[start:stop] & bool(self.enrollments))
        rows = rows[start + rows >= self.first_hashed_index]
        is_foreign[rows] = ~mark_names([names[row] for row in rows.tolist()], self.revoked_name_hashes)
        for entry in self.enrollments:
            if entry.stop > start and entry.start < stop:
                batch = slice(max(0, entry.start - start), entry.stop - start)
                is_foreign[batch] = entry != build_enrollment(entry.start, names[batch])
        return is_foreign

    def remove_names(self, names: Sequence[str]) -> "RevocationList":
        """Drop the hashes of enrolled sensors, whose state the fleet has from now on."""
        enrolled = set(map(compute_name_hash, names)) if self.revoked_name_hashes else set()
        hashes = [value for value in self.revoked_name_hashes if value not in enrolled]
        return msgspec.structs.replace(self, revoked_name_hashes=hashes)

    def start_named_secrets(self, sensor_count: int) -> "RevocationList":
        """Call at each enrollment. A lost one of an earlier release keeps its secrets if it is repeated."""
        if self.first_named_index is not None:
            return self
        return msgspec.structs.replace(
            self, first_named_index=max(sensor_count, len(self.get_key_generations()))
        )

    def build_sensor_keys(
        self, start: int, names: Sequence[str]
    ) -> tuple[NDArray[np.bool_], NDArray[np.uint16]]:
        """Return `revoked` and `key_generations` for new sensors at the indexes from `start` on.

        An index that a lost entry used keeps its key and revocation, unless other sensors are known to have
        had it. It then gets a later key, since their bundles would otherwise work for the new sensors. A
        revocation then follows the name, or stays at its index if the name has no hash.
        """
        stop = start + len(names)
        revoked, generations = np.zeros(len(names), np.bool_), np.zeros(len(names), "<u2")
        earlier = self.get_key_generations()[start:stop]
        revoked[: len(earlier)], generations[: len(earlier)] = self.get_revoked()[start:stop], earlier
        is_hashed = np.arange(start, stop) >= self.first_hashed_index
        has_revoked_name = mark_names(names, self.revoked_name_hashes)
        is_foreign = self.mark_foreign(start, names)
        rows = [*np.flatnonzero(is_foreign).tolist(), *self.move_rotations(start, names)[1]]
        generations[rows] = raise_generations(generations[rows])
        return revoked & ~(is_foreign & is_hashed) | has_revoked_name, generations


def mark_names(names: Sequence[str], name_hashes: Sequence[bytes]) -> NDArray[np.bool_]:
    if not (hashes := set(name_hashes)):
        return np.zeros(len(names), np.bool_)
    return np.array([compute_name_hash(name) in hashes for name in names], np.bool_)


def raise_generations(generations: NDArray[np.uint16]) -> NDArray[np.uint16]:
    return np.asarray(np.minimum(generations, np.iinfo(np.uint16).max - 1) + 1, np.uint16)


def get_inherited_revocations(state: ClusterState) -> RevocationList:
    is_restored = state.log.has_part(INHERITED_PART)
    return state.read_part(INHERITED_PART, RevocationList) if is_restored else RevocationList()


def get_secret_ids(state: ClusterState) -> dict[int, str]:
    return select_secret_ids(state.sensor_names, get_inherited_revocations(state).first_named_index)


def get_enrollments(state: ClusterState) -> list[Enrollment]:
    """Return the first, and the latest MAX_ENROLLMENT_COUNT."""
    return state.read_part(ENROLLMENTS_PART, list[Enrollment])


def summarize_fingerprints(fingerprints: Fingerprints) -> NDArray[np.int8]:
    return np.rint(_scale_fingerprints(fingerprints)).astype(np.int8)


def _scale_fingerprints(fingerprints: Fingerprints) -> Fingerprints:
    steps = fingerprints[:, :: FINGERPRINT_SIZE // SUMMARY_SIZE] / SUMMARY_STEP
    return np.asarray(np.clip(steps, -127, 127), np.float32)
