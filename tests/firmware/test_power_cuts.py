"""Cuts the C sensor's power at each flash write in turn."""

import ctypes
from collections import defaultdict

import pytest

from maskvote.protocol import coap
from maskvote.protocol.oscore import SecurityContext
from maskvote.protocol.reports import decode_report
from maskvote.protocol.sensor_messages import RequestSection, decode_fetch_request, decode_vote_request
from tests.firmware.board import Flash, Status, create_network, get_small_settings, load_library
from tests.firmware.layers import Layers, ModelKind, generate_pcm16

SETTINGS = get_small_settings()
SHARD_COUNT = 4


class Scenario:
    """After the cut, the sensor restarts, records another clip, which would change a vote, and retries."""

    def __init__(self, geometry, cut_write_index=None):
        self.network = create_network(SETTINGS, sensor_count=1)
        flash = Flash(load_library(SETTINGS).maskvote_get_min_block_count(geometry[0]), *geometry)
        flash.cut_write_index = cut_write_index
        self.sensor, self.clip_count, self.stored_count = Layers(self.network, flash=flash), 0, 0

    def run(self):
        self._run_step(self._start_sensor)
        for _ in range(4):
            self._run_step(self._record_clip)
        self._run_step(self._run_wake)
        for _ in range(2):
            self.network.commit_round()
            self.network.publish_release()
            self._run_step(self._run_wake)
        self._run_step(self._run_wake)

    def _run_step(self, step):
        status = step()
        assert status == (Status.OK if self.sensor.flash.has_power else Status.FLASH_FAILED)
        if status == Status.OK:
            return
        accepted = {name: number for name, number, _ in self.sensor.events}
        assert self._start_sensor() == Status.OK
        held = self.sensor.get_numbers()
        assert held.version >= accepted.get("version_accepted", 0)
        assert held.release >= accepted.get("release_accepted", 0)
        assert len(self.sensor.list_clips()) >= self.stored_count
        assert self._record_clip() == step() == Status.OK

    def _start_sensor(self):
        self.sensor.counter_origin_s = self.network.clock.time_s
        return self.sensor.start("maskvote_start_sensor")

    def _record_clip(self):
        self.clip_count += 1
        self.sensor.set_audio(generate_pcm16(self.clip_count, 0.13))
        status = self.sensor.call("maskvote_record_clip", 8000, 1 + self.clip_count % 2, ctypes.c_void_p())
        self.stored_count += status == Status.OK
        return status

    def _run_wake(self):
        return self.sensor.call("maskvote_run_wake")


@pytest.fixture
def requests(monkeypatch):
    """Collect the requests that the gateways decrypt."""
    decrypt, collected = SecurityContext.decrypt, []

    def record_request(*arguments):
        if plaintext := decrypt(*arguments):
            collected.append(coap.decode_message(plaintext[0], plaintext, 1))
        return plaintext

    monkeypatch.setattr(SecurityContext, "decrypt", record_request)
    return collected


def check_votes(requests):
    payloads = defaultdict(set)
    for vote in (decode_vote_request(request.payload) for request in requests if request.code == coap.PUT):
        payloads[vote.round_number].add(vote.payload)
    assert {number: len(distinct) for number, distinct in payloads.items()} == {1: 1, 2: 1, 3: 1}


def check_reports(requests, stored_count):
    fetches = [decode_fetch_request(request.payload) for request in requests if request.code == coap.POST]
    reports = [
        decode_report(fetch.sections[RequestSection.REPORT], fetch.held_release)
        for fetch in fetches
        if RequestSection.REPORT in fetch.sections
    ]
    assert len({report.journal_id for report in reports}) == 1
    for values in zip(*(report.stamp for report in reports), strict=True):
        assert list(values) == sorted(values)
    identities, releases = {}, defaultdict(int)
    for report in reports:
        for number, batch in enumerate(report.batches, report.first_number):
            identity = batch.start, batch.end, batch.clip_count
            assert identities.setdefault(number, identity) == identity
            releases[number] = max(releases[number], report.release)
    assert sorted(identities) == list(range(len(identities)))
    assert sum(identities[number][2] for number, release in releases.items() if release == 2) >= stored_count


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
@pytest.mark.parametrize("geometry", [(4096, 16), (512, 256)], ids=str)
def test_power_cut_at_any_write_changes_no_vote_model_or_report(geometry, shard_index, requests):
    (uncut := Scenario(geometry)).run()
    assert uncut.sensor.flash.write_count > 100
    for write_index in range(shard_index, uncut.sensor.flash.write_count, SHARD_COUNT):
        print(f"{write_index=}")
        requests.clear()
        (scenario := Scenario(geometry, write_index)).run()
        sensor, network = scenario.sensor, scenario.network
        assert scenario.clip_count > uncut.clip_count
        check_votes(requests)
        check_reports(requests, scenario.stored_count)
        assert sensor.load_levels(ModelKind.VERSION) == network.version.publication.levels
        assert sensor.load_levels(ModelKind.RELEASE) == network.release.publication.levels
