"""A sensor's bundle: its own small configuration file, and the enrollment file that the fleet shares."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from maskvote.atomic_files import write_file
from maskvote.errors import InputError
from maskvote.file_format import FileFormat
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.settings import select_enrollment_clips
from maskvote.protocol.config import Address, Duration
from maskvote.protocol.keys import KeySet, TrustAnchor
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.sensor_messages import MAX_BURST_LENGTH
from maskvote.protocol.versions import Version

Index = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class Enrollment(msgspec.Struct, frozen=True):
    """Holds no secret. `shared_clips` is encode_clips of select_enrollment_clips."""

    cluster_id: bytes
    root_public_key: bytes
    key_set: KeySet
    parameters: ClusterParameters
    genesis: Version
    shared_clips: bytes

    @property
    def anchor(self) -> TrustAnchor:
        return TrustAnchor(self.cluster_id, self.root_public_key)


def create_enrollment(
    anchor: TrustAnchor,
    key_set: KeySet,
    parameters: ClusterParameters,
    genesis: Version,
    trusted: LabelledClips,
) -> Enrollment:
    shared_clips = encode_clips(select_enrollment_clips(trusted))
    parameters = msgspec.structs.replace(parameters, cohort_seed=0)  # It is secret from the sensors.
    return Enrollment(anchor.cluster_id, anchor.root_public_key, key_set, parameters, genesis, shared_clips)


ENROLLMENT_FORMAT = FileFormat("enrollment file", b"MVENROLL", 1, Enrollment, 64 * 2**20)


class GatewayAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`generation` is the lowest that the sensor accepts; it learns later ones from the gateway."""

    index: Index
    address: Address
    generation: Index = 0


class SensorConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Paths are relative to the configuration file. docs/reference/configuration.md has each key."""

    format: Literal[1] = 1
    sensor_index: Index
    secret: str
    gateways: Annotated[tuple[GatewayAddress, ...], msgspec.Meta(min_length=1, max_length=2)]
    enrollment_file: Path = Path("enrollment.bin")
    state_directory: Path = Path("state")
    start_marker_directory: Path = Path("started")
    recordings_directory: Path = Path("recordings")
    battery_path: Path | None = None
    bits_per_second: Annotated[float, msgspec.Meta(gt=0, le=1e12)] = 20000.0
    seconds_per_hour: Annotated[float, msgspec.Meta(gt=0, le=3600)] = 30.0
    max_datagram_bytes: Annotated[int, msgspec.Meta(ge=64, le=65000)] = 1024
    max_duplicates: Annotated[int, msgspec.Meta(ge=0, le=8)] = 1
    reply_delay_s: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.0
    reply_timeout_s: Duration | None = None
    attempts_per_gateway: Annotated[int, msgspec.Meta(ge=1, le=16)] = 4
    max_burst_length: Annotated[int, msgspec.Meta(ge=1, le=MAX_BURST_LENGTH)] = MAX_BURST_LENGTH
    broadcast_address: str | None = None  # None: that of the enrollment file
    # Off: a sensor cannot know its driver's file. With it, news arrives within the check interval, not the
    # poll interval. Set it if the radio has one, and the device stays on (journal/wake-signal.md).
    carrier_path: Path | None = None
    broadcast_jitter_s: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.02

    def __post_init__(self) -> None:
        # Checked here, because the message for a constraint would print the secret.
        if len(self.secret) != 64 or self.secret.lower().strip("0123456789abcdef"):
            raise ValueError(f"secret has {len(self.secret)} characters, expected 64 hexadecimal digits")
        if len({gateway.index for gateway in self.gateways}) != len(self.gateways):
            raise ValueError(f"gateways lists index {self.gateways[0].index} twice")


def require_same_cluster(config: SensorConfig, enrollment: Enrollment, stored_cluster_id: bytes) -> None:
    if stored_cluster_id != enrollment.cluster_id:
        raise InputError(
            f"state_directory = {str(config.state_directory)!r} belongs to cluster "
            f"{stored_cluster_id.hex()}, but {config.enrollment_file} to {enrollment.cluster_id.hex()}"
        )


def write_enrollment(path: Path, enrollment: Enrollment) -> None:
    write_file(path, ENROLLMENT_FORMAT.encode_body(enrollment))


def load_enrollment(path: Path) -> Enrollment:
    return ENROLLMENT_FORMAT.load_body(path)
