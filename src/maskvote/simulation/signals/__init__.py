"""Synthetic waveform generators, by name."""

from importlib import import_module
from typing import cast

from maskvote.errors import InputError
from maskvote.simulation.signals.family import SignalFamily

DEFAULT_FAMILY = "builtin"
FAMILY_NAMES = (
    DEFAULT_FAMILY,
    "independent_a",
    "independent_b",
    "independent_c",
    "field",
    "hydrophone",
    "utility",
    "persistent",
)


def get_family(name: str) -> SignalFamily:
    if name not in FAMILY_NAMES:
        raise InputError(f"signal family is {name!r}, expected one of {', '.join(FAMILY_NAMES)}")
    return cast(SignalFamily, import_module(f"{__name__}.{name}"))
