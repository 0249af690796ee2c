"""A C sensor on a RadioNetwork, and a Python sensor that gets the same inputs and must match its outputs.

Only the C sensor's datagrams reach the gateways. Each timer of the Python sensor fires when the C sensor's
does, so that rounding cannot accumulate, and the two deadlines must agree within TOLERANCE_S.
"""

import ctypes
import hashlib
import math
from collections import Counter, deque

import pytest
from msgspec.structs import replace

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.reports import Batch, BatchSource, Stamp
from maskvote.protocol.varints import encode_varint
from maskvote.runtime.host import Host
from maskvote.sensor import client
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.journal import Journal
from maskvote.sensor.ledger import CLOUD_CLOCK, Boot
from maskvote.sensor.main import create_sensor_host
from maskvote.sensor.schedule import WakeScheduler
from tests.firmware.board import Status, create_config
from tests.firmware.layers import Layers, get_site_features
from tests.runtime.fakes import ManualTimer
from tests.sensor.radio_harness import MemoryStore, ProcessClock

STEP_S = 0.125  # All events are at its multiples, which floats and milliseconds both hold exactly.
TOLERANCE_S = 0.05
FIRST_TIME_S = 60  # as in wake_timing.c
REPLY_LIMIT = messages.RequestSection.REPLY_LIMIT


def add_reply_limit(monkeypatch, limit_bytes):
    """Let Python clients send the section that only a fixed buffer needs, and sort the sections as C does.

    Like the C sensor, they also have no second clock that could confirm a short time between two runs.
    """
    monkeypatch.setattr(Journal, "_does_wall_clock_agree", lambda *_: False)
    encode_fetch, handle_reply = client.GatewayClient._encode_fetch, client.GatewayClient._handle_fetch_reply
    limit, limited_sessions = encode_varint(limit_bytes), set()
    build_query = client.GatewayClient._build_opening_query

    def encode_limited_fetch(self, request):
        sent = replace(request, specification=b"", supports_sections=False)
        sent = sent if self._is_specification_accepted else request
        if not self._has_room(sent):
            sent, request = replace(sent, unlogged_round=0), replace(request, unlogged_round=0)
        has_room = self._has_room(replace(sent, sections=sent.sections | {REPLY_LIMIT: limit}))
        if has_room and not request.is_query and self.id_context not in limited_sessions:
            request = replace(request, sections=request.sections | {REPLY_LIMIT: limit})
        encoded = messages.decode_fetch_request(encode_fetch(self, request))
        return messages.encode_fetch_request(
            replace(encoded, sections=dict(sorted(encoded.sections.items())))
        )

    def handle_limited_reply(self, request, reply, reply_iv):
        is_first_block = reply.code == client.coap.CONTENT and not request.offset
        has_limit = is_first_block and self._extended and REPLY_LIMIT in self._extended[0].sections
        if has_limit or (self._is_opening and reply.code == client.coap.CONTENT):
            limited_sessions.add(self.id_context)
        return handle_reply(self, request, reply, reply_iv)

    def build_limited_query(self, request):
        return replace(build_query(self, request), sections={REPLY_LIMIT: limit})

    monkeypatch.setattr(client.GatewayClient, "_encode_fetch", encode_limited_fetch)
    monkeypatch.setattr(client.GatewayClient, "_handle_fetch_reply", handle_limited_reply)
    monkeypatch.setattr(client.GatewayClient, "_build_opening_query", build_limited_query)


class SteppedClock:
    """A timer with a delay fires only through `fire_timer`."""

    def __init__(self, get_time_s):
        self.get_time_s, self._ready, self._timers = get_time_s, deque(), []

    def call_later(self, delay_s, callback):
        timer = ManualTimer(callback)
        if getattr(callback, "__func__", None) is Host.flush:
            self._ready.append(timer)
        else:
            self._timers.append((self.get_time_s() + delay_s, timer))
        return timer

    def run_ready(self):
        while self._ready:
            self._ready.popleft().callback()

    def get_delay_s(self):
        [(time_s, _)] = self._timers = [item for item in self._timers if item[1].callback]
        return max(0.0, time_s - self.get_time_s())

    def fire_timer(self):
        self.get_delay_s()
        self._timers.pop()[1].callback()


