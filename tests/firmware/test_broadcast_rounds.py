"""The C and the Python sensor take each round's version from a broadcast, and vote in their slots, alike."""

import ctypes
from unittest import mock

import pytest
from msgspec.structs import replace

from maskvote.gateway import round_broadcaster
from maskvote.protocol import broadcasts
from maskvote.protocol.round_broadcasts import encode_round_announcement
from maskvote.sensor.schedule import WakeScheduler
from tests.firmware.board import Status, get_self_trained_settings
from tests.firmware.layers import ModelKind, generate_pcm16, get_site_features
from tests.firmware.signal_sensors import ListeningBoard
from tests.sensor import test_broadcast_rounds as python_tests
from tests.sensor.signal_harness import CarrierReceiver

ROUND_COUNT, TIME_TOLERANCE_S = 6, 0.1
OPTIONS = {"seconds_per_hour": 200, "max_burst_length": 1}


def create_round_network():
    """Its rounds invite half of the sensors."""
    with mock.patch.object(python_tests, "SETTINGS", get_self_trained_settings()):
        return python_tests.RoundNetwork(sensor_count=20)


class CVoter(ListeningBoard):
    """Its board has only the functions of 0.5.0."""

    def __init__(self, clip_count=4, **options):
        network, settings = create_round_network(), get_self_trained_settings()
        super().__init__(network, settings, 0, has_carrier_detection=False, **OPTIONS | options)
        for index, features in enumerate(get_site_features()[:clip_count]):
            self.add_clip(features, 1 + index % 2)

    def count_rounds(self):
        return self.count_events("round_received"), self.count_events("round_missed")


class PythonVoter:
    def __init__(self, **options):
        self.network = network = create_round_network()
        self._agent = network.boot_sensor(0, **OPTIONS | options)
        self.receiver = self._agent.rounds.receiver = CarrierReceiver(network)
        WakeScheduler(self._agent, lambda _: bytes(network.parameters.settings.vote_size_bytes)).start()

    def run_until(self, time_s):
        self.network.clock.advance_time(time_s - self.network.clock.time_s)

    def count_rounds(self):
        return self._agent.host.counters["rounds_received"], self._agent.host.counters["rounds_missed"]


def run_rounds(sensor):
    """Return whether each round has the sensor's vote."""
    network, results = sensor.network, []
    for _ in range(ROUND_COUNT):
        sensor.run_until(network.version.deadline_s)
        results.append(bool(network.list_voters()))
        network.commit_round(network.roster, changed_share=0.3)
    return results


def count_announcements(network):
    return sum(gateway.host.counters["round_announcements"] for gateway in network.gateways.values())


def list_exchange_times_s(sensor):
    """Return when the sensor began to send after each pause."""
    times_s = [item.time_s for item in sensor.network.transmissions if item.is_uplink]
    return [time_s for time_s, last_s in zip(times_s, [0, *times_s], strict=False) if time_s > last_s + 10]


def compare_sensors(disturb_network=lambda _: None, **options):
    """Return the C sensor, and its number of votes."""
    c_sensor, python_sensor = sensors = CVoter(**options), PythonVoter(**options)
    for sensor in sensors:
        disturb_network(sensor.network)
    actual, expected = map(run_rounds, sensors)
    assert actual == expected and c_sensor.count_rounds() == python_sensor.count_rounds()
    expected_s = list_exchange_times_s(python_sensor)
    assert list_exchange_times_s(c_sensor) == pytest.approx(expected_s, abs=TIME_TOLERANCE_S)
    expected_s = python_sensor.receiver.sum_listening_s()
    assert c_sensor.receiver.sum_listening_s() == pytest.approx(expected_s, rel=0.05)
    return c_sensor, sum(actual)


def lose_each_eighth_fragment(network):
    network.alter_frame = lambda data: [data] * (broadcasts.decode_frame(data).index % 8 > 0)


@pytest.mark.parametrize("fault", [lambda _: None, python_tests.forge_fragments, lose_each_eighth_fragment])
def test_both_vote_on_the_broadcast_version_in_their_slots(fault):
    sensor, vote_count = compare_sensors(fault)
    received_count, missed_count = sensor.count_rounds()
    assert vote_count >= received_count >= 2 and not missed_count
    assert sensor.call("probe_get_used_bytes", 0) >= sensor.receiver.sum_listening_s() * 20000 / 8


def test_both_fetch_in_their_slots_after_a_jammed_broadcast():
    sensor, vote_count = compare_sensors(lambda network: setattr(network, "alter_frame", lambda _: []))
    assert vote_count and sensor.count_rounds()[0] == 0 < sensor.count_rounds()[1]


