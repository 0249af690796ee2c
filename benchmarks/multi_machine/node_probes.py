"""Records what a node stores and transmits beyond its own events. Only the field sensors' batches count."""

import zlib
from collections import defaultdict
from functools import partial

import numpy as np

from benchmarks.multi_machine.log_model import FIELD_SENSOR_STRIDE
from maskvote.cloud.field.alarm_events import Cause
from maskvote.cloud.reports.records import Record
from maskvote.cloud.reports.segment_blocks import decode_entries
from maskvote.gateway import coap_endpoint
from maskvote.gateway.sensor_updates import UpdateCache


def compute_roster_digest(sensors):
    return zlib.crc32(np.sort(np.fromiter(sensors, np.int64)).tobytes())


def list_batch_numbers(sensor, row):
    return [
        (sensor, journal.journal_id.hex(), [stored.number for stored in journal.batches])
        for journal in Record(row).list_journals()
    ]


def list_report_numbers(sensor, report):
    numbers = range(report.first_number, report.first_number + len(report.batches))
    return sensor, report.journal_id.hex(), list(numbers)


class GatewayProbe:
    """It patches the gateway's modules, which affects only this process."""

    def __init__(self, events):
        self._events, self._intake = events, None

    def meter_transmissions(self):
        """Record each datagram that is passed to the radio's socket."""
        send_reply, send_broadcast = coap_endpoint.send_reply, coap_endpoint.send_broadcast

        def send_metered_reply(data, route):
            self._events.append_event("transmitted", size_bytes=len(data), is_broadcast=False)
            send_reply(data, route)

        def send_metered_broadcast(sockets, data, address):
            self._events.append_event("transmitted", size_bytes=len(data), is_broadcast=True)
            send_broadcast(sockets, data, address)

        coap_endpoint.send_reply, coap_endpoint.send_broadcast = send_metered_reply, send_metered_broadcast

    def attach_node(self, node):
        self._intake, queue, numbers = node.intake, node.intake.reports.queue, defaultdict(set)
        for _, row in queue._read_rows(0, queue.end_sequence):
            if row.report.sensor % FIELD_SENSOR_STRIDE == 0:
                numbers[row.report.sensor, row.journal_id.hex()].update(
                    range(row.first_number, row.end_number)
                )
        self._events.append_event("batches_loaded", rows=[(*key, held) for key, held in numbers.items()])
        build_release_reply = UpdateCache.build_release_reply

        def build_recorded_reply(cache, sensor_index, request):
            if (reply := build_release_reply(cache, sensor_index, request)) is not None:
                self._events.append_event("leaderless_reply", sensor_index=sensor_index)
            return reply

        UpdateCache.build_release_reply = build_recorded_reply

    def record_roster(self):
        if (intake := self._intake) is not None:
            digest = compute_roster_digest(intake.districts.sensor_districts)
            number = intake.certified.version.number
            self._events.append_event("roster_held", version_number=number, digest=digest)


class CloudProbe:
    def __init__(self, events):
        self._events, self._node = events, None

    def attach_node(self, node):
        self._node = node
        read_row = node.reports.records.export_row  # It includes the deferred reports.
        sensors = self._list_field_sensors()
        rows = [row for sensor in sensors for row in list_batch_numbers(sensor, read_row(sensor))]
        self._events.append_event("batches_loaded", rows=rows)
        node.reports.records.add_listener(self._record_batches)
        self._watch_deferred_reports(node.reports.records)
        node.field.deriver.history.table.add_listener(self._record_alarms)

    def record_final_state(self):
        sensors = self._node.field.deriver.history.table.list_keys().tolist()
        rows = [row for sensor in sensors for row in self._list_alarm_events(sensor)]
        self._events.append_event("alarms_stored", rows=rows)
        rows = [
            (sensor, journal.journal_id.hex(), stored.number, stored.batch.score_bin)
            for sensor in self._list_field_sensors()
            for journal in self._node.reports.read_journals(sensor)
            for stored in journal.batches
        ]
        self._events.append_event("batches_stored", rows=rows)

    def _list_field_sensors(self):
        return range(0, self._node.state.fleet.sensor_count, FIELD_SENSOR_STRIDE)

    def _watch_deferred_reports(self, records):
        """A node syncs and confirms a report before it merges that into the sensor's record."""
        append_block = records.pending.append_block

        def append_recorded_block(block):
            append_block(block)
            if rows := [
                list_report_numbers(admitted.forwarded.sensor, admitted.decode_report())
                for admitted in decode_entries(block)
                if admitted.forwarded.sensor % FIELD_SENSOR_STRIDE == 0
            ]:
                self._record_after_sync(rows)

        records.pending.append_block = append_recorded_block

    def _record_batches(self, sensor):
        if sensor % FIELD_SENSOR_STRIDE == 0:
            self._record_after_sync(list_batch_numbers(sensor, self._node.reports.records.get_row(sensor)))

    def _record_after_sync(self, rows):
        self._node.host.call_after_sync(partial(self._events.append_event, "batches_synced", rows=rows))

    def _list_alarm_events(self, sensor):
        """Return (sensor, sequence, state) of each event, without silence and undone revocations."""
        events = []
        for event in self._node.field.monitor.read_events(sensor):
            if event.is_silence:
                continue
            if events and (events[-1].cause, events[-1].number) == (Cause.REVOCATION, event.number):
                events.pop()
            else:
                events.append(event)
        return [(sensor, sequence, int(event.state)) for sequence, event in enumerate(events, 1)]

    def _record_alarms(self, sensor):
        if rows := self._list_alarm_events(sensor):
            self._events.append_event("alarms_logged", rows=[rows[-1][:2]])
