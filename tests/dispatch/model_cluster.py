"""A DispatchCluster with the faults of the model test, and with what its nodes show in the model's terms."""

from collections import defaultdict
from contextlib import contextmanager
from functools import reduce
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.dispatch import verdicts
from maskvote.cloud.dispatch.event_stream import EventStream
from maskvote.cloud.field import calibration, monitor
from maskvote.cloud.field.tables import POLICY_PART, TrustedScores, get_alarm_policy
from maskvote.cloud.reports.backup_pages import export_pages, extend_pages_hash
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.field import operating_point
from maskvote.field.labels import get_label_values, resolve_labels
from maskvote.field.night_calendar import DAY_S
from maskvote.field.nights import RULE_NIGHT_COUNT, THRESHOLD_BIN, AlarmRule
from maskvote.protocol.field_messages import LabelValue
from maskvote.simulation.deterministic import deployment
from tests.dispatch.dispatch_harness import DispatchCluster
from tests.dispatch.reference_model import GROUP_RADIUS_M, AlarmName
from tests.field.alarm_harness import MIDNIGHT_S, get_time_s
from tests.reports.report_harness import restart_machines

SWEEP_INTERVAL_S = 1.0  # of the fleet and of the closed alarms; shorter than in production, for speed
SETTLING_TIME_S = 4.5  # a reading of the clocks, two sweeps, and an exchange of the tables
ROLLOUT_THRESHOLD = 12  # the highest threshold that the trusted clips allow
LARGE_FLEET_SETTING = 2.0  # with which two sensors have rollouts, as a large fleet does
TABLES_AFTER_RELEASE_0_4 = ("alarm_checkpoints",)


@contextmanager
def patch_cloud_nodes():
    """Enclose each use of a ModelCluster in it. The threshold is an input, so no derivation changes it."""

    def score_trusted_clips(model, _):
        return TrustedScores(model.version, bytes([THRESHOLD_BIN + ROLLOUT_THRESHOLD + 1] * 50), b"")

    with (
        patch.object(calibration.Calibrator, "_start_due_job", lambda *_: None),
        patch.object(calibration, "score_trusted_clips", score_trusted_clips),
        patch.object(operating_point, "can_resolve_rate", lambda _, setting: setting == LARGE_FLEET_SETTING),
        patch.object(deployment, "CLOUD_CONFIG", replace(deployment.CLOUD_CONFIG, election_timeout_s=3.0)),
        patch.object(monitor, "SWEEP_INTERVAL_S", SWEEP_INTERVAL_S),
        patch.object(verdicts, "SWEEP_INTERVAL_S", SWEEP_INTERVAL_S),
    ):
        yield


class VisibleState(NamedTuple):
    """What an operator can read from one node. `events` has (ID, group ID), and `labels` whole hours."""

    rows: list
    events: list
    labels: list


