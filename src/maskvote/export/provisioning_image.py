"""A C sensor's provisioning image (docs/reference/firmware.md). firmware/sensor/config.c reads it."""

import hashlib
import math
import struct

import msgspec
import numpy as np

from maskvote.model.assessment import get_novelty
from maskvote.model.clips import decode_clips
from maskvote.model.mask import TOP_LEVEL
from maskvote.model.model_file import Model
from maskvote.model.network import Floats
from maskvote.model.novelty import NOVELTY_SIZE_BYTES
from maskvote.model.scaling import FeatureScaling, get_patch_layout
from maskvote.model.settings import TrainingSettings, select_substitute_clips
from maskvote.model.specification import compute_specification_hash
from maskvote.protocol.config import split_address
from maskvote.protocol.updates import THRESHOLD, encode_key_set
from maskvote.protocol.varints import encode_varint, encode_varints
from maskvote.protocol.versions import compute_version_hash
from maskvote.sensor.config import Enrollment, SensorConfig
from maskvote.training.shared_sounds import select_shared_sounds

IMAGE_PREFIX = b"MVIMAGE\1"
CODES_PER_FEATURE_UNIT, FEATURE_ZERO_CODE = 512, 2**15
_MAX_REPLY_DELAY_BYTES = 2**20  # above the C sensor's largest budget


def compute_settings_hash(settings: TrainingSettings) -> bytes:
    """Identify the settings that the C export compiles in."""
    scaling = settings.scaling
    values = (
        (compute_specification_hash(settings), settings.seed, scaling.offsets, scaling.projection),
        (settings.layer_shapes, settings.voted_layers, settings.mask_bits_per_weight),
        (settings.initial_levels, settings.min_vote_clip_count, settings.vote_rms),
    )
    return hashlib.sha256(msgspec.msgpack.encode(values)).digest()[:8]


def encode_features(scaling: FeatureScaling, features: Floats) -> bytes:
    """Return 16 bits for each feature that the network reads of `features` [..., FEATURE_COUNT]."""
    used = features[..., np.unique(get_patch_layout(scaling.band_count)[0])]
    codes = np.rint(used * CODES_PER_FEATURE_UNIT) + FEATURE_ZERO_CODE
    return bytes(codes.clip(0, 2**16 - 1).astype(">u2").tobytes())


def pack_levels(levels: bytes) -> bytes:
    """Return 3 bits per level, least significant first."""
    bits = np.frombuffer(levels, np.uint8)[:, None] >> np.arange(TOP_LEVEL.bit_length()) & 1
    return np.packbits(bits, bitorder="little").tobytes()


def build_image(config: SensorConfig, enrollment: Enrollment) -> bytes:
    settings, radio = enrollment.parameters.settings, enrollment.parameters.radio
    parts = [
        compute_settings_hash(settings),
        encode_varint(config.sensor_index),
        bytes.fromhex(config.secret),
        enrollment.cluster_id,
        enrollment.root_public_key,
        _encode_field(encode_key_set(enrollment.key_set)),
        encode_varint(settings.round_count),
        _encode_gateways(config, radio.broadcast_address if radio else ""),
        _encode_radio_settings(config, enrollment.parameters.round_period_s),
        _encode_genesis(enrollment),
        _encode_trusted_clips(enrollment, config.sensor_index),
        _encode_optional_fields(config, enrollment.genesis.model_id),
    ]
    body = b"".join(parts)
    return IMAGE_PREFIX + _encode_field(body) + hashlib.sha256(IMAGE_PREFIX + body).digest()


def _encode_field(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def _encode_address(address: str) -> bytes:
    host, port = split_address(address) if address else ("", 0)
    return encode_varint(port) + _encode_field(host.encode() + b"\0")


def _encode_gateways(config: SensorConfig, broadcast_address: str) -> bytes:
    if config.broadcast_address is not None:
        broadcast_address = config.broadcast_address
    data = encode_varint(len(config.gateways))
    for gateway in config.gateways:
        data += encode_varints(gateway.index, gateway.generation)
        data += _encode_address(gateway.address) + _encode_address(broadcast_address)
    return data


def _encode_radio_settings(config: SensorConfig, round_period_s: float) -> bytes:
    rates = round_period_s, config.bits_per_second, config.seconds_per_hour, config.reply_timeout_s or 0
    counts = config.max_datagram_bytes, config.max_duplicates, config.attempts_per_gateway
    return struct.pack(">4f", *rates) + encode_varints(*counts, round(1000 * config.broadcast_jitter_s))


def _encode_optional_fields(config: SensorConfig, model_id: bytes) -> bytes:
    """Trailing defaults are omitted, so that firmware of 0.5.0 accepts every image that it can follow."""
    delay_bytes = min(math.ceil(config.reply_delay_s * config.bits_per_second / 8), _MAX_REPLY_DELAY_BYTES)
    return encode_varint(delay_bytes) + model_id if delay_bytes or model_id else b""


def _encode_genesis(enrollment: Enrollment) -> bytes:
    genesis, publication = enrollment.genesis, enrollment.genesis.publication
    sleep_field = 2 * genesis.max_sleep_s + genesis.invites_everyone
    settings = enrollment.parameters.settings
    novelty = get_novelty(Model(settings, publication, 0))
    is_compiled_in = publication.levels == settings.initial_levels
    return (
        encode_varints(genesis.is_training, genesis.number, genesis.epoch, genesis.deadline_s)
        + encode_varints(publication.step, sleep_field)
        + THRESHOLD.pack(publication.threshold)
        + compute_version_hash(genesis)[:2]
        + novelty.ljust(NOVELTY_SIZE_BYTES, b"\0")
        + _encode_field(b"" if is_compiled_in else pack_levels(publication.levels))
    )


def _encode_trusted_clips(enrollment: Enrollment, sensor_index: int) -> bytes:
    """Of the enrollment's clips, a sensor uses only one substitute of each label, and its shared sounds."""
    scaling, clips = enrollment.parameters.settings.scaling, decode_clips(enrollment.shared_clips)
    substitutes = select_substitute_clips(clips, sensor_index)
    fields = [encode_features(scaling, substitutes.features[substitutes.labels == label]) for label in (0, 1)]
    return b"".join(map(_encode_field, [*fields, select_shared_sounds(scaling, clips, sensor_index)]))
