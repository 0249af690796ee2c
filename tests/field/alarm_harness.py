"""Production gateways and cloud nodes, with scripted sensors that report dated batches and fetch labels."""

from collections import defaultdict
from itertools import pairwise

from maskvote.cloud.dispatch.alarm_list import AlarmFilter, AlarmList
from maskvote.cloud.field import alarm_queries, queries
from maskvote.cloud.state import commands
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.protocol.label_pages import decode_label_page
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource, Report, Stamp, encode_report
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection
from maskvote.simulation.deterministic.machine import START_TIME_S
from tests.reports.report_harness import ReportCluster, derive_report_key

MIDNIGHT_S = (int(START_TIME_S) // DAY_S + 1) * DAY_S  # of day 0, on which a test begins at 08:00
SCORE_BINS = {"L": 152, "F": 132, "Q": 104, "?": 152, "-": 0}  # leak, faint, quiet, uncertain, no score


def get_time_s(day, hour=2):
    return MIDNIGHT_S + day * DAY_S + round(hour * HOUR_S)


def create_batch(letter, time_s, clip_count=1, source=BatchSource.IMPORT_WITH_ALARMS):
    scores = SCORE_BINS[letter], clip_count * (letter in "LF?"), letter == "?"
    return Batch(source, UNKNOWN_STAMP, UNKNOWN_STAMP, clip_count, time_s, time_s, *scores)


class ScriptedSensor:
    def __init__(self, journal_id=b"one"):
        self.journal_id, self.batches, self.labels = journal_id, [], {}
        self.boot = self.release = self.label_cursor = self.key_generation = 0


class AlarmCluster(ReportCluster):
    def __init__(self, gateway_count=3, sensor_count=3):
        super().__init__(gateway_count, sensor_count)
        self.scripts = defaultdict(ScriptedSensor)
        self.wait_for(
            lambda: all(self.take_snapshot(index).summaries["first_contact_s"].all() for index in range(3))
        )
        self.set_time(0)

    def set_time(self, day, hour=8):
        for machine in self.servers:
            machine.set_clock_offset(get_time_s(day, hour) - self.now_s)
        self.scheduler.run_for(12)

    def wait_for(self, condition):
        self.wait_until(lambda: None if self.find_leader() and condition() else "the test's condition", 60)

    def run_fetch(self, sensor, first_number=None, gateway=None):
        """Report the batches from `first_number` on."""
        script, gateway = self.scripts[sensor], sensor % len(self.gateways) if gateway is None else gateway
        script.boot += 1
        first_number = len(script.batches) if first_number is None else first_number
        batches = tuple(script.batches[first_number:][:64])
        report = Report(script.journal_id, Stamp(script.boot, 0), script.release, first_number, batches)
        key = derive_report_key(sensor, script.key_generation)
        sections = {RequestSection.REPORT: encode_report(report, key, script.release)}
        request = FetchRequest(
            0, held_release=script.release, label_cursor=script.label_cursor, sections=sections
        )
        self.get_relay(gateway).handle_fetch(sensor, request)
        self.scheduler.run_for(3)

    def get_label_section(self, sensor, gateway=None):
        relay = self.get_relay(sensor % len(self.gateways) if gateway is None else gateway)
        return relay.find_label_page(sensor, self.scripts[sensor].label_cursor, 0)

    def report_batches(self, sensor, batches, gateway=None):
        held = self.scripts[sensor].batches
        held += batches
        for first_number in range(len(held) - len(batches), len(held), 64):
            self.run_fetch(sensor, first_number, gateway)

    def report_nights(self, sensor, letters, last_day=0, clip_count=1):
        """Report one batch of 02:00 for each letter, or none for a space."""
        pairs = enumerate(letters, last_day + 1 - len(letters))
        batches = [
            create_batch(letter, get_time_s(day), clip_count) for day, letter in pairs if letter != " "
        ]
        self.report_batches(sensor, batches)

    def deploy_release(self):
        previous = self.take_snapshot().release_number
        self.run_command(commands.RollBack(0))
        self.wait_for(lambda: self.take_snapshot().release_number != previous)

    def rescore_nights(self, sensor, letters):
        """Report the last batches again, as scored by the deployed release."""
        script = self.scripts[sensor]
        script.release, first_number = self.take_snapshot().release_number, len(script.batches) - len(letters)
        for number, letter in enumerate(letters, first_number):
            script.batches[number] = create_batch(letter, script.batches[number].declared_start_s)
        self.run_fetch(sensor, first_number)

    def import_labels(self, *rows):
        """Each row is (sensor, first day, last day, value)."""
        names = [self.sensors[row[0]].name for row in rows]
        columns = [(get_time_s(first, 0), get_time_s(last, 24), int(value)) for _, first, last, value in rows]
        self.run_command(
            commands.ImportLabels(names, commands.LabelRanges(*map(list, zip(*columns, strict=True))))
        )
        self.scheduler.run_for(1)

    def fetch_labels(self, sensor, gateway=None):
        """Fetch until the gateway has no further page, and return the label of each batch."""
        script = self.scripts[sensor]
        while data := self.get_label_section(sensor, gateway):
            page = decode_label_page(data)
            for start, stop in pairwise(page.boundaries):
                script.labels |= dict.fromkeys(range(start.number, stop.number), start.value)
            assert script.label_cursor != page.cursor
            script.label_cursor = page.cursor
            self.run_fetch(sensor, gateway=gateway)
        self.wait_for(lambda: self.take_snapshot().contacts["label_cursor"][sensor] == script.label_cursor)
        return [script.labels.get(number, 0) for number in range(len(script.batches))]

    def deliver_labels(self, sensor, value):
        self.import_labels((sensor, -9, 0, value))
        assert set(self.fetch_labels(sensor)) == {value}

    def take_snapshot(self, cloud=None):
        return self.get_node(cloud).field.take_snapshot()

    def get_node(self, cloud=None):
        return (self.find_leader() if cloud is None else self.clouds[cloud]).node

    def list_alarms(self, cloud=None, **filters):
        snapshot, selection = self.get_node(cloud).dispatch.take_snapshot(), AlarmFilter(**filters)
        alarms = AlarmList(snapshot, has_closed_alarms=selection.has_closed_alarms)
        return alarms.build_view(alarms.select_ranks(selection))

    def get_alarm(self, sensor=0, cloud=None):
        rows = self.list_alarms(cloud).alarms
        return next((row for row in rows if row.sensor_id == self.sensors[sensor].name), None)

    def list_history(self, sensor=0, cloud=None):
        """Return "ID state" for each event, without the sensor's name, and with any cause but scores."""
        name, snapshot = self.sensors[sensor].name, self.take_snapshot(cloud)
        return [
            f"{row.alarm_id.removeprefix(f'{name}-')} {row.state} {row.cause}".removesuffix(" scores")
            for row in alarm_queries.list_alarm_events(snapshot, alarm_queries.sort_alarm_events(snapshot))
            if row.sensor_id == name
        ]

    def evaluate_fleet(self):
        return queries.evaluate_release(self.take_snapshot()).fleet

    def count_labels(self):
        """Return the numbers of ranges in force, of delivered ones, and of pending sensors."""
        progress = queries.count_labels(self.take_snapshot()).fleet
        return progress.label_count, progress.delivered_count, progress.pending_sensor_count
