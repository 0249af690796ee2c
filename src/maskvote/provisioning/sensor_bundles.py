"""Sensor bundles: one small TOML file per sensor, and one enrollment file for all of them."""

import io
import re
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import tomli_w

from maskvote.cloud.state.operators import RadioBudget
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.protocol.registry import District, Topology
from maskvote.provisioning.authority import Authority
from maskvote.provisioning.files import create_private_directory, open_private_file, write_private_file
from maskvote.provisioning.zip_archive import Chunk, encode_chunk, write_archive
from maskvote.recordings.tables import write_table
from maskvote.runtime.process_pool import start_jobs
from maskvote.sensor.config import GatewayAddress, load_enrollment, write_enrollment
from maskvote.training.plan_radio import RadioSettings

ENROLLMENT_FILE_NAME = "enrollment.bin"
INDEX_FILE_NAME = "index.csv"
ARCHIVE_FILE_NAME = "bundles.zip"
# Larger sets go into one archive: 200,000 separate files take 800 MB, and up to 20 s of system calls.
MAX_SEPARATE_FILE_COUNT = 10_000
SENSORS_PER_CHUNK = 20_000
MAX_PROCESS_COUNT = 8  # More would encode faster than one process can write.
RECORDINGS_DIRECTORY_NAME = "recordings"
MAX_FILE_NAME_SIZE_BYTES = 255

_PORTABLE_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")


class SensorColumns(NamedTuple):
    names: Sequence[str]
    indexes: Sequence[int]
    districts: Sequence[int]
    key_generations: Sequence[int]

    def select_rows(self, rows: slice) -> "SensorColumns":
        return SensorColumns(
            self.names[rows], self.indexes[rows], self.districts[rows], self.key_generations[rows]
        )


class _DistrictTexts(NamedTuple):
    name: str
    shared_keys: str


def write_sensor_bundles(
    authority: Authority,
    topology: Topology,
    budget: RadioBudget,
    sensors: SensorColumns,
    directory: Path,
    shared_clips: bytes | None = None,
    first_named_index: int | None = None,
    round_period_s: float | None = None,
    radio: RadioSettings | None = None,
) -> None:
    """Write STEM.toml for each sensor, the enrollment file, and an index from names to files.

    `shared_clips`, `round_period_s` and `radio` replace the values that the cluster was created with.
    `first_named_index` is that of Registry.
    """
    create_private_directory(directory)
    enrollment = load_enrollment(authority.directory / ENROLLMENT_FILE_NAME)
    parameters = msgspec.structs.replace(
        enrollment.parameters,
        round_period_s=round_period_s or enrollment.parameters.round_period_s,
        radio=radio or enrollment.parameters.radio,
    )
    enrollment = msgspec.structs.replace(
        enrollment,
        key_set=topology.key_set,
        parameters=parameters,
        shared_clips=shared_clips or enrollment.shared_clips,
    )
    write_enrollment(directory / ENROLLMENT_FILE_NAME, enrollment)
    districts = {
        index: _format_district(topology, topology.districts[index], budget)
        for index in set(sensors.districts)
    }
    if len(sensors.names) <= MAX_SEPARATE_FILE_COUNT:
        files, index = _format_bundles(authority.fleet_secret, first_named_index, districts, sensors)
        for file_name, content in files:
            write_private_file(directory / file_name.decode(), content)
        (directory / INDEX_FILE_NAME).write_bytes(index)
        return
    starts = range(0, len(sensors.names), SENSORS_PER_CHUNK)
    jobs = [sensors.select_rows(slice(start, start + SENSORS_PER_CHUNK)) for start in starts]
    with (
        start_jobs(
            partial(_encode_bundles, authority.fleet_secret, first_named_index, districts),
            jobs,
            MAX_PROCESS_COUNT,
        ) as results,
        open_private_file(directory / ARCHIVE_FILE_NAME) as archive_file,
        (directory / INDEX_FILE_NAME).open("wb") as index_file,
    ):

        def iterate_chunks() -> Iterator[Chunk]:
            for chunk, index in results:
                index_file.write(index.partition(b"\n")[2] if index_file.tell() else index)
                yield chunk

        write_archive(archive_file, iterate_chunks())


def _encode_bundles(
    fleet_secret: bytes,
    first_named_index: int | None,
    districts: Mapping[int, _DistrictTexts],
    sensors: SensorColumns,
) -> tuple[Chunk, bytes]:
    files, index = _format_bundles(fleet_secret, first_named_index, districts, sensors)
    return encode_chunk(files), index


def _format_bundles(
    fleet_secret: bytes,
    first_named_index: int | None,
    districts: Mapping[int, _DistrictTexts],
    sensors: SensorColumns,
) -> tuple[list[tuple[bytes, bytes]], bytes]:
    """Return (file name, TOML of a SensorConfig) for each sensor, and their index as CSV."""
    files, rows, index_file = [], [], io.StringIO()
    for name, index, district, key_generation in zip(*sensors, strict=True):
        stem = name if _PORTABLE_NAME.fullmatch(name) else f"_{index}"  # It needs no escaping.
        is_named = first_named_index is not None and index >= first_named_index
        secret = derive_sensor_secret(fleet_secret, index, key_generation, name if is_named else "").hex()
        text = (
            f'format = 1\nsensor_index = {index}\nsecret = "{secret}"\nstate_directory = "state/{stem}"\n'
            f"{_format_recordings_key(name, stem)}{districts[district].shared_keys}"
        )
        files.append((f"{stem}.toml".encode(), text.encode()))
        rows.append((name, districts[district].name, index, f"{stem}.toml"))
    write_table(index_file, ("sensor_id", "district_id", "index", "file"), rows)
    return files, index_file.getvalue().encode()


def _format_recordings_key(name: str, stem: str) -> str:
    """The directory has the sensor's ID, unless that is not a path below RECORDINGS_DIRECTORY_NAME."""
    if name != stem and all(
        part not in ("", ".", "..") and len(part.encode()) <= MAX_FILE_NAME_SIZE_BYTES
        for part in name.split("/")
    ):
        return tomli_w.dumps({"recordings_directory": f"{RECORDINGS_DIRECTORY_NAME}/{name}"})
    return f'recordings_directory = "{RECORDINGS_DIRECTORY_NAME}/{stem}"\n'


def _format_district(topology: Topology, district: District, budget: RadioBudget) -> _DistrictTexts:
    """The TOML writer is slow, so it runs once per district."""
    gateways = [
        GatewayAddress(index, topology.gateways[index].client_address, topology.gateways[index].generation)
        for index in district.get_gateways()
    ]
    shared_keys = msgspec.structs.asdict(budget) | {"gateways": msgspec.to_builtins(gateways)}
    return _DistrictTexts(district.name, tomli_w.dumps(shared_keys))
