"""Derives the alarm rule from 16 nights, and measures it on the next 20, without a cluster.

Usage: python -m benchmarks.field.operating_point MODEL [--seed 901] [--sensors 20000] [--family builtin]

MODEL comes from `maskvote simulate` with the same seed and family. `--kept-shares` and `--support-shares`
compare limits on the threshold; a support share of 1 leaves only the trusted clips' limit.
"""

import argparse
from functools import partial
from itertools import product
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.field.soundscape import assess_features, forge_margins, generate_soundscape
from maskvote.field import operating_point
from maskvote.field.nights import (
    BACKSTOP_NIGHT_COUNT,
    DEFAULT_RULE,
    Night,
    compute_score_bins,
    find_alarm_change,
    get_score_margin,
)
from maskvote.model.model_file import Model, load_model, predict_clips
from maskvote.model.sound_history import mark_changed_clips
from maskvote.protocol.field_messages import STATUS_NIGHT_COUNT, AlarmRule, AlarmState
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.fleet_data import draw_district_sizes, generate_fleet_data

NIGHT_COUNT, DISTRICT_COUNT = STATUS_NIGHT_COUNT + 20, 20


def score_sensor(model: Model, features: np.ndarray) -> np.ndarray:
    result = mark_changed_clips(
        model.settings.scaling, features.astype(np.float32), assess_features(model, features)
    )
    return np.array([compute_score_bins(result.scores, model.publication.threshold), result.is_uncertain])


def score_nights(model: Model, options: argparse.Namespace) -> tuple[np.ndarray, ...]:
    """Return the bins and uncertain flags [sensor, night], the leaks' onsets, and the trusted leaks' bins."""
    sizes, threshold = (
        draw_district_sizes(options.seed, options.sensors, DISTRICT_COUNT),
        model.publication.threshold,
    )
    data = generate_fleet_data(
        options.family,
        options.seed,
        sizes,
        train_clips_per_sensor=1,
        test_clips_per_sensor=1,
        worker_count=options.workers,
    )
    soundscape = generate_soundscape(data.source, NIGHT_COUNT, 0, NIGHT_COUNT, options.workers)
    for sensor, features in soundscape.leaks.items():
        soundscape.quiet[sensor, soundscape.onsets[sensor] :] = features[soundscape.onsets[sensor] :]
    rows = np.array(
        map_in_processes(partial(score_sensor, model), list(soundscape.quiet), options.workers, 64)
    )
    trusted_scores = predict_clips(model, data.trusted.features[data.trusted.labels])[0]
    return rows[:, 0], rows[:, 1] > 0, soundscape.onsets, compute_score_bins(trusted_scores, threshold)


def replay_rule(rule: AlarmRule, bins: np.ndarray, is_uncertain: np.ndarray, onsets: np.ndarray) -> str:
    false_counts, delays = dict.fromkeys(AlarmState, 0), np.full(len(onsets), NIGHT_COUNT)
    for sensor, onset in enumerate(onsets.tolist()):
        state, nights = AlarmState.CLEAR, []
        for night, pair in enumerate(zip(bins[sensor].tolist(), is_uncertain[sensor].tolist(), strict=True)):
            nights.append(Night(0, *pair))
            if change := find_alarm_change(state, nights, rule):
                state = change[0]
                false_counts[state] += STATUS_NIGHT_COUNT <= night < onset
            if state and onset <= night:
                delays[sensor] = min(delays[sensor], night - onset)
    delays = delays[(onsets >= 3) & (onsets <= NIGHT_COUNT - BACKSTOP_NIGHT_COUNT)]
    scale = 1000 / (np.clip(onsets, STATUS_NIGHT_COUNT, NIGHT_COUNT) - STATUS_NIGHT_COUNT).sum()
    return (
        f"{scale * false_counts[AlarmState.LEAK]:.2f} false and "
        f"{scale * false_counts[AlarmState.UNCERTAIN]:.2f} "
        f"uncertain alarms per 1,000; of {len(delays)} leaks, {np.mean(delays < 3):.0%} in 3 nights, "
        f"{np.mean(delays < BACKSTOP_NIGHT_COUNT):.0%} in {BACKSTOP_NIGHT_COUNT}"
    )


def print_results(
    options: argparse.Namespace,
    bins: np.ndarray,
    is_uncertain: np.ndarray,
    onsets: np.ndarray,
    leak_bins: np.ndarray,
) -> None:
    outcomes, first_nights = {}, np.arange(STATUS_NIGHT_COUNT)[::-1]
    for kept_share, support_share, setting, liar_share in product(
        options.kept_shares, options.support_shares, options.settings, (0, 0.1)
    ):
        reported, flags = bins[:, first_nights], is_uncertain[:, first_nights]
        for sensor in range(int(liar_share * len(bins))):
            reported[sensor], flags[sensor] = (
                compute_score_bins(forge_margins(sensor, first_nights), 0),
                False,
            )
        history = operating_point.NightHistory(reported, flags, np.zeros_like(reported))
        with mock.patch.multiple(
            operating_point,
            KEPT_LEAK_SHARES=(kept_share, min(kept_share, operating_point.KEPT_LEAK_SHARES[1])),
            MIN_SUPPORT_SHARE=support_share,
        ):
            point = operating_point.derive_operating_point(history, leak_bins, setting, DEFAULT_RULE)
        rule = DEFAULT_RULE if point is None else point.rule
        outcomes[rule] = outcomes.get(rule) or replay_rule(rule, bins, is_uncertain, onsets)
        print(
            f"{kept_share=} {support_share=} {setting=} {liar_share=}: "
            f"{rule.night_count} x {get_score_margin(rule.threshold_bin):+}: {outcomes[rule]}"
        )


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    for name, default in {"seed": 901, "sensors": 20_000, "workers": 2, "family": "builtin"}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--settings", type=float, nargs="+", default=[0.1, 1, 5])
    parser.add_argument("--kept-shares", type=float, nargs="+", default=operating_point.KEPT_LEAK_SHARES[:1])
    parser.add_argument(
        "--support-shares", type=float, nargs="+", default=[operating_point.MIN_SUPPORT_SHARE]
    )
    options = parser.parse_args()
    print_results(options, *score_nights(load_model(options.model), options))


if __name__ == "__main__":
    run_benchmark()
