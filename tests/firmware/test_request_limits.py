"""A gateway accepts every request that either sensor builds, with any numbers, batches and datagram limit."""

import random
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.protocol.reports import UNKNOWN_STAMP, BatchSource, decode_report
from maskvote.protocol.review_messages import SharedClips, Teacher
from maskvote.protocol.sensor_messages import RequestSection
from maskvote.sensor import batching
from tests.firmware.board import Status, create_network, get_small_settings
from tests.firmware.layers import Layers
from tests.sensor.radio_harness import LATENCY_S

SENSOR_INDEX, BOOT_COUNT = 300, 4
SIZE_AND_FORMAT_COUNTERS = (
    "rejected_oversized_datagram",
    "rejected_malformed_datagram",
    "rejected_malformed_request",
    "rejected_malformed_section",
)


class RequestNumbers(NamedTuple):
    acknowledged_round: int
    unlogged_round: int
    label_cursor: int
    teacher_number: int
    shared_clips_number: int


class PythonSensor:
    def __init__(self, network, **config):
        self._network, self._config = network, config

    def start(self, numbers):
        self._agent = agent = self._network.boot_sensor(SENSOR_INDEX, **self._config)
        agent.reporter.has_recorder = agent.budget.needs_usage = True
        agent.device.read_section = lambda: b"\x50sixteen letters!"
        agent.votes.record.acknowledged_round = numbers.acknowledged_round
        agent.votes.record.unlogged_rounds = [numbers.unlogged_round]
        agent.journal._labels = replace(agent.journal._labels, cursor=numbers.label_cursor)
        agent.review._row.teacher = Teacher(numbers.teacher_number, agent.version.publication)
        agent.review._row.shared_clips = SharedClips(numbers.shared_clips_number, b"", 0, b"")

    def add_batch(self, rng):
        """Its clips have any source and file time, and copies may outnumber them."""
        journal, source = self._agent.journal, BatchSource(rng.randrange(4))
        now, time_s = journal.get_stamp(), rng.choice([0, 2**31, 2**32 - 30_000])
        end, start = [(now, now), (now, UNKNOWN_STAMP), (UNKNOWN_STAMP, UNKNOWN_STAMP)][min(source, 2)]
        arrival = batching.Arrival(source, end, start, time_s, rng.choice([0, time_s // 60, 2**26]))
        batch = batching.build_batch([arrival] * rng.choice([1, 7, 200, 2047]))
        scores = [(rng.choice([1, 255]), False) for _ in range(batch.clip_count * rng.choice([1, 2]))]
        labels = [rng.choice([1, 2])] * len(scores) * rng.randrange(2)
        journal.add_batch(batching.score_batch(batch, scores, labels), self.get_release_number())

    def run_wake(self):
        self._network.run_operation(self._agent.fetch)

    def get_release_number(self):
        return self._agent.models.verified_release_number


class FirmwareSensor:
    def __init__(self, network, **config):
        self._sensor = Layers(network, SENSOR_INDEX, **config)
        self._sensor.board.software_version = b"sixteen letters!"

    def start(self, numbers):
        assert self._sensor.start("maskvote_start_sensor") is Status.OK
        self._sensor.call("probe_set_request_numbers", np.array(numbers, np.uint32).ctypes)

    def add_batch(self, rng):
        clip_count = rng.choice([1, 7, 200])
        scores = rng.choice([1, 255]), rng.randint(0, clip_count), False
        self._sensor.call(
            "probe_add_batch", rng.randrange(240), clip_count, *scores, self.get_release_number()
        )

    def run_wake(self):
        assert self._sensor.call("maskvote_run_wake") == Status.OK

    def get_release_number(self):
        return self._sensor.get_numbers().release


def collect_batch_numbers(gateway):
    relay, numbers = gateway.node.intake.reports, set()
    handle_fetch = relay.handle_fetch

    def record_fetch(sensor, request):
        if data := request.sections.get(RequestSection.REPORT):
            report = decode_report(data, request.held_release)
            numbers.update(range(report.first_number, report.first_number + len(report.batches)))
        return handle_fetch(sensor, request)

    relay.handle_fetch = record_fetch
    return numbers


@pytest.mark.parametrize("seed", range(24))
@pytest.mark.parametrize("sensor_type", [PythonSensor, FirmwareSensor])
def test_each_boot_gets_the_release_and_delivers_its_batch_within_the_datagram_limit(sensor_type, seed):
    rng, first_number = random.Random(seed), (1, 2**14, 2**24, 2**30)[seed % 4]
    limit_bytes = rng.choice([64, 64, 64, 66, 72, 80, 255])
    network = create_network(
        get_small_settings(), sensor_count=SENSOR_INDEX + 1, max_datagram_bytes=limit_bytes
    )
    network.version = replace(network.version, number=first_number)
    sensor = sensor_type(network, max_datagram_bytes=rng.choice([limit_bytes, 1024]), seconds_per_hour=200)
    primary_numbers, standby_numbers = map(collect_batch_numbers, network.gateways.values())
    for _ in range(BOOT_COUNT):
        network.commit_round([])
        network.publish_release()
        cursor, number = rng.choice([0, 2**28 - 1]), network.version.number
        sensor.start(RequestNumbers(number, number - 1, cursor, number, rng.choice([0, number])))
        sensor.add_batch(rng)
        network.get_delays = lambda _: [LATENCY_S] * (rng.random() > 0.03)
        sensor.run_wake()
        network.get_delays = lambda _: [LATENCY_S]
        sensor.run_wake()
        assert sensor.get_release_number() == number
    assert primary_numbers | standby_numbers == set(range(BOOT_COUNT))  # A loss can cause a failover.
    assert max(len(item.data) for item in network.transmissions) <= limit_bytes
    for gateway in network.gateways.values():
        assert not any(gateway.host.counters[name] for name in SIZE_AND_FORMAT_COUNTERS)


@pytest.mark.parametrize("sensor_type", [PythonSensor, FirmwareSensor])
def test_a_download_resumes_in_a_new_session_with_the_smallest_datagrams(sensor_type):
    network = create_network(get_small_settings(), sensor_count=SENSOR_INDEX + 1, max_datagram_bytes=64)
    network.version = replace(network.version, number=2**30)
    sensor, numbers = sensor_type(network, seconds_per_hour=200), RequestNumbers(0, 1, 0, 0, 0)
    for datagram_count in (10**6, 12, 10**6):
        if datagram_count == 12 or not network.release:
            network.commit_round([])
            network.publish_release()
        end = len(network.transmissions) + datagram_count
        network.get_delays = lambda _, end=end: [LATENCY_S] * (len(network.transmissions) < end)
        sensor.start(numbers)
        sensor.run_wake()
        assert (sensor.get_release_number() == network.release.number) == (datagram_count > 12)
    assert max(len(item.data) for item in network.transmissions) <= 64
