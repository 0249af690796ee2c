"""A month in the field, on real cloud and gateway processes that fail, with the operator's own commands.

Usage: python -m benchmarks.field.nights [--seed 911] [--sensors 2000] [--liar-share 0.1] ...

A survey labels some sensors, and the first release is trained. Leaks start. Crews inspect each alarm on the
next day, and their findings are imported. The season changes. After the drift alert, crews survey
`--drift-survey-share` of the sensors, as the alert advises, and the fleet retrains. With `--overrule-gate`,
the operator deploys a version that the gate has not released, or whose stage waits for approval.
"""

import argparse
import asyncio
import json
import re
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.field.nodes import TIMEOUT_S, Nodes
from benchmarks.field.sensors import Sensors
from benchmarks.field.soundscape import (
    add_fleet_options,
    assess_features,
    generate_fleet,
    generate_soundscape,
    generate_test_clips,
)
from maskvote.cloud.field.views import Alarms, Evaluation
from maskvote.cloud.state.operators import RadioBudget
from maskvote.errors import StalledError
from maskvote.model.model_file import Model
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, LabelValue
from maskvote.provisioning.deployment import build_cluster_plan, provision_deployment
from maskvote.provisioning.fleet_files import FleetFile
from maskvote.provisioning.planning import plan_parameters
from maskvote.runtime.shell import raise_descriptor_limit
from maskvote.time_format import format_time
from maskvote.training.plan_radio import RadioSettings

HISTORY_NIGHT_COUNT = 16  # recorded before the cluster starts
SURVEY_SHARE, CONTROL_SHARE = 0.1, 0.05
FAULT_DURATION_S, START_TIME_OF_DAY_S = 6 * 3600, 22 * 3600
MUTED_SENSOR_COUNT = 3
FAULTS = (("leader", False), ("gateway", True), ("follower", True), ("gateway", False), ("leader", True))


