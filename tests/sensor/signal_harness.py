"""A BroadcastNetwork whose sensors detect a carrier, and have drifting clocks."""

from functools import partial

from msgspec.structs import replace

from maskvote.gateway.broadcast_sender import BroadcastSender
from maskvote.sensor.schedule import WakeScheduler
from tests.sensor.broadcast_harness import BroadcastNetwork, Receiver
from tests.sensor.radio_harness import SETTINGS

HOUR_S = 3600
CHECK_INTERVAL_S, OCCASION_S, POLL_INTERVAL_S = 2 * HOUR_S, 120, 11 * HOUR_S
SAMPLE_S = 0.002


class CarrierReceiver(Receiver):
    """It hears only the gateway that it is tuned to."""

    def __init__(self, network):
        super().__init__(network)
        self._network, self.gateway_index, self.sample_times_s = network, None, []

    def start_listening(self, gateway_index, on_frame):
        self.gateway_index = gateway_index
        super().start_listening(gateway_index, on_frame)

    def sample_carrier(self, gateway_index, on_result):
        self.sample_times_s.append(self._clock.time_s)
        self._clock.call_later(SAMPLE_S, partial(on_result, self._network.has_carrier(gateway_index)))

    def list_radio_intervals(self):
        return self.intervals + [(time_s, SAMPLE_S) for time_s in self.sample_times_s]

    def sum_radio_s(self):
        return self.sum_listening_s() + SAMPLE_S * len(self.sample_times_s)


class SignalNetwork(BroadcastNetwork):
    """`alter_frame` and `has_carrier` can be replaced. `sent` has (time, gateway, datagram) of each frame."""

    def __init__(self, radio=(), settings=None, **options):
        self.sent, self._carrier_ends_s = [], {0: 0.0, 1: 0.0}
        defaults = {"poll_interval_s": POLL_INTERVAL_S, "gateway_duty_cycle": 0.1}
        settings = settings or replace(SETTINGS, mask_bits_per_weight=1)
        super().__init__(settings=settings, radio=defaults | dict(radio), **options)

    def start_gateway(self, index, store=None):
        super().start_gateway(index, store)
        gateway = self.gateways[index]
        gateway.sender.stop()
        gateway.sender = BroadcastSender(gateway.node.intake, partial(self.send_gateway_frame, index))

    def has_carrier(self, gateway_index):
        return self.clock.time_s <= self._carrier_ends_s[gateway_index] + SAMPLE_S

    def send_gateway_frame(self, gateway_index, data):
        start_s, airtime_s = self.clock.time_s, 8 * (len(data) + 48) / 20000
        self.sent.append((start_s, gateway_index, data))
        self._carrier_ends_s[gateway_index] = start_s + airtime_s
        self.clock.call_later(airtime_s, partial(self._deliver_gateway_frame, start_s, gateway_index, data))

    def start_sensor(self, sensor_index, drift_ppm=0.0, has_carrier_detection=True, **overrides):
        agent = self.boot_sensor(sensor_index, **overrides)
        clock, rate = agent.host.duration_clock, 1 + 1e-6 * drift_ppm
        get_time_s, call_later = clock.get_time_s, clock.call_later
        clock.get_time_s = lambda: rate * get_time_s()
        clock.call_later = lambda delay_s, callback: call_later(delay_s / rate, callback)
        agent.listener.receiver = receiver = CarrierReceiver(self)
        if has_carrier_detection:
            agent.signal.attach_receiver(receiver)
        agent.scheduler = WakeScheduler(agent, lambda _: self.create_payload())
        agent.scheduler.start()
        self.clock.advance_time(2)
        return agent

    def start_idle_fleet(self, sensor_count=1, **options):
        """End the schedule with a release, and return sensors that hold it and know both gateways."""
        self.end_schedule()
        self.publish_release()
        self.clock.advance_time(13 * HOUR_S)
        agents = [self.start_sensor(index, **options) for index in self.idle_sensors[:sensor_count]]
        self.clock.advance_time(36 * HOUR_S)
        assert all(agent.release == self.release for agent in agents)
        return agents

    def advance_past_poll(self, agent):
        """Stop a minute before the first check after a poll, so that no poll comes for 9 hours."""
        while agent.next_wake_s - agent.host.duration_clock.get_time_s() < POLL_INTERVAL_S - HOUR_S / 2:
            self.clock.advance_time(HOUR_S / 4)
        self.clock.advance_time(-(self.clock.time_s + 60) % CHECK_INTERVAL_S)

    def roll_back(self):
        self.publish_similar_release()

    def _deliver_gateway_frame(self, start_s, gateway_index, data):
        for receiver in self.receivers:
            if receiver.start_s is not None and receiver.gateway_index == gateway_index:
                for altered in self.alter_frame(data):
                    if receiver.start_s is not None and receiver.start_s <= start_s:
                        receiver.on_frame(altered)
