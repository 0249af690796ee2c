"""The C sensor and the Python sensor get the same wakes, losses, lies and power cuts, and decide alike.

MASKVOTE_PARITY_HISTORIES sets the number of histories.
"""

import math
import os
import random
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from maskvote.protocol import coap
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.label_pages import Boundary, LabelPage
from maskvote.protocol.reports import Receipt, encode_receipt
from maskvote.protocol.review_messages import RoundKind, encode_round_kind
from maskvote.protocol.sensor_messages import Participation, Section
from maskvote.protocol.votes import Outcome
from maskvote.sensor.config import GatewayAddress
from tests.firmware.board import create_network, get_small_settings, load_library
from tests.firmware.lockstep import STEP_S, SensorPair, add_reply_limit
from tests.sensor.radio_harness import encode_signed_page

HISTORY_COUNT, WAKE_COUNT, SHARD_COUNT = int(os.environ.get("MASKVOTE_PARITY_HISTORIES", 48)), 60, 4
REFUSAL_CODES = (
    *messages.VOTE_STATUS_CODES.values(),
    coap.FORBIDDEN,
    coap.REQUEST_ENTITY_INCOMPLETE,
    coap.NOT_ACCEPTABLE,
    coap.CONTINUE,
)
CONSTANT_LIES = (
    {"outcome": Outcome.PENDING, "unlogged_outcome": Outcome.PENDING},
    {"outcome": Outcome.PENDING, "unlogged_outcome": Outcome.PENDING},
    {"participation": Participation.VOTE_NEEDED},
)