class Month:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self._options, self._directory, self._rng = options, directory, np.random.default_rng(options.seed)
        data = generate_fleet(options)
        self._source, night_count = data.source, HISTORY_NIGHT_COUNT + options.nights
        self._season_night = HISTORY_NIGHT_COUNT + options.season_night
        self._soundscape = generate_soundscape(
            data.source, night_count, HISTORY_NIGHT_COUNT // 2, self._season_night, options.workers
        )
        self._names = [f"S{index}" for index in range(options.sensors)]
        fleet = FleetFile(directory, self._names, [f"d{index}" for index in data.sensor_districts], {})
        parameters, _ = plan_parameters(
            fleet,
            data.trusted,
            RadioSettings(),
            options.seed,
            options.rounds,
            600,
            None,
            mask_bits_per_weight=1,
            width=options.width,
        )
        provision_deployment(
            build_cluster_plan(fleet, None, parameters, data.trusted, RadioBudget()), directory / "cluster"
        )
        self._nodes, self._runner = Nodes(directory / "cluster"), asyncio.Runner()
        today = int(self._nodes.time_s[0]) // NIGHT_LENGTH_S
        # Before 02:00, the history's last clip would be in the future.
        self._nodes.time_s[0] = max(self._nodes.time_s[0], today * NIGHT_LENGTH_S + START_TIME_OF_DAY_S)
        self._clip_times_s = (
            NIGHT_LENGTH_S * (today + 1 + np.arange(night_count) - HISTORY_NIGHT_COUNT) + 7200
        )
        self._labels = np.zeros((options.sensors, night_count), np.uint8)
        self._listed_ids: set[str] = set()
        self._repair_nights = np.full(options.sensors, night_count)
        self._alarm_nights: dict[tuple[int, int], int] = {}  # by sensor and first night: when it was listed
        self._uncertain_alarms: dict[tuple[int, int], int] = {}
        self._idle_bytes, self._drift_nights, self._faults, self._releases = [], [], [], []
        self._gate_notes: dict[int, str] = {}  # by version that the gate has not released

    def run_nights(self) -> dict[str, object]:
        nodes = self._nodes
        try:
            nodes.start_stopped_nodes()
            nodes.run_command("status", "--wait")
            nodes.run_command("configure", "--false-alarms-per-1000", self._options.false_alarms_per_1000)
            self._install_sensors()
            for night in range(HISTORY_NIGHT_COUNT, len(self._clip_times_s)):
                self._run_night(night)
            self._sensors.miss_rate = 0  # A sensor that misses every wake cannot get its last labels.
            self._advance_time(nodes.time_s[0] + NIGHT_LENGTH_S * 0.9)
            return self._summarize_run()
        finally:
            nodes.kill_all_nodes()
            self._runner.close()

    def _install_sensors(self) -> None:
        async def create_sensors() -> Sensors:
            files = [self._directory / "cluster" / "sensors" / f"{name}.toml" for name in self._names]
            return Sensors(
                files, self._nodes.time_s, self._soundscape, self._clip_times_s, self._options.seed
            )

        self._sensors = sensors = self._runner.run(create_sensors())
        shares = np.cumsum([self._options.liar_share, CONTROL_SHARE])
        liars, controls, self._honest = np.split(
            self._rng.permutation(len(self._names)), (shares * len(self._names)).astype(int)
        )
        sensors.liars, sensors.unreporting = set(liars.tolist()), set(controls.tolist())
        for night in range(HISTORY_NIGHT_COUNT):
            self._runner.run(sensors.record_night(self._list_leaking_sensors(night)))
        rows = []
        for sensor in np.flatnonzero(self._rng.random(len(self._names)) < SURVEY_SHARE).tolist():
            rows += self._inspect_sensor(sensor, HISTORY_NIGHT_COUNT - 1)
        self._import_labels(rows)
        self._advance_time(self._clip_times_s[HISTORY_NIGHT_COUNT])

    def _run_night(self, night: int) -> None:
        nodes, sensors, start_s = self._nodes, self._sensors, self._clip_times_s[night]
        start_bytes, start_counts = sensors.metered_bytes.copy(), sensors.counts.copy()
        self._runner.run(sensors.record_night(self._list_leaking_sensors(night)))
        if night == len(self._clip_times_s) - 3:
            sensors.muted = set(self._honest[:MUTED_SENSOR_COUNT].tolist())
        inspected = {sensor for (sensor, _), listed in self._alarm_nights.items() if listed == night - 1}
        if self._drift_nights and night == self._drift_nights[0] + self._options.retraining_delay_nights - 1:
            draws = np.random.default_rng([self._options.seed, night]).random(len(self._names))
            inspected |= set(np.flatnonzero(draws < self._options.drift_survey_share).tolist())
        self._import_labels(
            [row for sensor in inspected - sensors.liars for row in self._inspect_sensor(sensor, night)]
        )
        if has_fault := night % 2:  # just after the import's acknowledgment, and before the night's alarms
            self._kill_node(*FAULTS[len(self._faults) % len(FAULTS)])
        if self._drift_nights and night == self._drift_nights[0] + self._options.retraining_delay_nights:
            nodes.run_command("retrain")
        self._advance_time(start_s + FAULT_DURATION_S)
        nodes.start_stopped_nodes()
        nodes.run_command("status", "--wait")
        self._advance_time(start_s + NIGHT_LENGTH_S)
        time.sleep(self._options.pause_s)  # Reports and the alarm rule follow real timers of a few seconds.
        if not has_fault and not (sensors.counts - start_counts).keys() & {"vote_sent", "release_accepted"}:
            self._idle_bytes.append(sensors.metered_bytes - start_bytes)
        self._read_views(night)

    def _read_evaluation(self) -> Evaluation:
        """Also record its release."""
        evaluation = self._nodes.client.get_view("evaluation", Evaluation)
        self._releases += [evaluation.release] * (evaluation.release not in (None, *self._releases))
        return evaluation

    def _read_views(self, night: int) -> None:
        alarms, evaluation = self._nodes.client.get_view("alarms", Alarms), self._read_evaluation()
        for row in alarms.alarms:
            self._listed_ids.add(row.alarm_id)
            if row.state != "silent":
                key = int(row.sensor_id[1:]), round((row.start_s - self._clip_times_s[0]) / NIGHT_LENGTH_S)
                (self._alarm_nights if row.state == "leak" else self._uncertain_alarms).setdefault(key, night)
        self._drift_nights += [night] * bool(evaluation.fleet.drift)
        point, fleet = evaluation.operating_point, evaluation.fleet
        print(
            f"night {night - HISTORY_NIGHT_COUNT + 1}: release {evaluation.release} "
            f"at {fleet.release_share}%, "
            f"{alarms.leak_count} leak, {alarms.uncertain_count} uncertain, {alarms.silent_count} silent; "
            f"rule {point.night_count} x {point.threshold_margin:+}, estimate {point.estimated_per_1000}; "
            f"{sum(bool(row.drift) for row in evaluation.districts)} districts drift. {fleet.drift}",
            flush=True,
        )

    def _list_leaking_sensors(self, night: int) -> list[int]:
        return np.flatnonzero((self._soundscape.onsets <= night) & (night <= self._repair_nights)).tolist()

    def _inspect_sensor(self, sensor: int, night: int) -> list[tuple[int, int, int, LabelValue]]:
        """Repair any leak, and return (sensor, first night, last night, label) for the last two weeks."""
        onset = self._soundscape.onsets[sensor]
        rows = [(sensor, night - 13, night, LabelValue.NO_LEAK)]
        if onset <= night:
            self._repair_nights[sensor] = min(self._repair_nights[sensor], night)
            rows.append((sensor, onset, self._repair_nights[sensor], LabelValue.LEAK))
        return rows

    def _import_labels(self, rows: list[tuple[int, int, int, LabelValue]]) -> None:
        lines, path = ["sensor_id,start,end,label"], self._directory / "orders.csv"
        for sensor, first, last, value in rows:
            self._labels[sensor, first : last + 1] = value
            start, end = (format_time(self._clip_times_s[night])[:10] for night in (first, last))
            lines.append(f"{self._names[sensor]},{start},{end},{value.name}")
        if rows:
            path.write_text("\n".join(lines))
            with patch("time.time", lambda: self._nodes.time_s[0]):  # The command ends rows with its today.
                self._nodes.run_command("labels", "import", path)

    def _kill_node(self, role: str, is_disk_lost: bool) -> None:
        leader = self._nodes.client.get_status().node
        names = [name for name in self._nodes.names if name.startswith("gateway") == (role == "gateway")]
        name = str(self._rng.choice([name for name in names if (name == leader) == (role == "leader")]))
        self._nodes.kill_node(name, is_disk_lost)
        self._faults.append(f"{role} {'wiped' if is_disk_lost else 'killed'}")

    def _advance_time(self, end_s: float) -> None:
        time_s = self._nodes.time_s
        while time_s[0] < end_s:
            status = self._wait_for_leader()
            match = re.match(r"version (\d+) is not released: (.*)", status.progress.release_note)
            if match and int(match[1]) not in self._gate_notes:
                self._gate_notes[int(match[1])] = match[2]
                if self._options.overrule_gate:
                    self._nodes.run_command("rollback", match[1])
                    continue
            if self._options.overrule_gate and "waits for approval" in status.progress.release_note:
                print(status.progress.release_note, flush=True)
                self._nodes.run_command("approve", str(status.progress.staged_version))
                continue
            self._runner.run(self._sensors.run_due_wakes())
            step_s = self._options.step_s
            if status.progress.phase != "finished":  # Reach each deadline through the end of the wake window.
                remaining_s = status.progress.remaining_s
                step_s = min(step_s, remaining_s - 120 if remaining_s > 121 else max(remaining_s, 0) + 1)
            time_s[0] = min(time_s[0] + step_s, end_s)

    def _wait_for_leader(self) -> object:
        """Return the status once no round is being closed, and no release computed."""
        deadline_s = time.monotonic() + 5 * TIMEOUT_S
        while time.monotonic() < deadline_s:
            time.sleep(0.03)
            status = self._nodes.client.get_status()
            progress = status.progress if status.is_from_leader else None
            if (
                progress
                and progress.phase not in ("report", "commit")
                and "being computed" not in progress.release_note
            ):
                return status
        raise StalledError(f"the cluster is stalled: {status}")

    def _summarize_run(self) -> dict[str, object]:
        nodes, sensors, honest = self._nodes, self._sensors, self._honest
        onsets, nights = self._soundscape.onsets, range(HISTORY_NIGHT_COUNT + 3, self._season_night)
        false_counts = np.zeros(len(self._clip_times_s), int)
        for (sensor, _), night in self._alarm_nights.items():
            false_counts[night] += (
                sensor not in sensors.liars and not onsets[sensor] <= night <= self._repair_nights[sensor]
            )
        alarm_nights = self._alarm_nights | self._uncertain_alarms
        delays = [(sensor, night - onsets[sensor]) for (sensor, _), night in alarm_nights.items()]
        false_count = int(false_counts[nights].sum())
        leaks = [sensor for sensor in honest.tolist() if onsets[sensor] in nights[:-2]]
        history = nodes.run_command("alarms", "--history")
        held = np.array(
            [list(map(agent.journal.get_label, range(sensors.night_count))) for agent in sensors.agents]
        )
        time.sleep(self._options.pause_s)
        self._read_evaluation()  # A stage may have been approved after the last night's read.
        progress = nodes.run_command("labels", "status")["fleet"]
        idle_s = np.mean(self._idle_bytes, axis=0) * 8 / RadioSettings().bits_per_second
        scale = 1000 / max(1, len(honest) * len(nights))
        return {
            "false_alarms": false_count,
            "false_alarms_per_1000": round(false_count * scale, 2),
            "in_new_season": round(1000 * false_counts[self._season_night :].mean() / len(honest), 2),
            "uncertain_alarms_per_1000": round(
                sum(night in nights for night in self._uncertain_alarms.values()) * scale, 2
            ),
            "leaks": len(leaks),
            "leaks_found_in_3_nights": len({sensor for sensor, delay in delays if 0 <= delay < 3} & {*leaks}),
            "leaks_found_in_4_nights": len({sensor for sensor, delay in delays if 0 <= delay < 4} & {*leaks}),
            "drift_alert_nights": [night - HISTORY_NIGHT_COUNT + 1 for night in self._drift_nights],
            "accuracy_by_release": self._measure_releases(),
            "gate_notes": self._gate_notes,
            "faults": self._faults,
            "listed_alarms": len(self._listed_ids),
            "lost_alarms": len(self._listed_ids - {row["alarm_id"] for row in history}),
            "labels": progress["label_count"],
            "confirmed_labels": progress["delivered_count"],
            "label_pages": sensors.counts["labels_received"],
            "sensors_with_wrong_labels": len(
                set(np.flatnonzero((held != self._labels).any(axis=1))) - sensors.muted - sensors.unreporting
            ),
            "are_muted_sensors_listed": self._wait_for_silent_sensors(sensors.muted | sensors.unreporting),
            "idle_radio_s_per_day": round(idle_s[honest].mean(), 3),
            "without_reports": round(idle_s[list(sensors.unreporting)].mean(), 3),
        }

    def _wait_for_silent_sensors(self, expected: set[int]) -> bool:
        """A silent alarm takes two sweeps, which follow real timers while the logical clock stands."""
        deadline_s = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline_s:
            alarms = self._nodes.run_command("alarms")
            if (listed := {int(row["sensor_id"][1:]) for row in alarms if row["note"]}) - expected:
                return False
            if listed == expected:
                return True
            time.sleep(0.5)
        return False

    def _measure_releases(self) -> dict[int, list[float]]:
        """Return each release's balanced accuracy in the old and the new season."""
        tests = [generate_test_clips(self._source, self._options.test_clips, flag) for flag in (False, True)]
        models = [
            self._nodes.client.get_view("model", Model, {"version": number}) for number in self._releases
        ]
        return {
            model.version: [
                round(100 * np.mean(assess_features(model, features).is_leak == labels), 1)
                for features, labels in tests
            ]
            for model in models
        }


def parse_options(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_fleet_options(parser, sensor_count=2000, district_count=8)
    integers = {"nights": 30, "season-night": 20, "rounds": None}
    for name, default in (
        integers | {"width": None, "test-clips": 4000, "retraining-delay-nights": 4}
    ).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, default in {"liar-share": 0, "false-alarms-per-1000": 1, "pause-s": 2, "step-s": 3600}.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    parser.add_argument("--drift-survey-share", type=float, default=0.05)
    parser.add_argument("--overrule-gate", action="store_true")
    return parser.parse_args(arguments)


if __name__ == "__main__":
    raise_descriptor_limit()
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(json.dumps(Month(parse_options(), Path(temporary_directory)).run_nights()))
