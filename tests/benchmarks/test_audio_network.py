"""The audio network is frozen: a change of the pinned values invalidates every result measured on it."""

from collections import Counter
from dataclasses import replace
from datetime import timedelta

import numpy as np
import pytest
import soundfile

from benchmarks.audio_network import acoustics, events
from benchmarks.audio_network.export import export_network, load_exported_settings
from benchmarks.audio_network.network import NetworkSettings, create_network, get_recording_time
from benchmarks.audio_network.streets import SoundPath, Streets
from benchmarks.audio_network.truth import GroundTruth
from benchmarks.audio_network.visits import read_visits, score_visits
from maskvote.errors import InputError
from maskvote.provisioning.fleet_files import read_fleet_file
from maskvote.recordings.label_files import read_label_file
from maskvote.recordings.tables import read_table

SMALL = NetworkSettings(
    seed=3, sensor_count=12, night_count=12, cold_start_night_count=2, event_rate_factor=400
)


@pytest.fixture(scope="module")
def truth():
    return GroundTruth(create_network(NetworkSettings(seed=1, sensor_count=300)))


def test_events_are_frozen(truth):
    network = truth.network
    assert Counter(source.category for source in network.sources) == {
        "leak": 18,
        "permanent": 7,
        "lasting": 9,
        "temporary": 134,
    }
    nights = [(leak.source.start_night, leak.find_audible_night()) for leak in truth.leaks]
    assert nights == [
        (-307, 0),
        (-147, 0),
        (-164, 0),
        (-129, None),
        (-324, 0),
        (7, 7),
        (8, 8),
        (9, None),
        (13, 13),
        (14, 30),
        (22, 22),
        (37, None),
        (41, None),
        (42, None),
        (55, 55),
        (58, 58),
        (74, 74),
        (75, 75),
    ]
    assert sum(len(nights) for leak in truth.leaks for nights in leak.findable_nights.values()) == 4450
    assert network.is_missing.sum() == 1110
    assert [np.isfinite(levels).sum() for levels in vars(network.weather).values()] == [4967, 8998, 1644]
    assert network.streets.sensor_positions_degrees.mean(0) == pytest.approx([52.210382, -1.482555], abs=1e-5)
    levels_db = np.array([source.levels_db for source in network.sources])
    assert levels_db[np.isfinite(levels_db)].mean() == pytest.approx(6.4634, abs=1e-3)


def test_waveforms_are_frozen():
    network = create_network(SMALL)
    levels_db = [10 * np.log10(acoustics.render_sensor(network, index).var(2)).mean() for index in range(12)]
    assert levels_db == pytest.approx(
        [-44.44, -50.5, -42.19, -56.14, -43.85, -48.56, -47.12, -44.64, -46.8, -46.98, -54.06, -51.13],
        abs=0.02,
    )


def test_path_sums_the_losses_of_its_pipes_and_junctions():
    positions = np.array([[0.0, 0], [0, 100], [0, 150], [0, 160]])
    pipes, materials = np.array([[0, 1], [1, 2]]), np.array([0, 2])  # cast iron and PVC
    streets = Streets(positions, np.zeros(4, int), pipes, materials, np.array([0, 2, 3]), np.array([0, 1, 1]))
    near, far = streets.find_paths(0, 0.25)  # No pipe reaches the third sensor.
    assert near == SoundPath(0, 25.0, pytest.approx(2.5), 0.0)
    assert far == SoundPath(1, 125.0, pytest.approx(7.5 + 45), 3.0)


@pytest.mark.parametrize("kind", [*events.LEAK_KIND_SHARES, *events.NOISE_KIND_SHARES, "draw", "roadworks"])
def test_rendered_power_equals_the_power_that_defines_audibility(truth, kind):
    frequency_hz = 43.0 if kind in ("pump", "transformer", "roadworks") else 430.0
    timbre = acoustics.create_timbre(replace(truth.leaks[0].source, kind=kind, frequency_hz=frequency_hz))
    transmission = acoustics.compute_transmission(SoundPath(0, 60.0, 10.0, 3.0))
    waveforms = acoustics._render_timbre(np.random.default_rng(0), timbre, transmission, 20)
    assert waveforms.var() == pytest.approx(
        (timbre.compute_power_spectrum() * transmission**2).mean(), rel=0.1
    )


@pytest.mark.parametrize(("delay", "horizons"), [(0, {3, 7, 14}), (2, {3, 7, 14}), (3, {7, 14}), (13, {14})])
def test_score_counts_delays_repeats_and_false_visits(truth, delay, horizons):
    leak = next(leak for leak in truth.leaks if leak.find_audible_night() == leak.source.start_night >= 10)
    sensor, night = next(iter(leak.findable_nights)), leak.source.start_night
    score = score_visits(truth, [(sensor, night + 13), (sensor, night + delay), (sensor, night - 1)])
    assert [outcome.is_leak for outcome in score.outcomes] == [True, True, False]
    assert score.found_counts == {horizon: int(horizon in horizons) for horizon in (3, 7, 14)}
    assert (score.repeat_visit_count, score.preexisting_found_count) == (1, 0)
    assert score.false_visits_per_1000 == pytest.approx(1000 / (300 * 80))


def test_visits_to_every_sensor_find_every_audible_leak(truth):
    sensors = {sensor for leak in truth.leaks for sensor in leak.findable_nights}
    nights = {10} | {leak.find_audible_night() or 10 for leak in truth.leaks}
    score = score_visits(truth, [(sensor, night) for sensor in sensors for night in nights])
    assert (score.found_shares[3], score.preexisting_found_share) == (1, 1)


def test_export_has_the_rendered_clips_and_orders_that_agree_with_the_crew(tmp_path):
    export_network(SMALL, tmp_path)
    network = create_network(load_exported_settings(tmp_path))
    read_fleet_file(tmp_path / "FLEET.csv")
    paths = read_table(tmp_path / "NIGHTS.csv", ("path", "sensor_id", "recorded_at")).columns["path"]
    assert len(paths) == (~network.is_missing).sum()
    expected = acoustics.render_sensor(network, 0)[network.is_missing[0].argmin(), 0]
    np.testing.assert_array_equal(soundfile.read(tmp_path / paths[0], dtype="float32")[0], expected)

    times = [get_recording_time(night) + timedelta(hours=6) for night in range(SMALL.night_count)]
    rows = [(name, time) for name in network.sensor_ids for time in times]
    lines = "".join(f"{name},{time.isoformat()}\n" for name, time in rows)
    (tmp_path / "visits.csv").write_text("sensor_id,queued_at\n" + lines)
    outcomes = score_visits(GroundTruth(network), read_visits(tmp_path / "visits.csv", network)).outcomes
    orders = read_label_file(tmp_path / "ORDERS.csv", 1000)
    ranges = list(zip(orders.sensors, orders.starts_s, orders.ends_s, strict=True))
    is_covered = [
        any(sensor == name and start_s <= time.timestamp() < end_s for sensor, start_s, end_s in ranges)
        for name, time in rows
    ]
    assert [outcome.is_leak for outcome in outcomes] == is_covered
    assert 0 < sum(is_covered) < len(is_covered)


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("S99999,2026-03-05T08:00Z", "not a sensor"),
        ("S00001,2026-03-05T08:00", "with an offset"),
        ("S00001,2025-03-05T08:00Z", "outside the nights"),
    ],
)
def test_invalid_visit_is_refused(truth, tmp_path, row, message):
    (tmp_path / "visits.csv").write_text(f"sensor_id,queued_at\n{row}\n")
    with pytest.raises(InputError, match=message):
        read_visits(tmp_path / "visits.csv", truth.network)
