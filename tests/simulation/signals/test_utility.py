import numpy as np

from maskvote.simulation.fleet_data import FleetSource, describe_test_clips, generate_waveforms
from maskvote.simulation.signals import utility
from tests.simulation.signals.test_annotated_families import render_clips


def test_leak_kinds_ascend_in_level_and_each_leak_grows():
    levels = [
        (render_clips(utility, 1, kind) - render_clips(utility, 1, "faint")).std(1)
        for kind in utility.LEAK_KINDS
    ]
    assert levels[2].min() > levels[1].max() > 0
    assert levels[2][-5:].mean() > levels[2][:5].mean()


def test_trusted_clips_favor_loud_leaks(monkeypatch):
    kinds, source = [], FleetSource("utility", 1, (50,) * 8)
    monkeypatch.setattr(
        utility.Sensor, "render_clips", lambda _self, _rng, contents: kinds.extend(contents.leak_kinds)
    )
    for index in range(400):
        generate_waveforms(source, index, "trusted")
    test_kinds = describe_test_clips(source).leak_kinds
    assert np.mean(np.equal(kinds, "loud")) > 2 * np.mean(test_kinds == "loud")
    assert np.mean(np.equal(kinds, "faint")) < np.mean(test_kinds == "faint") / 4


def test_leaks_are_rare_and_their_labels_end_with_a_repair_that_faint_leaks_often_lack():
    rng, has_order = np.random.default_rng(3), {kind: [] for kind in utility.LEAK_KINDS}
    sensors = [utility.create_district(rng, "pvc").create_sensor(rng) for _ in range(1500)]
    rows = [sensor.draw_labels(rng, 32) for sensor in sensors]
    for sensor, labels in zip(sensors, rows, strict=True):
        nights = np.flatnonzero(sensor.draw_reported_labels(rng, labels)).tolist()
        assert nights in ([], np.flatnonzero(labels)[-utility.MAX_LABELLED_NIGHT_COUNT :].tolist())
        if labels.any():
            has_order[sensor.leak_kind].append(bool(nights))
    assert 0.03 < np.mean(rows) < 0.08
    assert np.mean(has_order["faint"]) < 0.7 < np.mean(has_order["loud"])
