"""The broadcast medium of the deterministic simulation, with a tampered sensor that injects frames."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from maskvote.protocol.broadcasts import compute_spacing_s
from maskvote.protocol.keys import get_gateway_name
from maskvote.sensor.signal_listener import SAMPLE_BYTES
from maskvote.simulation.deterministic.radio import HEADER_BYTES, MIN_DELAY_S, Radio
from maskvote.simulation.deterministic.scheduler import Process, Scheduler

INJECTION_RATE = 0.05  # of the frames, which an altered copy precedes


class BroadcastMedium:
    """Each receiver has its own losses, and hears all gateways. `listening_s` is by sensor."""

    def __init__(self, scheduler: Scheduler, radio: Radio, bits_per_second: float) -> None:
        self.scheduler, self._radio, self._bits_per_second = scheduler, radio, bits_per_second
        self._carrier_ends_s: defaultdict[str, float] = defaultdict(float)  # by sender
        self.listeners: dict[str, tuple[Process, Callable[[bytes], None], float]] = {}
        self.listening_s: defaultdict[str, float] = defaultdict(float)

    def send_frame(self, sender: str, data: bytes) -> None:
        random, frames = self.scheduler.random, [data]
        self._radio.on_send(sender, len(data) + HEADER_BYTES)
        self._carrier_ends_s[sender] = self.scheduler.now_s + compute_spacing_s(
            len(data), self._bits_per_second
        )
        if random.random() < INJECTION_RATE:
            offset = random.randrange(len(data))
            frames.insert(0, data[:offset] + random.randbytes(1) + data[offset + 1 :])
        for name, (process, _, start_s) in self.listeners.items():
            for frame in frames:
                if random.random() >= self._radio.loss_rate:
                    self.scheduler.call_later(
                        MIN_DELAY_S, partial(self._deliver, name, start_s, frame), process
                    )

    def sample_carrier(self, name: str, sender: str) -> bool:
        """An injected frame can also raise the carrier of a silent gateway."""
        self.listening_s[name] += 8 * SAMPLE_BYTES / self._bits_per_second
        random, is_sending = self.scheduler.random, self.scheduler.now_s <= self._carrier_ends_s[sender]
        return (is_sending and random.random() >= self._radio.loss_rate) or random.random() < INJECTION_RATE

    def stop_listening(self, name: str) -> None:
        """Also call this when the sensor crashes."""
        if (listener := self.listeners.pop(name, None)) is not None:
            self.listening_s[name] += self.scheduler.now_s - listener[2]

    def _deliver(self, name: str, start_s: float, data: bytes) -> None:
        if (listener := self.listeners.get(name)) is not None and listener[2] == start_s:
            listener[1](data)


class SimulatedReceiver:
    def __init__(self, medium: BroadcastMedium, name: str, process: Process) -> None:
        self._medium, self._name, self._process = medium, name, process

    def start_listening(self, gateway_index: int, on_frame: Callable[[bytes], None]) -> None:
        self._medium.listeners[self._name] = self._process, on_frame, self._medium.scheduler.now_s

    def sample_carrier(self, gateway_index: int, on_result: Callable[[bool], None]) -> None:
        on_result(self._medium.sample_carrier(self._name, get_gateway_name(gateway_index)))

    def stop_listening(self) -> None:
        self._medium.stop_listening(self._name)
