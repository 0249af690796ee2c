"""The simulated radio: it loses, duplicates, delays and meters datagrams."""

from collections import Counter
from collections.abc import Callable
from functools import partial

from maskvote.simulation.deterministic.scheduler import Process, Scheduler

HEADER_BYTES = 48
MIN_DELAY_S, MAX_DELAY_S, MAX_LATE_DELAY_S = 0.002, 0.03, 2.5

Receiver = Callable[[bytes, str], None]


class Radio:
    """`metered_bytes` has each sensor's datagrams in both directions, lost and duplicated ones too."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._receivers: dict[str, tuple[Process, Receiver]] = {}
        self.loss_rate = self.duplicate_rate = self.late_rate = 0.0
        self.metered_bytes: Counter[str] = Counter()
        self.on_send: Callable[[str, int], None] = lambda sender, size_bytes: None

    def attach_receiver(self, name: str, process: Process, receiver: Receiver) -> None:
        """`receiver(data, sender)` gets the datagrams for `name`, also those sent before `process` booted."""
        self._receivers[name] = process, receiver

    def send_datagram(self, sender: str, data: bytes, receiver: str) -> None:
        random = self._scheduler.random
        self.on_send(sender, len(data) + HEADER_BYTES)
        for _ in range(1 + (random.random() < self.duplicate_rate)):
            self.metered_bytes[sender if sender.startswith("sensor") else receiver] += (
                len(data) + HEADER_BYTES
            )
            if random.random() >= self.loss_rate:
                max_delay_s = MAX_LATE_DELAY_S if random.random() < self.late_rate else MAX_DELAY_S
                delay_s = random.uniform(MIN_DELAY_S, max_delay_s)
                self._scheduler.call_later(delay_s, partial(self._deliver, sender, data, receiver))

    def _deliver(self, sender: str, data: bytes, name: str) -> None:
        if name in self._receivers:
            process, receiver = self._receivers[name]
            self._scheduler.call_later(0, partial(receiver, data, sender), process)
