"""Finds district IDs that are probably two spellings of one."""

import re
import unicodedata
from collections.abc import Iterable

from maskvote.recordings.tables import normalize_identifier

_SEPARATORS = re.compile(r"[\s_.,;:!?'\"`\u00ad\u200b-\u201f\u2060\ufeff-]+")
_SPACE_OUTSIDE_NUMBERS = re.compile(r"(?<!\d) | (?!\d)")
# Not those of a number's later groups: 1.01 and 1.1 are distinct.
_LEADING_ZEROS = re.compile(r"(?<![\d ])0+(?=\d)")


def _compute_spelling_key(name: str) -> str:
    words = _SEPARATORS.sub(" ", unicodedata.normalize("NFKC", normalize_identifier(name)).casefold())
    return _LEADING_ZEROS.sub("", _SPACE_OUTSIDE_NUMBERS.sub("", words)).lstrip("0")


def find_respelled_district(existing: Iterable[str], added: Iterable[str]) -> tuple[str, str] | None:
    """Return the first new name of `added` that resembles another name, and a description of the problem."""
    known = {name.casefold(): name for name in existing}
    spellings = {_compute_spelling_key(name): name for name in known.values()}
    for name in added:
        if name.casefold() not in known:
            other = spellings.setdefault(_compute_spelling_key(name), name)
            if other.casefold() != name.casefold():
                return name, (
                    f"differs from district {other!r} only in punctuation, leading zeros or character width; "
                    "use one spelling, or distinct names"
                )
    return None
