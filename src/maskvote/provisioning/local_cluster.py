"""Runs a provisioned cluster on this machine: one process per node, and the sensors in a few more."""

import asyncio
import os
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec
import uvloop
from cryptography import x509

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.main import run_cloud
from maskvote.errors import InputError, StalledError
from maskvote.gateway.main import run_gateway
from maskvote.protocol.config import CloudConfig, GatewayConfig, load_config
from maskvote.protocol.keys import Identity, read_identity
from maskvote.provisioning.bundles import NODE_CONFIG_FILE_NAME
from maskvote.provisioning.sensor_bundles import RECORDINGS_DIRECTORY_NAME
from maskvote.recordings.tables import sort_naturally
from maskvote.runtime.credentials import CREDENTIAL_ERRORS, read_file
from maskvote.runtime.launcher import Job, Process, stop_processes
from maskvote.runtime.logs import configure_logging
from maskvote.runtime.store import SqliteStore
from maskvote.sensor.boot_clock import read_boot_id
from maskvote.sensor.config import SensorConfig, load_enrollment
from maskvote.sensor.ledger import Boot
from maskvote.sensor.main import create_process_host
from maskvote.sensor.process import SensorProcess

MAX_LOCAL_SENSOR_COUNT = 2000
SENSORS_PER_PROCESS = 50


def _read_bundle_identities(cluster_directory: Path) -> dict[Path, Identity]:
    """Return the identity of each bundle under nodes/, by ascending generation."""
    identities = {}
    for config_file in sorted(cluster_directory.glob(f"nodes/*/{NODE_CONFIG_FILE_NAME}")):
        certificate_file = config_file.with_name("node.crt")
        try:
            identities[config_file.parent] = read_identity(
                x509.load_pem_x509_certificate(read_file(certificate_file))
            )
        except CREDENTIAL_ERRORS as error:
            raise InputError(f"{certificate_file}: not a node's certificate: {error}") from error
    if not identities:
        raise InputError(
            f"{cluster_directory}: no bundle under nodes/; expected the output of `maskvote init`"
        )
    return dict(sorted(identities.items(), key=lambda item: item[1].generation))


def list_unconfirmed_replacements(cluster_directory: Path) -> dict[Path, Identity]:
    """Return the bundles above a node's last confirmed one, whose commands may never have committed."""
    identities = _read_bundle_identities(cluster_directory)
    confirmed = {entry.name: entry.generation for entry in identities.values() if not entry.is_provisional}
    return {
        directory: identity
        for directory, identity in identities.items()
        if identity.generation > confirmed.get(identity.name, identity.generation)
    }


def list_committed_replacements(cluster_directory: Path, unconfirmed: Mapping[Path, Identity]) -> list[Path]:
    """Return those of `unconfirmed` whose generation a running cloud node lists. It needs no quorum."""
    try:
        status = ApiClient(cluster_directory / "operators/admin/operator.toml", timeout_s=0).get_status()
    except (InputError, StalledError):
        return []
    listed = {(row.node, row.generation) for row in (*status.clouds, *status.gateways)}
    return [path for path, identity in unconfirmed.items() if (identity.name, identity.generation) in listed]


def list_node_jobs(cluster_directory: Path, excluded: Collection[Path] = ()) -> dict[str, Job]:
    """Return one job per node, for its bundle of the highest generation that is not in `excluded`."""
    config_files = {
        identity.name: directory / NODE_CONFIG_FILE_NAME
        for directory, identity in _read_bundle_identities(cluster_directory).items()
        if directory not in excluded
    }
    return {
        name: partial(run_cloud, load_config(config_files[name], CloudConfig))
        if name.startswith("cloud-")
        else partial(run_gateway, load_config(config_files[name], GatewayConfig))
        for name in sort_naturally(config_files)
    }


def list_sensor_jobs(cluster_directory: Path, recordings_directory: Path) -> dict[str, Job]:
    """Return jobs for the sensors that have a directory of their name in `recordings_directory`."""
    files = sorted(cluster_directory.glob("sensors/*.toml"))
    files = [file for file in files if (recordings_directory / _read_clip_directory(file)).is_dir()]
    if not 0 < len(files) <= MAX_LOCAL_SENSOR_COUNT:
        raise InputError(
            f"--recordings {recordings_directory}: {len(files)} of its directories are named like a bundle "
            f"in {cluster_directory / 'sensors'}; expected 1 to {MAX_LOCAL_SENSOR_COUNT}"
        )
    groups = [
        files[start : start + SENSORS_PER_PROCESS] for start in range(0, len(files), SENSORS_PER_PROCESS)
    ]
    return {
        f"sensors-{number}": partial(run_sensors, group, recordings_directory)
        for number, group in enumerate(groups)
    }


def _read_clip_directory(bundle_file: Path) -> Path:
    """Return the sensor's ID as a path. A file is named _INDEX if the ID is not a portable file name."""
    if bundle_file.stem.startswith("_"):
        directory = load_config(bundle_file, SensorConfig).recordings_directory
        if directory.is_relative_to(parent := bundle_file.parent / RECORDINGS_DIRECTORY_NAME):
            return directory.relative_to(parent)
    return Path(bundle_file.stem)


def run_sensors(bundle_files: Sequence[Path], recordings_directory: Path) -> None:
    """Each sensor has the store that `maskvote sensor` would use, so either command can continue it."""
    configs = [
        msgspec.structs.replace(
            load_config(file, SensorConfig),
            recordings_directory=recordings_directory / _read_clip_directory(file),
        )
        for file in bundle_files
    ]
    enrollment = load_enrollment(configs[0].enrollment_file)

    async def serve() -> None:
        for config in configs:
            host = create_process_host(SqliteStore(config.state_directory), lambda *_: None)
            SensorProcess(host, config, enrollment, boot=Boot(read_boot_id())).start()
            await asyncio.sleep(0)
        await asyncio.Event().wait()

    uvloop.run(serve())


def start_process(name: str, job: Job, run_directory: Path) -> Process:
    """Fork `job`. Its output goes to NAME.log and its process ID to NAME.pid."""

    def run_job() -> None:
        os.setpgid(0, 0)  # Ctrl-C reaches the parent alone, which then stops the children in order.
        configure_logging()
        job()

    run_directory.mkdir(exist_ok=True)
    process = Process(run_job, run_directory / f"{name}.log")
    (run_directory / f"{name}.pid").write_text(f"{process.pid}\n")
    return process


@contextmanager
def run_processes(jobs: dict[str, Job], run_directory: Path) -> Iterator[dict[str, Process]]:
    processes: dict[str, Process] = {}
    try:
        for name, job in jobs.items():
            processes[name] = start_process(name, job, run_directory)
        yield processes
    finally:
        stop_processes(processes.values())
        for name in processes:
            (run_directory / f"{name}.pid").unlink(missing_ok=True)