class SensorPair(Layers):
    """`is_cut_due` says at each wait for a reply whether the power fails. `counts` show what has happened."""

    def __init__(self, network, can_power_off, is_cut_due, **config_overrides):
        super().__init__(network, **config_overrides)
        self.board.can_power_off, self.is_cut_due = can_power_off, is_cut_due
        self.config, self.counts = create_config(network, **config_overrides), Counter()
        self.agent, self._kernel_id, self._store = None, b"", MemoryStore()
        self._clip_count = self._labelled_count = 0
        self.battery_percent, self.board.software_version = 100, b"1.0"

    def power_on(self, restarts_counter):
        """The Python sensor is set up as in SensorProcess, with the counter as all of its clocks."""
        if restarts_counter:
            self.counter_origin_s, self._kernel_id = self.network.clock.time_s, self._kernel_id + b"k"
        assert self.start("maskvote_start_sensor") is Status.OK
        self._store, self._sent, self._result = self._store.drop_unsynced_writes(), deque(), None
        self._clock = clock = SteppedClock(lambda: self._read_counter_ms() / 1000)
        host = create_sensor_host(self._store, clock, clock, lambda kind, _: self.counts.update([kind]))
        host.get_random_bytes, host.schedule_clock = self._draw_bytes, ProcessClock(clock, FIRST_TIME_S)
        self.agent = agent = SensorAgent(
            host,
            self.config,
            self.network.enrollment,
            lambda *datagram: self._sent.append(datagram),
            boot=Boot(self._kernel_id, 0.0),
        )
        agent.clock.can_power_off = self.board.can_power_off
        agent.budget.needs_usage = agent.reporter.has_recorder = True
        agent.device.read_section = lambda: bytes([self.battery_percent]) + self.board.software_version
        agent.budget.save_rows()
        apply_reading = agent.budget.apply_clock_reading

        def count_reading(index, *arguments):
            self.counts["cloud_clock_readings"] += index == CLOUD_CLOCK
            return apply_reading(index, *arguments)

        agent.budget.apply_clock_reading = count_reading
        self._align_stamps()
        self._scheduler = WakeScheduler(agent, self._get_payload, self._handle_wake_end)
        self._scheduler.start()
        self._input = lambda: None
        self._update_clip_flags()
        self.get_sleep_s()

    def get_sleep_s(self):
        sleep_s = self.call("maskvote_get_sleep_ms") / 1000
        self._run_python_sensor()
        assert not self._sent
        assert sleep_s == pytest.approx(self._clock.get_delay_s(), abs=TOLERANCE_S)
        for index in range(2):
            assert self.call("probe_get_used_bytes", index) == self.agent.budget.get_used_bytes(index)
        return sleep_s

    def run_wake(self):
        """Return whether the power has stayed on."""
        self._input, self._result = self._clock.fire_timer, None
        status = self.call("maskvote_run_wake")
        assert status == (Status.OK if self.flash.has_power else Status.FLASH_FAILED)
        if self.flash.has_power:
            self.get_sleep_s()
            held, models = self.get_numbers(), self.agent.models
            assert held[1:4] == (models.version.number, models.base.number, models.verified_release_number)
            self.counts[self._result.name] += 1
        return self.flash.has_power

    def prepare_power_off(self):
        """Return for how long both sensors may power off."""
        sleep_s = self.call("maskvote_prepare_power_off") / 1000
        stays_on = self._result is WakeResult.OVER_BUDGET or self.agent.budget.get_required_uptime_s()
        assert sleep_s == pytest.approx(0 if stays_on else self._scheduler.get_sleep_s(), abs=TOLERANCE_S)
        if sleep_s:
            self._scheduler.stop()
            self.agent.host.flush()
        return sleep_s

    def add_vote_clip(self, label):
        self.add_clip(get_site_features()[self._clip_count], label)
        self._clip_count, self._labelled_count = self._clip_count + 1, self._labelled_count + bool(label)
        self._update_clip_flags()

    def add_batch(self, score_bin):
        now, release, positive_count = (
            self.agent.journal.get_stamp(),
            self.get_numbers().release,
            int(score_bin > 128),
        )
        start = Stamp(now.boot, now.minutes - 5)
        batch = Batch(BatchSource.STAMPS, start, now, 1, 0, 0, score_bin, positive_count)
        self.agent.journal.add_batch(batch, release)
        self.call("probe_add_batch", 5, 1, score_bin, positive_count, False, release)
        # Each recording schedules an urgent report, even one without audio.
        assert self.call("maskvote_record_clip", 8000, 0, ctypes.c_void_p()) == Status.TOO_SHORT
        self._scheduler.report_alarm()
        self.agent.host.flush()

    def _align_stamps(self):
        """Planned sleeps that differ by a millisecond may be rounded to different seconds."""
        journal, offset_s = self.agent.journal, self.call("probe_get_stamp_offset_s")
        assert abs(offset_s - journal._offset_s) <= 1
        if offset_s != journal._offset_s:
            self.counts["rounded_sleeps"] += 1
            journal._offset_s = offset_s
            journal.save_counter()

    def _update_clip_flags(self):
        min_count = self.network.parameters.settings.min_vote_clip_count
        self.agent.is_abstaining = self._labelled_count < min_count
        self.agent.review.has_clips = self._clip_count >= min_count

    def _get_payload(self, _):
        """The two votes differ in a few bits by rounding, which test_votes.py bounds."""
        review = self.agent.review
        if not (review.has_clips if review.get_teachers() else not self.agent.is_abstaining):
            return None
        return messages.decode_vote_request(self.load_record("vote")).payload

    def _handle_wake_end(self, result):
        self._result = result
        self._update_clip_flags()

    def _run_python_sensor(self):
        """It runs after the C sensor, whose vote it needs."""
        handle_input, self._input = self._input, lambda: None
        handle_input()
        self._clock.run_ready()
        self.agent.host.flush()  # Each write of the C sensor is durable at once.

    def _draw_bytes(self, size_bytes):
        """The result depends on the time, and not on the number of earlier draws."""
        return hashlib.sha256(f"{size_bytes} {self.network.clock.time_s}".encode()).digest()[:size_bytes]

    def _read_battery_percent(self):
        return self.battery_percent

    def _fill_random(self, buffer, size_bytes):
        ctypes.memmove(buffer, self._draw_bytes(size_bytes), size_bytes)

    def _send_datagram(self, gateway, data, size_bytes):
        self._run_python_sensor()
        assert [(gateway[0].index, ctypes.string_at(data, size_bytes))] == list(self._sent)
        self._sent.clear()
        self.counts["datagrams"] += 1
        super()._send_datagram(gateway, data, size_bytes)

    def _receive_datagram(self, gateway, buffer, capacity_bytes, timeout_ms):
        index, clock = gateway[0].index, self.network.clock
        inbox, end_s = self._inboxes[index], clock.time_s + math.ceil(timeout_ms / 1000 / STEP_S) * STEP_S
        if self.flash.has_power and not self._errors:
            self._run_python_sensor()
            assert not self._sent
            assert timeout_ms / 1000 == pytest.approx(self._clock.get_delay_s(), abs=TOLERANCE_S)
            self.flash.has_power = not self.is_cut_due()
        while not inbox and clock.time_s < end_s:
            clock.advance_time(STEP_S)
        if clock.time_s >= end_s:
            self._input = self._clock.fire_timer
            return 0
        if len(data := inbox.popleft()) > capacity_bytes or not self.flash.has_power:
            return 0
        ctypes.memmove(buffer, data, len(data))
        self._input = lambda: self.agent.handle_datagram(index, data)
        return len(data)
