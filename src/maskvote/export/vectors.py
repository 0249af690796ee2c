"""Test vectors for firmware authors, computed by the production code (docs/reference/export.md)."""

import dataclasses
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.export.protocol_vectors import build_protocol_vectors
from maskvote.export.vote_vectors import build_training_vectors
from maskvote.model.assessment import assess_clips, get_novelty
from maskvote.model.features import analyze_waveforms
from maskvote.model.mask import LEVEL_COUNT
from maskvote.model.model_file import Model
from maskvote.model.network import generate_weights
from maskvote.model.public_random import generate_words
from maskvote.protocol.mask_codec import encode_levels
from maskvote.protocol.model_codec import encode_release_levels, encode_version_levels
from maskvote.training.vote import encode_vote

FORMAT_VERSION = 2
SAMPLE_RATES_HZ = (4_000, 8_000, 44_100)
_CLIP_DURATION_S = 1.4


def _draw_integers(key: int, count: int, bound: int) -> NDArray[np.int64]:
    return (generate_words(key, np.arange(count)) % np.uint64(bound)).astype(np.int64)


def _describe_clip(model: Model, sample_rate_hz: int) -> dict[str, Any]:
    """Score white noise with a rising level, plus a sawtooth, a gap of zeros, a dropout and a click."""
    indexes = np.arange(int(sample_rate_hz * _CLIP_DURATION_S))
    noise = (_draw_integers(sample_rate_hz, len(indexes), 201) - 100) * (1 + 4 * indexes // len(indexes))
    samples, segments = (noise + 10 * (indexes % 37 - 18)).astype("<i2"), 20 * indexes // len(indexes)
    samples[segments == 3] = 0
    samples[segments == 8] //= 30
    samples[len(samples) * 3 // 5] = 32767
    version = model.settings.scaling.feature_version
    analysis = analyze_waveforms([samples / np.float32(32768)], sample_rate_hz, version)
    result = assess_clips(model, analysis)
    return {
        "sample_rate_hz": sample_rate_hz,
        "samples_int16_little_endian": samples.tobytes(),
        "features": analysis.features.ravel().tolist(),
        "score": result.scores.item(),
        "is_leak": result.is_leak.item(),
        "causes": result.causes.item(),
    }


def _build_inference_vectors(model: Model) -> dict[str, Any]:
    return {
        "generator": [
            {
                "key": key.to_bytes(8),
                "words": [int(word).to_bytes(8) for word in generate_words(key, range(4))],
            }
            for key in (0, 1234567, 2**64 - 1)
        ],
        "seed": model.settings.seed.to_bytes(8),
        "layer_shapes": model.settings.layer_shapes,
        "positive_weights": np.packbits(generate_weights(model.settings) > 0).tobytes(),
        "levels": model.publication.levels,
        "threshold": model.publication.threshold,
        "novelty": get_novelty(model),
        "clips": [_describe_clip(model, sample_rate_hz) for sample_rate_hz in SAMPLE_RATES_HZ],
    }


def _build_codec_vectors(model: Model) -> dict[str, Any]:
    top, levels = LEVEL_COUNT - 1, model.publication.levels
    steps = np.trunc((_draw_integers(1, len(levels), 13) - 6) / 3).astype(np.int64)
    moved = bytes(np.clip(np.frombuffer(levels, np.uint8) + steps, 0, top).tolist())
    skewed = bytes((top * (_draw_integers(2, 3000, 20) == 0)).tolist())
    cases: dict[str, tuple[bytes, bytes | None]] = {
        "one_level": (bytes([top]), None),
        "all_zero": (bytes(64), None),
        "every_level": (bytes(range(LEVEL_COUNT)), None),
        "skewed": (skewed, None),
        "model_snapshot": (levels, None),
        "unchanged": (levels, levels),
        "small_steps": (moved, levels),
        "bound_to_bound": (
            bytes([top - skewed[0], 0, top]) + skewed[3:],
            skewed[:1] + bytes([top, 0]) + skewed[3:],
        ),
        "snapshot_shorter_than_delta": (bytes(len(levels)), levels),
    }
    settings, mask = model.settings, bytes(top * (2 * level > top) for level in moved)
    voted = np.frombuffer(levels, np.uint8).copy()
    voted[settings.voted_indexes] = np.frombuffer(moved, np.uint8)[settings.voted_indexes]
    return {
        **{
            key: [
                {"name": name, "levels": new, "base": levels, "encoded": encode(settings, new, base)}
                for name, base in (("without_base", None), ("with_base", levels))
            ]
            for key, new, encode in (
                ("versions", voted.tobytes(), encode_version_levels),
                ("releases", mask, encode_release_levels),
            )
        },
        "cases": [
            {"name": name, "levels": new, "base": base, "encoded": encode_levels(new, base)}
            for name, (new, base) in cases.items()
        ],
        "malformed": [
            {"name": name, "weight_count": len(levels), "base": None, "encoded": encoded}
            for name, encoded in {
                "empty": b"",
                "unknown_format_version": b"\xf0" + encode_levels(levels, None)[1:],
                "trailing_zero": encode_levels(levels, None) + b"\0",
                "delta_without_base": encode_levels(levels, levels),
            }.items()
        ],
    }


def _build_vote_vectors(model: Model) -> dict[str, Any]:
    settings = model.settings
    numerators = (_draw_integers(3, settings.vote_bit_count, 129) - 64).astype(np.int8)
    return {
        "seed": settings.seed.to_bytes(8),
        "vote_bit_count": settings.vote_bit_count,
        "expected_vote_times_64_int8": numerators.tobytes(),
        "cases": [
            {
                "round_number": round_number,
                "sensor_index": sensor_index,
                "payload": encode_vote(settings, round_number, sensor_index, numerators / 64),
            }
            for round_number, sensor_index in ((1, 0), (1, 1), (2, 1), (40, 199_999))
        ],
    }


def _convert_to_json(value: Any) -> Any:
    """Convert bytes and float32 arrays to hexadecimal strings, and structs and dataclasses to objects."""
    if isinstance(value, np.ndarray):
        return value.astype("<f4").tobytes().hex()
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    elif dataclasses.is_dataclass(value):
        value = vars(value)
    if isinstance(value, dict):
        return {key: _convert_to_json(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_convert_to_json(item) for item in value]
    return value.hex() if isinstance(value, bytes) else value


def build_test_vectors(model: Model) -> dict[str, Any]:
    """Return the JSON document of each topic."""
    documents = {
        "inference": _build_inference_vectors(model),
        "mask_codec": _build_codec_vectors(model),
        "training": build_training_vectors(model),
        "votes": _build_vote_vectors(model),
        "protocol": build_protocol_vectors(model),
    }
    return {name: _convert_to_json({"format": FORMAT_VERSION, **body}) for name, body in documents.items()}
