"""The C sensor as a shared library, on a board with simulated flash and the radio of a RadioNetwork."""

import ctypes
import random
from collections import defaultdict, deque
from ctypes import CFUNCTYPE, POINTER, c_bool, c_char_p, c_size_t, c_uint8, c_uint32, c_uint64, c_void_p
from enum import IntEnum
from functools import cache

import numpy as np
from msgspec.structs import replace

from maskvote.export.provisioning_image import build_image
from maskvote.model.clips import encode_clips
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model
from maskvote.model.settings import select_enrollment_clips
from maskvote.sensor.config import GatewayAddress, SensorConfig
from tests.export.runners import fix_whitening
from tests.firmware.builds import build_target
from tests.recordings.clip_files import create_model, generate_trusted_clips
from tests.sensor.radio_harness import LATENCY_S, RadioNetwork, get_secret

Status = IntEnum(
    "Status",
    "OK UNSUPPORTED_SAMPLE_RATE TOO_SHORT SILENT INVALID_SAMPLE TOO_FEW_CLIPS INVALID_CLIPS "
    "INVALID_IMAGE WRONG_MODEL MISSING_RADIO_FUNCTION MISSING_FLASH_FUNCTION MISSING_INPUT_FUNCTION "
    "INVALID_SOFTWARE_VERSION INVALID_BLOCK_SIZE INVALID_PROGRAM_SIZE TOO_FEW_BLOCKS TOO_MANY_BLOCKS "
    "FOREIGN_GEOMETRY FOREIGN_BUILD FOREIGN_STATE CRYPTO_FAILED FLASH_FAILED FILE_SYSTEM_FAILED",
    start=0,
)


class Span(ctypes.Structure):
    _fields_ = ("data", c_char_p), ("size_bytes", c_size_t)


def create_span(data):
    return Span(data, len(data))


class Gateway(ctypes.Structure):
    _fields_ = (("index", c_uint32),)  # Further fields follow.


Receiver = CFUNCTYPE(c_size_t, c_void_p, POINTER(Gateway), c_void_p, c_size_t, c_uint32)


class Board(ctypes.Structure):
    _fields_ = (
        ("context", c_void_p),
        ("send_datagram", CFUNCTYPE(None, c_void_p, POINTER(Gateway), c_void_p, c_size_t)),
        ("receive_datagram", Receiver),
        ("receive_broadcast", Receiver),
        ("flash_block_size_bytes", c_uint32),
        ("flash_block_count", c_uint32),
        ("flash_program_size_bytes", c_uint32),
        ("read_flash", CFUNCTYPE(c_bool, c_void_p, c_uint32, c_void_p, c_size_t)),
        ("program_flash", CFUNCTYPE(c_bool, c_void_p, c_uint32, c_void_p, c_size_t)),
        ("erase_flash", CFUNCTYPE(c_bool, c_void_p, c_uint32)),
        ("read_counter_ms", CFUNCTYPE(c_uint64, c_void_p)),
        ("can_power_off", c_bool),
        ("fill_random", CFUNCTYPE(None, c_void_p, c_void_p, c_size_t)),
        ("read_audio", CFUNCTYPE(c_size_t, c_void_p, c_void_p, c_size_t)),
        ("record_event", CFUNCTYPE(None, c_void_p, c_char_p, c_uint32, c_uint32)),
        ("read_battery_percent", CFUNCTYPE(c_uint8, c_void_p)),
        ("software_version", c_char_p),
        ("counter_id", c_uint32),
        ("detect_carrier", CFUNCTYPE(c_bool, c_void_p, POINTER(Gateway))),
        ("suspend_receiver", CFUNCTYPE(None, c_void_p, c_uint32)),
    )


@cache
def get_default_settings():
    return fix_whitening(create_model(width=None)).settings


@cache
def get_self_trained_settings():
    return fix_whitening(create_model(width=None, recipe="self_training")).settings


@cache
def get_small_settings():
    return fix_whitening(create_model(width=8)).settings


def create_blank_model(settings):
    """The sensor takes version 0 from its image, so one build serves each network with these settings."""
    return Model(settings, Publication(bytes(settings.weight_count), 0, 0.0), 0)


@cache
def load_library(settings):
    return ctypes.CDLL(build_target(create_blank_model(settings), "probes"))