class ModelCluster(DispatchCluster):
    """At most one machine has a fault at a time. `end_fault` ends it."""

    def __init__(self, positions_m):
        self._clock_errors_s, self._undo_fault, self._isolated = {}, None, None
        super().__init__(positions_m)
        self._old_disks = {cloud.name: cloud.disk.take_snapshot() for cloud in self.clouds}

    @property
    def has_fault(self):
        return self._undo_fault is not None

    def set_time(self, day, hour=8):
        self._offset_s = get_time_s(day, hour) - self.now_s
        self._set_clocks()
        self.wait_until_settled()

    def _set_clocks(self):
        for machine in self.servers:
            machine.set_clock_offset(self._offset_s + self._clock_errors_s.get(machine.name, 0))

    def wait_until_settled(self):
        nodes = list(map(self.get_node, self.list_running()))
        self.wait_for(lambda: all(node.reports.is_current and node.field.monitor.is_ready for node in nodes))
        self.scheduler.run_for(SETTLING_TIME_S)

    def list_running(self):
        return [
            index
            for index, cloud in enumerate(self.clouds)
            if cloud.is_running and cloud is not self._isolated
        ]

    def find_leader(self):
        clouds = (self.clouds[index] for index in self.list_running())
        return next((cloud for cloud in clouds if cloud.node.log.is_leader), None)

    def isolate_cloud(self, index):
        """It keeps running, but hears neither its peers nor a gateway."""

        def reconnect_cloud():
            self.backhaul.unblock_links(links)
            self._isolated = None

        self._isolated, self._undo_fault = self.clouds[index], reconnect_cloud
        names = [machine.name for machine in self.servers if machine is not self._isolated]
        links = [
            link for name in names for link in ((name, self._isolated.name), (self._isolated.name, name))
        ]
        self.backhaul.block_links(links)

    def stop_cloud(self, index, disk):
        """It returns with its `disk`: own, empty or old."""
        cloud = self.clouds[index]
        old_disk, self._old_disks[cloud.name] = self._old_disks[cloud.name], cloud.disk.take_snapshot()
        cloud.kill() if disk == "own" else cloud.restore_disk(old_disk if disk == "old" else {})
        self._undo_fault = cloud.boot

    def pause_cloud(self, index):
        self.clouds[index].pause()
        self._undo_fault = self.clouds[index].resume

    def shift_clock(self, server_index, error_days):
        def correct_clock():
            self._clock_errors_s = {}
            self._set_clocks()

        self._clock_errors_s = {self.servers[server_index].name: error_days * DAY_S}
        self._set_clocks()
        self._undo_fault = correct_clock

    def end_fault(self):
        if self._undo_fault is not None:
            self._undo_fault()
            self._undo_fault = None
            self.wait_until_settled()

    def restart_servers(self):
        self.end_fault()
        restart_machines(*self.servers)

    def upgrade_clouds(self):
        """Start all cloud nodes on the tables that release 0.4.0 has."""
        self.end_fault()
        for cloud in self.clouds:
            tables = cloud.disk.take_snapshot()
            cloud.restore_disk({name: tables[name] for name in tables.keys() - TABLES_AFTER_RELEASE_0_4})
            self._old_disks[cloud.name] = cloud.disk.take_snapshot()
        restart_machines(*self.clouds)

    def restore_current_backup(self):
        self.end_fault()
        self.restore_backup(self.take_backup(), list(export_pages(self.leader.reports)[1]))

    def restore_backup(self, backup, pages):
        for cloud in self.clouds:
            cloud.restore_disk({})
        restart_machines(*self.clouds)
        self.scheduler.run_for(2)
        self.clouds[0].node.report_restorer.stage_pages(b"", pages)
        self.clouds[0].host.flush()
        request = commands.CommandRequest(f"restore-{self.now_s:.0f}", commands.RecordRecovery(0))
        self._wait_for_result(
            self.start_recovery(request, backup, pages_hash=reduce(extend_pages_hash, pages, b""))
        )

    def rotate_key(self, sensor):
        self.run_command(commands.RotateSensorKeys([self.sensors[sensor].name]), is_immediate=True)
        self.reconfigure_sensors()
        self.scripts[sensor].key_generation += 1

    def set_revoked(self, sensor, is_revoked):
        command_type = commands.RevokeSensors if is_revoked else commands.ReinstateSensors
        self.run_command(command_type([self.sensors[sensor].name]), is_immediate=not is_revoked)

    def set_threshold(self, threshold):
        """Commit the rule, as the leader does after a derivation."""
        rule = AlarmRule(THRESHOLD_BIN + threshold, RULE_NIGHT_COUNT)
        self._commit_policy(rule=rule, false_alarms_per_1000=0.1, release_number=self._get_release_number())

    def start_rollout(self):
        """It lasts until `set_threshold`."""
        if not self.take_snapshot().policy.rule.is_provisional:
            number = self._get_release_number()
            self._commit_policy(false_alarms_per_1000=LARGE_FLEET_SETTING, release_number=number)
        self.deploy_release()

    def _get_release_number(self):
        return self.take_snapshot().release_number or 0

    def _commit_policy(self, **changes):
        def build_change(state):
            return Change({POLICY_PART: replace(get_alarm_policy(state), **changes)})

        results = []
        self.leader.submit_change(build_change, results.append)
        self._wait_for_result(results)

    def list_events(self, cloud=None):
        node = self.get_node(cloud)
        stream = EventStream(node.dispatch.take_snapshot(), node.state.next_fleet.get_districts())
        return stream.read_page(None, 10_000, GROUP_RADIUS_M, True).events

    def parse_name(self, alarm_id):
        """Return None for a silence."""
        sensor, number = alarm_id.removeprefix(self.prefix).split("-")
        return None if number[0] == "s" else AlarmName(int(sensor), int(number.lstrip("g").split("r")[0]))

    def find_id(self, name, is_group=False):
        """Return the ID for `run_action`, which names the restore that has preceded the alarm, if any."""
        ids = (event.alarm_id for event in self.list_events() if self.parse_name(event.alarm_id) == name)
        text = next(ids, f"{name.sensor}-{name.number}").removeprefix(self.prefix)
        return text.replace("-", "-g") if is_group else text

    def read_state(self, cloud=None):
        labels = resolve_labels(self.take_snapshot(cloud).labels).tolist()
        rows = self.list_alarms(cloud).alarms
        return VisibleState(
            # The days of a silence rise with the time alone.
            [
                replace(row, is_current=True, night_count=row.state != "silent" and row.night_count)
                for row in rows
            ],
            sorted((event.id, event.group_id) for event in self.list_events(cloud)),
            [(sensor, start_s // 3600, end_s // 3600, value) for _, sensor, start_s, end_s, value in labels],
        )

    def read_histories(self, cloud):
        """Return each alarm's states, less revocations and reinstatements; its actions; and its group."""
        states, actions, groups = defaultdict(list), defaultdict(list), {}
        for event in self.list_events(cloud):
            if (name := self.parse_name(event.alarm_id)) is None:
                continue
            groups[name] = self.parse_name(event.group_id)
            if event.cause is None:
                actions[name].append(event.type)
            elif event.cause != "revocation" and states[name][-1:] != [event.type]:
                states[name].append(event.type)
        return dict(states), dict(actions), groups

    def read_labels(self, cloud, sensor, clips_h):
        times_s = MIDNIGHT_S + 3600 * np.array(clips_h, np.int64)
        values = get_label_values(self.take_snapshot(cloud).labels, np.full(len(clips_h), sensor), times_s)
        return [LabelValue(value).name.lower() for value in values.tolist()]

    def read_nights(self, cloud, sensor):
        """Return (number, score, is_uncertain, clip count) for each night that the node has stored."""
        return [
            (n.number - MIDNIGHT_S // DAY_S, n.score_bin - THRESHOLD_BIN, n.is_uncertain, n.clip_count)
            for n in self.get_node(cloud).dispatch.records.read_nights(sensor).nights
        ]
