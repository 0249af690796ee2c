"""Writes the nodes' stores before they start, and compares the cloud's with the receipts afterwards."""

import random
import shutil
import zlib
from collections import defaultdict
from contextlib import closing
from functools import cache, partial
from itertools import compress

import msgspec
import numpy as np

from benchmarks.report_storm.cluster import CLOUD_NAMES, map_in_processes, print_progress, query_store
from benchmarks.report_storm.fleet import HISTORY_DAY_COUNT, JOURNAL_ID, QUIET_BIN, TEMPLATE_COUNT, Profile
from maskvote.cloud.field import stored_nights, summaries
from maskvote.cloud.reports import record_codec
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.contacts import CONTACT_TABLE, SENSORS_PER_KEY
from maskvote.cloud.reports.records import decode_admitted_reports
from maskvote.cloud.reports.segment_blocks import decode_blocks, decode_entries
from maskvote.cloud.reports.segment_log import SEGMENT_TABLE, SegmentRow
from maskvote.cloud.reports.uploads import CURSOR_TABLE
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.field.night_table import NightWindow
from maskvote.field.nights import HISTORY_NIGHT_COUNT
from maskvote.gateway import report_queue
from maskvote.protocol import reports
from maskvote.protocol.report_backhaul import CONTACT_ROW, ForwardedReport, QueueCursor
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.segment_files import SegmentDirectory
from maskvote.runtime.shell import PAGE_SIZES_BYTES
from maskvote.runtime.store import SqliteStore

BOOT_ID, CHECKED_SENSORS_PER_JOB = b"preload0", 20_000


def preload_stores(cluster, cloud_age, queue_ages):
    """The cloud has the mornings up to `cloud_age`, and the gateways' queues those of `queue_ages`."""
    jobs = [
        partial(_preload_cloud, cluster.fleet, cloud_age, queue_ages, cluster.get_state_directory("cloud-0"))
    ]
    for gateway, name in enumerate(cluster.gateway_names):
        jobs.append(
            partial(_preload_gateway, cluster.fleet, gateway, queue_ages, cluster.get_state_directory(name))
        )
    map_in_processes(partial.__call__, jobs)
    for name in CLOUD_NAMES[1:]:
        shutil.copytree(cluster.get_state_directory("cloud-0"), cluster.get_state_directory(name))
    print_progress("preloaded the stores")


def append_to_queues(cluster, ages):
    """Add these mornings to the stopped gateways' queues."""
    jobs = [
        partial(_preload_gateway, cluster.fleet, gateway, ages, cluster.get_state_directory(name))
        for gateway, name in enumerate(cluster.gateway_names)
    ]
    map_in_processes(partial.__call__, jobs)


def count_missing_batches(cluster, expected_starts, expected_stops):
    """Return for each cloud node how many sensors lack a batch in their range of numbers."""
    counts = []
    for directory in map(cluster.get_state_directory, CLOUD_NAMES):
        starts = range(0, cluster.fleet.sensor_count, CHECKED_SENSORS_PER_JOB)
        slices = [slice(start, start + CHECKED_SENSORS_PER_JOB) for start in starts]
        jobs = [
            partial(
                _count_missing_batches, directory, part.start, expected_starts[part], expected_stops[part]
            )
            for part in slices
        ]
        counts.append(sum(map_in_processes(partial.__call__, jobs)))
    return counts


def list_batch_numbers(row):
    """`row` is a record, which its pending reports may follow."""
    tables, suffix = record_codec.decode_tables(row)
    numbers = set(tables.batches[:, record_codec.NUMBER].tolist())
    for admitted in decode_admitted_reports(suffix) if suffix else ():
        report = admitted.decode_report()
        numbers.update(range(report.first_number, report.first_number + len(report.batches)))
    return numbers


