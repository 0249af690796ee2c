"""Finds sensor IDs that are probably two spellings of one."""

from collections.abc import Collection, Sequence
from string import digits


def find_respelled_sensor(
    existing: Collection[str], added: Sequence[str], existing_lengths: Collection[int] = ()
) -> tuple[str, str] | None:
    """Return a name of `added` that is another one with other leading zeros, and a description of that.

    `existing` is case-folded, and its names have `existing_lengths`. Only an ID's last number counts, unless
    it is a fraction or hexadecimal.
    """
    keys = set(map(str.casefold, added))
    lengths = {*existing_lengths, *map(len, keys)}
    for name in reversed(added) if len(lengths) > 1 else ():
        key = name.casefold()
        prefix = key.rstrip(digits)
        if prefix == key or prefix.endswith(".") or (prefix.isalnum() and not prefix.isalpha()):
            continue
        number = key[len(prefix) :].lstrip("0") or "0"
        for length in lengths:
            other = prefix + number.zfill(length - len(prefix))
            if other != key and (other in keys or other in existing):
                spelling = name.rstrip(digits) + other[len(prefix) :]
                return name, (
                    f"differs from sensor {spelling!r} only in leading zeros, which a spreadsheet drops; "
                    "use one spelling, or distinct IDs"
                )
    return None
