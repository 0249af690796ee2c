"""The deadband between the derived alarm rule and the committed policy."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.field import calibration
from maskvote.cloud.field.summaries import HISTORY_ROW
from maskvote.cloud.field.tables import LABELS, AlarmPolicy, TrustedScores
from maskvote.field.nights import THRESHOLD_BIN, AlarmRule
from maskvote.field.operating_point import get_threshold_limits
from tests.field.test_alarm_rules import LEAK_BINS, draw_bins

TRUSTED_SCORES = TrustedScores(1, LEAK_BINS[LEAK_BINS > THRESHOLD_BIN].tobytes(), bytes([103]))


def derive_policy(policy, bins):
    histories = np.zeros(len(bins), HISTORY_ROW)
    histories["sensor"], histories["night"], histories["night_bins"] = np.arange(len(bins)), 100, bins
    districts, labels = np.zeros(len(bins), np.int64), np.zeros(0, LABELS.row_type)
    return calibration.derive_policy(policy, histories, districts, 1, labels, TRUSTED_SCORES)


@pytest.mark.parametrize(("held_excess", "expected_excess"), [(-1, 0), (0, 0), (1, 1), (2, 0)])
def test_only_a_decrease_of_one_bin_is_ignored(held_excess, expected_excess):
    bins = draw_bins(2, 5000) + 10
    derived = derive_policy(AlarmPolicy(1), bins)
    threshold_bin, offset = derived.rule.threshold_bin, derived.offsets[0]
    held = replace(derived, rule=AlarmRule(threshold_bin + held_excess, 3), offsets={0: offset + held_excess})
    policy = derive_policy(held, bins)
    assert policy.rule.threshold_bin == threshold_bin + expected_excess
    assert policy.offsets == {0: offset + expected_excess}


def test_the_deadband_keeps_neither_threshold_nor_offset_above_its_limit():
    bins = draw_bins(4, 10_000)
    bins[:1000, 4:10] = 129 + np.random.default_rng(4).exponential(10, (1000, 1))
    bins[:, 0] += 60
    lowest_limit, highest_limit = get_threshold_limits(LEAK_BINS)
    max_offset = highest_limit - lowest_limit
    policy = derive_policy(AlarmPolicy(1, AlarmRule(lowest_limit + 1, 3), offsets={0: max_offset + 1}), bins)
    assert (policy.rule.threshold_bin, policy.offsets) == (lowest_limit, {0: max_offset})
    assert policy.note == calibration.LIMIT_NOTE


@pytest.mark.parametrize("setting", [0.2, 1, 5])
def test_sampling_noise_changes_the_rule_at_most_once(setting):
    policy, threshold_bins = AlarmPolicy(setting, AlarmRule(255, 3)), []
    for seed in range(2, 10):
        policy = derive_policy(policy, draw_bins(seed, 20_000))
        threshold_bins.append(policy.rule.threshold_bin)
        assert policy.note == ""
    assert np.count_nonzero(np.diff(threshold_bins)) <= 1


@pytest.mark.parametrize("held_bin", [112, 129, 134])
def test_a_small_fleet_keeps_no_threshold_or_estimate_that_its_reports_do_not_support(held_bin):
    policy = derive_policy(AlarmPolicy(0.1, AlarmRule(held_bin, 3), 0.0, ""), draw_bins(2, 20))
    assert (policy.rule.threshold_bin, policy.estimated_per_1000) == (THRESHOLD_BIN, None)