def _read_pending_numbers(directory, sensors):
    """Return the numbers of the batches in the segments, by each of the range `sensors`."""
    numbers = defaultdict(set)
    with closing(SegmentDirectory(directory)) as files:
        for number, value in query_store(directory, f"SELECT key, value FROM {SEGMENT_TABLE}"):
            row = msgspec.msgpack.decode(value, type=SegmentRow)
            for block in decode_blocks(files.read(number, 0, row.size_bytes), row.salt):
                is_selected = (block.rows["sensor"] >= sensors.start) & (block.rows["sensor"] < sensors.stop)
                for admitted in compress(decode_entries(block), is_selected) if is_selected.any() else ():
                    report = admitted.decode_report()
                    stop = report.first_number + len(report.batches)
                    numbers[admitted.forwarded.sensor].update(range(report.first_number, stop))
    return numbers


def _count_missing_batches(directory, first_sensor, starts, stops):
    sensors = range(first_sensor, first_sensor + len(starts))
    statement = f"SELECT key, value FROM {RECORD_TABLE} WHERE key >= ? AND key < ?"
    records = dict(query_store(directory, statement, sensors.start, sensors.stop))
    pending = _read_pending_numbers(directory, sensors)
    return sum(
        not (list_batch_numbers(records[sensor]) | pending[sensor]).issuperset(range(start, stop))
        for sensor, start, stop in zip(sensors, starts.tolist(), stops.tolist(), strict=True)
    )


def _list_gateway_sensors(fleet, gateway):
    return [
        np.flatnonzero((fleet.districts == (gateway - role) % fleet.gateway_count) & ~fleet.is_tampered)
        for role in (0, 1)
    ]


def _list_queued_reports(fleet, gateway, age):
    """Return the sensor and the number of nights of each report that `gateway` got on that morning."""
    primary, standby = _list_gateway_sensors(fleet, gateway)
    standby = standby[fleet.has_standby_report(standby % TEMPLATE_COUNT, age)]
    pairs = [(sensor, 1) for sensor in primary.tolist()] + [(sensor, 2) for sensor in standby.tolist()]
    random.Random(gateway).shuffle(pairs)
    return pairs


def _build_contacts(fleet, sensors, age):
    contacts = np.zeros(len(sensors), CONTACT_ROW)
    contacts["sensor"], contacts["contact_s"] = sensors, fleet.midnight_s - age * DAY_S + 4 * HOUR_S
    return contacts


def _build_summaries(fleet, age):
    """Those of the quiet sensors are as a node derives them, and the others are outdated."""
    rows, sensors = np.zeros(fleet.sensor_count, summaries.SUMMARY_ROW), np.arange(fleet.sensor_count)
    rows["sensor"], rows["first_contact_s"] = sensors, fleet.midnight_s - HISTORY_DAY_COUNT * DAY_S
    rows["night"] = rows["evaluated_night"] = fleet.today - age
    bins = [
        [
            fleet.build_report(Profile(template, -1, 1), age + offset).report.batches[0].score_bin
            for offset in range(HISTORY_NIGHT_COUNT)
        ]
        for template in range(TEMPLATE_COUNT)
    ]
    rows["night_bins"] = np.array(bins)[sensors % TEMPLATE_COUNT]
    rows["last_bin"] = rows["peak_bin"] = QUIET_BIN
    rows["settings_id"] = zlib.crc32(fleet.time_zone.encode())
    rows["due_s"] = (fleet.loud_ages >= age + 2) * summaries.OUTDATED
    rows["is_suspect"] = (fleet.loud_ages >= age) | fleet.is_tampered
    return rows


def _preload_nights(store, fleet, age):
    ages = range(HISTORY_DAY_COUNT, age - 1, -1)

    @cache
    def list_score_bins(profile):
        return [fleet.build_report(profile, night_age).report.batches[0].score_bin for night_age in ages]

    for key, start in enumerate(range(0, fleet.sensor_count, stored_nights.SENSORS_PER_KEY)):
        score_bins = np.zeros((stored_nights.SENSORS_PER_KEY, len(ages)), np.uint8)
        for offset, sensor in enumerate(range(start, fleet.sensor_count)[: len(score_bins)]):
            score_bins[offset] = list_score_bins(fleet.get_profile(sensor))
        zeros = np.zeros(score_bins.shape, np.uint32)
        window = NightWindow([fleet.today - night_age for night_age in ages], score_bins, zeros > 0, zeros)
        store.put(stored_nights.NIGHT_TABLE, key, stored_nights.encode_chunk(window))


