"""The C sensor's batches, reports and labels, against the Python references."""

import ctypes
import random
from enum import IntEnum
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.field.nights import compute_score_bins
from maskvote.model.mask import Publication
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.label_pages import Boundary, LabelPage, decode_label_page
from maskvote.protocol.releases import Release
from maskvote.protocol.reports import Batch, BatchSource, Receipt, Stamp, decode_report, encode_receipt
from maskvote.protocol.sensor_messages import (
    FetchRequest,
    RequestSection,
    Section,
    decode_fetch_request,
    encode_sections,
)
from maskvote.sensor.batching import score_batch
from maskvote.sensor.journal import Journal
from maskvote.sensor.main import create_sensor_host
from maskvote.sensor.reporter import Reporter
from maskvote.sensor.state import SensorStore
from tests.export.runners import Result
from tests.firmware.board import Status, create_config, create_network, create_span
from tests.firmware.layers import encode_release, generate_pcm16, start_layers
from tests.sensor.radio_harness import ANCHOR, CLOUD_KEYS, MemoryStore, encode_signed_page

LabelResult = IntEnum("LabelResult", "REFUSED COMPLETE INCOMPLETE", start=0)
HOUR_S = 3600


def build_request(sensor, slot=0, is_query=True, max_size_bytes=900):
    buffer = ctypes.create_string_buffer(max_size_bytes)
    size_bytes = sensor.call("probe_build_report_request", slot, is_query, buffer, max_size_bytes)
    return decode_fetch_request(buffer[:size_bytes])


def get_report(sensor):
    return decode_report(build_request(sensor).sections[RequestSection.REPORT], 0)


def apply_receipt(sensor, slot, sections):
    return sensor.call("probe_apply_receipt", slot, create_span(encode_sections(sections)))


def advance_counter(sensor, duration_s):
    sensor.counter_origin_s -= duration_s


def record_clip(sensor, seed):
    sensor.set_audio(generate_pcm16(seed, 0.3))
    result = Result()
    assert sensor.call("maskvote_add_recording", 8000, 0, ctypes.byref(result)) == Status.OK
    return result


def set_release(sensor, number, threshold):
    publication = Publication(sensor.network.version.publication.levels, 0, threshold)
    sensor.apply_sections(encode_release(sensor.network, Release(number, publication)))


@pytest.mark.parametrize("seed", range(12))
def test_reporter_decides_like_the_python_one(seed):
    sensor, rng = start_layers(network := create_network()), random.Random(seed)
    clock = SimpleNamespace(
        get_time_s=lambda: sensor._read_counter_ms() / 1000, call_later=network.clock.call_later
    )
    host = create_sensor_host(MemoryStore(), clock, clock, network.record_event)
    host.get_random_bytes = random.Random(sensor.sensor_index).randbytes
    store, config, release = SensorStore(host, 0), create_config(network), 0
    reporter = Reporter(store, config, journal := Journal(store, b"kernel"))
    sensor.random, host.get_random_bytes = random.Random(1), random.Random(1).randbytes
    acknowledged_count = 0
    for _ in range(300):
        advance_counter(sensor, rng.choice([1, 200, HOUR_S, 9 * HOUR_S, 30 * HOUR_S]))
        if rng.random() < 0.15:
            journal.save_counter(sleep_s := rng.randrange(HOUR_S))
            sensor.call("probe_plan_sleep", sleep_s)
            sensor.counter_origin_s = rng.choice([network.clock.time_s, sensor.counter_origin_s - 1800])
            random_state = sensor.random.getstate()
            sensor.start()
            sensor.random.setstate(random_state)
            reporter = Reporter(store, config, journal := Journal(store, b"kernel"))
        if rng.random() < 0.35:
            now, duration_minutes, clip_count = (
                journal.get_stamp(),
                rng.randrange(240),
                rng.choice([1, 3, 200]),
            )
            scores = rng.choice([1, 128, 129]), rng.randint(0, clip_count), rng.random() < 0.1
            release += rng.random() < 0.1
            start = Stamp(now.boot, now.minutes - duration_minutes)
            journal.add_batch(Batch(BatchSource.STAMPS, start, now, clip_count, 0, 0, *scores), release)
            sensor.call("probe_add_batch", duration_minutes, clip_count, *scores, release)

        reporter.has_recorder, slot, is_query = True, int(rng.random() < 0.2), rng.random() < 0.5
        state = 2 * (slot in reporter.list_urgent_gateways()) + reporter.has_backlog(slot)
        assert sensor.call("probe_get_report_state", slot) == state
        max_size_bytes = rng.choice([2, 15, 25, 28, 36, 900])
        request, report = reporter.extend_request(slot, FetchRequest(0, is_query=is_query), max_size_bytes)
        assert build_request(sensor, slot, is_query, max_size_bytes).sections == request.sections
        if rng.random() < 0.3:
            reporter.skip_gateway(slot)
            sensor.call("probe_skip_gateway", slot)
            continue
        receipt = Receipt(rng.choice([0] * 8 + [2, 1000]), rng.random() < 0.5, rng.random() < 0.02)
        sections = {Section.RECEIPT: encode_receipt(receipt)}
        if RequestSection.TOKEN_REQUEST in request.sections or rng.random() < 0.05:
            sections[Section.TOKEN] = rng.randbytes(rng.choice([4, 4, 4, 5]))
        assert apply_receipt(sensor, slot, sections) == reporter.apply_reply(slot, report, sections)
        acknowledged_count += report is not None
    assert acknowledged_count > 20


