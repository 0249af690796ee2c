"""Blocks of production sensor agents on their own wake schedules, with trained votes and attackers."""

import asyncio
import contextlib
import gc
import os
import random
import shutil
import signal
import socket
import time
from collections import Counter, defaultdict
from functools import lru_cache, partial

import msgspec
import numpy as np
import uvloop

from benchmarks.multi_machine.broadcast_medium import BroadcastMedium, SensorReceiver
from benchmarks.multi_machine.deployment import (
    generate_template_fleet,
    get_sensor_bundle_directory,
    get_template_index,
    is_unlabelled,
    load_deployment,
    open_own_clips,
)
from benchmarks.multi_machine.event_log import EventLog
from benchmarks.multi_machine.field_load import FieldLoad, format_closure_labels, format_labels
from benchmarks.multi_machine.injected_faults import CLOCK_UNIT_S
from benchmarks.multi_machine.log_model import FIELD_SENSOR_STRIDE
from benchmarks.multi_machine.run_record import LEDGER_KINDS
from benchmarks.multi_machine.supervisor import copy_state_directory
from maskvote.model.clips import decode_clips
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol import coap
from maskvote.protocol.config import load_config, split_address
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.protocol.oscore import encode_integer
from maskvote.protocol.sensor_messages import HELLO_PATH
from maskvote.runtime.launcher import Process
from maskvote.runtime.shell import LoopClock
from maskvote.runtime.store import SqliteStore
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.config import GatewayAddress, SensorConfig
from maskvote.sensor.main import create_sensor_host
from maskvote.sensor.migration import migrate_state
from maskvote.sensor.schedule import WakeScheduler
from maskvote.sensor.start_marker import StartMarker
from maskvote.sensor.votes import VoteComputer
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.view import AttackView
from maskvote.simulation.scenario import Attack
from maskvote.simulation.sensors.recorder import SensorRecorder
from maskvote.simulation.sensors.stores import DiscardingStore
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.review_votes import NO_LABEL
from maskvote.training.vote import encode_vote

RECEIVE_BUFFER_BYTES = 16 * 2**20
MAX_BATCH_SIZE = 256
FLUSH_INTERVAL_S = 0.25
MAX_DRAIN_PERIODS = 110  # two of the longest sleeps
ATTACKER_STRIDE = 100  # Of each 100 consecutive sensors, the first --attacker-percent attack.
ATTACK_TEMPLATE_STRIDE = 5
DEADLINE_BURST_S = (-0.3, 0.2)
START_MARKER_DIRECTORY_NAME = "started"
FLOOD_INTERVAL_S = 0.05
UNANSWERED_RESULTS = WakeResult.UNREACHABLE, WakeResult.OVER_BUDGET, WakeResult.LISTENED


class SharedRadio:
    """One socket for all sensors of a worker. It maps their message IDs to its own, as a NAT maps ports."""

    def __init__(self, topology, agents, meter, loss_rate):
        self._agents, self._meter, self._loss_rate = agents, meter, loss_rate
        self.addresses, self._requests, self._message_id = {}, {}, 0
        for index, gateway in enumerate(topology.gateways):
            self.add_gateway(index, gateway.client_address)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        asyncio.get_running_loop().add_reader(self._socket, self._read_replies)

    def add_gateway(self, index, address):
        host, port = split_address(address)
        self.addresses[index] = socket.gethostbyname(host), port

    def send_request(self, sensor, gateway, data):
        self._meter(sensor, gateway, data)
        if random.random() < self._loss_rate:
            return
        self._message_id = self._message_id + 1 & 0xFFFF
        relayed_id = self._message_id.to_bytes(2)
        self._requests[relayed_id] = sensor, gateway, data[2:4]
        with contextlib.suppress(OSError):  # The agent retries, as after any loss.
            self._socket.sendto(data[:2] + relayed_id + data[4:], self.addresses[gateway])

    def _read_replies(self):
        for _ in range(MAX_BATCH_SIZE):
            try:
                data, source = self._socket.recvfrom(2**16)
            except OSError:
                return
            if (request := self._requests.get(data[2:4])) and source == self.addresses[request[1]]:
                sensor, gateway, message_id = request
                self._meter(sensor, gateway, data)
                if random.random() >= self._loss_rate:
                    self._agents[sensor].handle_datagram(gateway, data[:2] + message_id + data[4:])


