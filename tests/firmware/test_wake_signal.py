"""The C and the Python sensor meet the same gateways and attacks, and follow the wake-up signal alike."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from maskvote.protocol.broadcasts import Fragment, decode_frame
from tests.firmware.board import Status, get_small_settings
from tests.firmware.layers import ModelKind
from tests.firmware.signal_sensors import CListener, ListeningBoard, PythonListener
from tests.sensor import test_wake_signal as python_tests
from tests.sensor.signal_harness import CHECK_INTERVAL_S, HOUR_S, OCCASION_S, SignalNetwork

NEWS_S = 52 * HOUR_S - 60  # Both gateways' clocks are calibrated, and a check follows.
TIME_TOLERANCE_S, STEP_S = 0.02, 10


def run_rollback(sensor, disturb_network, duration_s):
    """Return the seconds until the sensor holds the rollback, in whole steps."""
    network = sensor.network
    sensor.run_until(NEWS_S)
    assert sensor.get_release_number() == network.release.number
    disturb_network(network)
    network.roll_back()
    for elapsed_s in range(STEP_S, duration_s, STEP_S):
        sensor.run_until(NEWS_S + elapsed_s)
        if sensor.get_release_number() == network.release.number:
            sensor.run_until(NEWS_S + duration_s)
            return elapsed_s
    raise AssertionError(f"the rollback has not arrived within {duration_s=}")


def compare_radio_use(c_sensor, python_sensor):
    actual, expected = c_sensor.receiver, python_sensor.receiver
    assert actual.sample_times_s == pytest.approx(expected.sample_times_s, abs=TIME_TOLERANCE_S)
    assert actual.sum_listening_s() == pytest.approx(expected.sum_listening_s(), rel=0.1, abs=0.05)
    assert (c_sensor.count_news(), c_sensor.count_pages()) == (
        python_sensor.count_news(),
        python_sensor.count_pages(),
    )


def compare_rollbacks(disturb_network, duration_s, tolerance_s=STEP_S, **options):
    """Return the C sensor, and its delay. The C sensor finishes a check even if that outlasts a step."""
    sensors = CListener(**options), PythonListener(**options)
    actual_s, expected_s = (run_rollback(sensor, disturb_network, duration_s) for sensor in sensors)
    assert actual_s == pytest.approx(expected_s, abs=tolerance_s)
    compare_radio_use(*sensors)
    assert sensors[0].load_levels(ModelKind.RELEASE) == sensors[0].network.release.publication.levels
    return sensors[0], actual_s


def kill_primary(network):
    network.kill_gateway(0)


def forge_each_frame(network):
    def alter_frame(data):
        is_signal = isinstance(python_tests.decode_or_none(data), python_tests.Signal)
        return [data[:-1] + bytes([data[-1] ^ 1])] * (not is_signal) + [data]

    network.alter_frame = alter_frame


def lose_frames(network):
    network.alter_frame = lambda data: [data] * (random.Random(round(network.clock.time_s, 3)).random() > 0.3)


def deliver_two_fragments_per_occasion(network):
    """Each occasion has 7 fragments, and the release needs 4."""

    def alter_frame(data):
        frame = None if python_tests.decode_or_none(data) else decode_frame(data)
        return [data] * (not isinstance(frame, Fragment) or frame.index % 7 < 2)

    network.alter_frame = alter_frame


@pytest.mark.parametrize("drift_ppm", [0, 50, -50])
def test_a_rollback_arrives_at_the_next_check_without_a_fetch(drift_ppm):
    sensor, delay_s = compare_rollbacks(lambda _: None, 3 * CHECK_INTERVAL_S, drift_ppm=drift_ppm)
    assert delay_s <= python_tests.FIRST_OCCASIONS_S and sensor.count_news()
    assert not any(NEWS_S < item.time_s < NEWS_S + delay_s for item in sensor.network.transmissions)


@pytest.mark.parametrize(
    "fault", [kill_primary, forge_each_frame, lose_frames, deliver_two_fragments_per_occasion]
)
def test_a_fault_delays_a_rollback_by_a_few_occasions(fault):
    sensor, _ = compare_rollbacks(fault, 60 + 6 * OCCASION_S, drift_ppm=-20)
    assert sensor.count_news()


@pytest.mark.parametrize(
    "attack",
    [
        python_tests.jam_headers,
        python_tests.jam_everything,
        python_tests.forge_long_signals,
        python_tests.replay_the_first_header,
        python_tests.sign_with_another_key,
    ],
)
def test_an_attack_on_the_signal_leaves_the_poll_and_the_budget(attack):
    """After a failed broadcast window, each sensor downloads at a random time within a window interval."""
    sensor, _ = compare_rollbacks(attack, python_tests.LONGEST_SLEEP_S, tolerance_s=120, seconds_per_hour=10)
    metered = SimpleNamespace(sensor_index=sensor.sensor_index, listener=sensor)
    assert not sensor.count_news() and python_tests.get_worst_hour_s(sensor.network, metered) <= 10


def test_a_gateway_that_announces_constant_checks_gets_only_its_share_of_samples():
    sensors = CListener(), PythonListener()
    for sensor in sensors:
        sensor.run_until(13.1 * HOUR_S)
        news = sensor.network.gateways[0].node.intake.signal_news
        settings = replace(news.get_settings(), interval_s=4, check_length=1, check_phase=0)
        news.get_settings = lambda settings=settings: settings
        sensor.run_until(28 * HOUR_S)
    actual, expected = (len(sensor.receiver.sample_times_s) for sensor in sensors)
    assert actual == pytest.approx(expected, abs=6) and expected > 100


def test_a_silent_check_writes_nothing_and_all_listening_is_in_the_ledger():
    (sensor := CListener()).run_until(NEWS_S - CHECK_INTERVAL_S)
    write_count, sample_count = sensor.flash.write_count, len(sensor.receiver.sample_times_s)
    sensor.run_until(NEWS_S)
    assert sensor.flash.write_count == write_count and len(sensor.receiver.sample_times_s) > sample_count

    listening_s = sensor.receiver.sum_listening_s()
    sensor.network.roll_back()
    sensor.run_until(NEWS_S + python_tests.FIRST_OCCASIONS_S)
    assert sensor.start("maskvote_start_sensor") is Status.OK
    used_bytes = sum(sensor.call("probe_get_used_bytes", slot) for slot in range(2))
    assert used_bytes >= (sensor.receiver.sum_listening_s() - listening_s) * 20000 / 8 > 500


def test_an_early_fetch_gets_the_signal_clock():
    network = SignalNetwork(settings=get_small_settings())
    network.end_schedule()
    sensor = ListeningBoard(network, get_small_settings(), network.idle_sensors[0])
    sensor.run_until(network.clock.time_s + 1.5 * CHECK_INTERVAL_S)
    assert len(network.transmissions) == 2 and sensor.receiver.sample_times_s


def test_a_late_check_moves_to_the_next_occasion():
    (sensor := CListener()).run_until(NEWS_S)
    sensor.network.roll_back()
    sensor.network.clock.advance_time(1000)
    sensor.run_until(NEWS_S + 1000 + OCCASION_S + 10)
    assert sensor.get_release_number() == sensor.network.release.number and sensor.count_news()


@pytest.mark.parametrize("can_power_off", [False, True])
def test_a_board_without_carrier_detection_or_that_powers_off_only_polls(can_power_off):
    sensor = CListener(has_carrier_detection=can_power_off)
    sensor.board.can_power_off = can_power_off
    assert sensor.start("maskvote_start_sensor") is Status.OK
    assert run_rollback(sensor, lambda _: None, python_tests.LONGEST_SLEEP_S) > HOUR_S
    assert not sensor.receiver.sample_times_s
    assert sensor.network.gateways[0].node.intake.signal_news.count_sensors() == (0, 1)


@pytest.mark.parametrize("field", ["receive_broadcast", "suspend_receiver"])
def test_carrier_detection_needs_the_other_two_functions(field):
    sensor = CListener()
    setattr(sensor.board, field, type(getattr(sensor.board, field))())
    assert sensor.start("maskvote_start_sensor") is Status.MISSING_RADIO_FUNCTION


def run_second_schedule(sensor):
    """Return the times of the sensor's exchanges during the schedule."""
    network = sensor.network
    sensor.run_until(NEWS_S)
    python_tests.start_second_schedule(network)
    for round_index in range(20):
        sensor.run_until(network.version.deadline_s)
        network.commit_round(is_training=round_index < 19)
    network.publish_release()
    sensor.run_until(network.clock.time_s + 2 * OCCASION_S)
    assert sensor.get_release_number() == network.release.number
    return [item.time_s for item in network.transmissions if item.time_s > NEWS_S]


def test_a_page_wakes_only_an_invited_sensor_and_the_release_follows_at_once():
    page_counts = []
    for position in range(4):
        sensors = CListener(position), PythonListener(position)
        actual_s, expected_s = map(run_second_schedule, sensors)
        assert actual_s[:1] == pytest.approx(expected_s[:1], abs=TIME_TOLERANCE_S)
        assert sensors[0].count_pages() == sensors[1].count_pages()
        page_counts.append((sensors[0].count_pages(), bool(actual_s)))
    assert set(page_counts) == {(0, False), (1, True)}
