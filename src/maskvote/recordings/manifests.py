"""Manifests: tables whose `path` column lists clips relative to the manifest."""

import math
import os
import unicodedata
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path, PureWindowsPath
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.clip_copies import find_original_rows
from maskvote.model.clips import LabelledClips
from maskvote.model.views import FEATURE_VERSION
from maskvote.recordings.audio import load_features
from maskvote.recordings.tables import Table, read_table, unescape_formula

MAX_TRUSTED_CLIP_COUNT = 400
MIN_RELIABLE_LABEL_COUNT = 10
LABEL_NAMES = ("no_leak", "leak")  # indexed by is_leak

Split = Literal["train", "validation", "test"]
_SPLITS: dict[str, Split] = {"train": "train", "validation": "validation", "test": "test"}

Rows = NDArray[np.int64]


@dataclass(frozen=True)
class Manifest:
    table: Table
    paths: list[Path]  # by row


def _resolve_path(table: Table, directory: Path, row_index: int) -> Path:
    cell = table.columns["path"][row_index]
    if not cell.isprintable() and any(character < " " for character in cell):
        raise table.create_error(row_index, "path", "contains a control character or an unclosed quote")
    if ("\\" not in cell and cell.isascii()) or os.path.lexists(directory / cell):
        return directory / cell
    if os.name != "nt" and PureWindowsPath(cell).drive:
        raise table.create_error(row_index, "path", "names a Windows drive; make it relative to the manifest")
    # macOS and Windows store accented letters in different Unicode normalization forms. A name has the
    # manifest's own UTF-8 bytes, whatever the locale's encoding is.
    cell = cell.replace("\\", "/")
    names = cell, unicodedata.normalize("NFC", cell), unicodedata.normalize("NFD", cell)
    candidates = [directory / os.fsdecode(name.encode()) for name in names]
    return next(filter(os.path.lexists, candidates), candidates[0])


def read_manifest(
    path: Path,
    required: Sequence[str] = (),
    optional: Sequence[str] = (),
    allow_empty: bool = False,
    nullable: Sequence[str] = (),
) -> Manifest:
    """Read the `path` column and the named ones; no clip is opened."""
    table, directory = read_table(path, ["path", *required], optional, allow_empty, nullable), path.parent
    table.columns["path"] = [  # The output of `predict` escapes a path such as +4670/a.wav.
        cell if "'" not in cell or os.path.lexists(directory / cell) else unescape_formula(cell)
        for cell in table.columns["path"]
    ]
    return Manifest(table, [_resolve_path(table, directory, row_index) for row_index in range(len(table))])


def parse_labels(table: Table) -> NDArray[np.bool_]:
    """Return bool[row_count], True for a leak."""
    return np.array(table.parse_choices("label", {LABEL_NAMES[1]: True, LABEL_NAMES[0]: False}), np.bool_)


def parse_splits(table: Table) -> list[Split]:
    return table.parse_choices("split", _SPLITS)


def load_manifest_features(
    manifest: Manifest, rows: Rows | None = None, feature_version: int = FEATURE_VERSION
) -> NDArray[np.float32]:
    """Return float32[len(rows), view count, FEATURE_COUNT]; `rows` defaults to all."""
    indexes = range(len(manifest.paths)) if rows is None else rows.tolist()
    return load_features(
        [manifest.paths[row] for row in indexes],
        lambda position: manifest.table.describe_cell(indexes[position], "path"),
        feature_version,
    )


def sort_rows_by_path(manifest: Manifest, rows: Rows) -> Rows:
    """Return `rows` in an order that does not depend on the order of the manifest's lines."""
    return np.array(sorted(rows.tolist(), key=lambda row: str(manifest.paths[row])), np.int64)