class VotedLayerNetwork(RadioNetwork):
    """Its versions differ from version 0 only in the voted layers, like the cloud's."""

    def limit_sleep(self, wait_s=0.0):
        if self.version.number:
            voted, publication = self.parameters.settings.voted_indexes, self.version.publication
            levels = np.frombuffer(self.enrollment.genesis.publication.levels, np.uint8).copy()
            levels[voted] = np.frombuffer(publication.levels, np.uint8)[voted]
            self.version = replace(self.version, publication=replace(publication, levels=levels.tobytes()))
        super().limit_sleep(wait_s)


def create_network(settings=None, **options):
    """Return a RadioNetwork whose enrollment has trusted clips."""
    settings = settings or get_default_settings()
    network = VotedLayerNetwork(settings=settings, **options)
    clips = select_enrollment_clips(generate_trusted_clips((8000,), settings.scaling.feature_version))
    network.enrollment = replace(network.enrollment, shared_clips=encode_clips(clips))
    return network


def create_config(network, sensor_index=0, **overrides):
    values = {
        "secret": get_secret(sensor_index).hex(),
        "gateways": (GatewayAddress(0, "127.0.0.1:0"), GatewayAddress(1, "127.0.0.1:0")),
        "max_datagram_bytes": network.max_datagram_bytes,
    }
    return SensorConfig(sensor_index=sensor_index, **values | overrides)


def build_initial_image(network):
    """Return an image whose version 0 has the levels of the settings, as after `init`. It omits those."""
    genesis, levels = network.enrollment.genesis, network.parameters.settings.initial_levels
    genesis = replace(genesis, publication=replace(genesis.publication, levels=levels))
    return build_image(create_config(network), replace(network.enrollment, genesis=genesis))


