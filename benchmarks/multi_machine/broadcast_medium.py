"""One worker's socket for broadcasts, with each listener's own losses and a share of altered frames."""

import asyncio
import random
from contextlib import suppress

from maskvote.runtime.broadcast_sockets import open_broadcast_receiver

INJECTION_RATE = 0.02  # of the frames, which an altered copy precedes


class BroadcastMedium:
    """A sensor hears only the gateway that it listens to. `listening_rows` gets LISTENING_ROW tuples."""

    def __init__(self, address, radio, loss_rate, get_time_s, listening_rows):
        self._radio, self._loss_rate, self._get_time_s = radio, loss_rate, get_time_s
        self._listening_rows, self._listeners = listening_rows, {}
        self._socket = open_broadcast_receiver(address)
        asyncio.get_running_loop().add_reader(self._socket, self._read_frames)

    def add_listener(self, sensor, gateway, on_frame):
        self._listeners[sensor] = self._radio.addresses[gateway], on_frame, self._get_time_s()

    def remove_listener(self, sensor):
        start_s = self._listeners.pop(sensor)[2]
        self._listening_rows.append((sensor, start_s, self._get_time_s() - start_s))

    def _read_frames(self):
        with suppress(BlockingIOError):
            while True:
                data, source = self._socket.recvfrom(2**16)
                if random.random() < INJECTION_RATE:
                    offset = random.randrange(len(data))
                    self._deliver_frame(data[:offset] + random.randbytes(1) + data[offset + 1 :], source)
                self._deliver_frame(data, source)

    def _deliver_frame(self, data, source):
        for address, on_frame, _ in list(self._listeners.values()):
            if address == source and random.random() >= self._loss_rate:
                on_frame(data)


class SensorReceiver:
    def __init__(self, medium, sensor):
        self._medium, self._sensor = medium, sensor

    def start_listening(self, gateway_index, on_frame):
        self._medium.add_listener(self._sensor, gateway_index, on_frame)

    def stop_listening(self):
        self._medium.remove_listener(self._sensor)
