"""Imported labels reach the right clips, whatever the sensor's clock, the radio and the gateways do."""

import random

import numpy as np
import pytest

from maskvote.cloud.state import commands
from maskvote.field.labels import get_label_values
from maskvote.protocol.field_messages import LabelDelivery, LabelValue, encode_labels
from maskvote.protocol.sensor_messages import Section
from maskvote.sensor import field_state, state
from maskvote.sensor.cloud_time import TIME_SAMPLE_TABLE
from maskvote.sensor.download import PartialDownload
from maskvote.sensor.migration import migrate_state
from maskvote.simulation.deterministic.disk import SimulatedDisk
from tests.field.recording_sensor import DAY_S, FIRST_DAY_S, HOUR_S, QUIET, RecordingSensor


class LabelledSensor(RecordingSensor):
    """`true_times_s` has each clip's time on the cloud's clock, by name."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.true_times_s, self.day = {}, 0

    def record_night(self):
        time_s = FIRST_DAY_S + self.day * DAY_S + 2 * HOUR_S
        self.true_times_s[self.add_clip(time_s + self.clock_error_s, QUIET, f"{self.day}.wav").name] = time_s
        self.day += 1

    def wake_at(self, hour, extra_error_s=0):
        self.clock_error_s += extra_error_s
        self.set_time(FIRST_DAY_S + (self.day - 1) * DAY_S + hour * HOUR_S, includes_servers=True)
        self.clock_error_s -= extra_error_s
        self.cluster.scheduler.run_for(0.5)
        self.run_wake()

    def import_labels(self, *rows):
        """Each row is (first day, last day, value), and covers the minutes around those days' clips."""
        firsts, lasts, values = np.array(rows).T
        starts_s, ends_s = (FIRST_DAY_S + days * DAY_S + 2 * HOUR_S for days in (firsts, lasts))
        ranges = commands.LabelRanges((starts_s - 300).tolist(), (ends_s + 300).tolist(), values.tolist())
        self.field.run_command(commands.ImportLabels([self.machine.name] * len(rows), ranges))

    def replace_gateway(self, index):
        gateway, record = self.cluster.gateways[index], self.cluster.log.topology.gateways[index]
        gateway.generation += 1
        self.field.run_command(
            commands.EnrollNode(gateway.name, gateway.generation, record.address, record.client_address)
        )
        gateway.kill()
        gateway.boot()
        self.cluster.reconfigure_sensors()
        self.cluster.scheduler.run_for(5)

    def get_expected_labels(self):
        times_s = np.array(list(self.true_times_s.values()))
        values = get_label_values(self.field.take_snapshot().labels, np.zeros_like(times_s), times_s)
        return dict(zip(self.true_times_s, values.tolist(), strict=True))


@pytest.fixture
def sensor(tmp_path, monkeypatch):
    return LabelledSensor(tmp_path, monkeypatch)


@pytest.mark.parametrize("earlier_wake_count", [0, 2])
@pytest.mark.parametrize("error_s", [-5 * DAY_S, -HOUR_S, HOUR_S, 5 * DAY_S])
def test_one_wake_with_a_wrong_clock_moves_no_label(sensor, error_s, earlier_wake_count):
    for _ in range(10):
        sensor.record_night()
    for hour in range(earlier_wake_count):
        sensor.wake_at(3 + hour)
    sensor.import_labels((0, 4, LabelValue.LEAK))
    sensor.wake_at(6, error_s)
    sensor.wake_at(7)
    assert list(sensor.get_labels().values()) == [2] * 5 + [0] * 5
    sensor.import_labels((0, 4, LabelValue.UNKNOWN))
    sensor.wake_at(8)
    assert not any(sensor.get_labels().values())


@pytest.mark.parametrize("error_s", [-5 * DAY_S, -HOUR_S, 600, 5 * DAY_S])
def test_clips_keep_the_error_of_their_clock_after_it_is_corrected(sensor, error_s):
    for sensor.clock_error_s in [error_s] * 4 + [0] * 4:
        sensor.record_night()
        sensor.wake_at(3)
        sensor.wake_at(15)
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(8)))
    sensor.wake_at(16)
    assert sensor.get_labels() == {f"{day}.wav": 1 + day % 2 for day in range(8)}


def test_a_wake_with_the_time_of_a_power_cut_moves_no_label(sensor):
    for hour in (3, 3, 3 + 72):
        sensor.record_night()
        sensor.wake_at(hour, (3 - hour) * HOUR_S)
    sensor.import_labels((2, 2, LabelValue.LEAK))
    sensor.wake_at(96)
    assert list(sensor.get_labels().values()) == [0, 0, 2]


