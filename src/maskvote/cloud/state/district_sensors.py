"""Splits the fleet by district. An unchanged district keeps its object, so caches can compare identities."""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.registry import Fleet
from maskvote.protocol.sealed_keys import KeyIds, compute_key_ids


@dataclass(frozen=True, eq=False)
class DistrictSensors:
    """One district's rows of the Fleet, with its revoked sensors. `indexes` ascend."""

    indexes: NDArray[np.int64]
    is_revoked: NDArray[np.bool_]
    key_generations: NDArray[np.uint16]
    strata: NDArray[np.uint8]

    @cached_property
    def roster(self) -> NDArray[np.int64]:
        return self.indexes[~self.is_revoked] if self.is_revoked.any() else self.indexes

    def compute_key_ids(self) -> KeyIds:
        return compute_key_ids(self.indexes, self.key_generations)


class FleetSplitter:
    """Each split starts from the previous one, whichever fleet that had."""

    def __init__(self) -> None:
        self._previous: tuple[Fleet, list[DistrictSensors]] = Fleet(0, b"", b"", b""), []

    def split_fleet(self, fleet: Fleet, district_count: int) -> list[DistrictSensors]:
        previous_fleet, previous = self._previous  # A thread may replace it meanwhile.
        is_changed = np.arange(max(district_count, len(previous))) >= len(previous)
        is_changed[_list_changed_districts(previous_fleet, fleet)] = True
        districts, changed = fleet.get_districts(), np.flatnonzero(is_changed[:district_count]).tolist()
        members = np.flatnonzero(is_changed[districts]) if changed else np.empty(0, np.int64)
        members = members[np.argsort(districts[members].astype(np.uint16), kind="stable")]  # a radix sort
        bounds = np.searchsorted(districts[members], [*changed, district_count]).tolist()
        columns = fleet.get_revoked(), fleet.get_key_generations(), fleet.get_strata()
        table = dict(enumerate(previous[:district_count]))
        for district, (start, stop) in zip(changed, pairwise(bounds), strict=True):
            indexes = members[start:stop].copy()  # A view would keep all districts' indexes in memory.
            table[district] = DistrictSensors(
                indexes, columns[0][indexes], columns[1][indexes], columns[2][indexes]
            )
        self._previous = fleet, (result := list(table.values()))
        return result


def _list_changed_districts(first: Fleet, second: Fleet) -> NDArray[np.int32]:
    """Return the former and the new district of each sensor that differs."""
    count = min(first.sensor_count, second.sensor_count)
    is_changed = np.zeros(count, np.bool_)
    for get_column in (Fleet.get_districts, Fleet.get_revoked, Fleet.get_key_generations, Fleet.get_strata):
        is_changed |= get_column(first)[:count] != get_column(second)[:count]
    rows, columns = np.flatnonzero(is_changed), (first.get_districts(), second.get_districts())
    return np.concatenate([*(column[rows] for column in columns), *(column[count:] for column in columns)])