class UnreliableSensor(SensorAgent):
    """Sleeps through a share of its wakes, and holds a share of its votes back until the deadline."""

    miss_rate = late_share = 0.0
    wake_s = None  # The start of the last wake, or None if it was missed.

    def fetch(self, on_done):
        self.wake_s = self.host.duration_clock.get_time_s() if random.random() >= self.miss_rate else None
        if self.wake_s is not None:
            return super().fetch(on_done)
        now_s, period_s = self.host.duration_clock.get_time_s(), self.timing.round_period_s
        self.next_wake_s = now_s + period_s
        return on_done(WakeResult.NOT_INVITED)

    def submit_vote(self, payload, on_done):
        submit = partial(super().submit_vote, payload, on_done)
        if random.random() >= self.late_share:
            return submit()
        delay_s = (
            self.timing.deadline_s - self.host.duration_clock.get_time_s() + random.uniform(*DEADLINE_BURST_S)
        )
        return self.host.clock.call_later(delay_s, submit)


class SensorWorker:
    def __init__(self, deployment, arguments, sensors, template_fleet):
        self._deployment, self._arguments, self._sensors = deployment, arguments, sensors
        self._template_fleet, self._max_sleep_s = template_fleet, 0.0
        self._settings = deployment.enrollment.parameters.settings
        self._enrollment_clips = decode_clips(deployment.enrollment.shared_clips)
        self._templates = [decode_clips(clips) for clips in deployment.templates]
        self._own_clips = open_own_clips(deployment) if deployment.has_own_clips else None
        name = f"sensors-{sensors.start}"
        self._events = EventLog(arguments.records, name)
        self._events.append_event(
            "worker_started",
            first=sensors.start,
            stop=sensors.stop,
            attackers=list(filter(self._is_attacker, sensors)),
            budget_s=arguments.seconds_per_hour,
            max_datagram_bytes=arguments.max_datagram_bytes,
        )
        self._field = FieldLoad(self._events, arguments.records / f"{name}.leaks")
        self._recorder = SensorRecorder(arguments.records, name)
        store = DiscardingStore() if arguments.state is None else self._open_store(arguments.state / name)
        clock, self._clock_offset_s = LoopClock(time.monotonic), CLOCK_UNIT_S * arguments.clock_offset_h
        self._host = create_sensor_host(store, clock, LoopClock(self._events.get_time_s), self._record_event)
        self._host.schedule_clock = LoopClock(lambda: self._events.get_time_s() + self._clock_offset_s)
        self._agents, self._results, self._undrained = {}, Counter(), None
        self._radio = SharedRadio(
            deployment.topology, self._agents, self._meter_datagram, arguments.loss_rate
        )
        self._round_number, self._pending = 1, defaultdict(set)  # By sensor, the rounds without an outcome.
        self._medium = None
        if address := deployment.radio.broadcast_address:
            meter = self._events.get_time_s, self._recorder.rows["listening"]
            self._medium = BroadcastMedium(address, self._radio, arguments.loss_rate, *meter)
        self._computer, self._votes = VoteComputer(deployment.enrollment), {}
        self._get_expected_vote = lru_cache(1024)(self._compute_expected_vote)
        self._schedulers, self._installed_change_count = {}, 0
        for sensor in sensors:
            indexes = deployment.topology.districts[deployment.sensor_districts[sensor]].get_gateways()
            addresses = (deployment.topology.gateways[index].client_address for index in indexes)
            self._add_sensor(sensor, tuple(map(GatewayAddress, indexes, addresses)))
        for scheduler in self._schedulers.values():
            clock.call_later(random.uniform(0, deployment.round_period_s), scheduler.start)
        if arguments.alarm_gap_s is not None:
            self._change_alarm()
        if arguments.hello_rate is not None:
            self._flood_gateway(socket.socket(type=socket.SOCK_DGRAM))

    async def run_until_drained(self):
        """After SIGTERM, no sensor votes or misses a wake, and each one fetches its last outcome."""
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._start_draining)
        loop.set_exception_handler(exit_after_exception)
        gc.freeze()
        gc.disable()  # A full collection of this many agents would stall them for seconds.
        while self._undrained is None or time.monotonic() < self._drain_ends_s[bool(self._undrained)]:
            await asyncio.sleep(FLUSH_INTERVAL_S)
            self._recorder.write_batch(self._round_number)
            self._install_bundles()
            gc.collect(0)
        self._events.append_event(
            "worker_finished",
            undrained_count=len(self._undrained),
            results=self._results,
            counters=self._host.counters,
        )
        if self._arguments.rollout_s:
            self._events.append_event(
                "rollout_finished",
                first=self._sensors.start,
                max_sleep_s=self._max_sleep_s,
                releases=[agent.models.verified_release_number for agent in self._agents.values()],
                labels=[format_labels(agent) for agent in self._agents.values()],
                closure_labels=[format_closure_labels(agent) for agent in self._agents.values()],
            )

    def _install_bundles(self):
        """Restart each sensor that the operator has given other gateways, with its state."""
        directory = get_sensor_bundle_directory(self._arguments.deployment, self._installed_change_count)
        if not directory.exists():
            return
        if self._arguments.state is None:
            raise ValueError("`operator --topology-gap-s` restarts sensors, which needs `sensors --state`")
        self._installed_change_count += 1
        for path in directory.glob("*.toml"):
            config = load_config(path, SensorConfig)
            if (sensor := config.sensor_index) in self._sensors:
                for gateway in config.gateways:
                    self._radio.add_gateway(gateway.index, gateway.address)
                self._schedulers[sensor].stop()
                self._events.append_event("bundle_installed", sensor_index=sensor)
                self._add_sensor(sensor, config.gateways)
                self._schedulers[sensor].start()

    def _add_sensor(self, sensor, gateways):
        agent = self._agents[sensor] = self._create_agent(sensor, gateways)
        self._update_journal(sensor, agent)
        self._schedulers[sensor] = WakeScheduler(
            agent, partial(self._compute_vote, sensor), partial(self._handle_wake_end, sensor)
        )

    def _update_journal(self, sensor, agent):
        if self._arguments.alarm_gap_s is not None or sensor % FIELD_SENSOR_STRIDE == 0:
            self._field.update_journal(sensor, agent)

    def _change_alarm(self):
        """Give a random sensor the nights that start its alarm, or that end it."""
        if self._undrained is not None:
            return
        self._host.clock.call_later(random.expovariate(1 / self._arguments.alarm_gap_s), self._change_alarm)
        agent = self._agents[
            sensor := random.choice(
                self._sensors[-self._sensors.start % FIELD_SENSOR_STRIDE :: FIELD_SENSOR_STRIDE]
            )
        ]
        self._field.change_alarm(sensor, agent)
        self._schedulers[sensor].report_alarm()

    def _flood_gateway(self, udp_socket):
        """Send hellos of the first district's sensors to its primary, which must keep its duty cycle."""
        if self._undrained is not None:
            return
        self._host.clock.call_later(FLOOD_INTERVAL_S, partial(self._flood_gateway, udp_socket))
        districts = self._deployment.sensor_districts
        sensors = np.flatnonzero(districts == districts[self._sensors.start]).tolist()
        gateway = self._deployment.topology.districts[districts[self._sensors.start]].primary
        header = coap.encode_header(coap.NON_CONFIRMABLE, coap.POST, 0, b"")
        for sensor in random.choices(sensors, k=round(FLOOD_INTERVAL_S * self._arguments.hello_rate)):
            hello = coap.Message(coap.POST, {coap.URI_PATH: HELLO_PATH}, encode_integer(sensor))
            udp_socket.sendto(coap.encode_message(hello, header), self._radio.addresses[gateway])

    def _open_store(self, directory):
        """Apply --disk-fault, or keep a copy of `directory` for a later start to restore."""
        copy_directory, action = directory.with_suffix(".old"), self._arguments.disk_fault
        if action is not None:
            self._events.append_event("fault", action=action)
            shutil.rmtree(directory)
            if action == "restore_old_disk":
                copy_directory.rename(directory)
        elif directory.exists():
            copy_state_directory(directory, copy_directory)
            self._events.append_event("state_copied")
        return SqliteStore(directory)

    def _start_draining(self):
        self._undrained = {
            sensor for sensor, agent in self._agents.items() if agent.is_busy or self._pending[sensor]
        }
        rollout_s, max_drain_s = (
            self._arguments.rollout_s,
            MAX_DRAIN_PERIODS * self._deployment.round_period_s,
        )
        self._drain_ends_s = time.monotonic() + rollout_s, time.monotonic() + (rollout_s or max_drain_s)
        for agent in self._agents.values():
            agent.miss_rate = 0.0

    def _create_agent(self, sensor, gateways):
        deployment = self._deployment
        config = SensorConfig(
            sensor_index=sensor,
            secret=derive_sensor_secret(deployment.fleet_secret, sensor, 0).hex(),
            gateways=gateways,
            bits_per_second=deployment.radio.bits_per_second,
            seconds_per_hour=self._arguments.seconds_per_hour,
            max_datagram_bytes=self._arguments.max_datagram_bytes,
        )
        send_datagram = partial(self._radio.send_request, sensor)
        if self._arguments.state is None:
            agent = UnreliableSensor(self._host, config, deployment.enrollment, send_datagram)
        else:
            agent = self._create_marked_agent(config, send_datagram)
        if not self._is_attacker(sensor) and self._undrained is None:
            agent.miss_rate, agent.late_share = self._arguments.miss_rate, self._arguments.late_share
        agent.is_abstaining, agent.review.has_clips = self._lacks_labels(sensor), True
        if self._medium is not None:
            agent.listener.receiver = SensorReceiver(self._medium, sensor)
        return agent

    def _create_marked_agent(self, config, send_datagram):
        """Return an agent with a start marker, as in `maskvote sensor`."""
        directory = self._arguments.state / START_MARKER_DIRECTORY_NAME
        if config.sensor_index == self._sensors.start:
            migrate_state(self._host.store, config, self._deployment.enrollment)
        config = msgspec.structs.replace(config, start_marker_directory=directory)
        marker = StartMarker(self._host, config, self._deployment.enrollment.cluster_id)
        marker.ensure_ledger()

        def send_marked_datagram(gateway, data):
            marker.record_progress(agent)
            send_datagram(gateway, data)

        agent = UnreliableSensor(self._host, config, self._deployment.enrollment, send_marked_datagram)
        marker.restrict_models(agent)
        return agent

    def _is_attacker(self, sensor):
        return (
            sensor in self._deployment.attackers
            or sensor % ATTACKER_STRIDE < self._arguments.attacker_percent
        )

    def _lacks_labels(self, sensor):
        return is_unlabelled(sensor, self._deployment.unlabelled_percent) and not self._is_attacker(sensor)

    def _compute_vote(self, sensor, version):
        review = self._agents[sensor].review
        teacher_number = None if review.get_teachers() is None else review.kind.teacher_number
        if self._undrained is not None or (teacher_number is None and self._lacks_labels(sensor)):
            return None
        if version.number >= self._round_number:
            self._votes.clear()
        self._round_number = max(self._round_number, version.number + 1)
        fields = {"sensor_index": sensor, "round_number": version.number + 1}
        self._events.append_event("vote_computed", **fields, teacher_number=teacher_number)
        if not self._is_attacker(sensor):
            return self._computer.encode_payload(sensor, version, self._get_honest_vote(sensor, version))
        expected = self._get_expected_vote(version.publication, None)
        expected = expected if expected.ndim == 1 else expected[sensor % len(expected)]
        return encode_vote(self._settings, version.number + 1, sensor, expected)

    def _get_honest_vote(self, sensor, version):
        clip_sets, index, review = self._own_clips, sensor, self._agents[sensor].review
        if clip_sets is None:
            clip_sets = self._templates
            index = get_template_index(sensor, int(self._deployment.sensor_districts[sensor]))
        if (key := (version.number, review.kind, index, self._lacks_labels(sensor))) not in self._votes:
            clips = clip_sets[index]
            labels = np.where(self._lacks_labels(sensor), NO_LABEL, clips.labels).astype(np.int8)
            self._votes[key] = self._computer.compute_vote(index, version, review, clips.features, labels)
        return self._votes[key]

    def _compute_expected_vote(self, publication, template):
        """For attackers `template` is None, and the result may have one row for each of several."""
        if template is None:
            indexes = np.arange(0, len(self._templates), ATTACK_TEMPLATE_STRIDE)
            votes = np.stack([self._get_expected_vote(publication, index) for index in indexes.tolist()])
            context = (
                Attack(kind=self._arguments.attack),
                1,
                self._settings,
                publication,
                self._template_fleet,
            )
            view = AttackView(*context, indexes, votes, indexes, votes, np.random.default_rng(0))
            return KINDS[self._arguments.attack](view)
        shared_clips = select_substitute_clips(self._enrollment_clips, template)
        return compute_expected_vote(self._settings, publication, self._templates[template], shared_clips)

    def _handle_wake_end(self, sensor, result):
        self._results[result.name] += 1
        agent = self._agents[sensor]
        if agent.wake_s is not None and result not in UNANSWERED_RESULTS:
            if agent.listener.plan is not None:
                self._events.append_event("windows_announced", sensor_index=sensor, wake_s=agent.wake_s)
            self._recorder.rows["contacts"].append(
                (sensor, agent.wake_s, agent.models.verified_release_number)
            )
            self._max_sleep_s = max(self._max_sleep_s, self._schedulers[sensor].get_sleep_s())
        self._update_journal(sensor, agent)
        if self._undrained is not None and result is not WakeResult.UNREACHABLE:
            (self._undrained.add if self._pending[sensor] else self._undrained.discard)(sensor)

    def _record_event(self, kind, fields):
        if kind == "labels_received":
            agent = self._agents[fields["sensor_index"]]
            cursor = agent.journal._labels.page_order[0]  # A page's own cursor is a hash.
            self._events.append_event(kind, **fields | {"cursor": cursor, "labels": format_labels(agent)})
        elif kind == "report_acknowledged":
            if fields["sensor_index"] % FIELD_SENSOR_STRIDE == 0:
                self._events.append_event(kind, **fields)
            self._field.record_receipt(**fields)
        elif kind == "broadcast_received":
            self._events.append_event(kind, **fields)
        if kind in LEDGER_KINDS:
            self._events.append_event(kind, **fields)
            return
        self._recorder.record_event(kind, fields)
        if kind == "vote_acknowledged":
            self._pending[fields["sensor_index"]].add(fields["round_number"])
        elif kind == "vote_outcome":
            self._pending[fields["sensor_index"]].discard(fields["round_number"])
        self._flush_if_durable()

    def _meter_datagram(self, sensor, gateway, data):
        self._recorder.rows["datagrams"].append((sensor, self._events.get_time_s(), len(data), gateway))
        self._flush_if_durable()

    def _flush_if_durable(self):
        """Sensors with a disk may lose power, so none of their records waits in memory."""
        if self._arguments.state is not None:
            self._recorder.write_batch(self._round_number)


