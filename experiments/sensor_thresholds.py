"""Raises the alarm threshold only at the sensors that have had a false alarm, which no liar can influence.

Usage: python -m experiments.sensor_thresholds [the options of benchmarks.field.operating_point]

It lost: few false alarms are a sensor's second one (journal/bugs/false-alarms-and-liars.md).
"""

from itertools import product

import numpy as np

from benchmarks.field.operating_point import (
    FIRST_NIGHT,
    LEAK_STRIDE,
    SEASON_NIGHT,
    derive_rules,
    run_benchmark,
)
from maskvote.field import nights
from maskvote.field.nights import HISTORY_NIGHT_COUNT, RULE_NIGHT_COUNT, THRESHOLD_BIN, AlarmRule, AlarmState

FIXED_MARGINS = 1, 2  # fleet thresholds that depend on no report
# A sensor's threshold becomes its false alarm's peak plus this many bins. None leaves it.
RAISES = None, 0, 16


def list_alarm_nights(row, get_rule, raise_bins):
    """Return the nights on which a leak alarm starts. `row` is [2, night], and each ended alarm is false."""
    history, state = [nights.Night(0, *pair) for pair in row.T.tolist()], AlarmState.CLEAR
    started, own_bin, peak_bin = [], 0, 0
    for night in range(RULE_NIGHT_COUNT - 1, len(history)):
        window = history[max(0, night + 1 - HISTORY_NIGHT_COUNT) : night + 1]
        rule = AlarmRule(min(max(get_rule(night).threshold_bin, own_bin), 255), RULE_NIGHT_COUNT)
        if change := nights.find_alarm_change(state, window, rule):
            state = change[0]
            started += [night] * (state is AlarmState.LEAK)
        if state is AlarmState.LEAK:
            peak_bin = max(peak_bin, min(earlier.score_bin for earlier in window[-RULE_NIGHT_COUNT:]))
        elif peak_bin and raise_bins is not None:
            own_bin = peak_bin + raise_bins
    return started


def measure_designs(fleet, case):
    """Each sensor has 16 nights to learn from. Its leak then starts, or its false alarms count."""
    derived, districts, lines = derive_rules(fleet, *case), fleet.districts.tolist(), []
    quiet = fleet.quiet[:, :, :SEASON_NIGHT]
    leaks = np.dstack([quiet[::LEAK_STRIDE, :, :FIRST_NIGHT], fleet.leaks[:, :, FIRST_NIGHT:SEASON_NIGHT]])
    for margin, raise_bins in product((None, *FIXED_MARGINS), RAISES):

        def replay_sensor(row, district, margin=margin, raise_bins=raise_bins):
            def get_rule(number):
                if margin is None:
                    return derived[max(number, FIRST_NIGHT - 1)][district]
                return AlarmRule(THRESHOLD_BIN + margin * nights.BINS_PER_SCORE_UNIT, RULE_NIGHT_COUNT)

            return list_alarm_nights(row, get_rule, raise_bins)

        false_count = sum(n >= FIRST_NIGHT for pair in map(replay_sensor, quiet, districts) for n in pair)
        found = [
            any(FIRST_NIGHT <= night < FIRST_NIGHT + RULE_NIGHT_COUNT for night in started)
            for started in map(replay_sensor, leaks, districts[::LEAK_STRIDE])
        ]
        rate = 1000 * false_count / len(quiet) / (SEASON_NIGHT - FIRST_NIGHT)
        lines.append(
            f"setting {case[0]} liars {case[1]}, threshold {margin or 'derived'}, raise {raise_bins}: "
            f"{rate:.2f} false, {100 * np.mean(found):.0f}% found in 3 nights"
        )
    return "\n".join(lines)


if __name__ == "__main__":
    run_benchmark(measure_designs)
