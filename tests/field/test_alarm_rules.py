from itertools import pairwise

import numpy as np
import pytest

from maskvote.field import drift, nights
from maskvote.field.nights import AlarmRule, AlarmState
from maskvote.field.operating_point import NightHistory, derive_operating_point
from maskvote.protocol.field_messages import NIGHT_LENGTH_S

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


@pytest.mark.parametrize("spread", [0, 3])
def test_steady_backgrounds_below_zero_raise_no_alarm(spread):
    bins = (120 + np.arange(10_000)[:, None] % (spread + 1)).repeat(16, axis=1).astype(np.uint8)
    point = derive_operating_point(create_history(bins), LEAK_BINS, 0.1, nights.DEFAULT_RULE)
    assert bins.max() <= point.rule.threshold_bin <= nights.THRESHOLD_BIN


def test_bins_agree_with_the_per_clip_label_and_a_night_with_most_of_its_clips():
    bins = nights.compute_score_bins(np.float32([0.25, 0.2501, 99, -99, 1.25]), 0.25)
    assert bins.tolist() == [128, 129, 255, 1, 136]

    def summarize_scores(groups):
        return nights.summarize_scores([nights.ScoreGroup(*row, row[2] * (row[0] > 128)) for row in groups])

    assert summarize_scores([(128, True, 1), (129, False, 1)]) == (128, False)
    assert summarize_scores([(255, True, 1), (1, True, 1), (136, False, 1)]) == (136, True)
    assert summarize_scores([(150, False, 4), (100, True, 1), (101, True, 2)]) == (150, False)


@pytest.mark.parametrize("threshold_bin", [104, 112])
def test_the_cloud_counts_the_sensors_that_end_an_alarm_at_this_or_a_higher_threshold(threshold_bin):
    rng, bins = np.random.default_rng(1), draw_bins(1, 400)
    bins[rng.random(bins.shape) < 0.1] = 0
    is_uncertain = (rng.random(bins.shape) < 0.1) & (bins > 0)
    bins[:, -2:], is_uncertain[:, -2:], expected_count = 50, False, 0
    for sensor_bins, flags in zip(bins[:, ::-1], is_uncertain[:, ::-1], strict=True):
        heard = sensor_bins[sensor_bins > 0].tolist(), flags[sensor_bins > 0].tolist()
        runs = (list_states(*heard, AlarmRule(value, 3)) for value in range(threshold_bin, max(heard[0])))
        expected_count += any("10" in "".join(str(state.value) for state in states) for states in runs)
    peak_counts = NightHistory(bins, is_uncertain, np.zeros_like(bins)).count_peaks()
    assert peak_counts[threshold_bin + 1 :].sum() == expected_count > 25


@pytest.mark.parametrize(
    ("has_ended", "label", "is_false"), [(1, 0, 1), (1, 1, 1), (1, 2, 0), (0, 0, 0), (0, 1, 1), (0, 2, 0)]
)
def test_an_alarm_is_false_if_it_ends_without_a_repair_or_a_crew_finds_nothing(has_ended, label, is_false):
    bins = np.uint8([[90 if has_ended else 150] * 3 + [150] * 4 + [90] * 9])
    history = NightHistory(bins, np.zeros(bins.shape, bool), np.full_like(bins, label))
    assert history.count_peaks()[150] == is_false


def derive_threshold(bins, setting=1, current_bin=nights.THRESHOLD_BIN):
    return derive_operating_point(
        create_history(bins), LEAK_BINS, setting, AlarmRule(current_bin, 3)
    ).rule.threshold_bin


@pytest.mark.parametrize("offset", [0, 10])
@pytest.mark.parametrize("setting", [0.2, 1, 5])
def test_the_derived_threshold_meets_the_setting_on_other_sensors(setting, offset):
    threshold_bin = derive_threshold(draw_bins(2, 20_000) + offset, setting, 255)
    later = create_history(draw_bins(3, 20_000) + offset)
    rate = 1000 * later.count_peaks()[threshold_bin + 1 :].sum() / later.count_sensor_nights()
    assert setting / 2 < rate < 2 * setting


@pytest.mark.parametrize("offset", [0, 10])
@pytest.mark.parametrize("setting", [0.2, 1, 5])
def test_the_sensors_raise_alarms_at_the_set_rate_and_the_rule_is_stable(setting, offset):
    history, bins = create_history(draw_bins(2, 20_000) + offset), draw_bins(3, 20_000) + offset
    point = derive_operating_point(history, LEAK_BINS, setting, AlarmRule(255, 3))
    can_alarm = (bins > point.rule.threshold_bin).sum(axis=1) >= point.rule.night_count
    alarm_count = sum(
        transition == (AlarmState.CLEAR, AlarmState.LEAK)
        for sensor_bins in bins[can_alarm, ::-1].tolist()
        for transition in pairwise(list_states(sensor_bins, [False] * 16, point.rule))
    )
    rate = 1000 * alarm_count / bins[:, point.rule.night_count - 1 :].size
    assert setting / 2 < rate < 2 * setting and not point.is_limited
    later = create_history(bins)
    estimate = 1000 * later.count_peaks()[point.rule.threshold_bin + 1 :].sum() / later.count_sensor_nights()
    assert derive_operating_point(later, LEAK_BINS, 1.2 * estimate, point.rule).rule == point.rule


@pytest.mark.parametrize("forged_bin", [155, 170, 255])
def test_loud_forged_alarms_are_reported_but_do_not_move_the_threshold(forged_bin):
    bins = draw_bins(4, 5000) + 10
    honest_bin, bins[:500, 4:10] = derive_threshold(bins), forged_bin
    point = derive_operating_point(create_history(bins), LEAK_BINS, 1, nights.DEFAULT_RULE)
    assert abs(point.rule.threshold_bin - honest_bin) <= 1 and point.estimated_per_1000 > 5