def test_a_night_is_one_batch_and_a_release_scores_it_again():
    sensor, results = start_layers(), []
    set_release(sensor, 1, threshold=2.0)
    advance_counter(sensor, 7 * HOUR_S)
    for seed in range(5):
        advance_counter(sensor, HOUR_S / 2)
        results.append(record_clip(sensor, seed))
    sensor.call("maskvote_update_batches")
    assert RequestSection.REPORT not in build_request(sensor).sections
    advance_counter(sensor, 2 * HOUR_S)
    scores = np.array([result.score for result in results])
    for number, threshold in ((1, 2.0), (2, float(np.float16(np.quantile(scores, 0.6))))):
        set_release(sensor, number, threshold)
        sensor.call("maskvote_update_batches")
        (batch,) = (report := get_report(sensor)).batches
        bins = compute_score_bins(scores, threshold).tolist()
        assert batch == score_batch(
            batch, [(item, bool(result.causes)) for item, result in zip(bins, results, strict=True)]
        )
        assert (report.release, batch.clip_count, batch.end.minutes - batch.start.minutes) == (number, 5, 120)
        assert apply_receipt(sensor, 0, {Section.RECEIPT: encode_receipt(Receipt())})


def test_batches_close_early_when_new_or_urgent_and_never_span_two_boots():
    sensor = start_layers()
    set_release(sensor, 1, threshold=-100.0)
    record_clip(sensor, 0)
    assert len(get_report(sensor).batches) == 1
    advance_counter(sensor, 24 * HOUR_S)
    record_clip(sensor, 1)
    assert len(get_report(sensor).batches) == 1
    sensor.start()
    for seed in range(6):
        record_clip(sensor, seed)
    assert [(batch.start.boot, batch.clip_count) for batch in get_report(sensor).batches] == [(1, 1)] * 2 + [
        (2, 1)
    ] * 3


def test_a_full_journal_drops_its_oldest_batches():
    sensor = start_layers()
    for number in range(140):
        sensor.call("probe_add_batch", 0, 1, 1 + number, 0, False, 0)
    sensor.start()
    report = get_report(sensor)
    assert (report.first_number, [batch.score_bin for batch in report.batches]) == (12, [*range(13, 77)])


def start_labelled_sensor():
    """Return a sensor with 4 batches of 3 clips, a minute apart, and a Python journal of the same batches."""
    sensor = start_layers(network := create_network())
    set_release(sensor, 1, threshold=100.0)
    for seed in range(13):
        advance_counter(sensor, 60 if seed % 3 else 24 * HOUR_S)
        record_clip(sensor, 0)
    report = get_report(sensor)
    host = create_sensor_host(MemoryStore(), network.clock, network.clock, network.record_event)
    host.get_random_bytes = lambda _: report.journal_id
    journal = Journal(SensorStore(host, 0))
    for batch in report.batches:
        journal.add_batch(batch, 0)
    return sensor, journal


def test_label_pages_apply_like_in_the_python_journal():
    (sensor, journal), rng = start_labelled_sensor(), random.Random(0)
    positions = [(number, offset_s) for number in range(5) for offset_s in (0, 1, 60, 61, 120)]
    clips = sensor.list_clips()
    offsets_s = [
        60 * [other.batch_number for other in clips[:index]].count(clip.batch_number)
        for index, clip in enumerate(clips)
    ]
    assert 120 in offsets_s
    for cursor in range(1, 60):
        selected = sorted(rng.sample(positions, rng.randint(2, 6)))
        boundaries = tuple(Boundary(*position, rng.choice(list(LabelValue))) for position in selected)
        data = encode_signed_page(
            LabelPage(cursor, cursor // 4, rng.randrange(4), boundaries, rng.random() < 0.7), journal
        )
        has_more = journal.apply_label_page(
            decode_label_page(data), ANCHOR.cluster_id, sensor.network.key_set
        )
        assert sensor.call("probe_apply_label_page", create_span(data)) == LabelResult.COMPLETE + has_more
        sensor.start()
        expected = [
            journal.get_label(clip.batch_number, offset_s)
            for clip, offset_s in zip(clips, offsets_s, strict=True)
        ]
        assert [clip.label for clip in sensor.list_clips()] == expected
        assert build_request(sensor).label_cursor == cursor


def test_forged_foreign_and_outdated_label_pages_change_nothing():
    sensor, journal = start_labelled_sensor()
    page = LabelPage(1, 5, 3, (Boundary(0, 0, LabelValue.LEAK), Boundary(4, 0)))
    assert (
        sensor.call("probe_apply_label_page", create_span(encode_signed_page(page, journal)))
        == LabelResult.COMPLETE
    )
    stored, page = bytes(sensor.flash.data), replace(page, cursor=2)
    for data in (
        encode_signed_page(page, journal, signing_key=CLOUD_KEYS[1]),
        encode_signed_page(page, journal, sensor_index=1),
        encode_signed_page(page, journal, journal_id=b"old"),
        encode_signed_page(page, journal, batch=journal.entries[0].batch),
        encode_signed_page(replace(page, checked_number=99), journal, batch=journal.entries[0].batch),
        encode_signed_page(replace(page, log_index=4), journal),
        encode_signed_page(replace(page, boundaries=page.boundaries[:1]), journal),
        encode_signed_page(replace(page, boundaries=page.boundaries[:1] * 2), journal),
    ):
        assert sensor.call("probe_apply_label_page", create_span(data)) == LabelResult.REFUSED
    assert sensor.flash.data == stored
