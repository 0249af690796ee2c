"""The versioned specification of features, network and rule.

specifications.json records every constant that changes a score, by component and version. A released entry
never changes: a new value needs a new version, so that stored models and clusters keep their scores. The rule
(votes and their aggregation) may change under stored data, but all nodes of a cluster must agree on it.
"""

import hashlib
import json
import math
import struct
from functools import cache, lru_cache
from importlib import import_module
from importlib.resources import files
from typing import Any

import msgspec

from maskvote.errors import InputError
from maskvote.model.settings import TrainingSettings

NETWORK_VERSION = 1
# Sensors and exported firmware must agree with it, so it changes only with the meaning of a vote.
RULE_VERSION = 2
SELF_TRAINING_RULE_VERSION = 3  # A program that ignores the recipe would cast other votes.
MODEL_ID_SIZE_BYTES = 32


class Specification(msgspec.Struct, frozen=True):
    feature_version: int
    network_version: int
    rule_version: int
    constants: dict[str, Any]  # of the features and the network, by "module.NAME"


@cache
def _load_records() -> dict[str, dict[str, Any]]:
    return dict(json.loads(files(__package__).joinpath("specifications.json").read_bytes()))


def get_recorded_specification(feature_version: int, rule_version: int = 0) -> Specification:
    """Each version of the features has the constants of the earlier ones, and further ones."""
    records = _load_records()
    if f"features {feature_version}" not in records:
        raise InputError(
            f"feature_version is {feature_version}, which this release of maskvote does not know"
        )
    names = [*(f"features {version + 1}" for version in range(feature_version)), f"network {NETWORK_VERSION}"]
    constants = {key: value for name in names for key, value in records[name].items()}
    return Specification(feature_version, NETWORK_VERSION, rule_version, constants)


def _read_constant(key: str) -> Any:
    """Return the value that the running code uses, as JSON represents it."""
    module, _, name = key.partition(".")
    return json.loads(json.dumps(getattr(import_module(f"{__package__}.{module}"), name, None)))


def require_implemented(specification: Specification) -> None:
    """Raise InputError unless the running code computes the scores that `specification` describes."""
    recorded = get_recorded_specification(specification.feature_version).constants
    stored = specification.constants | {"network_version": specification.network_version}
    implemented = {key: _read_constant(key) for key in recorded} | {"network_version": NETWORK_VERSION}
    for key in stored | implemented:
        expected, actual = stored.get(key), implemented.get(key)
        # A derived constant may differ in its last bit between mathematical libraries.
        are_floats = isinstance(expected, float) and isinstance(actual, float)
        if expected != actual and not (are_floats and math.isclose(stored[key], implemented[key])):
            raise InputError(
                f"the model's specification has {key} = {expected}, but this release of maskvote uses "
                f"{actual} and would give other scores"
            )


def _hash_specification(specification: Specification) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(specification, order="sorted")).digest()


def compute_scoring_hash(feature_version: int) -> bytes:
    """Return the SHA-256 of the features' and the network's specification, which new settings store."""
    return _hash_specification(get_recorded_specification(feature_version))


def get_specification(settings: TrainingSettings) -> Specification:
    """Raise InputError if the running code does not implement the specification of `settings`."""
    feature_version = settings.scaling.feature_version
    rule_version = SELF_TRAINING_RULE_VERSION if settings.is_self_trained else RULE_VERSION
    specification = get_recorded_specification(feature_version, rule_version)
    require_implemented(specification)
    if settings.scoring_hash not in (b"", implemented_hash := compute_scoring_hash(feature_version)):
        raise InputError(
            f"the model's specification has the hash {settings.scoring_hash[:8].hex()}, but this release of "
            f"maskvote implements {implemented_hash[:8].hex()} and would give other scores"
        )
    return specification


@lru_cache(maxsize=8)
def compute_model_id(settings: TrainingSettings) -> bytes:
    """Return the SHA-256 of all that determines a mask's scores: specification, seed, widths and scaling.

    Signatures cover it, so its layout never changes (docs/reference/protocol.md).
    """
    scaling, counts = settings.scaling, settings.channel_counts
    sizes = (*counts, settings.hidden_count, scaling.band_count)
    fields = struct.pack(
        f">QBB{len(sizes)}H", settings.seed, settings.mask_bits_per_weight, len(counts), *sizes
    )
    content = compute_scoring_hash(scaling.feature_version) + fields + scaling.offsets + scaling.projection
    return hashlib.sha256(b"maskvote model 1" + content).digest()


@lru_cache(maxsize=8)
def compute_specification_hash(settings: TrainingSettings) -> bytes:
    """Return the SHA-256 on which the nodes and sensors of a cluster must agree; it covers the rule."""
    return _hash_specification(get_specification(settings))
