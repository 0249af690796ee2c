"""A cluster of real processes, and sensors that fetch, vote at random and report scripted scores over UDP."""

import socket
import time
from contextlib import suppress

import numpy as np

from maskvote.cloud.state import commands
from maskvote.model.model_file import load_model
from maskvote.protocol import updates
from maskvote.protocol.config import read_toml, split_address
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import Report, Stamp, derive_report_key, encode_report
from maskvote.protocol.sensor_messages import (
    FetchReply,
    FetchRequest,
    Participation,
    RequestSection,
    Section,
    Vote,
)
from maskvote.protocol.versions import compute_version_hash
from maskvote.sensor.client import GatewayClient, Progress
from maskvote.training.cohort import MAX_SLEEP_FACTOR
from maskvote.training.plan_rollout import POLL_INTERVAL_PERIODS
from tests.cli.test_initial_release import InitializedCluster
from tests.field.scripted_scores import NIGHT_COUNT, ScriptedScores, create_batches
from tests.provisioning.running_cluster import run_cli, wait_until
from tests.upgrade.clips import write_clips

DEPLOYED_ACCURACY = 90
# Under the poll interval that `init` chooses. A shorter one speeds up `retrain` only once this has passed.
INITIAL_MAX_SLEEP_S = 2 * POLL_INTERVAL_PERIODS * MAX_SLEEP_FACTOR


def create_cluster(directory, sensor_count, district_count):
    rows = "".join(f"S{index},D{index % district_count}\n" for index in range(sensor_count))
    (directory / "fleet.csv").write_text("sensor_id,district_id\n" + rows)
    trusted = write_clips(directory / "trusted", 100, [8000] * 240)
    options = ("--width", 8, "--rounds", 1, "--round-period-s", 2, "--radio-bits-per-second", 10**8)
    run_cli("init", directory / "fleet.csv", trusted, "-o", directory / "cluster", *options)
    return InitializedCluster(directory / "cluster")


class ScriptedSensor:
    def __init__(self, bundle_file):
        config = read_toml(bundle_file)
        self.secret, gateway = bytes.fromhex(config["secret"]), config["gateways"][0]
        self.client = GatewayClient(config["sensor_index"], self.secret, gateway["index"])
        self.address, self.release, self.reported = split_address(gateway["address"]), 0, None
        self.boot = 0

    def run_exchange(self):
        """Return the result of the started request, or None after a timeout."""
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, suppress(TimeoutError):
            udp_socket.connect(self.address)
            udp_socket.settimeout(2)
            for _ in range(100):
                udp_socket.send(self.client.build_datagram())
                while (result := self.client.handle_datagram(udp_socket.recv(2048))) is Progress.IGNORED:
                    pass
                if not isinstance(result, Progress):
                    return result
        return None


class ScriptedFleet:
    """The liars prepare each claim: their scores under the deployed release are its opposite."""

    def __init__(self, cluster, sensor_count, seed):
        self.cluster, self.scores = cluster, ScriptedScores(sensor_count, seed)
        self.sensors = [
            ScriptedSensor(cluster.directory / f"sensors/S{index}.toml") for index in range(sensor_count)
        ]
        self._rng, self._settings = (
            np.random.default_rng(seed),
            load_model(cluster.directory / "model.maskvote").settings,
        )
        self._key_set = cluster.client.get_status().cloud_registry.key_set
        self._first_night_s = (int(time.time()) // 86400 - NIGHT_COUNT - 1) * 86400 + 7200
        self._deployed_number, self._revision = 0, 0
        self._deployed_counts = self._staged_counts = self.scores.draw_release(DEPLOYED_ACCURACY)

    def deploy_first_release(self):
        self.cluster.run("configure", "--poll-interval-s", 4, "--now")  # Version 0 is never sent.
        earlier_sleep_end_s = time.monotonic() + INITIAL_MAX_SLEEP_S
        self._run_wakes_until(lambda progress: progress.released_version)
        labels = [int(LabelValue.LEAK if flag else LabelValue.NO_LEAK) for flag in self.scores.has_leak]
        ends_s = self._first_night_s - 7200, self._first_night_s + NIGHT_COUNT * 86400
        ranges = commands.LabelRanges(*([time_s] * len(labels) for time_s in ends_s), labels)
        names = [f"S{index}" for index in range(len(labels))]
        self.cluster.client.run_command(commands.ImportLabels(names, ranges))
        time.sleep(max(0.0, earlier_sleep_end_s - time.monotonic()))

    def try_release(self, gain, is_vouching):
        """Retrain, and return `releases show` once the stages have ended or wait for approval.

        No sensor lies if `is_vouching` is None.
        """
        scores, self._revision = self.scores, self._revision + 1
        self._deployed_number = self.cluster.client.get_status().progress.released_version
        self._deployed_counts = scores.draw_release(DEPLOYED_ACCURACY)
        self._staged_counts = scores.draw_release(DEPLOYED_ACCURACY + gain)
        if is_vouching is not None:
            self._deployed_counts = scores.add_lies(self._deployed_counts, not is_vouching)
            self._staged_counts = scores.add_lies(self._staged_counts, is_vouching)
        expected = self._deployed_number, self._revision
        self._run_wakes_until(lambda _: all(sensor.reported == expected for sensor in self.sensors))
        self.cluster.run("retrain")
        number = self._run_wakes_until(lambda progress: progress.staged_version)
        self._run_wakes_until(
            lambda progress: progress.staged_version is None or "waits for approval" in progress.release_note
        )
        return self.cluster.run_json("releases", "show", number)

    def _run_wakes_until(self, condition):
        def run_wakes():
            if value := condition(self.cluster.client.get_status().progress):
                return value
            for index in self._rng.permutation(len(self.sensors)).tolist():
                self._run_wake(index)
            return None

        return wait_until(run_wakes, "the fleet")

    def _run_wake(self, index):
        sensor, sections = self.sensors[index], {}
        if (scored := (sensor.release, self._revision)) != sensor.reported:
            counts = self._staged_counts if sensor.release > self._deployed_number else self._deployed_counts
            batches = tuple(create_batches(counts[index], self._first_night_s, self._revision))
            sensor.boot += 1
            report = Report(b"one", Stamp(sensor.boot, 0), sensor.release, 0, batches)
            sections[RequestSection.REPORT] = encode_report(
                report, derive_report_key(sensor.secret), sensor.release
            )
        sensor.client.start_fetch(FetchRequest(0, held_release=sensor.release, sections=sections))
        if not isinstance(reply := sensor.run_exchange(), FetchReply):
            return
        if Section.RECEIPT in reply.sections:
            sensor.reported = scored
        bases, version = [self._settings.initial_levels] * 2, None
        if data := reply.sections.get(Section.VERSION):
            version = updates.decode_version(data, self._settings, tuple(bases), self._key_set).version
            bases[1] = version.publication.levels
        if data := reply.sections.get(Section.RELEASE):
            sensor.release = updates.decode_release(
                data, self._settings, tuple(bases), self._key_set
            ).release.number
        if reply.participation is Participation.VOTE_NEEDED and version is not None:
            payload = self._rng.bytes(self._settings.vote_size_bytes)
            sensor.client.start_vote(
                Vote(version.number + 1, compute_version_hash(version)[:2], version.epoch, payload)
            )
            sensor.run_exchange()
