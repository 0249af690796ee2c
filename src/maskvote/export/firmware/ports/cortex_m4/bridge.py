"""Runs the Cortex-M4 firmware in QEMU, and is its radio, counter, generator and microphone (serial.h)."""

import argparse
import os
import select
import socket
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from enum import IntEnum
from ipaddress import ip_address
from pathlib import Path
from typing import IO, NamedTuple

EMULATOR_COMMAND = (
    "qemu-system-arm -machine mps2-an386 -display none -monitor none -nic none -icount shift=0 "
    "-chardev stdio,id=uart,signal=off -serial chardev:uart"
)
IMAGE_ADDRESS = 0x80000  # as in mps2_an386.ld
REQUEST_HEADER = struct.Struct("<BII")
RESET_REPLY = b"\xff"
MAX_SLEEP_MS = 500  # for one request, so that the caller gets control
CARRIER_TIMEOUT_MS = 40  # above the spacing of the wake-up signal's frames, from 20 kbit/s on
FRAME_TIMEOUT_S = 300


class Command(IntEnum):
    SEND = 0  # gateway index, port; the host, a zero byte and the datagram
    RECEIVE = 1  # gateway index, timeout in ms -> the datagram, if any
    READ_COUNTER = 2  # -> milliseconds (8)
    READ_RANDOM = 3  # size -> random bytes
    READ_AUDIO = 4  # largest size -> samples
    RECORD_EVENT = 5  # two values; the name
    SLEEP = 6  # milliseconds -> nothing, the maskvote_label of a clip to record, or RESET_REPLY
    RECEIVE_BROADCAST = 7  # port, timeout in ms; the host -> the datagram, if any
    DETECT_CARRIER = 8  # port, gateway index; the host -> one byte if there is a carrier
    SUSPEND_RECEIVER = 9  # milliseconds


class Event(NamedTuple):
    name: str
    first_value: int
    second_value: int


class Clip(NamedTuple):
    """`samples` are little-endian, of 16 bits. `label` is a maskvote_label."""

    samples: bytes
    label: int = 0


def join_group(udp_socket: socket.socket, host: str) -> None:
    """The routing table selects the interface."""
    if (group := ip_address(host)).is_multicast:
        options = {
            4: (socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP),
            6: (socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP),
        }
        udp_socket.setsockopt(*options[group.version], group.packed + bytes(4))


def read_socket(udp_socket: socket.socket | None, timeout_ms: int) -> bytes:
    with suppress(OSError):
        for ready in select.select([udp_socket] if udp_socket else [], [], [], timeout_ms / 1000)[0]:
            return bytes(ready.recv(2**16))
    return b""