def sample_balanced_rows(
    rows: Rows, labels: NDArray[np.bool_], count: int, seed: int, minority_share_limit: float = 1.0
) -> Rows:
    """Draw up to `count` of `rows`, as evenly from both classes as they allow, keeping their order.

    `labels` is indexed by row. At most `minority_share_limit` of the smaller class is drawn, rounded up.
    """
    rng = np.random.default_rng(seed % 2**64)
    classes = sorted((np.flatnonzero(labels[rows] == label) for label in (True, False)), key=len)
    minority_count = min(math.ceil(minority_share_limit * len(classes[0])), count // 2)
    counts = minority_count, count - minority_count
    drawn = [rng.permutation(members)[:size] for members, size in zip(classes, counts, strict=True)]
    return rows.take(np.sort(np.concatenate(drawn)))


def require_both_labels(table: Table, labels: NDArray[np.bool_], description: str) -> None:
    """Raise InputError unless `labels`, those of the rows that `description` names, has both values."""
    for is_leak, name in enumerate(LABEL_NAMES):
        if not (labels == bool(is_leak)).any():
            raise InputError(
                f"{table.path}: column 'label': none of the {len(labels)} {description} has the value "
                f"{name!r}; expected at least 1 of each label"
            )


def _remove_repeated_rows(
    table: Table, rows: Rows, original_rows: Rows, labels: NDArray[np.bool_]
) -> tuple[NDArray[np.bool_], list[str]]:
    """Return (whether each of `rows` is its own original; notes). `labels` is indexed by row."""
    for position in np.flatnonzero(labels[rows] != labels[original_rows])[:1]:
        raise table.create_error(
            int(rows[position]),
            "path",
            f"has the audio of line {table.line_numbers[original_rows[position]]}, but the other label",
        )
    is_original = rows == original_rows
    return is_original, [
        f"Ignoring {np.count_nonzero(~is_original)} repeated trusted clips: line "
        f"{table.line_numbers[rows[position]]} has the audio of line "
        f"{table.line_numbers[original_rows[position]]}."
        for position in np.flatnonzero(~is_original)[:1]
    ]


def _remove_repeated_paths(
    manifest: Manifest, rows: Rows, labels: NDArray[np.bool_]
) -> tuple[Rows, list[str]]:
    """Return (the first row of each path, sorted by path; notes)."""
    rows, first_rows = sort_rows_by_path(manifest, rows), dict[Path, int]()
    original_rows = np.array([first_rows.setdefault(manifest.paths[row], row) for row in rows.tolist()])
    is_original, notes = _remove_repeated_rows(manifest.table, rows, original_rows, labels)
    return rows[is_original], notes


def remove_copied_clips(
    table: Table, rows: Rows, features: NDArray[np.float32], labels: NDArray[np.bool_]
) -> tuple[LabelledClips, list[str]]:
    """Return (the distinct clips among the `features` of `rows`, notes). `labels` is indexed by row.

    Raise InputError if two copies have different labels.
    """
    clips = LabelledClips(features, labels[rows])
    is_original, notes = _remove_repeated_rows(table, rows, rows[find_original_rows(clips)], labels)
    return clips.select_rows(is_original), notes


def _load_distinct_clips(
    manifest: Manifest, rows: Rows, labels: NDArray[np.bool_], feature_version: int, notes: list[str]
) -> tuple[LabelledClips, list[str]]:
    features = load_manifest_features(manifest, rows, feature_version)
    clips, copy_notes = remove_copied_clips(manifest.table, rows, features, labels)
    return clips, notes + copy_notes


def select_trusted_rows(
    manifest: Manifest,
    rows: Rows,
    labels: NDArray[np.bool_],
    seed: int,
    max_count: int = MAX_TRUSTED_CLIP_COUNT,
) -> tuple[Rows, list[str]]:
    """Return (at most `max_count` of `rows`, notes for the user)."""
    require_both_labels(manifest.table, labels[rows], "validation clips")
    rows, notes = _remove_repeated_paths(manifest, rows, labels)
    selected = sample_balanced_rows(rows, labels, max_count, seed)
    if len(selected) < len(rows):
        notes.append(f"Using {len(selected)} of the {len(rows)} validation clips, drawn at random.")
    label_counts = np.bincount(labels[selected])
    if label_counts.min() < MIN_RELIABLE_LABEL_COUNT:
        notes.append(
            f"Warning: only {label_counts.min()} of the validation clips have the label "
            f"{LABEL_NAMES[label_counts.argmin()]!r}. They set the decision threshold, which is unreliable "
            f"with fewer than {MIN_RELIABLE_LABEL_COUNT} of each label."
        )
    return selected, notes


def load_trusted_clips(
    manifest_path: Path, seed: int = 0, feature_version: int = FEATURE_VERSION
) -> tuple[LabelledClips, list[str]]:
    """Return (clips, notes for the user). With a `split` column, only validation rows are candidates."""
    manifest, rows, labels = _read_trusted_rows(manifest_path)
    rows, notes = select_trusted_rows(manifest, rows, labels, seed)
    return _load_distinct_clips(manifest, rows, labels, feature_version, notes)


def load_trusted_clips_with_copies(manifest_path: Path, seed: int, feature_version: int) -> LabelledClips:
    """Return the clips that `init` of 0.1.0 and 0.2.0 took."""
    manifest, rows, labels = _read_trusted_rows(manifest_path)
    rows = sample_balanced_rows(sort_rows_by_path(manifest, rows), labels, MAX_TRUSTED_CLIP_COUNT, seed)
    return LabelledClips(load_manifest_features(manifest, rows, feature_version), labels[rows])


def load_all_trusted_clips(
    manifest_path: Path, feature_version: int, max_count: int, is_addition: bool
) -> tuple[LabelledClips, list[str]]:
    """Like load_trusted_clips, but refuse more than `max_count` clips. An addition may have one label."""
    manifest, rows, labels = _read_trusted_rows(manifest_path)
    if not 0 < len(rows) <= max_count:
        raise InputError(f"{manifest_path}: it lists {len(rows)} trusted clips; expected 1 to {max_count}")
    notes: list[str] = []
    if is_addition:
        rows = sort_rows_by_path(manifest, rows)
    else:
        rows, notes = select_trusted_rows(manifest, rows, labels, 0, max_count)
    return _load_distinct_clips(manifest, rows, labels, feature_version, notes)


def _read_trusted_rows(manifest_path: Path) -> tuple[Manifest, Rows, NDArray[np.bool_]]:
    manifest = read_manifest(manifest_path, ["label"], ["split"], nullable=["label"])
    table, is_trusted = manifest.table, np.ones(len(manifest.paths), np.bool_)
    if "split" in table.columns:
        is_trusted = np.array(parse_splits(table)) == "validation"
    cells = [cell if is_trusted[row] else LABEL_NAMES[0] for row, cell in enumerate(table.columns["label"])]
    return manifest, np.flatnonzero(is_trusted), parse_labels(replace(table, columns={"label": cells}))
