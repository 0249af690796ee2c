"""A sensor that follows its schedule, with or without a restart between wakes, and its gateways' reports."""

from maskvote.protocol.label_pages import LabelPage
from maskvote.protocol.reports import Batch, BatchSource, derive_report_key, verify_report
from maskvote.protocol.sensor_messages import RequestSection
from maskvote.sensor.batching import score_batch
from maskvote.sensor.schedule import WakeScheduler
from tests.sensor.radio_harness import RadioNetwork, encode_signed_page, get_secret


class FieldNetwork(RadioNetwork):
    """`batches` are what each gateway has received, by number. Both deliver `labels`, a value per batch."""

    def __init__(self, **options):
        self.batches, self.labels = ({}, {}), []
        super().__init__(1, **options)

    def start_gateway(self, index, store=None):
        super().start_gateway(index, store)
        relay = self.gateways[index].node.intake.reports
        handle_fetch = relay.handle_fetch

        def record_fetch(sensor, request):
            if data := request.sections.get(RequestSection.REPORT):
                report = verify_report(data, request.held_release, derive_report_key(get_secret(sensor)))
                self.batches[index].update(enumerate(report.batches, report.first_number))
            return handle_fetch(sensor, request)

        relay.handle_fetch, relay.find_label_page, relay._token = record_fetch, self._find_label_page, b"time"

    def _find_label_page(self, _, cursor, __):
        runs = [(number, 0, value) for number, value in enumerate(self.labels[cursor : cursor + 64], cursor)]
        stop = cursor + len(runs)
        page = LabelPage(stop, 1, stop - 1, (*runs, (stop, 0, 0)), stop < len(self.labels))
        return encode_signed_page(page, self.agents[0].journal) if runs else None


def record_nights(agent, margins):
    """Add a batch of one clip for each of the `margins` above the threshold."""
    for margin in margins:
        stamp = agent.journal.get_stamp()
        batch = score_batch(Batch(BatchSource.STAMPS, stamp, stamp, 1), [(128 + 8 * margin, False)])
        agent.journal.add_batch(batch, agent.models.verified_release_number)


class Device:
    """With `is_restarted`, it stops after each wake and boots for the next, as `maskvote sensor --once` does.

    `get_clock_offset_s` returns the error of its clocks at each boot. Jitter is the same in both modes.
    """

    def __init__(self, network, is_restarted, get_clock_offset_s=lambda: 0.0, **config):
        self.network, self.is_restarted = network, is_restarted
        self._get_clock_offset_s, self._config = get_clock_offset_s, config
        self.agent, self.sleep_s, self._scheduler, self._result = None, 0.0, None, None

    def run_wake(self, on_boot=lambda agent: None):
        """Sleep until the next wake, and return its result. `on_boot` precedes it."""
        network = self.network
        self.advance_time(max(0.0, self.sleep_s - 0.001))
        if self._scheduler is None:
            self.agent = network.boot_sensor(clock_offset_s=self._get_clock_offset_s(), **self._config)
            self.agent.host.get_random_bytes = lambda size: b"\x80" * size
            self._scheduler = WakeScheduler(self.agent, lambda _: network.create_payload(), self._set_result)
            network.clock.call_later(0.001, self._scheduler.start)
        on_boot(self.agent)
        self._result = None
        while self._result is None:
            self.advance_time(0.25)
        self.sleep_s = self._wake_s - network.clock.time_s
        return self._result

    def advance_time(self, duration_s):
        network = self.network
        end_s = network.clock.time_s + duration_s
        while network.version.is_training and network.version.deadline_s <= end_s:
            network.run_rounds(1, changed_share=0.001)
        network.clock.advance_time(end_s - network.clock.time_s)

    def _set_result(self, result):
        self._result, self._wake_s = result, self.network.clock.time_s + self._scheduler.get_sleep_s()
        if self.is_restarted and result.name != "OVER_BUDGET":
            self._scheduler.stop()
            self.agent.host.flush()
            self.agent.host.clock.is_alive, self._scheduler = False, None