@pytest.mark.parametrize(
    "errors_s",
    [
        (0, -7300 * DAY_S),
        pytest.param((-DAY_S, 0), marks=pytest.mark.xfail(strict=True, reason="no sample has the old error")),
    ],
)
def test_clips_from_before_and_after_a_step_that_precedes_all_samples_get_their_labels(sensor, errors_s):
    for sensor.clock_error_s in np.repeat(errors_s, 3).tolist():
        sensor.record_night()
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(6)))
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_a_running_sensor_asks_for_the_time_after_its_clock_has_stepped(sensor):
    sensor.run_wake(is_single=False)
    field = sensor.machine.node.field
    assert not field.needs_time((0, 0))
    sensor.machine.set_clock_offset(HOUR_S)
    sensor.field.wait_until(lambda: field.cloud_time.offset_s == pytest.approx(HOUR_S, abs=2))


def test_labels_of_a_resumed_download_follow_the_clock_error_once_it_is_known(sensor):
    sensor.clock_error_s = 5 * DAY_S
    sensor.record_night()
    sensor.machine.boot()
    delivery = LabelDelivery(0, True, 0, [(FIRST_DAY_S, FIRST_DAY_S + DAY_S, LabelValue.LEAK)])
    sensor.machine.node.field.apply_sections({Section.LABELS: encode_labels(delivery)}, False, (0, 0))
    sensor.process.stop()
    sensor.machine.kill()
    sensor.wake_at(3)
    assert sensor.get_labels() == {"0.wav": LabelValue.LEAK}


def test_the_time_of_a_slow_download_is_no_sample(sensor):
    agent, sections = sensor.machine.boot() or sensor.machine.node, {Section.LABELS: b"\0" * 5}
    agent._apply_sections(agent._link.list_clients()[0], sections, 200.0)
    assert not agent.field.cloud_time.samples


def test_a_partial_download_ends_with_the_labels_that_it_continues(sensor):
    sensor.record_night()
    sensor.import_labels((0, 0, LabelValue.LEAK))
    sensor.wake_at(3)
    agent = sensor.machine.boot() or sensor.machine.node
    agent._link.download = PartialDownload(b"etag", b"data", (1, 0))
    agent._link.list_clients()[0].generation += 1
    agent._drop_untrusted_labels()
    assert (agent.field.label_cursor, agent._link.download) == (0, None)


def test_the_time_that_a_gateway_forged_ends_with_its_replacement(sensor):
    sensor.record_night()
    sensor.import_labels((0, 0, LabelValue.LEAK))
    sensor.cluster.gateways[0].node.intake.field._cloud_clock.get_time_s = lambda: FIRST_DAY_S + 9 * DAY_S
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert sensor.get_labels() == {"0.wav": LabelValue.UNKNOWN}
    sensor.replace_gateway(0)
    for hour in (6, 7, 8):  # One wake may go to the standby, and the next one notices the replacement.
        sensor.wake_at(hour)
    assert sensor.get_labels() == {"0.wav": LabelValue.LEAK}


def test_a_sensor_fetches_the_shifted_labels_of_format_1_again():
    stored = state.encode_row([7, 5 * DAY_S, bytes(17), [100], [(0, 0)]])
    row = state.decode_row(field_state.drop_shifted_labels(0, stored), field_state._LabelRow)
    assert (row.cursor, row.labels, row.voted_times_s) == (0, b"", [100])


@pytest.mark.parametrize("seed", [*range(8), 70, 76, 332, 2003])
def test_a_sensors_labels_become_those_of_the_log(seed, tmp_path, monkeypatch):
    rng = random.Random(seed)
    sensor = LabelledSensor(tmp_path, monkeypatch, seed, max_datagram_bytes=64, max_burst_length=1)
    errors_s = [sign * error_s for sign in (-1, 1) for error_s in (1000, 3 * DAY_S, 400 * DAY_S)]
    sensor.clock_error_s = rng.choice([0, rng.choice(errors_s)])
    for _ in range(10):
        sensor.record_night()
        days = [sorted(rng.choices(range(10), k=2)) for _ in range(rng.randrange(1, 4))]
        sensor.import_labels(
            *((*pair, rng.randrange(3)) for pair in days),
            *((100 + day, 100 + day, rng.randrange(3)) for day in range(12)),
        )
        fault = rng.choice(["clock", "radio", "radio", "replacement", "restart"])
        if fault == "replacement":
            sensor.replace_gateway(rng.randrange(2))
        elif fault == "restart":
            (gateway := sensor.cluster.gateways[rng.randrange(2)]).restore_disk({})
            gateway.boot()
        sensor.cluster.radio.loss_rate = 0.4 * (fault == "radio")
        sensor.wake_at(3, rng.choice(errors_s) * (fault == "clock"))
        sensor.cluster.radio.loss_rate = 0
        sensor.wake_at(15)
    for hour in (16, 17):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_two_equally_wrong_cloud_clocks_move_no_label_of_an_earlier_clip(sensor):
    for _ in range(4):
        sensor.record_night()
        sensor.wake_at(3)
        sensor.wake_at(15)
    sensor.import_labels((0, 1, LabelValue.LEAK))
    sensor.wake_at(16 + 26, -26 * HOUR_S)  # Only the sensor has the right time.
    assert sensor.process._agent.field.cloud_time.offset_s == pytest.approx(-26 * HOUR_S, abs=5)
    sensor.wake_at(17)
    assert list(sensor.get_labels().values()) == [2, 2, 0, 0]