def _preload_cloud(fleet, age, queue_ages, directory):
    encode_record = cache(partial(fleet.encode_record, ages=range(HISTORY_DAY_COUNT, age - 1, -1)))
    full_record, sensors = fleet.encode_full_record(), np.arange(fleet.sensor_count)
    with closing(SqliteStore(directory, PAGE_SIZES_BYTES["cloud"])) as store:
        for table in (RECORD_TABLE, summaries.SUMMARY_TABLE, CONTACT_TABLE, CURSOR_TABLE):
            migrate_table(store, table)
        for sensor, is_tampered in enumerate(fleet.is_tampered.tolist()):
            store.put(
                RECORD_TABLE, sensor, full_record if is_tampered else encode_record(fleet.get_profile(sensor))
            )
        for table, rows, count in (
            (summaries.SUMMARY_TABLE, _build_summaries(fleet, age), summaries.CHUNK_ROW_COUNT),
            (CONTACT_TABLE, _build_contacts(fleet, sensors, age), SENSORS_PER_KEY),
        ):
            for key, start in enumerate(range(0, len(rows), count)):
                store.put(table, key, rows[start:][:count].tobytes().ljust(count * rows.itemsize, b"\0"))
        _preload_nights(store, fleet, age)
        for gateway in range(fleet.gateway_count):
            counts = [len(_list_queued_reports(fleet, gateway, parity)) for parity in (0, 1)]
            sequence = sum(counts[queue_age % 2] for queue_age in queue_ages if queue_age >= age)
            store.put(CURSOR_TABLE, gateway, msgspec.msgpack.encode(QueueCursor(BOOT_ID, sequence)))
        store.sync()


def _preload_gateway(fleet, gateway, ages, directory):
    @cache
    def encode_content(report):
        return reports.encode_report(report, b"", 0)[: -reports.MAC_SIZE_BYTES]

    sensors = np.concatenate(_list_gateway_sensors(fleet, gateway))
    report_keys = {sensor: fleet.get_report_key(sensor) for sensor in sensors.tolist()}
    profiles = {sensor: fleet.get_profile(sensor) for sensor in report_keys}
    with closing(SqliteStore(directory, PAGE_SIZES_BYTES["gateway"])) as store:
        for table in (report_queue.REPORT_TABLE, report_queue.HEADER_TABLE, CONTACT_TABLE):
            migrate_table(store, table)
        if store.get(report_queue.HEADER_TABLE, report_queue.HEADER_KEY) is None:
            header = report_queue._Header(0, [QueueCursor(BOOT_ID, 0)])
            store.put(report_queue.HEADER_TABLE, report_queue.HEADER_KEY, msgspec.msgpack.encode(header))
        store.scan(report_queue.REPORT_TABLE, 0, 0)  # It creates the table.
        store.sync()
        ((sequence,),) = query_store(
            directory, f"SELECT coalesce(max(key) + 1, 0) FROM {report_queue.REPORT_TABLE}"
        )
        for age in ages:
            for sensor, night_count in _list_queued_reports(fleet, gateway, age):
                profile = profiles[sensor]
                report, sent_s, _ = fleet.build_report(profile, age, night_count)
                data = (content := encode_content(report)) + reports._compute_mac(
                    report_keys[sensor], 0, content
                )
                loud_count = max(profile.loud_age - age + 1, 0) * profile.reports_per_night
                row = report_queue._Row(
                    ForwardedReport(sensor, 0, 0, data, received_s=sent_s),
                    *(sent_s, JOURNAL_ID, report.first_number, report.first_number + len(report.batches)),
                    *(report.stamp.boot, 2 ** min(loud_count, report_queue.SUSPECT_BIT_COUNT) - 1),
                )
                store.put(report_queue.REPORT_TABLE, sequence, msgspec.msgpack.encode(row))
                sequence += 1
        for contact in _build_contacts(fleet, sensors, ages[-1]):
            store.put(CONTACT_TABLE, int(contact["sensor"]), contact.tobytes())
        store.sync()
