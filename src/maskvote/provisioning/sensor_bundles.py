"""Sensor bundles: one small file with each sensor's secret, beside one enrollment file for all of them."""

import re
import stat
import time
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import tomli_w

from maskvote.cloud.operators import RadioBudget
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.protocol.registry import District, Topology
from maskvote.provisioning.authority import Authority
from maskvote.provisioning.files import create_private_directory, write_private_file
from maskvote.recordings.tables import write_table
from maskvote.sensor.config import GatewayAddress, load_enrollment, write_enrollment

ENROLLMENT_FILE_NAME = "enrollment.bin"
INDEX_FILE_NAME = "index.csv"
ARCHIVE_FILE_NAME = "bundles.zip"
# Larger sets go into one archive: 200,000 separate files take 800 MB, and up to 20 s of system calls.
MAX_SEPARATE_FILE_COUNT = 10_000

_PORTABLE_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")


@dataclass(frozen=True, slots=True)
class SensorEntry:
    name: str
    index: int
    district: int
    key_generation: int = 0


def get_file_stem(sensor: SensorEntry) -> str:
    """Return the sensor's name if it is safe as a file name, or else an underscore and its index."""
    return sensor.name if _PORTABLE_NAME.fullmatch(sensor.name) else f"_{sensor.index}"


def write_sensor_bundles(
    authority: Authority,
    topology: Topology,
    budget: RadioBudget,
    sensors: Sequence[SensorEntry],
    directory: Path,
    shared_clips: bytes | None = None,
) -> None:
    """Write STEM.toml for each sensor, the enrollment file, and an index from names to files.

    `shared_clips` replace those that the cluster was created with.
    """
    create_private_directory(directory)
    enrollment = load_enrollment(authority.directory / ENROLLMENT_FILE_NAME)
    enrollment = msgspec.structs.replace(enrollment, shared_clips=shared_clips or enrollment.shared_clips)
    write_enrollment(
        directory / ENROLLMENT_FILE_NAME, msgspec.structs.replace(enrollment, key_set=topology.key_set)
    )
    files = _format_bundles(authority.fleet_secret, topology, budget, sensors)
    if len(sensors) > MAX_SEPARATE_FILE_COUNT:
        _write_archive(directory / ARCHIVE_FILE_NAME, files)
    else:
        for file_name, text in files:
            write_private_file(directory / file_name, text.encode())
    rows = (
        (sensor.name, topology.districts[sensor.district].name, sensor.index, f"{get_file_stem(sensor)}.toml")
        for sensor in sensors
    )
    with (directory / INDEX_FILE_NAME).open("w", encoding="utf-8", newline="") as file:
        write_table(file, ("sensor_id", "district_id", "index", "file"), rows)


def _format_bundles(
    fleet_secret: bytes, topology: Topology, budget: RadioBudget, sensors: Sequence[SensorEntry]
) -> Iterator[tuple[str, str]]:
    """Yield (file name, TOML of a SensorConfig). The TOML writer is slow, so it runs once per district."""
    shared_texts = [_format_shared_keys(topology, district, budget) for district in topology.districts]
    for sensor in sensors:
        stem = get_file_stem(sensor)  # It needs no escaping.
        secret = derive_sensor_secret(fleet_secret, sensor.index, sensor.key_generation).hex()
        own_text = (
            f'format = 1\nsensor_index = {sensor.index}\nsecret = "{secret}"\n'
            f'state_directory = "state/{stem}"\nrecordings_directory = "recordings/{stem}"\n'
        )
        yield f"{stem}.toml", own_text + shared_texts[sensor.district]


def _format_shared_keys(topology: Topology, district: District, budget: RadioBudget) -> str:
    gateways = [
        GatewayAddress(index, topology.gateways[index].client_address, topology.gateways[index].generation)
        for index in district.get_gateways()
    ]
    return tomli_w.dumps(msgspec.structs.asdict(budget) | {"gateways": msgspec.to_builtins(gateways)})


def _write_archive(path: Path, files: Iterable[tuple[str, str]]) -> None:
    write_private_file(path, b"")
    timestamp = time.localtime()[:6]
    with zipfile.ZipFile(path, "w") as archive:
        for file_name, text in files:
            member = zipfile.ZipInfo(file_name, timestamp)
            member.external_attr = (stat.S_IFREG | 0o600) << 16
            archive.writestr(member, text)