@pytest.mark.parametrize(
    "changes", [{"slot_ticks": 2**17 - 1}, {"lead_ticks": 0}, {"duration_ticks": 2**14 - 1}], ids=str
)
def test_a_lying_announcement_takes_neither_the_next_wake_nor_the_budget(changes, monkeypatch):
    def encode_forged(announcement):
        return encode_round_announcement(replace(announcement, **changes)) + b"later fields"

    monkeypatch.setattr(round_broadcaster, "encode_round_announcement", encode_forged)
    sensor = CVoter(seconds_per_hour=30)
    sensor.network.alter_frame = lambda _: []
    run_rounds(sensor)
    assert count_announcements(sensor.network)
    assert sensor.receiver.sum_listening_s() <= 0.625 * 30
    assert sensor.call("maskvote_get_sleep_ms") <= 1000 * sensor.network.version.max_sleep_s


def run_until_event(sensor, condition):
    """Stop after the call of maskvote_run_wake that makes `condition` true."""
    network = sensor.network
    while not condition():
        assert network.version.number < 4 + ROUND_COUNT
        if sleep_ms := sensor.call("maskvote_get_sleep_ms"):
            network.clock.advance_time(
                min(sleep_ms / 1000, network.version.deadline_s - network.clock.time_s)
            )
        else:
            assert sensor.call("maskvote_run_wake") == Status.OK
            sensor._suspend_receiver(0)
        if network.clock.time_s >= network.version.deadline_s:
            network.commit_round(network.roster, changed_share=0.3)


def record_clip(sensor):
    sensor.set_audio(generate_pcm16(0, 0.2))
    assert sensor.call("maskvote_record_clip", 8000, 1, ctypes.c_void_p()) == Status.OK


def restart_sensor(sensor):
    assert sensor.start("maskvote_start_sensor") is Status.OK


@pytest.mark.parametrize("interrupt", [record_clip, restart_sensor])
def test_the_stored_vote_is_sent_after_an_interruption_before_its_slot(interrupt):
    run_until_event(sensor := CVoter(), lambda: sensor.count_rounds()[0])
    network, vote = sensor.network, sensor.load_record("vote")
    assert sensor.load_levels(ModelKind.VERSION) == network.version.publication.levels
    assert not network.list_voters()
    interrupt(sensor)
    sensor.run_until(network.version.deadline_s)
    assert network.list_voters() and vote.endswith(network.list_event_values("vote_stored", "payload")[-1])


def test_an_uncounted_vote_keeps_its_outcome_when_the_next_version_comes_by_broadcast():
    network = (sensor := CVoter()).network
    network.commit_delay_s = 3 * python_tests.PERIOD_S  # of the uncounted vote's log entry
    run_until_event(sensor, network.list_voters)
    round_number, received_count = network.version.number + 1, sensor.count_rounds()[0]
    network.run_rounds(1, counted=[], changed_share=1.0)
    network.clock.advance_time(0.1 * python_tests.PERIOD_S)
    assert sensor.call("maskvote_run_wake") == Status.OK  # It is still invited.
    sensor.run_until(network.version.deadline_s)
    assert network.list_voters() and sensor.count_rounds()[0] == received_count + 1
    run_rounds(sensor)
    assert round_number in [number for name, number, _ in sensor.events if name == "vote_outcome"]


def test_a_recording_before_the_decoding_makes_the_round_a_missed_one():
    run_until_event(sensor := CVoter(), lambda: sensor.receiver.intervals)
    record_clip(sensor)
    sensor.run_until(sensor.network.version.deadline_s)
    assert sensor.count_rounds() == (0, 1) and not sensor.count_events("update_rejected")


def test_a_board_stays_on_from_the_announcement_to_the_vote():
    (sensor := CVoter()).board.can_power_off = True
    restart_sensor(sensor)
    network, power_off_ms = sensor.network, []

    def has_voted():
        if count_announcements(network):
            power_off_ms.append(sensor.call("maskvote_prepare_power_off"))
        return sensor.count_rounds()[0] and network.list_voters()

    run_until_event(sensor, has_voted)
    assert len(power_off_ms) > 4 and not any(power_off_ms[:-1]) and power_off_ms[-1]


def test_a_board_without_broadcasts_declares_no_capability_and_downloads():
    sensor = CVoter()
    sensor.board.receive_broadcast = type(sensor.board.receive_broadcast)()
    assert any(run_rounds(sensor)) and not count_announcements(sensor.network)