class Peripherals:
    """When the sensor next sleeps, it records the `clips`, or resets if `is_reset_due`."""

    def __init__(self) -> None:
        self.clips: deque[Clip] = deque()
        self.events: list[Event] = []
        self.is_reset_due = False
        self._sockets: dict[int, socket.socket] = {}
        self._broadcast_socket: socket.socket | None = None
        self._audio = b""

    def send_datagram(self, gateway_index: int, host: str, port: int, data: bytes) -> None:
        with suppress(OSError):
            if gateway_index not in self._sockets:
                family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
                (udp_socket := socket.socket(family, kind)).connect(address)
                self._sockets[gateway_index] = udp_socket
            self._sockets[gateway_index].send(data)

    def receive_datagram(self, gateway_index: int, timeout_ms: int) -> bytes:
        return read_socket(self._sockets.get(gateway_index), timeout_ms)

    def receive_broadcast(self, host: str, port: int, timeout_ms: int) -> bytes:
        if self._broadcast_socket is None:
            family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
            self._broadcast_socket = udp_socket = socket.socket(family, kind)
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            with suppress(OSError):  # The window is then silent.
                udp_socket.bind(address)
                join_group(udp_socket, host)
        return read_socket(self._broadcast_socket, timeout_ms)

    def detect_carrier(self, host: str, port: int, gateway_index: int) -> bool:
        """UDP has no carrier, so any broadcast datagram within a short time stands for one."""
        has_carrier = bool(self.receive_broadcast(host, port, CARRIER_TIMEOUT_MS))
        self.stop_listening()
        return has_carrier

    def suspend_receiver(self, duration_ms: int) -> None:
        self.stop_listening()
        end_ms = self.read_counter_ms() + duration_ms
        while (remaining_ms := end_ms - self.read_counter_ms()) > 0:
            self.wait_for_wake(remaining_ms)

    def stop_listening(self) -> None:
        if self._broadcast_socket is not None:
            self._broadcast_socket.close()
            self._broadcast_socket = None

    def read_counter_ms(self) -> int:
        return time.monotonic_ns() // 10**6

    def wait_for_wake(self, duration_ms: int) -> None:
        """Return after at most `duration_ms`."""
        time.sleep(min(duration_ms, MAX_SLEEP_MS) / 1000)

    def answer_request(self, request: bytes) -> bytes:
        (command, first, second), data = REQUEST_HEADER.unpack_from(request), request[REQUEST_HEADER.size :]
        match Command(command):
            case Command.SEND:
                host, _, datagram = data.partition(b"\0")
                self.send_datagram(first, host.decode(), second, datagram)
            case Command.RECEIVE:
                return self.receive_datagram(first, second)
            case Command.RECEIVE_BROADCAST:
                return self.receive_broadcast(data.decode(), first, second)
            case Command.DETECT_CARRIER:
                return bytes(self.detect_carrier(data.decode(), first, second))
            case Command.SUSPEND_RECEIVER:
                self.suspend_receiver(first)
            case Command.READ_COUNTER:
                return self.read_counter_ms().to_bytes(8, "little")
            case Command.READ_RANDOM:
                return os.urandom(first)
            case Command.READ_AUDIO:
                samples, self._audio = self._audio[:first], self._audio[first:]
                return samples
            case Command.RECORD_EVENT if data == b"failed":
                raise RuntimeError(f"the sensor has stopped with maskvote_status {first}; see maskvote.h")
            case Command.RECORD_EVENT:
                self.events.append(Event(data.decode(), first, second))
            case Command.SLEEP if self.clips:
                self._audio, label = self.clips.popleft()
                return bytes([label])
            case Command.SLEEP if self.is_reset_due:
                self.is_reset_due = False
                return RESET_REPLY
            case Command.SLEEP:
                self.wait_for_wake(first)
        return b""


def serve_requests(reader: IO[bytes], writer: IO[bytes], peripherals: Peripherals) -> Iterator[int]:
    """Yield the sensor's planned sleep in milliseconds before each COMMAND_SLEEP is answered."""
    frame = b""
    while select.select([reader], [], [], FRAME_TIMEOUT_S)[0] and (data := reader.read(4096)):
        frame += data
        if frame.endswith(b"\xc0"):
            request, frame = frame[:-1].replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb"), b""
            if request[0] == Command.SLEEP:
                peripherals.stop_listening()
                yield REQUEST_HEADER.unpack(request)[1]
            reply = peripherals.answer_request(request)
            writer.write(reply.replace(b"\xdb", b"\xdb\xdd").replace(b"\xc0", b"\xdb\xdc") + b"\xc0")
    raise RuntimeError(f"QEMU has exited, or has been silent for {FRAME_TIMEOUT_S} s")


@contextmanager
def run_emulator(firmware: Path, image: Path, peripherals: Peripherals) -> Iterator[Iterator[int]]:
    """Yield the iterator of serve_requests. The sensor runs only while that is advanced."""
    loader = f"loader,file={str(image).replace(',', ',,')},addr={IMAGE_ADDRESS},force-raw=on"
    command = [*EMULATOR_COMMAND.split(), "-kernel", str(firmware), "-device", loader]
    with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as emulator:
        assert emulator.stdout and emulator.stdin
        try:
            yield serve_requests(emulator.stdout, emulator.stdin, peripherals)
        finally:
            emulator.kill()


def run_bridge() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("firmware", type=Path, help="the program maskvote_cortex_m4")
    parser.add_argument("image", type=Path, help="the output of `maskvote sensor image`")
    parser.add_argument("clips", type=Path, nargs="*", help="files of mono 16-bit samples, to record at once")
    arguments, peripherals = parser.parse_args(), Peripherals()
    try:
        peripherals.clips.extend(Clip(path.read_bytes()) for path in arguments.clips)
        with (
            suppress(KeyboardInterrupt),
            run_emulator(arguments.firmware, arguments.image, peripherals) as sleeps,
        ):
            for _ in sleeps:
                while peripherals.events:
                    print(*peripherals.events.pop(0), flush=True)
    except (OSError, RuntimeError) as error:
        parser.exit(2, f"error: {error}\n")


if __name__ == "__main__":
    run_bridge()
