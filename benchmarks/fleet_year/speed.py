"""The time to plan one morning's visits for 1,000,000 sensors, which are 50 copies of a simulated fleet."""

import resource
import sys
import time
from fractions import Fraction
from pathlib import Path

import numpy as np

from benchmarks.fleet_year.fleets import load_fleet
from maskvote.cloud.state.commands import DEFAULT_GROUP_RADIUS_M
from maskvote.field.night_table import NightCells, NightTable
from maskvote.field.visits import VisitPlanner

COPY_COUNT, SEED, NIGHTS = 50, 6001, range(100, 160)


def run_benchmark():
    fleet = load_fleet(Path(sys.argv[1]), "standard", SEED)
    copies = np.repeat(np.arange(COPY_COUNT), len(fleet.districts))
    districts = np.tile(fleet.districts, COPY_COUNT) + copies * (fleet.districts.max() + 1)
    points_m = np.tile(fleet.compute_positions_m(), (COPY_COUNT, 1)) + 1e6 * copies[:, None]
    table, start_s = NightTable(len(districts)), time.process_time()
    planner = VisitPlanner(districts, points_m, Fraction(200), DEFAULT_GROUP_RADIUS_M)
    print(f"indexing the positions: {time.process_time() - start_s:.2f} CPU s")
    for night in NIGHTS:
        bins, flags = (
            np.tile(values[night], COPY_COUNT) for values in (fleet.score_bins, fleet.is_uncertain)
        )
        sensors = np.flatnonzero(bins)
        numbers, releases = np.full(len(sensors), night), np.ones(len(sensors), np.uint32)
        table.write_cells(NightCells(sensors, numbers, bins[sensors], flags[sensors], releases))
        if night in NIGHTS[-3:]:
            start_s = time.process_time()
            visit_count = len(planner.plan_visits(table, night))
            print(f"night {night}: {visit_count} visits in {time.process_time() - start_s:.2f} CPU s")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB")


if __name__ == "__main__":
    run_benchmark()
