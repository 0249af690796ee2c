"""A RadioNetwork whose gateways broadcast, with a meter of each receiver's listening."""

from functools import partial

from msgspec.structs import replace

from maskvote.gateway.broadcast_sender import BroadcastSender
from maskvote.model.mask import TOP_LEVEL, Publication
from maskvote.model.novelty import NOVELTY_FORMAT, NOVELTY_SIZE_BYTES
from maskvote.protocol.releases import Release
from maskvote.sensor.schedule import WakeScheduler
from maskvote.training.plan_radio import RadioSettings
from tests.sensor.radio_harness import SETTINGS, RadioNetwork

PERIOD_S, POLL_INTERVAL_S = 60, 20000
NOVELTY = bytes([NOVELTY_FORMAT]) * NOVELTY_SIZE_BYTES


class Receiver:
    """It gets the frames that start and end while it listens. `intervals` has each start and duration."""

    def __init__(self, network):
        self._clock, self.start_s, self.intervals = network.clock, None, []
        network.receivers.append(self)

    def start_listening(self, gateway_index, on_frame):
        self.start_s, self.on_frame = self._clock.time_s, on_frame

    def stop_listening(self):
        self.intervals.append((self.start_s, self._clock.time_s - self.start_s))
        self.start_s = None

    def sum_listening_s(self):
        return sum(duration_s for _, duration_s in self.intervals)


class BroadcastNetwork(RadioNetwork):
    """Its schedule has one round. `alter_frame` returns the datagrams that arrive in place of a frame."""

    def __init__(
        self, max_datagram_bytes=255, settings=SETTINGS, period_s=PERIOD_S, radio=(), seed=0, **gateway_keys
    ):
        self.receivers, self.frames, self.alter_frame = [], [], lambda data: [data]
        self._gateway_keys = {"broadcast_min_sensor_count": 1} | gateway_keys
        defaults = RadioSettings(
            max_datagram_bytes=max_datagram_bytes,
            broadcast_address="127.255.255.255:5684",
            poll_interval_s=POLL_INTERVAL_S,
        )
        options = {"radio": replace(defaults, **dict(radio)), "cohort_size": 4}
        super().__init__(
            2000, max_datagram_bytes, period_s, seed, replace(settings, round_count=1), **options
        )
        intake = self.gateways[0].node.intake
        self.idle_sensors = [index for index in self.roster[::-1] if not intake.is_invited(index)]

    def start_gateway(self, index, store=None):
        super().start_gateway(index, store)
        intake = self.gateways[index].node.intake
        intake.broadcast_windows.config = replace(intake.broadcast_windows.config, **self._gateway_keys)
        self.gateways[index].sender = BroadcastSender(intake, self.send_frame)

    def send_frame(self, data):
        self.frames.append((self.clock.time_s, data))
        self.clock.call_later(
            8 * (len(data) + 48) / 20000, partial(self._deliver_frame, self.clock.time_s, data)
        )

    def start_listener(self, position=0, **overrides):
        """Run the first wake of a sensor whose slot is among the last of the rollout."""
        agent = self.boot_sensor(self.idle_sensors[position], **overrides)
        agent.listener.receiver = Receiver(self)
        WakeScheduler(agent, lambda _: None).start()
        self.clock.advance_time(2)
        return agent

    def end_schedule(self):
        self.run_rounds(1, is_training=False)

    def publish_release(self):
        levels = bytes(self.random.choices((0, TOP_LEVEL), k=self.parameters.settings.weight_count))
        self.release = Release(self.version.number, Publication(levels, 1, 0.5), NOVELTY)
        self.publish_state()

    def publish_similar_release(self, flipped_share=0.01):
        """End a schedule, if one runs, with a release that differs from the last in few weights."""
        levels = bytes(
            TOP_LEVEL - level if self.random.random() < flipped_share else level
            for level in self.release.publication.levels
        )
        self.release = Release(self.version.number + 1, Publication(levels, 1, 0.5), NOVELTY)
        self.commit_round(is_training=False)

    def _build_assignment(self, index):
        levels = self.enrollment.genesis.publication.levels
        return replace(super()._build_assignment(index), genesis_levels=levels)

    def _deliver_frame(self, start_s, data):
        for receiver in self.receivers:
            for altered in self.alter_frame(data):
                if receiver.start_s is not None and receiver.start_s <= start_s:
                    receiver.on_frame(altered)
