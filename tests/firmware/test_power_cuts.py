"""Cuts the C sensor's power at each flash write in turn, also on flash with ECC and worn blocks."""

import ctypes
from collections import defaultdict

import pytest

from maskvote.protocol import coap
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.label_pages import Boundary, LabelPage
from maskvote.protocol.oscore import SecurityContext
from maskvote.protocol.reports import decode_report
from maskvote.protocol.sensor_messages import (
    RequestSection,
    Section,
    decode_fetch_request,
    decode_vote_request,
)
from tests.firmware.board import Flash, Status, create_network, get_small_settings, load_library
from tests.firmware.layers import Layers, ModelKind, generate_pcm16
from tests.sensor.radio_harness import encode_signed_page

SETTINGS = get_small_settings()
SCARCE_SECONDS_PER_HOUR, POWER_CYCLE_COUNT = 3, 14
SHARD_COUNT, LABELLED_BATCH_COUNT = 4, 3
WORN_BLOCKS = {2: "erase", 3: "program", 9: "program", 14: "erase", 20: "erase"}


def check_ledger(sensor):
    """It must cover the last hour's airtime, as the radio has metered it."""
    network = sensor.network
    for index in range(2):
        recent = [
            item
            for item in network.transmissions
            if item.gateway_index == index and item.time_s > network.clock.time_s - 3600
        ]
        metered_bytes = sum(len(item.data) + 48 + 37.5 * item.is_uplink for item in recent)
        assert sensor.call("probe_get_used_bytes", index) >= metered_bytes


def create_sensor(geometry, cut_write_index, has_faults=False, **config_overrides):
    """With `has_faults`, the flash has ECC, and WORN_BLOCKS beyond the least block count."""
    block_count = load_library(SETTINGS).maskvote_get_min_block_count(geometry[0])
    flash = Flash(block_count + len(WORN_BLOCKS) * has_faults, *geometry)
    flash.cut_write_index, flash.has_ecc, flash.worn_blocks = (
        cut_write_index,
        has_faults,
        WORN_BLOCKS if has_faults else {},
    )
    return Layers(create_network(SETTINGS, sensor_count=1), flash=flash, max_duplicates=0, **config_overrides)


def restart_sensor(sensor):
    sensor.network.clock.advance_time(1)  # A reply may be in flight.
    sensor.counter_origin_s = sensor.network.clock.time_s
    return sensor.start("maskvote_start_sensor")


class Scenario:
    """After the cut, the sensor restarts, records another clip, which would change a vote, and retries.

    Once the sensor has reported them, the gateways offer a page that labels the first batches as leaks.
    """

    def __init__(self, geometry, has_faults, cut_write_index=None):
        self.sensor = create_sensor(geometry, cut_write_index, has_faults)
        self.clip_count = self.stored_count = 0
        self.network, self.label_page, self.label_cursor = self.sensor.network, None, 0
        self.local_labels = {}  # by serial
        for gateway in self.network.gateways.values():
            gateway.service._updates._build_label_sections = self._build_label_sections

    def check_labels(self):
        """A clip has its own label or the page's, and the page's once the sensor has declared its cursor."""
        for clip in self.sensor.list_clips():
            labels = {self.local_labels.setdefault(clip.serial, clip.label)}
            if clip.batch_number < LABELLED_BATCH_COUNT and self.label_page:
                labels = {LabelValue.LEAK} | (set() if self.label_cursor else labels)
            assert clip.label in labels

    def _build_label_sections(self, _, request):
        assert request.label_cursor >= self.label_cursor
        self.label_cursor = request.label_cursor
        sections = {Section.LABEL_PAGE: self.label_page} if self.label_page and not self.label_cursor else {}
        if not self.label_page and (data := request.sections.get(RequestSection.REPORT)):
            report = decode_report(data, request.held_release)
            boundaries = Boundary(0, 0, LabelValue.LEAK), Boundary(LABELLED_BATCH_COUNT, 0)
            self.label_page = encode_signed_page(
                LabelPage(1, 1, 0, boundaries), None, journal_id=report.journal_id, batch=report.batches[0]
            )
        return sections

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
            check_ledger(self.sensor)
            return self.check_labels()
        accepted = {name: number for name, number, _ in self.sensor.events}
        assert self._start_sensor() == Status.OK
        held = self.sensor.get_numbers()
        assert held.version >= accepted.get("version_accepted", 0)
        assert held.release >= accepted.get("release_accepted", 0)
        assert len(self.sensor.list_clips()) >= self.stored_count
        check_ledger(self.sensor)
        self.check_labels()
        assert self._record_clip() == step() == Status.OK

    def _start_sensor(self):
        return restart_sensor(self.sensor)

    def _record_clip(self):
        self.clip_count += 1
        self.sensor.set_audio(generate_pcm16(self.clip_count, 0.13))
        status = self.sensor.call("maskvote_record_clip", 8000, 1 + self.clip_count % 2, ctypes.c_void_p())
        self.stored_count += status == Status.OK
        if status == Status.OK:
            self.check_labels()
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
@pytest.mark.parametrize(
    ("geometry", "has_faults"), [((4096, 16), False), ((512, 256), False), ((2048, 8), True)], ids=str
)
def test_power_cut_at_any_write_changes_no_vote_model_report_or_label(
    geometry, has_faults, shard_index, requests
):
    (uncut := Scenario(geometry, has_faults)).run()
    assert uncut.sensor.flash.write_count > 100
    assert bool(uncut.sensor.flash.failed_write_count) == has_faults
    for write_index in range(shard_index, uncut.sensor.flash.write_count, SHARD_COUNT):
        print(f"{write_index=}")
        requests.clear()
        (scenario := Scenario(geometry, has_faults, write_index)).run()
        sensor, network = scenario.sensor, scenario.network
        assert scenario.clip_count > uncut.clip_count
        assert scenario.label_cursor == 1
        scenario.check_labels()
        check_votes(requests)
        check_reports(requests, scenario.stored_count)
        assert sensor.load_levels(ModelKind.VERSION) == network.version.publication.levels
        assert sensor.load_levels(ModelKind.RELEASE) == network.release.publication.levels


def run_power_cycles(cut_write_index=None):
    """The board powers off between wakes, with a scarce budget, so the gateway's clock must refill it."""
    sensor = create_sensor((4096, 16), cut_write_index, seconds_per_hour=SCARCE_SECONDS_PER_HOUR)
    sensor.board.can_power_off, network, sensor.used_bytes = True, sensor.network, []
    for _ in range(POWER_CYCLE_COUNT):
        if restart_sensor(sensor) is not Status.OK:
            continue
        check_ledger(sensor)
        network.clock.advance_time(sensor.call("maskvote_get_sleep_ms") / 1000)
        if sensor.call("maskvote_run_wake") == Status.OK:
            check_ledger(sensor)
            sensor.used_bytes.append(sensor.call("probe_get_used_bytes", 0))
            network.clock.advance_time(sensor.call("maskvote_prepare_power_off") / 1000)
        network.commit_round()
    assert network.get_worst_hour_s() <= SCARCE_SECONDS_PER_HOUR
    return sensor


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_power_cut_at_any_write_keeps_the_budget(shard_index):
    uncut = run_power_cycles()
    assert uncut.used_bytes != sorted(uncut.used_bytes), "no charge has expired without power"
    for write_index in range(shard_index, uncut.flash.write_count, SHARD_COUNT):
        print(f"{write_index=}")
        assert run_power_cycles(write_index).flash.write_count > write_index
