"""An operator who polls the status and keeps commands in flight, and records each request and answer."""

import random
import signal
import tempfile
import threading
import time
import uuid
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.multi_machine.deployment import get_sensor_name, load_deployment
from benchmarks.multi_machine.event_log import EventLog
from benchmarks.multi_machine.log_model import (
    DAY_S,
    FIELD_SENSOR_STRIDE,
    FIRST_LABEL_DAY,
    LABEL_DAY_COUNT,
    LABEL_VALUES,
    parse_index,
)
from benchmarks.multi_machine.maintenance import Maintenance
from benchmarks.multi_machine.node_reader import NodeReader
from maskvote.cloud.api.client import ApiClient, Request, UnavailableError
from maskvote.cloud.api.recovery_client import OverrideRequest, RestoreOptions, run_recovery
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import Operator
from maskvote.errors import InputError, StalledError
from maskvote.provisioning.authority import load_authority
from maskvote.provisioning.bundles import write_operator_bundle
from maskvote.provisioning.incarnations import bootstrap_cluster, is_cluster_new, issue_incarnation
from maskvote.simulation.history.files import CONTROLLER_NAME, HistoryWriter
from maskvote.simulation.history.records import RunFinished, RunStarted

STATUS_INTERVAL_S = 1.0
REQUEST_TIMEOUT_S = 6.0
MAX_ABANDONING_TIMEOUT_S = 0.3
RELEASE_TIMEOUT_S = 300.0
REPETITION_SHARE = 0.2
REVOKED_SENSOR_COUNT = 20
LABEL_ROW_COUNT, LABELLED_SENSOR_STRIDE = 200, 20
MAX_ROLLBACK_DISTANCE = 3
DISPATCH_WEIGHT, DISPATCH_STEP_COUNTS = 3, (1, 2, 3, 3, 4, 4)
CLOSURE_READ_WEIGHT = 10  # The readers draw from the last 20 labelled sensors.
# With the last one, each release has a provisional rule. With the others, only from 30,000 sensors on.
FALSE_ALARM_SETTINGS = (0.001, 0.002, 0.005, 0.01, 10.0)
# A shorter period or a larger cohort would wait for the longest sleep, 48 periods without a round.
PLAN_CHANGE_FACTOR = 1.005


