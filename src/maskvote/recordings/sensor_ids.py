"""Finds sensor IDs that are probably two spellings of one."""

from collections.abc import Collection, Sequence
from string import digits

from maskvote.recordings.tables import THOUSANDS_OR_DECIMAL


def find_respelled_sensor(
    existing: Collection[str], added: Sequence[str], existing_lengths: Collection[int] = ()
) -> tuple[str, str] | None:
    """Return a name of `added` that is another one with other zeros, and a description of that.

    `existing` is case-folded, and its names have `existing_lengths`. Only an ID's last number counts, unless
    it is a fraction or hexadecimal.
    """
    keys = set(map(str.casefold, added))
    lengths = {*existing_lengths, *map(len, keys)}
    for name in reversed(added) if len(lengths) > 1 else ():
        for other in _list_number_spellings(name) if len(name) <= len("999.000") else ():
            if other in keys or other in existing:
                return (
                    name,
                    f"may be sensor {other!r} in another number format; use one spelling, or distinct IDs",
                )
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


def _list_number_spellings(name: str) -> list[str]:
    """7.000 and 7,000 may each be 7 or 7000."""
    if match := THOUSANDS_OR_DECIMAL.fullmatch(name):
        return [match[1], f"{match[1]}000"]
    numbers = {name, name.removesuffix("000")} if name.isdigit() else set()
    return [f"{number}{separator}000" for number in sorted(numbers) for separator in ".,"]
