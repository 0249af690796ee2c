"""The channels of neighboring districts, and the loop that runs their events in step with the gateways."""

import heapq
import math
import random
from collections.abc import Callable, Mapping, MutableMapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from maskvote.simulation.cluster.shared_state import RadioState, SharedState
from maskvote.simulation.history.records import HEADER_SIZE_BYTES
from maskvote.simulation.radio.broadcast_relay import fetch_windows
from maskvote.simulation.radio.channel import Channel
from maskvote.simulation.radio.event_queue import EventQueue, SensorClock
from maskvote.simulation.radio.interference import Jammers
from maskvote.simulation.radio.relay import Exchange, GatewayRelay
from maskvote.simulation.scenario import RadioTable

# Requests on different channels of one gateway are relayed together if they arrive within this share of a
# period, so that the gateway can store their votes with one sync. It sees each at its own time.
LOOKAHEAD_SHARE = 0.01
ROUNDING_MARGIN_S = 1e-5  # keeps consecutive frames of a window from overlapping


@dataclass(frozen=True)
class RadioEnvironment:
    """What all media of one process share. `rows` are the tables of the history, which include the meter."""

    radio: RadioTable
    seed: int
    shared: SharedState
    relay: GatewayRelay
    rows: Mapping[str, list[tuple[float, ...]]]
    counters: MutableMapping[str, int]


class Arrival(NamedTuple):
    gateway_index: int
    exchange: Exchange
    on_replies: Callable[[list[bytes]], None]


@dataclass(eq=False, slots=True)
class Lane:
    """The sensors of one district on one channel number. Its time stands still while it has an `arrival`."""

    medium: "Medium"
    gateway_indexes: Sequence[int]  # the primary first
    channel_index: int
    queue: EventQueue
    arrival: Arrival | None = None

    def get_broadcast_channel(self, gateway_index: int) -> Channel | None:
        """Return None if the current run does not reach the gateway."""
        channel_count = self.medium.environment.radio.count_broadcast_channels()
        return self.medium.get_channel(gateway_index, self.channel_index % channel_count)


