"""Runs one machine's nodes, restarts those that exit, and injects random process and disk faults."""

import gc
import os
import random
import re
import sched
import shutil
import signal
import time
from pathlib import Path

from benchmarks.multi_machine import injected_faults
from benchmarks.multi_machine.deployment import count_gateways, list_bundles, load_deployment
from benchmarks.multi_machine.disk_damage import find_damaged_rows, flip_stored_bit
from benchmarks.multi_machine.event_log import EventLog
from benchmarks.multi_machine.node_process import NodeProcess
from maskvote.runtime.launcher import Process
from maskvote.simulation.history.files import HistoryWriter
from maskvote.simulation.history.records import FaultChanged

POLL_INTERVAL_S = 0.05
# Nothing commits without gateways, so by then each cloud node knows of the last commit.
CLOUD_STOP_DELAY_S = 3.0
OLD_DISK_AGE_PERIODS = 2.5
# The cloud nodes take turns at disk faults, with an idle turn between any two, since no design keeps an
# entry whose copies are all destroyed.
CLOUD_DISK_TURN_S = 15


def copy_state_directory(source, target):
    """Replace `target` with a synced copy of `source`, which no process may be writing."""
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*-shm"))
    for path in target.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())


class Supervisor:
    def __init__(self, arguments):
        deployment = load_deployment(arguments.deployment)
        self._arguments, self._period_s = arguments, deployment.round_period_s
        self._has_duty_cycle = deployment.radio.gateway_duty_cycle < 1
        self._names = deployment.list_nodes(arguments.host)
        if not self._names:
            raise SystemExit(f"--host {arguments.host}: the deployment has no node there")
        self._events = EventLog(arguments.records, f"supervisor-{arguments.host}")
        self._history = HistoryWriter(arguments.records, f"supervisor-{arguments.host}")
        self._scheduler, self._random = sched.scheduler(), random.Random()
        self._process_ids, self._busy_names, self._disk_faults = {}, set(), {}
        self._bundle_counts, self._is_stopping = {}, False
        self._gateway_count, self._injected = (
            len(deployment.topology.gateways),
            injected_faults.InjectedFaults(),
        )

    def run_nodes(self):
        """Block until SIGTERM, which is passed on to the nodes."""
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_is_stopping", True))
        self._events.append_event("supervisor_started", nodes=self._names)
        self._injected.write_file(self._arguments.state)
        gc.freeze()
        for name in self._names:
            if self._arguments.wipe_disks:
                self._replace_disk(name, "wipe_disk")
            self._start_node(name)
        self._schedule_fault(self._arguments.fault_gap_s, self._draw_fault)
        for action in injected_faults.KINDS:
            self._schedule_injection(action)
        while not self._is_stopping:
            self._reap_children()
            self._kill_replaced_nodes()
            self._start_added_gateways()
            self._scheduler.run(blocking=False)
            time.sleep(POLL_INTERVAL_S)
        self._signal_role("gateway", signal.SIGTERM)
        self._signal_role("", signal.SIGCONT)
        time.sleep(CLOUD_STOP_DELAY_S)
        self._signal_role("cloud", signal.SIGTERM)
        for name, process_id in self._process_ids.items():
            os.waitpid(process_id, 0)
            rows = find_damaged_rows(self._arguments.state / name)
            self._events.append_event("disk_verified", node=name, rows=rows)

    def _start_node(self, name):
        if (action := self._disk_faults.pop(name, None)) is not None:
            self._replace_disk(name, action)
            self._busy_names.remove(name)
        self._bundle_counts[name] = len(list_bundles(self._arguments.deployment, name))
        log_file = self._arguments.records / f"{name}.log"
        inputs = name, self._arguments, self._has_duty_cycle
        self._process_ids[name] = Process(lambda: NodeProcess(*inputs).run_node(), log_file).pid

    def _send_signal(self, name, signal_number):
        if name in self._process_ids:
            os.kill(self._process_ids[name], signal_number)

    def _signal_role(self, name_prefix, signal_number):
        for name in self._process_ids:
            if name.startswith(name_prefix):
                self._send_signal(name, signal_number)

    def _reap_children(self):
        """Restart a node that has exited, and continue one that is stopped, after the downtime."""
        for name, process_id in list(self._process_ids.items()):
            changed_id, status = os.waitpid(process_id, os.WNOHANG | os.WUNTRACED)
            if not changed_id:
                continue
            downtime_s = self._random.uniform(*self._arguments.downtime_s)
            if os.WIFSTOPPED(status):
                self._events.append_event("node_paused", node=name, duration_s=downtime_s)
                self._scheduler.enter(downtime_s, 0, self._send_signal, (name, signal.SIGCONT))
            else:
                del self._process_ids[name]
                self._events.append_event("node_exited", node=name, status=os.waitstatus_to_exitcode(status))
                self._scheduler.enter(downtime_s, 0, self._start_node, (name,))

    def _kill_replaced_nodes(self):
        for name in self._process_ids:
            if (count := len(list_bundles(self._arguments.deployment, name))) > self._bundle_counts[name]:
                self._bundle_counts[name] = count
                self._events.append_event("fault", node=name, action="replace_key")
                self._send_signal(name, signal.SIGKILL)

    def _start_added_gateways(self):
        if count_gateways(self._arguments.deployment) > self._gateway_count:
            self._names.append(f"gateway-{self._gateway_count}")
            self._gateway_count += 1
            self._start_node(self._names[-1])

    def _schedule_fault(self, gap_s, start_fault):
        if gap_s is not None:
            delay_s = self._random.expovariate(1 / gap_s)
            if self._events.get_time_s() + delay_s <= self._arguments.faults_until:
                self._scheduler.enter(delay_s, 0, start_fault)

    def _draw_role_and_node(self):
        role = self._random.choice(sorted({name.partition("-")[0] for name in self._names}))
        return self._random.choice([name for name in self._names if name.startswith(role)])

    def _schedule_injection(self, action):
        gap_s = getattr(self._arguments, f"{action}_gap_s")
        self._schedule_fault(gap_s, lambda: self._start_injection(action))

    def _start_injection(self, action):
        name, (field, duration_s, draw_value) = self._draw_role_and_node(), injected_faults.KINDS[action]

        def set_value(value, event_action):
            self._events.append_event("fault", node=name, action=event_action, **{field: value})
            setattr(self._injected, field, value)
            self._injected.write_file(self._arguments.state)

        def end_injection():
            set_value(getattr(injected_faults.InjectedFaults(), field), f"{action}_ended")
            self._schedule_injection(action)

        set_value(draw_value(self._random, name, self._names), f"{action}_started")
        self._scheduler.enter(self._random.uniform(*duration_s), 0, end_injection)

    def _draw_fault(self):
        self._schedule_fault(self._arguments.fault_gap_s, self._draw_fault)
        name = self._random.choice(self._names)
        action = self._random.choice(["kill", "pause", "wipe_disk", "restore_old_disk", "damage_disk"])
        if name not in self._process_ids:
            return
        if action in ("kill", "pause"):
            self._events.append_event("fault", node=name, action=action)
            self._send_signal(name, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        elif name not in self._busy_names and (action != "restore_old_disk" or self._copy_disk(name)):
            self._busy_names.add(name)
            delay_s = OLD_DISK_AGE_PERIODS * self._period_s * (action == "restore_old_disk")
            self._scheduler.enter(delay_s, 0, self._start_disk_fault, (name, action))

    def _start_disk_fault(self, name, action):
        """Kill the node; its disk is replaced before its next start."""
        now_s = self._events.get_time_s()
        if now_s > self._arguments.faults_until:
            return
        if name.startswith("cloud") and int(now_s / CLOUD_DISK_TURN_S) % 6 != 2 * int(name[-1]):
            self._scheduler.enter(1, 0, self._start_disk_fault, (name, action))
            return
        self._disk_faults[name] = action
        self._send_signal(name, signal.SIGKILL)

    def _get_copy_directory(self, name):
        return self._arguments.state / f"{name}.old"

    def _copy_disk(self, name):
        """Copy the files of the stopped process, which gives the disk that a crash would leave."""
        self._send_signal(name, signal.SIGSTOP)
        status_file = Path(f"/proc/{self._process_ids[name]}/status")
        while not re.search(r"State:\s+[TZ]", status_file.read_text()):
            time.sleep(0.001)
        try:
            copy_state_directory(self._arguments.state / name, self._get_copy_directory(name))
        except OSError:
            return False
        finally:
            self._send_signal(name, signal.SIGCONT)
        return True

    def _replace_disk(self, name, action):
        self._history.append_record(FaultChanged(time.time(), name, action, "started"))
        directory, discarded = self._arguments.state / name, self._arguments.state / f"{name}.discarded"
        if action == "damage_disk":
            if row := flip_stored_bit(directory, self._random):
                self._events.append_event("fault", node=name, action=action, table=row[0], key=row[1])
            return
        self._events.append_event("fault", node=name, action=action)
        shutil.rmtree(discarded, ignore_errors=True)
        if directory.exists():
            directory.rename(discarded)
        if action == "restore_old_disk":
            self._get_copy_directory(name).rename(directory)
        shutil.rmtree(discarded, ignore_errors=True)
