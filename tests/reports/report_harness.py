"""A cluster whose sensors are stopped, so that a test can hand reports straight to a gateway."""

from maskvote.cloud.state import commands
from maskvote.protocol import reports
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.protocol.reports import Batch, BatchSource, Report, Stamp
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, Section
from maskvote.simulation.deterministic.deployment import FLEET_SECRET
from maskvote.simulation.deterministic.machine import START_TIME_S
from tests.cloud.cluster_harness import Cluster

JOURNAL_ID = b"jid"


def create_report(first_number, batch_count=1, score_bin=100, release=0, token=None, journal_id=JOURNAL_ID):
    """Batch n ends at minute n + 1 of boot 1."""
    numbers = range(first_number, first_number + batch_count)
    batches = tuple(
        Batch(BatchSource.STAMPS, Stamp(1, number), Stamp(1, number + 1), 2, score_bin=score_bin)
        for number in numbers
    )
    return Report(journal_id, Stamp(1, numbers.stop + 1), release, first_number, batches, token)


def derive_report_key(sensor, key_generation=0):
    return reports.derive_report_key(derive_sensor_secret(FLEET_SECRET, sensor, key_generation))


class ReportCluster(Cluster):
    """Sensor i has gateway i and the next one. Rounds are paused."""

    def __init__(self, gateway_count=3, sensor_count=3):
        super().__init__(gateway_count, sensor_count, round_count=1)
        self.run_command(commands.Pause())
        self.stop_sensors(range(sensor_count))
        self.scheduler.run_for(2)

    @property
    def now_s(self):
        return START_TIME_S + self.scheduler.now_s

    def get_relay(self, gateway):
        return self.gateways[gateway].node.intake.reports

    def submit_report(self, report, sensor=0, gateway=0, key=None):
        """Return the receipt, or None."""
        data = reports.encode_report(report, key or derive_report_key(sensor), 0)
        request = FetchRequest(0, sections={RequestSection.REPORT: data})
        sections = self.get_relay(gateway).handle_fetch(sensor, request)
        self.gateways[gateway].host.flush()
        return reports.decode_receipt(sections[Section.RECEIPT]) if sections else None

    def fetch_token(self, sensor=0, gateway=0):
        request = FetchRequest(0, sections={RequestSection.TOKEN_REQUEST: b""})
        return self.get_relay(gateway).handle_fetch(sensor, request).get(Section.TOKEN)

    def read_journals(self, cloud, sensor=0):
        return self.clouds[cloud].node.reports.read_journals(sensor)

    def list_numbers(self, cloud, sensor=0):
        return [stored.number for journal in self.read_journals(cloud, sensor) for stored in journal.batches]

    def wait_for_numbers(self, expected, sensor=0, timeout_s=10):
        """Wait until every running cloud node has exactly these batches."""

        def find_blocker():
            held = [self.list_numbers(index, sensor) for index in range(3) if self.clouds[index].is_running]
            return None if all(numbers == list(expected) for numbers in held) else f"the batches are {held}"

        self.wait_until(find_blocker, timeout_s)


def restart_machines(*machines):
    for machine in machines:
        machine.kill()
    for machine in machines:
        machine.boot()