class History:
    """One seed's settings and events. The conditions change every few wakes."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.network = network = create_network(
            get_small_settings(),
            sensor_count=(sensor_count := rng.choice([1, 1, 8])),
            max_datagram_bytes=rng.choice([64, 255, 255, 1024]),
            period_s=rng.choice([60, 600]),
            seed=seed,
            **({"cohort_size": 4} if sensor_count > 1 else {}),
        )
        self._advance_clock_to(math.ceil(network.clock.time_s))
        network.get_delays = self._draw_delays
        gateways = GatewayAddress(0, "127.0.0.1:0"), GatewayAddress(1, "127.0.0.1:0")
        self.pair = SensorPair(
            network,
            can_power_off=rng.random() < 0.4,
            is_cut_due=lambda: rng.random() < self.cut_rate,
            gateways=gateways[: rng.choice([1, 2, 2, 2])],
            seconds_per_hour=rng.choice([2, 5, 10, 30, 30, 100, 100]),
            max_duplicates=rng.choice([0, 1]),
            reply_timeout_s=rng.choice([None, None, 1.0]),
            attempts_per_gateway=rng.choice([2, 4]),
            max_burst_length=1,
            reply_delay_s=0.05 * (seed % 5 == 4),
        )
        self.counter_restart_rate, self.label_cursor = rng.choice([0, 0.5, 1]), 0
        self.constant_lie = rng.choice([{}] * 6 + list(CONSTANT_LIES))
        self.labels = rng.choice([(0, 1, 1, 2, 2)] * 4 + [(0,)])
        for gateway in network.gateways.values():
            self._intercept_replies(gateway)

    def run(self, restart_rate=0.0):
        pair, rng = self.pair, self.rng
        pair.power_on(restarts_counter=True)
        for wake_index in range(WAKE_COUNT):
            if not wake_index or rng.random() < 0.15:
                self._change_conditions()
            if wake_index < 8:
                pair.add_vote_clip(rng.choice(self.labels))
            self._advance_time(pair.get_sleep_s() + rng.choice([0, 0, 1]))
            if not pair.run_wake():
                pair.counts["cuts_in_a_wake"] += 1
                self._restart_sensor(rng.choice([1, 30, 5000]))
                continue
            if pair.board.can_power_off and (sleep_s := pair.prepare_power_off()):
                self._restart_sensor(sleep_s * rng.choice([1, 1, 1, 0.5, 3]))
            elif rng.random() < self.cut_rate + restart_rate:
                self._restart_sensor(rng.choice([1, 30, 5000]))
            if rng.random() < 0.25:
                self._advance_time(rng.random() * pair.get_sleep_s())
                pair.add_batch(rng.choice([20, 200, 200]))

    def _restart_sensor(self, downtime_s):
        self._advance_time(downtime_s + STEP_S)
        self.pair.board.software_version = self.rng.choice([b"1.0"] * 8 + [b"", b"sixteen letters!"])
        self.pair.power_on(self.rng.random() < self.counter_restart_rate)

    def _advance_time(self, duration_s):
        """Rounds close at their deadlines. After a long sleep, most have been skipped."""
        network, rng = self.network, self.rng
        end_s = network.clock.time_s + math.ceil(duration_s / STEP_S) * STEP_S
        for _ in range(3):
            if network.version.deadline_s > end_s:
                break
            network.clock.advance_time(max(0.0, network.version.deadline_s - network.clock.time_s))
            network.commit_round(None if rng.random() < 0.8 else [], is_training=rng.random() < 0.85)
            if rng.random() < 0.15:
                network.publish_release()
        network.clock.advance_time(end_s - network.clock.time_s)

    def _change_conditions(self):
        rng, network = self.rng, self.network
        self.loss_rates = [rng.choice([0, 0, 0.1, 0.4, 1]) for _ in range(2)]
        self.lie_rates = [rng.choice([0, 0, 0.2, 0.7]) for _ in range(2)]
        self.max_step_count, self.cut_rate = rng.choice([1, 1, 30]), rng.choice([0, 0, 0.02, 0.2])
        self.pair.battery_percent -= rng.randrange(3)
        self.max_size_bytes = rng.choice([math.inf] * 5 + [150])
        self.refusal_code = rng.choice([None] * 8 + [coap.FORBIDDEN])
        if rng.random() < 0.15 and network.are_partners_connected:
            network.disconnect_partners()
        network.commit_delay_s = rng.choice([0, 0, 20000])
        if rng.random() < 0.2:
            end_s = network.clock.time_s + 30
            network.start_gateway(index := rng.randrange(2), network.kill_gateway(index))
            self._intercept_replies(network.gateways[index])
            self._advance_clock_to(end_s)

    def _advance_clock_to(self, time_s):
        """A gateway's start takes steps that floats do not hold exactly."""
        self.network.clock.advance_time(time_s - self.network.clock.time_s)
        self.network.clock.time_s = time_s

    def _draw_delays(self, transmission):
        rng, loss_rate = self.rng, self.loss_rates[transmission.gateway_index]
        if transmission.is_uplink and rng.random() < self.lie_rates[transmission.gateway_index] / 10:
            self._inject_reply(transmission)
        if len(transmission.data) > self.max_size_bytes:
            return []
        return [
            None if rng.random() < loss_rate else STEP_S * rng.randint(1, self.max_step_count)
            for _ in range(1 + (rng.random() < 0.05))
        ]

    def _inject_reply(self, request):
        """Anyone can send an unprotected reply."""
        rng, challenge = self.rng, messages.encode_challenge(messages.Challenge(b"12345678", 64, 0))
        code = rng.choice([coap.CONTENT, coap.UNAUTHORIZED, coap.FORBIDDEN, coap.CHANGED])
        reply = coap.Message(code, rng.choice([{}, {}, {coap.OSCORE: b""}]), rng.choice([challenge, b"?"]))
        data = coap.encode_datagram(
            coap.NON_CONFIRMABLE, coap.decode_datagram(request.data).message_id, b"", reply
        )
        self.network.clock.call_later(STEP_S, partial(self.pair.handle_datagram, request.gateway_index, data))

    def _intercept_replies(self, gateway):
        gateway.service._send_protected = partial(self._alter_reply, gateway, gateway.service._send_protected)

    def _alter_reply(self, gateway, send_reply, exchange, reply, *arguments):
        rng, is_lie = self.rng, self.rng.random() < self.lie_rates[gateway.index]
        if self.refusal_code or (is_lie and (reply.code != coap.CONTENT or rng.random() < 0.2)):
            block = coap.encode_block(coap.Block(rng.choice([0, 20]), coap.BYTE_RANGE))
            options = rng.choice([{}, {}, {coap.BLOCK1: block}, {coap.BLOCK2: block}, {9999: b""}])
            reply = coap.Message(
                self.refusal_code or rng.choice(REFUSAL_CODES), options, rng.choice([b""] * 5 + [b"\x80"])
            )
        elif reply.code == coap.CONTENT and not reply.options:
            content = self._add_cloud_sections(messages.decode_fetch_reply(reply.payload))
            payload = messages.encode_fetch_reply(self._forge_reply(content) if is_lie else content)
            reply = coap.Message(coap.CONTENT, {}, payload)
        elif is_lie and reply.code == coap.CONTENT:
            other_update = coap.Message(reply.code, reply.options | {coap.ETAG: b"else"}, reply.payload)
            reply = rng.choice(
                [other_update, coap.Message(reply.code, reply.options, reply.payload[:-1] + b"?")]
            )
        send_reply(exchange, reply, *arguments)

    def _add_cloud_sections(self, reply):
        """The scripted cloud sends no tokens, labels or review rounds."""
        rng, journal, sections = self.rng, self.pair.agent.journal, dict(reply.sections)
        if rng.random() < 0.2:
            sections[Section.TOKEN] = token = rng.randbytes(4)
            if token[0] < 64:  # a lower, higher or malformed limit on the sleep
                sections[Section.SLEEP_LIMIT] = token[1 : 2 + token[0] % 3]
        if journal.next_number and rng.random() < 0.1 and self.network.max_datagram_bytes > 64:
            self.label_cursor += 1
            boundaries = Boundary(0, 0, LabelValue.LEAK), Boundary(journal.next_number, 0)
            page = LabelPage(self.label_cursor, rng.randint(1, self.label_cursor + 2), 0, boundaries)
            sections[Section.LABEL_PAGE] = encode_signed_page(
                replace(page, has_more=rng.random() < 0.3), journal
            )
        if reply.participation is Participation.VOTE_NEEDED and rng.random() < 0.3:
            sections[Section.ROUND] = encode_round_kind(RoundKind(rng.choice([0, 0, 5]), rng.random() < 0.5))
        return replace(reply, sections=sections, **self.constant_lie)

    def _forge_reply(self, reply):
        rng, sections = self.rng, dict(reply.sections)
        kind = rng.choice([*sections, Section.RECEIPT, Section.USAGE, Section.CLOCK])
        forgeries = {
            Section.RECEIPT: encode_receipt(Receipt(gap=rng.randrange(3), is_conflict=rng.random() < 0.2)),
            Section.USAGE: messages.encode_usage(rng.randrange(2 * self.pair.agent.budget.capacity_bytes)),
            Section.CLOCK: sections.get(Section.CLOCK, b"fake")[:4]
            + messages.encode_usage(rng.randrange(10**6)),
        }
        data = sections.pop(kind, b"\x80")
        changes = (
            {"sections": sections},
            {"sections": sections | {kind: forgeries.get(kind, data[:-1] + b"?")}},
            {"sections": sections | {kind: forgeries.get(kind, data[:9] + b"?" + data[10:])}},
            {"sections": sections | {kind: b"\x80"}},
            {"sleep_s": rng.choice([0, 7, 50000])},
            {"round_period_s": rng.choice([8, 4096]), "remaining_s": 4},
            {"retry_periods": rng.choice([2, 255])},
            {"participation": rng.choice(list(Participation))},
            {"outcome": rng.choice(list(Outcome)), "unlogged_outcome": rng.choice(list(Outcome))},
            {"outcome": Outcome.PENDING, "unlogged_outcome": Outcome.PENDING},
        )
        return replace(reply, **rng.choice(changes))


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_both_sensors_send_the_same_datagrams_at_the_same_times(shard_index, monkeypatch):
    counts, limit_bytes = Counter(), load_library(get_small_settings()).probe_get_reply_limit()
    for seed in range(shard_index, HISTORY_COUNT, SHARD_COUNT):
        print(f"{seed=}")
        with monkeypatch.context() as patches:
            add_reply_limit(patches, limit_bytes)
            (history := History(seed)).run()
        counts += history.pair.counts
    print(dict(counts))
    expected = (
        "VOTE_SAVED NOT_INVITED UNREACHABLE OVER_BUDGET cuts_in_a_wake release_accepted report_acknowledged"
    )
    assert counts["datagrams"] > 1000 and all(counts[name] for name in expected.split())


def test_both_sensors_use_the_clouds_clock_alike_if_each_restart_resets_their_own(monkeypatch):
    counts, limit_bytes = Counter(), load_library(get_small_settings()).probe_get_reply_limit()
    for seed in range(HISTORY_COUNT // SHARD_COUNT):
        print(f"{seed=}")
        with monkeypatch.context() as patches:
            add_reply_limit(patches, limit_bytes)
            history = History(seed)
            history.pair.board.can_power_off, history.counter_restart_rate = False, 1
            history.run(restart_rate=0.7)
        counts += history.pair.counts
    assert counts["cloud_clock_readings"] > 20
