"""A production sensor process in the deterministic cluster. Its clip files hold a score in place of audio.

Hours count from FIRST_DAY_S, in true time. All clocks skip from one event to the next.
"""

import json
import os
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.model.assessment import Assessment
from maskvote.model.features import FEATURE_COUNT, ClipAnalysis
from maskvote.model.views import VIEW_COUNTS
from maskvote.protocol.keys import get_gateway_name, parse_node_name
from maskvote.runtime.migrations import FORMAT_TABLE
from maskvote.sensor import clip_history, clip_migration, local_clips, process, stamp_files, state
from maskvote.sensor.migration import migrate_state
from maskvote.simulation.deterministic.disk import SimulatedDisk
from maskvote.simulation.deterministic.machine import START_TIME_S
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.simulation.deterministic.scenarios import start_cluster, wait_until

HOUR_S, DAY_S = 3600, 86400
FIRST_DAY_S = (int(START_TIME_S) // DAY_S + 2) * DAY_S
# margin, level, usable share: a leak, a quiet clip, an uncertain one, and a quiet one under a loud sound
SOUNDS = {"L": (3, 0, 1), "Q": (-3, 0, 1), "U": (-3, 0, 0), "M": (-3, 9, 1)}
INSTALLATION_HOUR = -12
TOKEN_DELAY_S = 1.2  # from a skip of the clocks until the gateways have a current token


def analyze_file(path, feature_version):
    if not path.exists():  # a dangling link
        raise InputError(f"cannot read {path}")
    margin, level, usable_share = json.loads(path.read_text())
    features = np.full((1, VIEW_COUNTS[feature_version], FEATURE_COUNT), level, np.float32)
    features[..., -1] = margin
    return ClipAnalysis(features, np.float32([usable_share]), np.float32([0]))


def assess_clips(model, analysis):
    margins = analysis.features[:, 0, -1]
    return Assessment(
        model.publication.threshold + margins, margins > 0, np.uint8(analysis.usable_shares < 0.5)
    )


def convert_hour(hour):
    return FIRST_DAY_S + round(hour * HOUR_S)


class RecordingSensor:
    """It replaces sensor 0. `mode` is one of:

    stamps: it keeps running, and its recorder stamps each clip.
    scans: it keeps running, and its recorder only writes files.
    once: it has power only for its wakes, and its recorder only writes files.
    stamps_once: it has power for each wake, and for each clip, which it stamps before a wake.
    """

    def __init__(self, directory, monkeypatch, mode="once", seed=0, **options):
        monkeypatch.setattr(local_clips, "analyze_file", analyze_file)
        monkeypatch.setattr(local_clips, "assess_clips", assess_clips)
        monkeypatch.setattr(os, "fsync", lambda _: None)
        monkeypatch.setattr(process, "SCAN_SLICE_S", np.inf)
        monkeypatch.setattr(process, "GatewaySocket", self._create_socket)
        monkeypatch.setattr(stamp_files, "BOOT_ID_PATH", directory / "boot_id")
        self.cluster = cluster = start_cluster(seed=seed)
        self.machine, self.directory, self.mode = cluster.sensors[0], directory / "recordings", mode
        self.root, self._options, self._operator = directory, options, OperatorClient(cluster)
        self.clip_hours, self.events, self.clock_error_s, self._boot_count = {}, [], 0, 0
        cluster.event_sinks.append(lambda _, kind, fields: self.events.append((kind, fields)))
        self.run_command(commands.RollBack(1))
        self.wait_until(lambda: self.machine.node.release)
        self.run_command(commands.Pause())
        # A simulated agent stores rows of the current formats, but not their format numbers.
        migrate_state(store := SimulatedDisk(), None, None)
        for key, value in store.scan(FORMAT_TABLE):
            self.machine.disk.put(FORMAT_TABLE, key, value)
        for machine in cluster.sensors:
            machine.host.flush()
            machine.kill()
        self.machine._create_node = self._create_agent
        for name in ("recordings", "state"):
            (directory / name).mkdir(parents=True)

    def wait_until(self, condition):
        wait_until(self.cluster, condition, "the test's condition")

    def run_command(self, command):
        self._operator.submit_command(command)
        self.wait_until(lambda: not self._operator.pending)
        self.cluster.scheduler.run_for(2)

    def skip_to(self, hour):
        cluster = self.cluster
        skipped_s = max(
            0, convert_hour(hour) - START_TIME_S - cluster.scheduler.now_s - cluster.clouds[0].clock_offset_s
        )
        for machine in (*cluster.servers, self.machine):
            machine.set_clock_offset(machine.clock_offset_s + skipped_s)
            if machine.node is not None:
                machine.host.clock.offset_s += skipped_s * machine.clock_rate
        self.machine.set_clock_offset(cluster.clouds[0].clock_offset_s + self.clock_error_s)

    def write_clip(self, hour, letter, error_s=0, name="{hour:g}.wav"):
        """Add a file whose time is `error_s` after `hour`."""
        time_s, (margin, *other_values) = convert_hour(hour) + error_s, SOUNDS[letter]
        path = self.directory / name.format(hour=hour, time=datetime.fromtimestamp(time_s, UTC))
        path.write_text(json.dumps([margin + hour / 1e5, *other_values]).ljust(50))
        os.utime(path, (time_s, time_s))
        self.clip_hours[path.name] = hour
        return path

    def record_clip(self, hour, letter, error_s=0, name="{hour:g}.wav", next_wake_hour=None):
        self.skip_to(hour - 1 / 60)
        self._run_scan()
        self.skip_to(hour)
        path = self.write_clip(hour, letter, error_s, name)
        if self.mode.startswith("stamps"):
            self.cluster.scheduler.run_for(TOKEN_DELAY_S * (self.machine.node is None))
            self.machine.boot()
            uptime_s = int(self.machine.host.clock.get_time_s())
            path.with_suffix(".wav.stamp").write_text(f"{self._boot_count}\n{uptime_s}.00 0.00\n")
        self._run_scan()
        if self.machine.node is not None and self.process._scheduler.get_sleep_s() < 100:
            self.run_wake(
                hour, next_wake_hour, self.mode == "stamps_once"
            )  # after a boot, or for an urgent batch
        return path

    def run_wake(self, hour, next_hour=None, is_scheduled=False):
        """Scan and wake, and plan the next wake for `next_hour`, by default a day later."""
        self.machine.pause()
        self.skip_to(hour)
        self.cluster.scheduler.run_for(TOKEN_DELAY_S)
        was_running = self.machine.node is not None
        self.machine.resume()
        self.machine.boot()
        self._run_scan()
        agent, scheduler, clock = self.machine.node, self.process._scheduler, self.machine.host.clock
        if was_running and not is_scheduled:
            agent.timing.advance_wake(0)
            scheduler.restart_timer()
        self.cluster.scheduler.run_for(0.01)
        self.wait_until(lambda: scheduler.get_sleep_s() and self.process._scan is None)
        sleep_s = DAY_S if next_hour is None else max(200, (next_hour - hour) * HOUR_S)
        scheduler._wake_s = agent.next_wake_s = clock.get_time_s() + sleep_s
        scheduler.restart_timer()
        if self.mode.endswith("once"):
            self.power_off()
        self.cluster.scheduler.run_for(1.5)  # until the cloud has the reports

    def run_schedule(
        self, clips, wake_hours, get_error_s=lambda hour: 0, name="{hour:g}.wav", kept_count=999
    ):
        """`clips` are letters by hour. The sensor's and the recorder's clock are `get_error_s` ahead."""
        paths = []
        if not self._boot_count:
            self.run_wake(INSTALLATION_HOUR, min(wake_hours))
        for hour in sorted({*clips, *wake_hours}):
            self.clock_error_s = get_error_s(hour)
            next_hour = min((other for other in wake_hours if other > hour), default=None)
            if hour in clips:
                paths.append(self.record_clip(hour, clips[hour], self.clock_error_s, name, next_hour))
                for path in set(paths[:-kept_count]) - set(paths[-kept_count:]):
                    path.unlink(missing_ok=True)
            if hour in wake_hours:
                self.run_wake(hour, next_hour)

    def run_nights(self, nights, first_day=0, wake_hour=6, **options):
        """Each of `nights` has the letters of its clips, which start at 02:00 and are an hour apart."""
        hours = [24 * day for day in range(first_day, first_day + len(nights))]
        clips = {
            hour + index: letter
            for hour, night in zip(hours, nights, strict=True)
            for index, letter in enumerate(night, 2)
        }
        self.run_schedule(clips, [hour + wake_hour for hour in hours], **options)

    def power_off(self):
        if self.machine.node is not None:
            self.process.stop()
            self.machine.kill()

    def downgrade_state(self, has_clips):
        """Leave what 0.2.0 stored: its clock's error, and no history. The cloud keeps its nights."""
        self.power_off()
        for table in (clip_history.HISTORY_TABLE, state.JOURNAL_TABLE):
            self.machine.disk.delete(table)
        self.machine.disk.put(
            clip_migration.LABEL_TABLE, 0, state.encode_row([1, self.clock_error_s, b"", []])
        )
        for path in list(self.directory.iterdir()) * (not has_clips):
            path.unlink()

    def import_labels(self, day_count, days_per_range=1):
        """Label the days alternately, from midnight to midnight. Return each clip's true label, by name."""
        starts_s = list(range(FIRST_DAY_S, FIRST_DAY_S + day_count * DAY_S, days_per_range * DAY_S))
        ends_s, values = [start_s + days_per_range * DAY_S for start_s in starts_s], [1, 2] * day_count
        ranges = commands.LabelRanges(starts_s, ends_s, values[: len(starts_s)])
        self.run_command(commands.ImportLabels([self.machine.name] * len(starts_s), ranges))
        return {name: 1 + int(hour // (24 * days_per_range)) % 2 for name, hour in self.clip_hours.items()}

    def fetch_labels(self, hour):
        """Wake three times from `hour` on, and return the label of each listed clip, by name."""
        for index in range(3):
            self.run_wake(hour + index, hour + index + 1)
        history = self.process._history
        values = history.get_label_values()
        return {name: int(values[row]) for name, row in history.listed_rows.items()}

    def list_alarm_events(self):
        self.cluster.scheduler.run_for(6)
        return self.cluster.clouds[0].node.field.monitor.read_events(0)

    def list_states(self):
        return [event.state.name for event in self.list_alarm_events() if not event.is_silence]

    def list_events(self, kind):
        return [fields for name, fields in self.events if name == kind]

    def _run_scan(self):
        if self.machine.node is not None:
            self.process._start_scan()
            self.cluster.scheduler.run_for(0.02)

    def _create_socket(self, gateway, *_):
        def send_datagram(data):
            self.cluster.radio.send_datagram(self.machine.name, data, get_gateway_name(gateway.index))

        return SimpleNamespace(send_datagram=send_datagram, addresses=[None], close=lambda: None)

    def _create_agent(self, host):
        cluster, name, self._boot_count = self.cluster, self.machine.name, self._boot_count + 1
        stamp_files.BOOT_ID_PATH.write_text(f"{self._boot_count}\n")
        config = replace(
            cluster._build_sensor_config(name),
            recordings_directory=self.directory,
            state_directory=self.root / "state",
            start_marker_directory=self.root / "started",
            **self._options,
        )
        on_idle = (lambda _: None) if self.mode.endswith("once") else None
        self.process = process.SensorProcess(host, config, cluster.deployment.enrollment, on_idle)
        agent = self.process._agent
        cluster.radio.attach_receiver(
            name,
            self.machine.process,
            lambda data, sender: agent.handle_datagram(parse_node_name(sender)[1], data),
        )
        self.process.start()
        return agent
