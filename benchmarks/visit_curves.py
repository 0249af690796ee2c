"""New leaks found against false visits on the audio network, for the queue and for the alarm list.

    python -m benchmarks.visit_curves MODEL CACHE.npz...

The files come from `python -m benchmarks.audio_network train --seed MODEL_SEED` and `cache`.
"""

import argparse
from fractions import Fraction
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from benchmarks.audio_network import cache, network, truth, visits
from benchmarks.fleet_year.alarm_list import AlarmDispatcher, iterate_open_alarms
from benchmarks.learning.common import build_family_scenario
from maskvote.cloud.field.rollout_rules import score_trusted_clips
from maskvote.cloud.state.commands import DEFAULT_GROUP_RADIUS_M
from maskvote.field.night_table import NightCells, NightTable
from maskvote.field.nights import compute_score_bins
from maskvote.field.visits import VisitPlanner
from maskvote.model.model_file import load_model
from maskvote.simulation.training_setup import load_fleet_data

VISITS_PER_1000_SENSORS = ("0.2", "0.35", "0.5", "0.65", "0.8", "1", "1.5", "2.5")
FALSE_VISIT_RATE = 0.25


class Town:
    def __init__(self, path, trusted_scores):
        scores = cache.load_cache(path)
        town = network.create_network(scores.settings)
        self.truth, self.streets = truth.GroundTruth(town), town.streets
        medians = np.sort(np.nan_to_num(scores.margins))[..., (scores.margins.shape[2] - 1) // 2]
        bins, is_uncertain = (
            compute_score_bins(medians, 0) * ~scores.is_missing,
            scores.is_uncertain.mean(2) > 0.5,
        )
        self.table, cells = NightTable(len(bins)), np.nonzero(bins)
        self.table.write_cells(
            NightCells(*cells, bins[cells], is_uncertain[cells], np.ones(len(cells[0]), np.uint32))
        )
        districts = self.streets.sensor_districts.astype(np.int64)
        self.alarms = list(iterate_open_alarms(bins.T, is_uncertain.T, districts, trusted_scores))

    def list_queue_visits(self, visits_per_day):
        points_m = self.streets.sensor_positions_m.astype(np.float64)
        planner = VisitPlanner(
            self.streets.sensor_districts, points_m, visits_per_day, DEFAULT_GROUP_RADIUS_M
        )
        nights = range(len(self.alarms))
        return [(visit.sensor, night) for night in nights for visit in planner.plan_visits(self.table, night)]

    def list_alarm_visits(self, visits_per_day):
        points_m = self.streets.sensor_positions_m
        neighbors = KDTree(points_m).query_ball_point(points_m, DEFAULT_GROUP_RADIUS_M)
        dispatcher = AlarmDispatcher(len(points_m), visits_per_day, neighbors.__getitem__)
        nights = enumerate(self.alarms)
        return [
            (sensor, night) for night, alarms in nights for sensor in dispatcher.iterate_visits(night, alarms)
        ]


def measure_point(towns, list_visits, rate):
    scores = [
        visits.score_visits(town.truth, list_visits(town, Fraction(rate) * town.table.sensor_count / 1000))
        for town in towns
    ]
    leak_count = sum(score.new_leak_count for score in scores)
    return {
        "false_per_1000": np.mean([score.false_visits_per_1000 for score in scores]),
        **{f"in_{n}": 100 * sum(score.found_counts[n] for score in scores) / leak_count for n in (3, 7, 14)},
        "existing": 100 * np.mean([score.preexisting_found_share for score in scores]),
        "repeats": np.mean([score.repeat_visit_count for score in scores]),
        "visits": np.mean([len(score.outcomes) for score in scores]),
    }


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("caches", type=Path, nargs="+")
    parser.add_argument("--model-seed", type=int, default=700, help="gives the model's trusted clips")
    arguments = parser.parse_args()
    trusted = load_fleet_data(
        build_family_scenario("none", "field", arguments.model_seed), worker_count=1
    ).trusted
    trusted_scores = score_trusted_clips(load_model(arguments.model), trusted)
    towns = [Town(path, trusted_scores) for path in arguments.caches]
    for name, list_visits in (("queue", Town.list_queue_visits), ("alarms", Town.list_alarm_visits)):
        points = [measure_point(towns, list_visits, rate) for rate in VISITS_PER_1000_SENSORS]
        for rate, point in zip(VISITS_PER_1000_SENSORS, points, strict=True):
            print(f"{name} at {rate}:", *(f"{key}={value:.2f}" for key, value in point.items()))
        false_rates, shares = ([point[key] for point in points] for key in ("false_per_1000", "in_7"))
        share = np.interp(FALSE_VISIT_RATE, false_rates, shares, left=np.nan, right=np.nan)
        print(
            f"{name}: {share:.1f}% in 7 nights at {FALSE_VISIT_RATE} false visits per 1,000 sensors and night"
        )


if __name__ == "__main__":
    run_benchmark()