def test_clips_of_days_on_which_most_cloud_clocks_were_equally_wrong_get_their_labels(sensor):
    for _ in range(4):
        sensor.record_night()
        for hour in (3, 15):
            sensor.wake_at(hour + 26, -26 * HOUR_S)
    sensor.import_labels((0, 1, LabelValue.LEAK))
    for hour in (16, 17, 18):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_clips_keep_the_error_of_a_corrected_clock_after_a_gateway_is_replaced(sensor):
    for sensor.clock_error_s in [HOUR_S] * 3 + [0] * 3:
        sensor.record_night()
        sensor.wake_at(3)
        sensor.wake_at(15)
        if sensor.day == 2:  # The standby reports the time too, as in the daily cross-check.
            sensor.machine.boot()
            sensor.machine.node.timing.suspect_gateway(1)
            sensor.wake_at(16)
    sensor.import_labels(*((day, day, LabelValue.LEAK) for day in range(6)))
    sensor.replace_gateway(0)
    for hour in (16, 17, 18, 19):
        sensor.wake_at(hour)
    assert sensor.process._agent.field.cloud_time.untrusted_count
    assert sensor.get_labels() == sensor.get_expected_labels()


def migrate_label_row(sensor, offset_s):
    """Give the sensor the state of maskvote 0.2 after a delivery with its clock `offset_s` ahead."""
    store = SimulatedDisk()
    store.put(state.LABEL_TABLE, 0, state.encode_row([1, offset_s, b"", [], [(0, 0)]]))
    migrate_state(store, None, None)
    for table in (state.LABEL_TABLE, TIME_SAMPLE_TABLE):
        sensor.machine.disk.put(table, 0, store.get(table, 0))


@pytest.mark.parametrize(
    "errors_s",
    [(-DAY_S, 0), (-HOUR_S, 0), (-30 * DAY_S, 0), (0, 5 * DAY_S), (30 * DAY_S, 0), (0, -30 * DAY_S)],
)
def test_the_upgrade_keeps_the_labels_of_clips_from_before_a_step(sensor, errors_s):
    for sensor.clock_error_s in np.repeat(errors_s, 3).tolist():
        sensor.record_night()
    migrate_label_row(sensor, errors_s[0])
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(6)))
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


@pytest.mark.parametrize("error_s", [-5 * DAY_S, -HOUR_S, HOUR_S, 5 * DAY_S])
def test_the_upgrade_forgets_the_offset_of_one_wrong_wake(sensor, error_s):
    for day in (0, 1, 3, 4, 5):
        sensor.day = day
        sensor.record_night()
    migrate_label_row(sensor, error_s)
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(6)))
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


def test_a_forged_correction_of_the_clouds_clock_ends_with_its_gateway(sensor):
    sensor.clock_error_s = -5 * DAY_S
    for _ in range(3):
        sensor.record_night()
        sensor.wake_at(3)
    sensor.import_labels((0, 1, LabelValue.LEAK))
    cloud_clock = sensor.cluster.gateways[0].node.intake.field._cloud_clock
    cloud_clock.get_time_s = lambda: int(sensor.machine.host.schedule_clock.get_time_s())
    for hour in (4, 5):  # One wake may go to the standby.
        sensor.wake_at(hour)
    assert sensor.get_labels() != sensor.get_expected_labels()
    sensor.replace_gateway(0)
    for hour in (6, 7, 8):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


@pytest.mark.parametrize("error_s", [-DAY_S + 420, 5 * DAY_S + 420, 30 * DAY_S])
@pytest.mark.parametrize("wrong_days", [(7,), (6, 7)])
def test_the_upgrade_applies_a_short_error_to_no_earlier_clip(sensor, error_s, wrong_days):
    for day in range(10):
        sensor.clock_error_s = error_s * (day in wrong_days)
        sensor.record_night()
    migrate_label_row(sensor, error_s)
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(5)))
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert sensor.get_labels() == sensor.get_expected_labels()


@pytest.mark.parametrize(
    ("error_s", "days"), [(5 * DAY_S, [0, 1, 2, *range(4, 11)]), (-5 * DAY_S, [*range(5), *range(4, 11)])]
)
def test_one_irregular_night_is_not_the_start_of_the_error_before_an_upgrade(sensor, error_s, days):
    for index, sensor.day in enumerate(days):
        sensor.clock_error_s = error_s * (sensor.day < 9)
        sensor.record_night()
        if days[index + 1 : index + 2] == [sensor.day - 1]:
            (sensor.directory / "4.wav").rename(sensor.directory / "extra.wav")
    migrate_label_row(sensor, error_s)
    sensor.import_labels(*((day, day, 1 + day % 2) for day in range(3)))
    for hour in (3, 4, 5):
        sensor.wake_at(hour)
    assert [sensor.get_labels()[f"{day}.wav"] for day in range(3)] == [1, 2, 1]