def exit_after_exception(loop, context):
    """The loop would continue without the rest of the callback's events, which `check` would misreport."""
    loop.default_exception_handler(context)
    os._exit(1)


def run_sensors(arguments):
    """Block until SIGTERM, which is passed on to the workers, and until they have drained."""
    deployment = load_deployment(arguments.deployment)
    arguments.records.mkdir(parents=True, exist_ok=True)
    bounds = np.linspace(arguments.first, arguments.first + arguments.count, arguments.workers + 1, dtype=int)

    template_fleet = generate_template_fleet(deployment.seed) if arguments.attacker_percent else None

    async def run_worker(sensors):
        await SensorWorker(deployment, arguments, sensors, template_fleet).run_until_drained()

    process_ids = [
        Process(
            lambda start=start, stop=stop: uvloop.run(run_worker(range(start, stop))),
            arguments.records / f"sensors-{start}.log",
        ).pid
        for start, stop in zip(bounds[:-1].tolist(), bounds[1:].tolist(), strict=True)
    ]

    def stop_workers(*_):
        for process_id in process_ids:
            os.kill(process_id, signal.SIGTERM)

    signal.signal(signal.SIGTERM, stop_workers)
    statuses = [os.waitpid(process_id, 0)[1] for process_id in process_ids]
    if any(statuses):
        raise SystemExit(f"a worker failed; see {arguments.records}/sensors-*.log")