class Flash:
    """NOR flash. The power fails during write number `cut_write_index`, which leaves random bits undone.

    With `has_ecc`, each program unit that the cut has left incomplete is unreadable until it is erased.
    `worn_blocks` has the function that fails for a block, "program" or "erase", by block index.
    """

    def __init__(self, block_count, block_size_bytes=4096, program_size_bytes=16):
        self.block_count, self.block_size_bytes = block_count, block_size_bytes
        self.program_size_bytes, self.data = program_size_bytes, bytearray(block_count * block_size_bytes)
        self.write_count, self.erase_count, self.cut_write_index, self.has_power = 0, 0, None, True
        self.has_ecc, self.unreadable_offsets, self.worn_blocks, self.failed_write_count = False, set(), {}, 0

    def is_readable(self, offset, size_bytes):
        first_offset = offset - self.program_size_bytes
        return self.has_power and not any(
            first_offset < unit < offset + size_bytes for unit in self.unreadable_offsets
        )

    def read_bytes(self, offset, size_bytes):
        assert offset + size_bytes <= len(self.data)
        return bytes(self.data[offset : offset + size_bytes])

    def program_bytes(self, offset, data):
        assert offset % self.program_size_bytes == len(data) % self.program_size_bytes == 0
        assert self.read_bytes(offset, len(data)) == b"\xff" * len(data), f"{offset=} is not erased"
        assert self.is_readable(offset, len(data)), f"{offset=} is torn"
        if self.worn_blocks.get(offset // self.block_size_bytes) == "program":
            self.failed_write_count += 1
            self._write_bytes(offset, data[:-1] + b"\xff")
            return False
        return self._write_bytes(offset, data)

    def erase_block(self, offset):
        assert offset % self.block_size_bytes == 0
        if self.worn_blocks.get(offset // self.block_size_bytes) == "erase":
            self.failed_write_count += 1
            return False
        self.erase_count += 1
        self.unreadable_offsets -= set(range(offset, offset + self.block_size_bytes, self.program_size_bytes))
        return self._write_bytes(offset, b"\xff" * self.block_size_bytes)

    def _write_bytes(self, offset, data):
        assert self.has_power, "the sensor writes after a failed write"
        if self.write_count == self.cut_write_index:
            rng, self.has_power = random.Random(self.write_count), False
            done_bytes = rng.choice([0, len(data), rng.randrange(len(data)), rng.randrange(len(data))])
            mask = (b"\xff" * done_bytes + rng.randbytes(rng.choice([0, 4, len(data)]))).ljust(
                len(data), b"\0"
            )
            stored, complete = self.read_bytes(offset, len(data)), data
            data = bytes(new & done | old & ~done for new, old, done in zip(data, stored, mask, strict=False))
            for start in range(0, len(data) * self.has_ecc, self.program_size_bytes):
                unit = slice(start, start + self.program_size_bytes)
                if data[unit] not in (stored[unit], complete[unit]) or unit.start <= done_bytes < unit.stop:
                    self.unreadable_offsets.add(offset + start)
        self.data[offset : offset + len(data)] = data
        self.write_count += 1
        return self.has_power


class CSensor:
    """`call` runs a C function on the sensor. While that waits for a datagram, the network's clock advances.

    A method `_NAME` is the board's function NAME.
    """

    def __init__(self, network, sensor_index=0, flash=None, library=None, **config_overrides):
        self.network, self.sensor_index = network, sensor_index
        self.library = library or load_library(network.parameters.settings)
        self.flash = flash or Flash(self.library.maskvote_get_min_block_count(4096))
        self.image = build_image(create_config(network, sensor_index, **config_overrides), network.enrollment)
        self.state = ctypes.create_string_buffer(self.library.probe_get_sensor_size())
        self.random, self.events, self.counter_origin_s = random.Random(sensor_index), [], 0.0
        self._inboxes, self._audio, self._errors = defaultdict(deque), b"", []
        self.board = Board(
            flash_block_size_bytes=self.flash.block_size_bytes,
            flash_block_count=self.flash.block_count,
            flash_program_size_bytes=self.flash.program_size_bytes,
        )
        for name, field_type in Board._fields_:
            if method := getattr(self, f"_{name}", None):
                setattr(self.board, name, field_type(self._wrap_callback(method)))
        network.agents[sensor_index] = self

    def call(self, function_name, *arguments):
        result = getattr(self.library, function_name)(self.state, *arguments)
        if self._errors:
            raise self._errors.pop(0)
        return result

    def start(self, function_name="maskvote_start_sensor"):
        """Power the board on, with arbitrary RAM."""
        ctypes.memset(self.state, 0xA5, len(self.state))
        self.flash.has_power = True
        self._inboxes.clear()
        return Status(
            self.call(function_name, ctypes.byref(self.board), self.image, c_size_t(len(self.image)))
        )

    def set_audio(self, samples):
        self._audio = np.asarray(samples, np.int16).tobytes()

    def handle_datagram(self, gateway_index, data):
        self._inboxes[gateway_index].append(data)

    def _wrap_callback(self, method):
        """ctypes would only print an exception."""

        def run_callback(_, *arguments):
            try:
                return method(*arguments)
            except Exception as error:
                self._errors.append(error)
                self.flash.has_power = False  # so that the C function returns soon
                return 0

        return run_callback

    def _send_datagram(self, gateway, data, size_bytes):
        assert self.flash.has_power, "the sensor sends after a failed write"
        self.network.transmit(self.sensor_index, gateway[0].index, True, ctypes.string_at(data, size_bytes))

    def _receive_datagram(self, gateway, buffer, capacity_bytes, timeout_ms):
        inbox, clock = self._inboxes[gateway[0].index], self.network.clock
        deadline_s = clock.time_s + timeout_ms / 1000
        while not inbox and clock.time_s < deadline_s:
            clock.advance_time(min(LATENCY_S, deadline_s - clock.time_s))
        if not inbox or len(data := inbox.popleft()) > capacity_bytes:
            return 0
        ctypes.memmove(buffer, data, len(data))
        return len(data)

    def _read_flash(self, offset, buffer, size_bytes):
        is_readable = self.flash.is_readable(offset, size_bytes)
        data = self.flash.read_bytes(offset, size_bytes) if is_readable else b"\xff" * size_bytes
        ctypes.memmove(buffer, data, size_bytes)
        return is_readable

    def _program_flash(self, offset, data, size_bytes):
        return self.flash.program_bytes(offset, ctypes.string_at(data, size_bytes))

    def _erase_flash(self, offset):
        return self.flash.erase_block(offset)

    def _read_counter_ms(self):
        return round(1000 * (self.network.clock.time_s - self.counter_origin_s))

    def _fill_random(self, buffer, size_bytes):
        ctypes.memmove(buffer, self.random.randbytes(size_bytes), size_bytes)

    def _read_audio(self, buffer, max_sample_count):
        block, self._audio = self._audio[: 2 * max_sample_count], self._audio[2 * max_sample_count :]
        ctypes.memmove(buffer, block, len(block))
        return len(block) // 2
