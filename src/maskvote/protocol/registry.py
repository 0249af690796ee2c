"""The enrolled nodes, districts and sensors, and the cluster's fixed parameters."""

from collections.abc import Sequence
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.settings import TrainingSettings
from maskvote.model.specification import compute_model_id
from maskvote.protocol.keys import Identity, KeySet, parse_node_name
from maskvote.training.cohort import count_cell_sensors, get_cell_indexes
from maskvote.training.plan_radio import RadioSettings

QUORUM_PERCENT = 60


def get_quorum_size(gateway_count: int) -> int:
    return -(-gateway_count * QUORUM_PERCENT // 100)


class ClusterParameters(msgspec.Struct, frozen=True):
    """Without `cohort_size` every round invites every sensor, and without `radio` no channel limits a plan.

    `cohort_seed` decides which sensors vote together, so sensors must not learn it.
    With `is_round_count_fitted`, the labels decide the number of rounds, and otherwise only their kinds.
    `is_later_model` says that the cluster was created with another model than that of `settings`. It is not
    encoded otherwise, because a gateway of 0.5.0 must reproduce the bytes of its assignment.
    """

    settings: TrainingSettings
    round_period_s: float
    cohort_size: int | None = None
    cohort_seed: int = 0
    radio: RadioSettings | None = None
    is_round_count_fitted: bool = False
    is_later_model: bool | msgspec.UnsetType = msgspec.UNSET

    @property
    def signed_model_id(self) -> bytes:
        """The `model_id` of the versions and releases that are trained with these parameters."""
        return compute_model_id(self.settings) if self.is_later_model else b""


class NodeRecord(msgspec.Struct, frozen=True):
    """Advertised "host:port" of the backhaul, and of a gateway's radio or a cloud node's API."""

    address: str
    client_address: str
    generation: int = 0
    is_enrolled: bool = True
    public_key: bytes = b""

    def accepts_identity(self, identity: Identity) -> bool:
        """A later generation is accepted too, since this record may be from an old disk or a backup."""
        return self.is_enrolled and (
            identity.is_listed(self.generation, self.public_key)
            or identity.is_enrolled_after(self.generation)
        )


class CloudDirectory:
    """The cloud nodes' backhaul addresses: those of the bundle, until a record of a replacement is seen."""

    def __init__(self, configured: Sequence[str]) -> None:
        self.addresses = list(configured)
        self._generations = [0] * len(configured)

    def update_addresses(self, records: Sequence[NodeRecord]) -> None:
        for index, record in enumerate(records):
            if record.generation > self._generations[index]:
                self.addresses[index], self._generations[index] = record.address, record.generation


class District(msgspec.Struct, frozen=True):
    name: str
    primary: int
    standby: int | None

    def get_gateways(self) -> tuple[int, ...]:
        return (self.primary,) if self.standby is None else (self.primary, self.standby)


class Topology(msgspec.Struct, frozen=True):
    """Nodes and districts by index. A change takes effect as soon as it is committed."""

    clouds: tuple[NodeRecord, ...]
    gateways: tuple[NodeRecord, ...]
    districts: tuple[District, ...]
    key_set: KeySet

    def list_enrolled_gateways(self) -> list[int]:
        """Return the witnesses, who are also the gateways that the 60% rule counts."""
        return [index for index, gateway in enumerate(self.gateways) if gateway.is_enrolled]

    def is_authorized(self, identity: Identity) -> bool:
        try:
            role, index = parse_node_name(identity.name)
        except ValueError:
            return False
        records = self.clouds if role == "cloud" else self.gateways
        return index < len(records) and records[index].accepts_identity(identity)


class Fleet(msgspec.Struct, frozen=True, dict=True):
    """Sensors by index: districts int32[N], revoked bool[N], key_generations uint16[N], all little-endian.

    `strata` is uint8 for the first sensors (0 neither, 1 confirmed no-leak, 2 confirmed leak); the others
    have 0.
    A change raises `epoch` and takes effect with the next version.
    """

    epoch: int
    districts: bytes
    revoked: bytes
    key_generations: bytes
    strata: bytes = b""

    @property
    def sensor_count(self) -> int:
        return len(self.revoked)

    def get_districts(self) -> NDArray[np.int32]:
        return np.frombuffer(self.districts, "<i4")

    def get_revoked(self) -> NDArray[np.bool_]:
        return np.frombuffer(self.revoked, np.bool_)

    def get_key_generations(self) -> NDArray[np.uint16]:
        return np.frombuffer(self.key_generations, "<u2")

    def get_strata(self) -> NDArray[np.uint8]:
        return np.frombuffer(self.strata.ljust(self.sensor_count, b"\0"), np.uint8)

    def get_cells(self) -> NDArray[np.int64]:
        """Return each sensor's cell of the cohort plan, which is negative if the sensor is revoked."""
        return get_cell_indexes(np.where(self.get_revoked(), -1, self.get_districts()), self.get_strata())

    @cached_property
    def cell_sizes(self) -> NDArray[np.int64]:
        """The active sensors of each cell, up to the last cell that has any."""
        return count_cell_sensors(self.get_cells())

    def get_active_districts(self) -> NDArray[np.int64]:
        """Return each sensor's district, or -1 if it is revoked."""
        return np.where(self.get_revoked(), np.int64(-1), self.get_districts())

    def build_rosters(self, district_count: int) -> list[NDArray[np.int64]]:
        """Return the ascending indexes of each district's active sensors."""
        districts = self.get_active_districts()
        order = np.argsort(districts, kind="stable")
        bounds = np.searchsorted(districts[order], np.arange(district_count + 1))
        return [order[bounds[district] : bounds[district + 1]] for district in range(district_count)]


def create_fleet(sensor_districts: NDArray[np.integer], strata: bytes = b"") -> Fleet:
    districts, sensor_count = sensor_districts.astype("<i4").tobytes(), len(sensor_districts)
    return Fleet(0, districts, bytes(sensor_count), bytes(2 * sensor_count), strata)