class OperatorClient:
    def __init__(self, arguments):
        self._arguments, self._deployment = arguments, load_deployment(arguments.deployment)
        self._config_file = arguments.deployment / "operators" / "admin" / "operator.toml"
        self._client = ApiClient(self._config_file, REQUEST_TIMEOUT_S)
        self._events, self._stopped = EventLog(arguments.records, "operator"), threading.Event()
        self._bundle_directory = tempfile.TemporaryDirectory(dir=arguments.deployment)
        self._credential_files, self._labelled_sensors = [], []
        self._progress = self._backup = None
        self._revoked_sensors = set()
        self._sign_incarnation = partial(
            issue_incarnation, load_authority(arguments.deployment / "authority")
        )
        self._plan_factor, self._is_restored = 1.0, False

    def run_commands(self):
        """Block until SIGTERM, then pause and end the open round, so that every vote has an outcome."""
        history = HistoryWriter(self._arguments.records, CONTROLLER_NAME)
        history.append_record(
            RunStarted(time.time(), len(self._deployment.sensor_districts), 20000.0, 3600.0)
        )
        signal.signal(signal.SIGTERM, lambda *_: self._stopped.set())
        if is_cluster_new(self._arguments.deployment):
            bootstrap_cluster(self._arguments.deployment)
        for target in self._list_background_tasks():
            threading.Thread(target=target, daemon=True).start()
        maintenance_threads = self._start_maintenance()
        actions = []
        while not self._wait_for_next_command():
            actions = actions or self._shuffle_actions()
            try:
                actions.pop()()
            except StalledError as error:
                self._events.append_event("read_failed", reason=str(error))
        for thread in maintenance_threads:
            thread.join()
        last_version = self._commit_command(commands.Pause()).version
        result = self._commit_command(commands.RollBack(last_version))
        history.append_record(RunFinished(time.time(), result.version))
        self._wait_for_release(result.version)

    def _wait_for_release(self, number):
        """The nodes are stopped next. After RELEASE_TIMEOUT_S, `check` reports the missing release."""
        deadline_s = time.monotonic() + RELEASE_TIMEOUT_S
        while time.monotonic() < deadline_s and not (
            self._progress and (self._progress.released_version or 0) >= number
        ):
            time.sleep(STATUS_INTERVAL_S)

    def _start_maintenance(self):
        inputs = self._arguments.deployment, self._deployment, Path(self._bundle_directory.name)
        maintenance = Maintenance(*inputs, self._repeat_request)
        gaps_s = {
            maintenance.run_tasks: self._arguments.maintenance_gap_s,
            maintenance.change_topology: self._arguments.topology_gap_s,
            maintenance.enroll_sensors: self._arguments.enrollment_gap_s,
        }
        threads = [
            threading.Thread(target=target, args=(self._stopped, gap_s))
            for target, gap_s in gaps_s.items()
            if gap_s is not None
        ]
        for thread in threads:
            thread.start()
        return threads

    def _list_background_tasks(self):
        tasks = [self._poll_status]
        if self._arguments.command_gap_s is not None:
            self._write_credential()  # It is never enrolled.
            shared = self._events, self._credential_files, self._labelled_sensors
            clouds = enumerate(self._deployment.topology.clouds)
            readers = [NodeReader(self._config_file, i, cloud.client_address, *shared) for i, cloud in clouds]
            tasks += [reader.run_reads for reader in readers]
        return tasks + [self._attempt_recoveries] * (self._arguments.recovery_gap_s is not None)

    def _shuffle_actions(self):
        actions = [
            self._pause_briefly,
            self._revoke_briefly,
            self._roll_back,
            self._read_history,
            self._rotate_credential,
            self._configure_cluster,
            self._approve_release,
            self._create_backup,
            *[self._dispatch_crew] * DISPATCH_WEIGHT,
            lambda: self._commit_command(self._draw_label_import()),
            lambda: self._abandon_command(self._draw_label_import()),
        ]
        return random.sample(actions, len(actions))

    def _wait_for_next_command(self):
        gap_s = self._arguments.command_gap_s
        return self._stopped.wait(None if gap_s is None else random.expovariate(1 / gap_s))

    def _poll_status(self):
        client = ApiClient(self._config_file, REQUEST_TIMEOUT_S)
        while True:
            time.sleep(STATUS_INTERVAL_S)
            try:
                status = client.get_status()
            except (StalledError, InputError) as error:
                self._events.append_event("status_failed", reason=str(error))
                continue
            version = status.progress.version if status.progress else None
            self._progress = status.progress or self._progress
            self._events.append_event(
                "status",
                node=status.node,
                health=status.health,
                reason=status.reason,
                version=version,
                release=status.progress.released_version if status.progress else None,
            )

    def _attempt_recoveries(self):
        """Whatever the cluster's state, try to override the odd gateways and to restore the last backup.

        Both must be refused until those gateways, or all cloud disks, are lost.
        """
        client = ApiClient(self._config_file, REQUEST_TIMEOUT_S)
        gateways, is_overridden = tuple(range(1, len(self._deployment.topology.gateways), 2)), False
        while not self._stopped.wait(self._arguments.recovery_gap_s):
            if self._backup is not None and not self._is_restored:
                options = RestoreOptions(command_id=uuid.uuid4().hex)
                send = partial(run_recovery, client, options, self._sign_incarnation, self._backup)
                self._is_restored = bool(
                    self._repeat_request(options.command_id, {"action": "recovery"}, send)
                )
            if not is_overridden:
                options = OverrideRequest(command_id=uuid.uuid4().hex, gateways=gateways)
                command, send = (
                    commands.RevokeGateways(gateways),
                    partial(run_recovery, client, options, self._sign_incarnation),
                )
                is_overridden = bool(self._repeat_request(options.command_id, command, send, max_timeouts=2))

    def _repeat_request(self, command_id, command, send, is_refusal_valid=lambda _: True, max_timeouts=-1):
        """Call `send` until it is answered. Return None if it is refused, or has timed out too often."""
        self._events.append_event("command_sent", command_id=command_id, command=msgspec.to_builtins(command))
        while max_timeouts:
            try:
                result = send()
            except StalledError as error:
                self._events.append_event("command_timed_out", command_id=command_id, reason=str(error))
                max_timeouts -= 1
            except InputError as error:
                reason, is_valid = str(error), is_refusal_valid(str(error))
                self._events.append_event(
                    "command_refused", command_id=command_id, reason=reason, is_refusal_valid=is_valid
                )
                return None
            else:
                self._events.append_event("command_answered", **msgspec.to_builtins(result))
                if random.random() >= REPETITION_SHARE:
                    return result
        self._events.append_event("command_abandoned", command_id=command_id)
        return None

    def _commit_command(self, command, is_immediate=False):
        def is_refusal_valid(reason):
            """A restore discards versions and operators, and a later candidate replaces an unapproved one."""
            return (self._is_restored and "is not in the" in reason) or "does not wait for approval" in reason

        command_id = uuid.uuid4().hex
        send = partial(self._client.run_command, command, "", command_id, is_immediate)
        return self._repeat_request(command_id, command, send, is_refusal_valid)

    def _abandon_command(self, command):
        """Send `command` once, and close the connection at about the time of its commit."""
        command_id = uuid.uuid4().hex
        body = msgspec.json.encode(commands.CommandRequest(command_id, command))

        def send_once():
            request, timeout_s = Request("POST", "/v1/commands", body=body), MAX_ABANDONING_TIMEOUT_S
            try:
                reply = self._client.send_to_node(
                    self._client.addresses[0], request, timeout_s * random.uniform(0.1, 1) ** 2
                )
            except UnavailableError as error:
                raise StalledError(str(error)) from error
            return msgspec.json.decode(reply, type=commands.CommandResult)

        self._repeat_request(command_id, command, send_once, lambda _: False, max_timeouts=1)

    def _pause_briefly(self):
        self._commit_command(commands.Pause())
        time.sleep(random.uniform(0, self._deployment.round_period_s))
        self._commit_command(commands.Resume())

    def _revoke_briefly(self):
        """One sensor stays revoked, which no restore may undo."""
        candidates = set(range(len(self._deployment.sensor_districts))) - self._revoked_sensors
        sensors = random.sample(sorted(candidates), REVOKED_SENSOR_COUNT)
        sensors.sort(key=lambda sensor: sensor % FIELD_SENSOR_STRIDE == 0)
        self._revoked_sensors.add(sensors[0])
        names = [get_sensor_name(sensor) for sensor in sensors]
        self._commit_command(commands.RevokeSensors(names), is_immediate=random.random() < 0.25)
        self._stopped.wait(2 * self._deployment.round_period_s)
        self._commit_command(commands.ReinstateSensors(names[1:]), is_immediate=self._stopped.is_set())

    def _dispatch_crew(self):
        """Take an open alarm through its statuses. A closure may then be corrected, or undone."""
        rows = self._client.get_json("alarms", {"state": "leak", "status": "open"})["alarms"]
        if not rows:
            return
        row = random.choice(rows)
        alarm_ids = [row["alarm_id"]]
        closure, correction = (
            commands.CloseAlarms(alarm_ids=alarm_ids, outcome=outcome)
            for outcome in random.sample(list(LABEL_VALUES), 2)
        )
        steps = [
            commands.AcknowledgeAlarms(alarm_ids=alarm_ids),
            commands.AssignAlarms(alarm_ids=alarm_ids, assignee="crew"),
            closure,
            random.choice([correction, commands.ReopenAlarms(alarm_ids=alarm_ids)]),
        ]
        self._labelled_sensors += [parse_index(row["sensor_id"])] * CLOSURE_READ_WEIGHT
        for command in steps[: random.choice(DISPATCH_STEP_COUNTS)]:
            if self._commit_command(command) is None:
                return

    def _roll_back(self):
        if (progress := self._progress) is not None:
            recent_number = max(0, progress.version - random.randint(0, MAX_ROLLBACK_DISTANCE))
            number = random.choice([recent_number, progress.released_version or recent_number])
            self._commit_command(commands.RollBack(number))

    def _approve_release(self):
        """Half of the approvals of a staged release are omitted, so that stages also get their verdicts."""
        if (progress := self._progress) is None:
            return
        staged_number = random.choice([None, progress.staged_version])
        if (number := progress.unapproved_version or staged_number) is not None:
            self._commit_command(commands.ApproveRelease(number))

    def _configure_cluster(self):
        self._plan_factor *= PLAN_CHANGE_FACTOR
        command = commands.Configure(
            round_period_s=round(self._deployment.round_period_s * self._plan_factor, 3),
            cohort_size=round(self._deployment.cohort_size / self._plan_factor**10),
            requires_approval=random.random() < 0.5,
            release_interval_rounds=random.randint(3, 8),
            false_alarms_per_1000=random.choice(FALSE_ALARM_SETTINGS),
        )
        self._commit_command(command, is_immediate=random.random() < 0.25)

    def _draw_label_import(self):
        candidates = range(0, len(self._deployment.sensor_districts), LABELLED_SENSOR_STRIDE)
        sensors = random.choices(candidates, k=LABEL_ROW_COUNT)
        days = range(FIRST_LABEL_DAY, FIRST_LABEL_DAY + LABEL_DAY_COUNT + 1)
        bounds_s = [sorted(DAY_S * day for day in random.sample(days, 2)) for _ in sensors]
        ranges = commands.LabelRanges(*zip(*bounds_s, strict=True), random.choices(range(3), k=len(sensors)))
        self._labelled_sensors += sensors
        return commands.ImportLabels([get_sensor_name(sensor) for sensor in sensors], ranges)

    def _write_credential(self):
        name = f"viewer-{len(self._credential_files)}"
        self._credential_files.append(
            write_operator_bundle(
                load_authority(self._arguments.deployment / "authority"),
                Operator(name, "read-only").build_identity(),
                self._client.addresses,
                Path(self._bundle_directory.name, name),
            )
        )
        return name

    def _rotate_credential(self):
        name = self._write_credential()
        self._commit_command(commands.EnrollOperator(name, "read-only", 0))
        self._stopped.wait(random.uniform(0, self._deployment.round_period_s))
        self._commit_command(commands.RevokeOperator(name))

    def _create_backup(self):
        self._backup = self._client.send_request(Request("GET", "/v1/backup"))
        self._events.append_event("backup_created")

    def _read_history(self):
        sensor = random.randrange(len(self._deployment.sensor_districts))
        self._events.append_event("rounds_read", rows=self._client.get_json("rounds"))
        reply = self._client.get_json("votes", {"sensor": get_sensor_name(sensor)})
        self._events.append_event("votes_read", sensor=sensor, rows=reply["votes"])