def test_plausible_forged_alarms_cannot_raise_the_threshold_above_most_trusted_leaks():
    bins = draw_bins(4, 10_000)
    bins[:1000, 4:10] = 129 + np.random.default_rng(4).exponential(10, (1000, 1))
    assert np.mean(derive_threshold(bins) < LEAK_BINS) >= 0.85


def test_lying_sensors_cannot_raise_the_threshold_above_most_trusted_leaks():
    bins = draw_bins(4, 5000)
    bins[:500, 4:10] = 255
    point = derive_operating_point(create_history(bins), LEAK_BINS, 1, nights.DEFAULT_RULE)
    assert point.is_limited and np.mean(point.rule.threshold_bin < LEAK_BINS) >= 0.85


def test_no_threshold_suits_both_a_noisy_tenth_of_the_fleet_and_liars_who_send_the_same_reports():
    """The limit in fault-model.md. The rule lies between both answers, and says that it is limited."""
    bins = draw_bins(4, 10_000)
    bin_without_liars = derive_threshold(bins, 0.2, 255)
    bins[:1000, 4:10] = 129 + np.random.default_rng(4).exponential(10, (1000, 1))
    history = create_history(bins)
    rates = 1000 * history.count_peaks()[::-1].cumsum()[::-1] / history.count_sensor_nights()
    bin_for_noise = np.argmax(rates[1:] <= 2 * 0.2)
    assert np.mean(bin_without_liars < LEAK_BINS) - np.mean(bin_for_noise < LEAK_BINS) > 0.3
    point = derive_operating_point(history, LEAK_BINS, 0.2, nights.DEFAULT_RULE)
    assert point.is_limited and bin_without_liars < point.rule.threshold_bin < bin_for_noise


def test_a_fleet_that_is_noisy_throughout_may_raise_it_further():
    point = derive_operating_point(create_history(draw_bins(4, 5000) + 30), LEAK_BINS, 1, nights.DEFAULT_RULE)
    assert 0.7 <= np.mean(point.rule.threshold_bin < LEAK_BINS) < 0.75


def test_no_rule_hides_a_leak_that_the_release_hears_for_two_weeks():
    states = list_states([129] * 20 + [100] * 2, [False] * 22, AlarmRule(255, 3))
    assert states == [AlarmState.CLEAR] * 13 + [AlarmState.LEAK] * 7 + [AlarmState.CLEAR] * 2


@pytest.mark.parametrize(("score_bin", "night_count"), [(161, 3), (158, 7), (145, 11), (129, 14)])
def test_a_fainter_leak_needs_more_nights_and_its_alarm_lasts(score_bin, night_count):
    states = list_states(
        [score_bin] * night_count + [129] * 3, [False] * (night_count + 3), AlarmRule(160, 3)
    )
    assert states == [AlarmState.CLEAR] * (night_count - 1) + [AlarmState.LEAK] * 4


def test_a_small_fleet_keeps_its_rule():
    assert (
        derive_operating_point(create_history(draw_bins(5, 100)), LEAK_BINS, 1, nights.DEFAULT_RULE) is None
    )


def test_a_few_quiet_sensors_lower_the_threshold_only_to_its_limit():
    point = derive_operating_point(create_history(draw_bins(5, 20)), LEAK_BINS, 1, AlarmRule(170, 3))
    assert point.rule == AlarmRule(135, 3)


DISTRICTS = np.repeat([0, 1, 2, 4], [4000, 990, 5, 5])


def list_offsets(bins):
    return create_history(bins).remove_offsets(DISTRICTS[: len(bins)], 5, np.uint8([103]))


def test_offsets_rise_on_the_first_night_of_a_season_and_fall_three_nights_after_its_end():
    for ages, expected in ((np.s_[:1], 24), (np.s_[2:], 24), (np.s_[3:], 0)):
        bins = draw_bins(6, 5000)
        bins[:, ages] += 24
        assert list_offsets(bins) == pytest.approx([expected] * 5, abs=1)


def test_a_season_within_the_history_does_not_change_the_threshold():
    bins = draw_bins(6, 5000)
    expected_bin = derive_threshold(bins)
    bins[:, 5:10] += 24
    history = create_history(bins)
    history.remove_offsets(DISTRICTS, 5, np.uint8([103]))
    assert (
        abs(
            derive_operating_point(history, LEAK_BINS, 1, nights.DEFAULT_RULE).rule.threshold_bin
            - expected_bin
        )
        <= 1
    )


def test_a_district_follows_its_own_background_unless_one_leak_could_cause_it():
    bins = draw_bins(7, 5000)
    bins[4000:, :2] += 12
    assert list_offsets(bins) == pytest.approx([0, 11, 2, 2, 2], abs=2)
    assert list_offsets(bins[-20:]) == [0] * 5


@pytest.mark.parametrize(("liar_count", "max_offset"), [(100, 1), (350, 5), (990, 21)])
def test_lying_sensors_in_one_district_move_its_offset_little(liar_count, max_offset):
    bins = draw_bins(8, 5000)
    bins[4000 : 4000 + liar_count] = 255
    assert list_offsets(bins)[1] <= max_offset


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


@pytest.mark.parametrize("score_bin", [120, 140])
def test_a_new_release_does_not_end_the_alarm_of_a_faint_leak(score_bin):
    heard, rule = [nights.Night(86400 * index, score_bin, False) for index in range(5)], AlarmRule(116, 3)
    assert nights.find_alarm_change(AlarmState.CLEAR, heard, rule)[0] is AlarmState.LEAK
    assert nights.find_alarm_change(AlarmState.LEAK, heard, nights.DEFERRING_RULE) is None
