"""An optional on-disk cache of generated features, shared by concurrent processes and by later runs."""

import hashlib
import os
import sqlite3
import zlib
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.features import extract_features
from maskvote.simulation.signals import field
from maskvote.simulation.signals.artifacts import ARTIFACTS
from maskvote.simulation.signals.family import ABSENT, ClipContents

# Unset by default, because 200,000 sensors fill up to 12 GB per seed. Set it to a directory when the same
# fleet is trained repeatedly: later runs then skip the clips' generation (journal/full-size-simulation.md).
CACHE_VARIABLE = "MASKVOTE_CLIP_CACHE"
_LOCK_TIMEOUT_S = 600.0


@dataclass(frozen=True)
class ClipCache:
    """Stores nothing if `path` is None. It holds no connection, because one must not cross a fork."""

    path: Path | None

    def load_or_compute(self, key: str, compute: Callable[[], bytes]) -> bytes:
        if self.path is None:
            return compute()
        rows = self.execute_statement("SELECT value, checksum FROM items WHERE key = ?", key)
        if rows and zlib.crc32(rows[0][0]) == rows[0][1]:
            return rows[0][0]
        value = compute()
        self.execute_statement("REPLACE INTO items VALUES (?, ?, ?)", key, zlib.crc32(value), value)
        return value

    def execute_statement(self, statement: str, *parameters: object) -> list[tuple[bytes, int]]:
        try:
            with closing(sqlite3.connect(str(self.path), _LOCK_TIMEOUT_S, isolation_level=None)) as database:
                database.execute("PRAGMA synchronous = OFF")
                return database.execute(statement, parameters).fetchall()
        except sqlite3.Error as error:
            raise InputError(f"{self.path}: {error}; delete the file or unset {CACHE_VARIABLE}") from None


@cache
def _compute_feature_fingerprint() -> bytes:
    """Return the features of fixed, varied clips, so that other feature code selects another cache file."""
    rng = np.random.default_rng(0)
    sensor = field.create_district(rng, field.MATERIALS[0]).create_sensor(rng)
    contents = ClipContents(
        np.array(field.LEAK_KINDS), np.array([*field.SOUNDS, ABSENT]), np.array(ARTIFACTS)
    )
    features = extract_features(sensor.render_clips(rng, contents), field.SAMPLE_RATE_HZ)
    return encode_clips(LabelledClips(features, np.ones(len(features), np.bool_)))


def open_clip_cache(fleet_description: str) -> ClipCache:
    """Return the cache of the fleet whose waveforms `fleet_description` determines."""
    if not (directory := os.environ.get(CACHE_VARIABLE)):
        return ClipCache(None)
    try:
        Path(directory).mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"{CACHE_VARIABLE} = {directory!r}: {error.strerror}") from None
    digest = hashlib.sha256(fleet_description.encode() + _compute_feature_fingerprint()).hexdigest()
    clip_cache = ClipCache(Path(directory).absolute() / f"clips-{digest[:20]}.sqlite")
    clip_cache.execute_statement("CREATE TABLE IF NOT EXISTS items (key TEXT PRIMARY KEY, checksum, value)")
    return clip_cache
