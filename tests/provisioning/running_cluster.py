"""A provisioned cluster of real processes on wall-clock deadlines, driven by the operator's commands."""

import contextlib
import io
import json
import socket
import time
import urllib.error
import urllib.request
from functools import partial

import numpy as np
import typer
from prometheus_client.parser import text_string_to_metric_families

from maskvote.cli.operator_commands import register_operator_commands
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.state.operators import RadioBudget
from maskvote.errors import StalledError
from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.settings import DEFAULT_MIN_VOTE_CLIP_COUNT, TINY_NETWORK, create_settings
from maskvote.protocol.config import read_toml, split_address
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.sensor_messages import FetchReply, FetchRequest
from maskvote.provisioning import local_cluster
from maskvote.provisioning.deployment import build_cluster_plan, provision_deployment
from maskvote.provisioning.fleet_files import FleetFile
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.sensor.client import GatewayClient, Progress
from tests.upgrade.clips import write_clips

WAIT_TIMEOUT_S = 60
CLOUDS = ("cloud-0", "cloud-1", "cloud-2")
APP = typer.Typer()
register_operator_commands(APP)
COMMAND = typer.main.get_command(APP)


def run_cli(*arguments):
    """Return the standard output of an operator's command. Its InputError or StalledError propagates."""
    with contextlib.redirect_stdout(io.StringIO()) as output:
        COMMAND.main([*map(str, arguments)], standalone_mode=False)
    return output.getvalue()


def wait_until(condition, description):
    """Return the first true value of `condition()`; an unreachable cluster counts as false."""
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(StalledError, ConnectionError, urllib.error.URLError):
            if value := condition():
                return value
        time.sleep(0.1)
    raise TimeoutError(f"timeout while waiting for {description}")


def create_trusted_clips(seed=0):
    labels = np.arange(80) % 2 == 1
    features = np.random.default_rng(seed).standard_normal((80, FEATURE_COUNT)) + 2 * labels[:, None]
    return LabelledClips(features.astype(np.float32), labels)


def provision(directory, districts, sensors_per_district=2, round_count=1000, round_period_s=1.0):
    """Sensor `sD-K` is the K-th of district D."""
    pairs = [
        (f"s{index}-{number}", name)
        for index, name in enumerate(districts)
        for number in range(sensors_per_district)
    ]
    fleet = FleetFile(directory, [pair[0] for pair in pairs], [pair[1] for pair in pairs], {})
    trusted = create_trusted_clips()
    parameters = ClusterParameters(
        create_settings(trusted, 1, round_count, stops_on_convergence=False, **TINY_NETWORK), round_period_s
    )
    plan = build_cluster_plan(fleet, None, parameters, trusted, RadioBudget(seconds_per_hour=600))
    return provision_deployment(plan, directory)


class RunningCluster:
    def __init__(self, directory, districts=("d0", "d1", "d2"), **options):
        self.directory, self.provisioned = directory, provision(directory, districts, **options)
        self.client = ApiClient(self.provisioned.operator_config_file, WAIT_TIMEOUT_S)
        self.processes = {}

    def __enter__(self):
        try:
            for name in local_cluster.list_node_jobs(self.directory):
                self.start_node(name)
            bootstrap_cluster(self.directory)
            self.wait_for_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        local_cluster.stop_processes(list(self.processes.values()))

    def start_node(self, name, job=None):
        job = job or local_cluster.list_node_jobs(self.directory)[name]
        self.processes[name] = local_cluster.start_process(name, job, self.directory / "run")

    def start_sensors(self, bundle_directory=None):
        files = sorted((bundle_directory or self.directory / "sensors").glob("*.toml"))
        name = f"sensors-{files[0].parent.name}"
        for seed, file in enumerate(files):
            if not (clip_directory := self.directory / read_toml(file)["recordings_directory"]).exists():
                write_clips(clip_directory, seed, [8000] * DEFAULT_MIN_VOTE_CLIP_COUNT)
        self.start_node(name, partial(local_cluster.run_sensors, files, self.directory / "recordings"))
        return name

    def stop_nodes(self, *names):
        local_cluster.stop_processes([self.processes.pop(name) for name in names])

    def kill_nodes(self, *names):
        for name in names:
            self.processes[name].kill()
        self.stop_nodes(*names)

    def run(self, *arguments, credentials=None, timeout_s=WAIT_TIMEOUT_S):
        return run_cli(*arguments, "-c", credentials or self.directory, "--timeout-s", timeout_s)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options))

    def wait_for_nodes(self):
        self.run("status", "--wait")

    def wait_for_status(self, condition):
        return wait_until(lambda: condition(status := self.client.get_status()) and status, "a status")

    def list_versions(self):
        return self.run_json("rounds", "--limit", 10_000)

    def wait_for_round(self, **expected):
        """Return the first round that is committed after this call and has the `expected` values."""
        latest = self.list_versions()[-1]["version"]

        def find_round():
            rounds = [
                row for row in self.list_versions() if row["version"] > latest and row["source"] == "round"
            ]
            return next((row for row in rounds if expected.items() <= row.items()), None)

        return wait_until(find_round, f"a round with {expected}")

    def get_config_file(self, name):
        return self.directory / "nodes" / name / "node.toml"

    def fetch_monitoring_path(self, name, path):
        """Return (HTTP status, text) from the node's metrics server."""
        address = read_toml(self.get_config_file(name))["metrics_bind_address"]
        return fetch_url(f"http://{address}{path}")

    def get_metrics(self, name):
        """Return the samples by name; a rejection counter is named by its reason."""
        families = text_string_to_metric_families(self.fetch_monitoring_path(name, "/metrics")[1])
        return {
            sample.labels.get("reason", sample.name): sample.value
            for family in families
            for sample in family.samples
        }

    def is_sensor_served(self, bundle_file, sensor_index=None):
        """Return whether the bundle's primary gateway answers a fetch under its secret."""
        config = read_toml(bundle_file)
        gateway, index = (
            config["gateways"][0],
            config["sensor_index"] if sensor_index is None else sensor_index,
        )
        client = GatewayClient(index, bytes.fromhex(config["secret"]), gateway["index"])
        client.start_fetch(FetchRequest(0, 0, 0))
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.connect(split_address(gateway["address"]))
            udp_socket.settimeout(0.2)
            for _ in range(10):
                udp_socket.send(client.build_datagram())
                with contextlib.suppress(TimeoutError):
                    while (result := client.handle_datagram(udp_socket.recv(2048))) is Progress.IGNORED:
                        pass
                    if isinstance(result, FetchReply):
                        return True
        return False


def fetch_url(url):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
