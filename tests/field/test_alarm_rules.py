import numpy as np
import pytest

from maskvote.field import drift, nights
from maskvote.field.operating_point import NightHistory, derive_operating_point
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, AlarmRule, AlarmState

LEAK_BINS = np.arange(130, 200).astype(np.uint8)


def list_states(bins, is_uncertain, rule):
    """Return a sensor's alarm state after each night, oldest first."""
    history, states = [], [AlarmState.CLEAR]
    for index, (score_bin, flag) in enumerate(zip(bins, is_uncertain, strict=True)):
        history.append(nights.Night(index * NIGHT_LENGTH_S, score_bin, flag))
        change = nights.find_alarm_change(states[-1], history, rule)
        states.append(states[-1] if change is None else change[0])
    return states[1:]


def draw_bins(seed, sensor_count):
    """Return leak-free nights, in which a sensor's scores share an offset."""
    rng = np.random.default_rng(seed)
    return (rng.normal(104, 6, (sensor_count, 1)) + rng.normal(0, 12, (sensor_count, 16))).astype(np.uint8)


def create_history(bins):
    return NightHistory(bins, np.zeros(bins.shape, bool), np.zeros_like(bins))


@pytest.mark.parametrize(
    ("heard", "expected"),
    [("L.LL.L..", "...LLLL."), ("??.???.?..", ".....????."), ("?L?LL??..", "..??LLLL.")],
)
def test_an_alarm_needs_consecutive_nights_and_ends_after_two_quiet_ones(heard, expected):
    states = list_states(
        [100 if night == "." else 150 for night in heard],
        [night == "?" for night in heard],
        AlarmRule(128, 2),
    )
    assert "".join(".L?"[state] for state in states) == expected


def test_bins_agree_with_the_per_clip_label_and_a_night_with_most_of_its_clips():
    bins = nights.compute_score_bins(np.float32([0.25, 0.2501, 99, -99, 1.25]), 0.25)
    assert bins.tolist() == [128, 129, 255, 1, 136]
    times_s, is_uncertain = np.array([9, 5, 86500, 86400, 86600]), np.array([1, 0, 1, 1, 0], bool)
    assert nights.summarize_nights(times_s, bins, is_uncertain, 16) == [
        nights.Night(5, 128, False),
        nights.Night(86400, 136, True),
    ]


@pytest.mark.parametrize("night_count", [1, 2, 3])
def test_the_cloud_counts_the_alarms_that_the_sensors_would_raise_and_end(night_count):
    rng, rule, bins = np.random.default_rng(1), AlarmRule(108, night_count), draw_bins(1, 300)
    bins[rng.random(bins.shape) < 0.1] = 0
    is_uncertain = (rng.random(bins.shape) < 0.1) & (bins > 0)
    bins[:, -2:], is_uncertain[:, -2:], expected_count = 50, False, 0
    for sensor_bins, flags in zip(bins[:, ::-1], is_uncertain[:, ::-1], strict=True):
        states = list_states(sensor_bins[sensor_bins > 0], flags[sensor_bins > 0], rule)
        expected_count += "".join(str(state.value) for state in states).count("10")
    history = NightHistory(bins, is_uncertain, np.zeros_like(bins))
    assert history.estimate_rate(rule) * history.count_sensor_nights(night_count) == pytest.approx(
        1000 * expected_count
    )
    assert expected_count > 25


@pytest.mark.parametrize(
    ("has_ended", "label", "is_false"), [(1, 0, 1), (1, 1, 1), (1, 2, 0), (0, 0, 0), (0, 1, 1), (0, 2, 0)]
)
def test_an_alarm_is_false_if_it_ends_without_a_repair_or_a_crew_finds_nothing(has_ended, label, is_false):
    bins = np.uint8([[90 if has_ended else 150] * 3 + [150] * 4 + [90] * 9])
    history = NightHistory(bins, np.zeros(bins.shape, bool), np.full_like(bins, label))
    assert (history.estimate_rate(nights.DEFAULT_RULE) > 0) == is_false


@pytest.mark.parametrize("setting", [0.2, 1, 5])
def test_the_derived_rule_meets_the_setting_on_other_sensors_and_then_stays(setting):
    point = derive_operating_point(
        create_history(draw_bins(2, 20_000)), LEAK_BINS, setting, AlarmRule(255, 3)
    )
    later = create_history(draw_bins(3, 20_000))
    assert setting / 2 < later.estimate_rate(point.rule) < 2 * setting and not point.is_limited
    assert (
        derive_operating_point(later, LEAK_BINS, later.estimate_rate(point.rule) * 1.2, point.rule).rule
        == point.rule
    )


def test_lying_sensors_cannot_raise_the_threshold_above_most_trusted_leaks():
    bins = draw_bins(4, 5000)
    bins[:500, 4:10] = 255
    point = derive_operating_point(create_history(bins), LEAK_BINS, 1, nights.DEFAULT_RULE)
    assert point.is_limited and np.mean(point.rule.threshold_bin < LEAK_BINS) >= 0.85


def test_a_fleet_that_is_noisy_throughout_may_raise_it_further():
    point = derive_operating_point(create_history(draw_bins(4, 5000) + 30), LEAK_BINS, 1, nights.DEFAULT_RULE)
    assert 0.7 <= np.mean(point.rule.threshold_bin < LEAK_BINS) < 0.75


def test_no_rule_hides_a_leak_that_the_release_hears_for_two_weeks():
    states = list_states([129] * 20 + [100] * 2, [False] * 22, AlarmRule(255, 3))
    assert states == [AlarmState.CLEAR] * 13 + [AlarmState.LEAK] * 7 + [AlarmState.CLEAR] * 2


def test_a_small_fleet_keeps_its_rule():
    assert (
        derive_operating_point(create_history(draw_bins(5, 100)), LEAK_BINS, 1, nights.DEFAULT_RULE) is None
    )


def test_a_few_quiet_sensors_lower_the_threshold_only_to_its_limit():
    point = derive_operating_point(create_history(draw_bins(5, 20)), LEAK_BINS, 1, AlarmRule(170, 3))
    assert point.rule == AlarmRule(135, 3)


def list_reasons(bins, evaluations=((0, 0, 0, 0),)):
    accuracy = drift.compute_accuracy(np.array(evaluations))
    return "; ".join(drift.list_drift_reasons(drift.compute_score_shifts(bins), bins[:, 0] > 128, accuracy))


def test_drift_needs_most_sensors_and_more_than_noise():
    assert not any(list_reasons(draw_bins(seed, 10 + seed)) for seed in range(400))
    bins = draw_bins(0, 200)
    bins[:20, :3] = 255
    assert list_reasons(bins, [(5, 0, 0, 5)] * 180 + [(0, 60000, 60000, 0)] * 20) == ""
    assert "accuracy on labelled clips is 60%" in list_reasons(bins, [(3, 2, 2, 3)] * 200)
    bins[20:, :3] -= 16
    assert "the median score fell" in list_reasons(bins)
    bins[20:, :3] += 40
    assert "the median score rose" in list_reasons(bins) and "had a leak or uncertain night" in list_reasons(
        bins
    )
