"""A production sensor process in the deterministic cluster. Its clip files hold a score in place of audio."""

import json
import os
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.model.assessment import Assessment
from maskvote.model.features import FEATURE_COUNT, ClipAnalysis
from maskvote.model.views import VIEW_COUNTS
from maskvote.protocol.field_messages import NIGHT_LENGTH_S
from maskvote.protocol.keys import get_gateway_name, parse_node_name
from maskvote.runtime.migrations import FORMAT_TABLE
from maskvote.sensor import local_clips, process
from maskvote.sensor.migration import migrate_state
from maskvote.simulation.deterministic.disk import SimulatedDisk
from maskvote.simulation.deterministic.machine import START_TIME_S
from tests.field.test_delivery import FieldCluster

HOUR_S, DAY_S = 3600, NIGHT_LENGTH_S
FIRST_DAY_S = (int(START_TIME_S) // DAY_S + 1) * DAY_S
LEAK, QUIET, UNCERTAIN, MASKED = (3, 0, 1), (-3, 0, 1), (-3, 0, 0), (-3, 9, 1)  # margin, level, usable share


def analyze_file(path, feature_version):
    margin, level, usable_share = json.loads(path.read_text())
    features = np.full((1, VIEW_COUNTS[feature_version], FEATURE_COUNT), level, np.float32)
    features[..., -1] = margin
    return ClipAnalysis(features, np.float32([usable_share]), np.float32([0]))


def assess_clips(model, analysis):
    margins = analysis.features[:, 0, -1]
    return Assessment(
        model.publication.threshold + margins, margins > 0, np.uint8(analysis.usable_shares < 0.5)
    )


class RecordingSensor:
    """It replaces sensor 0. `clock_error_s` applies from the next `set_time`."""

    def __init__(self, directory, monkeypatch, seed=0, **options):
        monkeypatch.setattr(local_clips, "analyze_file", analyze_file)
        monkeypatch.setattr(local_clips, "assess_clips", assess_clips)
        monkeypatch.setattr(process, "SCAN_SLICE_S", np.inf)
        self.field = field = FieldCluster(seed)
        self.cluster, self.machine, self.directory = field.cluster, field.sensors[0], directory / "recordings"
        self._monkeypatch, self._root, self._options, self.clock_error_s = monkeypatch, directory, options, 0
        field.run_command(commands.Pause())
        # A simulated agent stores rows of the current formats, but not their format numbers.
        migrate_state(store := SimulatedDisk(), None, None)
        for key, value in store.scan(FORMAT_TABLE):
            self.machine.disk.put(FORMAT_TABLE, key, value)
        for machine in field.sensors:
            machine.host.flush()
            machine.kill()
        self.machine._create_node = self._create_agent
        for name in ("recordings", "state"):
            (directory / name).mkdir(parents=True)

    @property
    def events(self):
        return [(event["state"].name, event["sequence"]) for event in self.field.list_events("alarm_changed")]

    def set_time(self, time_s, includes_servers=False):
        offset_s = time_s - START_TIME_S - self.cluster.scheduler.now_s
        self.machine.set_clock_offset(offset_s + self.clock_error_s)
        for server in self.cluster.servers * includes_servers:
            server.set_clock_offset(offset_s)
        for gateway in self.cluster.gateways * includes_servers:  # They would learn it with the next receipt.
            if gateway.node is not None:
                for cloud in self.cluster.clouds:
                    gateway.node.intake.field._cloud_clock.add_reading(cloud.name, time_s)

    def add_clip(self, time_s, sound, name=None):
        path = self.directory / (name or datetime.fromtimestamp(time_s, UTC).strftime("%Y%m%dT%H%M%SZ.wav"))
        path.write_text(json.dumps(sound))
        os.utime(path, (time_s, time_s))
        return path

    def run_wake(self, is_single=True):
        """Scan and wake. A single wake then ends the process, as `--once` does."""
        if self.machine.node is None:
            self.machine.boot()
        else:
            self.process._start_scan()
        self.cluster.scheduler.run_for(0.1)
        self.field.wait_until(lambda: self.process._scheduler.get_sleep_s() and self.process._scan is None)
        if is_single:
            self.process.stop()
            self.machine.kill()

    def get_labels(self):
        """Return the label of each listed clip, by name."""
        history = self.process._history
        rows = zip(history.clips.names, self.process._get_label_values(), history.is_listed, strict=True)
        return {name: int(value) for name, value, is_listed in rows if is_listed}

    def list_logged_events(self):
        """Return (state, start_s) of each event in the log."""
        rows = self.field.take_snapshot().alarms
        return [(int(row["state"]), int(row["start_s"])) for row in rows]

    def _create_agent(self, host):
        cluster, name = self.cluster, self.machine.name

        def create_socket(gateway, *_):
            def send_datagram(data):
                cluster.radio.send_datagram(name, data, get_gateway_name(gateway.index))

            return SimpleNamespace(send_datagram=send_datagram, addresses=[None], close=lambda: None)

        self._monkeypatch.setattr(process, "GatewaySocket", create_socket)
        config = replace(
            cluster._build_sensor_config(name),
            recordings_directory=self.directory,
            state_directory=self._root / "state",
            start_marker_directory=self._root / "started",
            **self._options,
        )
        self.process = process.SensorProcess(host, config, cluster.deployment.enrollment)
        agent = self.process._agent
        cluster.radio.attach_receiver(
            name,
            self.machine.process,
            lambda data, sender: agent.handle_datagram(parse_node_name(sender)[1], data),
        )
        self.process.start()
        return agent
