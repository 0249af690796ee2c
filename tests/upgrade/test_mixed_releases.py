"""A running cluster of the previous release is upgraded as the changelog says, the gateways last."""

import time

import pytest

from maskvote.cloud.api.client import ApiClient
from maskvote.errors import InputError
from tests.provisioning.running_cluster import CLOUDS, WAIT_TIMEOUT_S, RunningCluster, wait_until
from tests.upgrade import clips
from tests.upgrade.alarm_poller import poll_alarms
from tests.upgrade.previous_release import extract_previous_release

GATEWAYS = ("gateway-0", "gateway-1", "gateway-2")
# Each of these is switched on at another step, with a leak on its last four nights.
CLOSED_SENSOR, MIXED_SENSOR, REFUSED_SENSOR = LEAKING_SENSORS = ("S2", "S5", "S8")
DAY_S = 86400


class PreviousCluster(RunningCluster):
    """All processes start with the previous release. `run` uses this release's command line."""

    def __init__(self, directory, previous):
        self.directory, self.previous, self.processes = directory / "cluster", previous, {}
        rows = [f"{name},D{index // 3}\n" for index, name in enumerate(clips.SENSOR_NAMES)]
        (directory / "fleet.csv").write_text("sensor_id,district_id\n" + "".join(rows))
        options = "--rounds 1000 --round-period-s 1 --radio-bits-per-second 40000000"
        trusted_file = clips.write_trusted_clips(directory / "trusted")
        previous.run_command(
            "init", directory / "fleet.csv", trusted_file, "-o", self.directory, *options.split()
        )
        self.client = ApiClient(self.directory / "operators/admin/operator.toml", WAIT_TIMEOUT_S)
        clips.write_sensor_clips(self.directory / "recordings")

    def __enter__(self):
        return self

    def run_previous(self, *arguments):
        return self.previous.run_command(*arguments, "-c", self.directory, "--timeout-s", WAIT_TIMEOUT_S)

    def start_previous_nodes(self, *names):
        for name in names:
            self.start_node(name, self.previous.create_node_job(self.directory / "nodes" / name))

    def start_previous_sensors(self, *names):
        files = [self.directory / f"sensors/{name}.toml" for name in names]
        self.start_node(names[0], self.previous.create_sensor_job(files, self.directory / "recordings"))

    def start_leaking_sensor(self, name):
        directory = self.directory / "recordings" / name
        for file in directory.iterdir():
            file.unlink()
        source_directory = clips.write_clips(self.directory / "leaks" / name, 102, [8000] * 16).parent
        for index in range(8):
            time_s = time.time() - (1 + index // 2) * DAY_S - 60 * (index % 2)
            file_name = time.strftime("%Y%m%dT%H%M%SZ.wav", time.gmtime(time_s))
            (source_directory / f"{2 * index + 1}.wav").rename(directory / file_name)
        self.start_previous_sensors(name)

    def wait_for_leak(self, sensor):
        return wait_until(
            lambda: self.run_json("alarms", "--state", "leak", "--sensor", sensor), f"the leak of {sensor}"
        )

    def wait_for_release(self, number, sensors):
        """The timeout covers the delivery. `download` first waits for the computation, without one."""
        self.run("download", self.directory / "release.maskvote", "--version", number)

        def is_held():
            rows = self.run_json("sensors", "list")
            return {row["release"] for row in rows if row["sensor_id"] in sensors} == {number}

        wait_until(is_held, f"release {number} at {sensors}")

    def get_upgrade_states(self):
        return {row["node"]: row["state"] for row in self.run_json("upgrade", "status")["nodes"]}

    def count_rounds(self):
        return sum(row["source"] == "round" for row in self.list_versions())


def has_delivered_labels(progress):
    return progress["delivered_count"] == progress["label_count"] >= 2


def test_cluster_of_the_previous_release_is_upgraded_without_an_outage(tmp_path):
    quiet_sensors = [name for name in clips.SENSOR_NAMES if name not in LEAKING_SENSORS]
    with PreviousCluster(tmp_path, extract_previous_release(tmp_path)) as cluster:
        cluster.start_previous_nodes(*CLOUDS, *GATEWAYS)
        cluster.run_previous("bootstrap")
        cluster.start_previous_sensors(*quiet_sensors)
        cluster.start_leaking_sensor(CLOSED_SENSOR)
        first_version = cluster.wait_for_round()["version"]
        cluster.run_previous("rollback", first_version)
        (closed_alarm,) = cluster.wait_for_leak(CLOSED_SENSOR)
        cluster.run_previous("alarms", "close", closed_alarm["alarm_id"], "--outcome", "leak")

        cluster.stop_nodes(*CLOUDS)
        for name in CLOUDS:
            cluster.start_node(name)
        cluster.wait_for_nodes()
        round_count = cluster.count_rounds()
        with poll_alarms(cluster.client.config_file):
            assert cluster.get_upgrade_states() == dict.fromkeys(CLOUDS, "upgraded") | dict.fromkeys(
                GATEWAYS, "old"
            )
            assert "waits for `maskvote upgrade finalize`" in cluster.client.get_status().reason
            cluster.wait_for_release(cluster.run_json("rollback", 0)["version"], quiet_sensors)

            cluster.stop_nodes("gateway-0")
            cluster.start_node("gateway-0")
            cluster.wait_for_nodes()
            with pytest.raises(InputError, match="old release: gateway-1, gateway-2;"):
                cluster.run("upgrade", "finalize")
            cluster.start_leaking_sensor(MIXED_SENSOR)  # Both of its gateways are old.
            (alarm,) = cluster.wait_for_leak(MIXED_SENSOR)
            cluster.run("alarms", "close", alarm["alarm_id"], "--outcome", "leak")
            wait_until(
                lambda: has_delivered_labels(cluster.client.get_json("label-progress")["fleet"]),
                "the delivery of the closures' labels",
            )
            cluster.wait_for_release(cluster.run_json("rollback", first_version)["version"], quiet_sensors)
            assert cluster.count_rounds() == round_count

            cluster.stop_nodes("gateway-1", "gateway-2")
            cluster.start_node("gateway-1")
            wait_until(lambda: cluster.get_upgrade_states()["gateway-1"] == "upgraded", "gateway-1")
            assert "before they rejoin: gateway-2\n" in cluster.run("upgrade", "finalize")

            cluster.start_previous_nodes("gateway-2")
            cluster.wait_for_status(lambda status: "incompatible release: gateway-2" in status.reason)
            assert cluster.get_upgrade_states()["gateway-2"] == "incompatible"
            cluster.start_leaking_sensor(REFUSED_SENSOR)
            cluster.stop_nodes("gateway-2")
            cluster.start_node("gateway-2")
            cluster.wait_for_leak(REFUSED_SENSOR)
            cluster.wait_for_round()
        closed = cluster.run_json("alarms", "--status", "closed")
        assert {row["alarm_id"] for row in closed} == {closed_alarm["alarm_id"], alarm["alarm_id"]}
        assert set(cluster.get_upgrade_states().values()) == {"upgraded"}
