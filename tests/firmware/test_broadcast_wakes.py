"""The whole C sensor receives a broadcast release, as the Python sensor does."""

import pytest

from tests.firmware.board import Status
from tests.firmware.layers import ModelKind
from tests.firmware.test_broadcasts import ListeningLayers
from tests.sensor.broadcast_harness import PERIOD_S, POLL_INTERVAL_S
from tests.sensor.test_broadcasts import ATTACKS


class ListeningSensor(ListeningLayers):
    """It follows the porting guide's main loop."""

    def __init__(self, datagram_bytes=255, can_power_off=False, restarts_counter=False):
        super().__init__(datagram_bytes)
        self.board.can_power_off, self.restarts_counter, self.boot_count = can_power_off, restarts_counter, 0
        self.power_on()

    def power_on(self):
        self.counter_origin_s, self.boot_count = (
            self.network.clock.time_s * self.restarts_counter,
            self.boot_count + 1,
        )
        assert self.start("maskvote_start_sensor") is Status.OK

    def run_until_release(self, number=1):
        clock = self.network.clock
        while True:
            assert clock.time_s < 2 * number * POLL_INTERVAL_S
            if not self.call("maskvote_get_sleep_ms"):
                assert self.call("maskvote_run_wake") == Status.OK
            if self.receiver.start_s is not None:
                self.receiver.stop_listening()
            if self.call("maskvote_get_release_number") >= number:
                return
            power_off_ms = self.call("maskvote_prepare_power_off")
            clock.advance_time((power_off_ms or self.call("maskvote_get_sleep_ms")) / 1000)
            if power_off_ms:
                self.power_on()

    def has_event(self, name):
        return any(event[0] == name for event in self.events)

    def _receive_broadcast(self, *arguments):
        if self.receiver.start_s is None:
            self._frames.clear()
            self.receiver.start_listening(0, self._frames.append)
        return super()._receive_broadcast(*arguments)


def schedule_release(network, delay_s=0):
    network.clock.call_later(PERIOD_S + delay_s, lambda: network.commit_round(is_training=False))
    network.clock.call_later(PERIOD_S + delay_s + 0.001, network.publish_release)


def count_unicast_bytes(network, sensor_index):
    return sum(len(item.data) for item in network.transmissions if item.sensor_index == sensor_index)


@pytest.mark.parametrize("can_power_off", [False, True])
@pytest.mark.parametrize(
    ("datagram_bytes", "loss_rate", "delay_s"), [(64, 0.4, 0), (255, 0, 300), (1024, 0.1, 0)]
)
def test_both_sensors_receive_it_at_the_same_cost(datagram_bytes, loss_rate, delay_s, can_power_off):
    network = (sensor := ListeningSensor(datagram_bytes, can_power_off)).network
    is_lost = {}
    network.alter_frame = lambda data: (
        [data] * (not is_lost.setdefault((network.clock.time_s, data), network.random.random() < loss_rate))
    )
    schedule_release(network, delay_s)
    agent = network.start_listener(1)
    sensor.run_until_release()
    network.clock.advance_time(1)
    assert sensor.has_event("broadcast_received") and agent.host.counters["broadcasts_received"] == 1
    assert (sensor.boot_count > 1) == can_power_off
    listening_s = sensor.receiver.sum_listening_s()
    assert listening_s == pytest.approx(agent.listener.receiver.sum_listening_s(), rel=0.1, abs=0.05)
    unicast_bytes = count_unicast_bytes(network, sensor.sensor_index)
    assert unicast_bytes == pytest.approx(count_unicast_bytes(network, agent.sensor_index), abs=16)
    assert sensor.call("probe_get_used_bytes", 0) >= unicast_bytes + listening_s * 20000 / 8


@pytest.mark.parametrize("can_hear_windows", [False, True])
def test_a_later_release_is_coded_against_the_held_one(can_hear_windows):
    network = (sensor := ListeningSensor(can_power_off=True)).network
    network.alter_frame = lambda data: [data] * can_hear_windows
    network.end_schedule()
    network.publish_release()
    costs = []
    for number in (1, 2):
        sensor.run_until_release(number)
        assert sensor.load_levels(ModelKind.RELEASE) == network.release.publication.levels
        listening_s, unicast_bytes = (
            sensor.receiver.sum_listening_s(),
            count_unicast_bytes(network, sensor.sensor_index),
        )
        costs.append((listening_s if can_hear_windows else unicast_bytes) - sum(costs))
        network.publish_similar_release()
    assert 0 < costs[1] < 0.5 * costs[0]


def test_the_receiver_is_off_while_the_sensor_verifies_and_stores_the_release():
    class MonitoredSensor(ListeningSensor):
        def _record_event(self, name, *_):
            super()._record_event(name, self.receiver.start_s is not None, 0)

    schedule_release((sensor := MonitoredSensor()).network)
    sensor.run_until_release()
    assert sensor.has_event("broadcast_received") and ("release_accepted", False, 0) in sensor.events


def test_a_board_whose_counter_restarts_downloads_it():
    sensor = ListeningSensor(can_power_off=True, restarts_counter=True)
    schedule_release(sensor.network, 300)
    sensor.run_until_release()
    assert sensor.has_event("release_accepted")


@pytest.mark.parametrize("attack", ATTACKS)
def test_injected_frames_cost_a_bounded_time(attack):
    network = (sensor := ListeningSensor()).network
    network.alter_frame = ATTACKS[attack]
    network.end_schedule()
    network.publish_release()
    sensor.run_until_release()
    assert 0 < sensor.receiver.sum_listening_s() < 5
    assert sensor.load_levels(ModelKind.RELEASE) == network.release.publication.levels