class Medium:
    """`district_gateways` lists the primary and standby of each district. The primaries are local.

    Any other gateway is remote: its clock and channel belong to another medium, perhaps in another process.
    So that no result depends on the processes' timing, each run reaches only the local gateways or only the
    remote ones, and suspends a sensor that needs the other kind.
    """

    def __init__(self, environment: RadioEnvironment, district_gateways: Mapping[int, Sequence[int]]) -> None:
        self.environment, self._district_gateways = environment, district_gateways
        self.rng = random.Random(f"{environment.seed}/{min(district_gateways)}")
        self.suspended_clocks: list[SensorClock] = []
        self._local_gateways = {gateways[0] for gateways in district_gateways.values()}
        self._lanes: dict[tuple[int, int], Lane] = {}
        self._channels: dict[tuple[int, int], Channel] = {}
        self._is_remote_run = False
        self._remote_gateways = {
            gateways[-1] for gateways in district_gateways.values()
        } - self._local_gateways
        self._window_ends_s: dict[int, float] = {}  # by gateway, of the last frame on its channels

    def get_lane(self, district: int, sensor_index: int) -> Lane:
        key = district, sensor_index % self.environment.radio.channel_count
        if key not in self._lanes:
            queue = EventQueue(self.environment.shared.time_s[0])
            self._lanes[key] = Lane(self, self._district_gateways[district], key[1], queue)
        return self._lanes[key]

    def get_channel(self, gateway_index: int, channel_index: int) -> Channel | None:
        """Return None if the current run does not reach the gateway."""
        if (gateway_index in self._local_gateways) == self._is_remote_run:
            return None
        if (channel := self._channels.get((gateway_index, channel_index))) is None:
            radio, seed = self.environment.radio, self.environment.seed
            is_jammed = radio.jammed_share or radio.jammed_header_share
            channel = Channel(self.rng, Jammers(radio, seed, gateway_index) if is_jammed else None)
            self._channels[gateway_index, channel_index] = channel
        if self._is_remote_run:
            channel.background_load = self.environment.shared.channel_loads[gateway_index]
        return channel

    async def run_events(self, start_s: float, end_s: float, is_remote_run: bool) -> None:
        """Run all events before `end_s`. It can be called again for the same period."""
        self._is_remote_run = is_remote_run
        senders = self._local_gateways.copy()
        if is_remote_run:
            senders = self._remote_gateways.copy() if self.suspended_clocks else set()
            for gateway_index in sorted(senders):  # Their own media have started the earlier windows.
                unknown_s = max(
                    start_s, self._window_ends_s.get(gateway_index, -math.inf) + ROUNDING_MARGIN_S
                )
                if self.environment.shared.window_ends_s[gateway_index] >= unknown_s:
                    await self._add_windows(gateway_index, unknown_s, start_s)
        while self.suspended_clocks:
            self.suspended_clocks.pop().resume()
        for channel in self._channels.values():
            channel.discard_before(start_s)
        window_times_s = self.environment.shared.window_times_s
        while True:
            window_s, sender = min(((window_times_s[index], index) for index in senders), default=(end_s, 0))
            if arrivals := self._collect_arrivals(min(end_s, window_s), LOOKAHEAD_SHARE * (end_s - start_s)):
                await self._relay_arrivals(arrivals)
            elif window_s >= end_s:
                break
            else:
                await self._add_windows(sender, math.inf, window_s)
                if window_times_s[sender] == window_s:  # The gateway has not answered.
                    senders.remove(sender)
        if not is_remote_run:
            self._publish_loads(end_s - start_s)

    async def _relay_arrivals(self, arrivals: list[tuple[float, Arrival]]) -> None:
        earliest_times_s = {arrival.gateway_index: time_s for time_s, arrival in arrivals[::-1]}
        for index, time_s in earliest_times_s.items():
            self.environment.shared.gateway_times_s[index] = time_s  # It decreases for a resumed sensor.
        for time_s, arrival in arrivals:
            arrival.exchange.delay_s = time_s - earliest_times_s[arrival.gateway_index]
        await self.environment.relay.run_exchanges([arrival.exchange for _, arrival in arrivals])
        for _, arrival in arrivals:
            arrival.on_replies(arrival.exchange.replies)

    async def _add_windows(self, gateway_index: int, start_s: float, end_s: float) -> None:
        """Put the gateway's broadcast windows on its broadcast channels, and meter them."""
        environment, radio = self.environment, self.environment.radio
        if environment.shared.radio_states[gateway_index] != RadioState.ANSWERING:
            return
        for window in await fetch_windows(environment.relay, gateway_index, start_s, end_s):
            if window.is_new:
                rows = [(gateway_index, time_s, len(data)) for time_s, data in window.frames]
                environment.rows["transmissions"].extend(rows * radio.count_broadcast_channels())
            self._window_ends_s[gateway_index], byte_s = window.frames[-1].time_s, 8 / radio.bits_per_second
            frames = [
                (time_s, max(0.0, byte_s * (len(data) + HEADER_SIZE_BYTES) - ROUNDING_MARGIN_S), data)
                for time_s, data in window.frames
            ]
            for channel_index in range(radio.count_broadcast_channels()):
                channel = self.get_channel(gateway_index, channel_index)
                assert channel is not None
                channel.add_window(frames)

    def _collect_arrivals(self, end_s: float, lookahead_s: float) -> list[tuple[float, Arrival]]:
        """Run events in order of time until every channel waits for its gateway. Return (time, arrival)."""
        heap = [(lane.queue.get_next_time_s(), key, lane) for key, lane in self._lanes.items()]
        heapq.heapify(heap)
        arrivals: dict[tuple[int, int], tuple[float, Arrival]] = {}
        while heap and heap[0][0] < end_s:
            time_s, key, lane = heapq.heappop(heap)
            if arrivals and self._find_serving_channel(lane) in arrivals:
                continue
            limit_s = min(end_s, heap[0][0]) if heap else end_s
            lane.queue.run_next_event()
            while lane.arrival is None and (time_s := lane.queue.get_next_time_s()) < limit_s:
                lane.queue.run_next_event()
            if lane.arrival is None:
                heapq.heappush(heap, (time_s, key, lane))
                continue
            # A fault can move the lane to an occupied channel meanwhile; (-1, n) is then a unique key.
            channel_key = self._find_serving_channel(lane)
            arrivals[(-1, len(arrivals)) if channel_key in arrivals else channel_key] = time_s, lane.arrival
            lane.arrival, end_s = None, min(end_s, time_s + lookahead_s)
        return list(arrivals.values())

    def _find_serving_channel(self, lane: Lane) -> tuple[int, int]:
        is_primary_up = self.environment.shared.radio_states[lane.gateway_indexes[0]] == RadioState.ANSWERING
        return lane.gateway_indexes[0 if is_primary_up else -1], lane.channel_index

    def _publish_loads(self, duration_s: float) -> None:
        loads = dict.fromkeys(self._local_gateways, 0.0)
        for (gateway_index, _), channel in self._channels.items():
            if gateway_index in loads:
                loads[gateway_index] += channel.sum_airtime_s()
        capacity_s = duration_s * self.environment.radio.channel_count
        for gateway_index, airtime_s in loads.items():
            self.environment.shared.channel_loads[gateway_index] = airtime_s / capacity_s
