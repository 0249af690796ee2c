"""The verdict on a stage, from paired counts."""

import numpy as np
import pytest
from scipy.stats import trim_mean

from maskvote.field.stage_comparison import (
    COUNTS_SHAPE,
    ClipGroup,
    SampleCounts,
    assess_stage,
    compare_releases,
    count_possible_liars,
)
from maskvote.protocol.field_messages import LabelValue
from tests.field.scripted_scores import CLIPS_PER_NIGHT, NIGHT_COUNT, ScriptedScores

CLIP_COUNT = NIGHT_COUNT * CLIPS_PER_NIGHT


def build_sample(scores, deployed, staged, groups=(ClipGroup.NO_LEAK, ClipGroup.LEAK), district_count=20):
    sensors = np.arange(len(deployed))
    counts = np.zeros((len(sensors), *COUNTS_SHAPE), np.int64)
    rows = np.column_stack([np.full(len(sensors), CLIP_COUNT), deployed.sum(axis=1), staged.sum(axis=1)])
    counts[:, ClipGroup.ALARMS] = rows * ~scores.has_leak[:, None] if groups else rows
    if groups:
        counts[sensors, np.take(groups, scores.has_leak)] = rows
    strata = np.tile((1 + scores.has_leak[:, None]) * (ClipGroup.LEAK in groups), 2).astype(np.uint8)
    return SampleCounts(counts, sensors % district_count, np.ones(len(sensors), np.bool_), strata)


def create_sample(seed, gain, is_vouching, sensor_count=200, **options):
    """Liars prepare their claim with their scores under the deployed release. With None, no sensor lies."""
    scores = ScriptedScores(sensor_count, seed)
    deployed, staged = scores.draw_release(90), scores.draw_release(90 + gain)
    if is_vouching is not None:
        deployed, staged = scores.add_lies(deployed, not is_vouching), scores.add_lies(staged, is_vouching)
    return build_sample(scores, deployed, staged, **options)


def get_decision(sample, is_last=True, has_settled=False):
    return assess_stage(compare_releases(sample), is_last, has_settled).decision


def get_approval_reason(sample, is_last=True):
    decision, reason, needs_approval = assess_stage(compare_releases(sample), is_last, True)
    assert (decision, needs_approval) == (None, True)
    return reason


def test_worse_releases_stop_although_a_tenth_vouch_for_them():
    assert [get_decision(create_sample(seed, -5, True, 600), False) for seed in range(20)].count("stop") >= 19


def test_liars_reverse_the_plain_means_of_a_worse_release_but_not_its_verdict():
    sample = create_sample(0, -5, True, 600)
    comparison = compare_releases(sample)
    assert comparison.no_leak.staged_rate < comparison.no_leak.deployed_rate
    assert comparison.leak.staged_rate > comparison.leak.deployed_rate
    assert get_decision(sample) == "stop"


def test_better_releases_pass():
    assert [get_decision(create_sample(seed, 1, None, 600)) for seed in range(20)].count("deploy") >= 19
    assert get_decision(create_sample(0, 1, None, 600), is_last=False) == "widen"


@pytest.mark.parametrize("is_last", [False, True])
def test_better_releases_that_a_tenth_oppose_wait_for_approval_and_do_not_stop(is_last):
    """A release that fails at those sensors would give the same reports."""
    samples = [create_sample(seed, 1, False, 600) for seed in range(20)]
    assert all("without the trim" in get_approval_reason(sample, is_last) for sample in samples)


@pytest.mark.parametrize(
    ("gain", "is_vouching", "expected"), [(-5, True, "stop"), (2, None, "deploy"), (1, False, None)]
)
def test_smallest_uniform_sample_decides_95_percent_of_the_last_stages_correctly(gain, is_vouching, expected):
    decisions = [get_decision(create_sample(seed, gain, is_vouching, 200)) for seed in range(200)]
    assert decisions.count(expected) >= 190


@pytest.mark.parametrize("sensor_count", [20, 50, 200, 600])
@pytest.mark.parametrize("labelled_share", [0, 0.02, 0.3, 1])
@pytest.mark.parametrize("liars", ["none", "random", "leak holders"])
def test_at_most_2_percent_of_the_releases_that_are_5_points_worse_deploy(
    liars, labelled_share, sensor_count
):
    decisions = []
    for seed in range(50):
        scores = ScriptedScores(sensor_count, seed)
        has_labels = np.random.default_rng(seed).random(sensor_count) < labelled_share
        if liars != "random":
            holders = np.flatnonzero(has_labels & scores.has_leak)
            scores.liars = holders[: sensor_count // 10 * (liars != "none")]
        deployed, staged = (
            scores.add_lies(scores.draw_release(accuracy), accuracy == 85) for accuracy in (90, 85)
        )
        sample = build_sample(scores, deployed, staged)
        sample.counts[~has_labels, : ClipGroup.ALARMS] = sample.label_strata[~has_labels] = 0
        decisions.append(get_decision(sample))
    assert decisions.count("deploy") <= 1


@pytest.mark.parametrize("is_vouching", [False, True])
def test_liars_who_own_the_leak_holders_force_neither_verdict(is_vouching):
    scores = ScriptedScores(600, 1)
    scores.has_leak = np.isin(np.arange(600), scores.liars)
    deployed, staged = (
        scores.add_lies(scores.draw_release(90), is_correct) for is_correct in (not is_vouching, is_vouching)
    )
    reason = get_approval_reason(build_sample(scores, deployed, staged))
    assert ("10% of the sampled sensors have labelled leak" if is_vouching else "without the trim") in reason


def create_sample_with_lying_leak_holders(seed, gain, sensor_count, leak_holder_count):
    """The liars, a tenth of the fleet, all have a leak and oppose the release."""
    scores = ScriptedScores(sensor_count, seed)
    scores.has_leak = np.arange(sensor_count) < leak_holder_count
    scores.liars = np.arange(sensor_count // 10)
    deployed = scores.add_lies(scores.draw_release(90), True)
    return build_sample(scores, deployed, scores.add_lies(scores.draw_release(90 + gain), False))


def test_liars_with_half_of_the_leak_holders_cannot_stop_a_better_release():
    assert get_decision(create_sample_with_lying_leak_holders(0, 2, 600, 120)) != "stop"


@pytest.mark.parametrize("is_last", [False, True])
@pytest.mark.parametrize("leak_holder_share", [0.12, 0.2, 0.33, 0.5])
@pytest.mark.parametrize("sensor_count", [200, 600])
def test_better_release_that_lying_leak_holders_oppose_waits(sensor_count, leak_holder_share, is_last):
    for seed in range(10):
        sample = create_sample_with_lying_leak_holders(
            seed, 2, sensor_count, leak_holder_share * sensor_count
        )
        assert "lying sensors" in get_approval_reason(sample, is_last)


def test_liars_cannot_dilute_a_loss_with_invented_leak_clips_that_do_not_change():
    scores = ScriptedScores(1000, 1)
    scores.has_leak = np.arange(1000) < 30
    deployed = scores.draw_release(100)
    staged = deployed.copy()
    staged[:30, 0] = 0
    sample = build_sample(scores, deployed, staged, (ClipGroup.OWN_NO_LEAK, ClipGroup.OWN_LEAK))
    sample.counts[900:, ClipGroup.OWN_LEAK] = CLIP_COUNT
    assert compare_releases(sample).plain_accuracy_change.points > -1.5
    assert get_decision(sample) is None


def test_change_averages_the_trimmed_means_if_each_sensor_has_one_label():
    sample = create_sample(0, -5, True)
    changes = []
    for group in (ClipGroup.NO_LEAK, ClipGroup.LEAK):
        counts = sample.counts[sample.counts[:, group, 0] > 0, group]
        differences = 100 * (counts[:, 2] - counts[:, 1]) / CLIP_COUNT
        changes.append(trim_mean(differences, (count_possible_liars(len(counts)) + 0.5) / len(counts)))
    assert compare_releases(sample).accuracy_change.points == pytest.approx(
        (changes[1] - changes[0]) / 2, abs=0.01
    )


def test_losses_in_either_label_add_up_at_sensors_that_have_both():
    """Each label's loss alone is at too few sensors to survive the trim."""
    counts = np.zeros((400, *COUNTS_SHAPE), np.int64)
    counts[:, :2] = (10, 0, 0), (10, 10, 10)
    counts[:50, ClipGroup.NO_LEAK, 2] = counts[50:100, ClipGroup.LEAK, 2] = 5
    strata = np.full((400, 2), LabelValue.LEAK, np.uint8)
    assert get_decision(SampleCounts(counts, np.arange(400) % 20, np.ones(400, np.bool_), strata)) == "stop"


def create_sample_with_invented_clips():
    """Every sensor has had a leak, but honest ones retain such clips only if the label is recent."""
    scores = ScriptedScores(600, 6)
    scores.has_leak = np.arange(600) < 30
    sample = build_sample(scores, scores.draw_release(90), scores.draw_release(92))
    sample.label_strata[:, 1] = LabelValue.LEAK
    sample.counts[scores.liars, ClipGroup.LEAK] = CLIP_COUNT, CLIP_COUNT, 0
    return sample


def test_liars_cannot_stop_a_release_by_inventing_clips_for_old_leak_labels():
    sample = create_sample_with_invented_clips()
    assert compare_releases(sample).accuracy_change.points > 0
    assert get_decision(sample) is None


def test_without_labels_a_jump_of_alarms_stops_a_release_and_liars_cannot_fake_one():
    scores = ScriptedScores(200, 1)
    scores.has_leak[:] = False
    deployed = scores.add_lies(scores.draw_release(97), True)
    assert get_decision(build_sample(scores, deployed, scores.draw_release(85), ())) == "stop"
    opposed = build_sample(scores, deployed, scores.add_lies(scores.draw_release(97), False), ())
    assert get_decision(opposed, is_last=False) == "widen"
    assert "too few have labels" in get_approval_reason(opposed)


def test_own_labels_count_only_if_their_sensors_outnumber_all_possible_liars():
    own_groups = ClipGroup.OWN_NO_LEAK, ClipGroup.OWN_LEAK
    assert get_decision(create_sample(2, -8, True, groups=own_groups)) == "stop"
    sample = create_sample(2, 1, False, groups=())
    sample.counts[ScriptedScores(200, 2).liars, ClipGroup.OWN_LEAK] = CLIP_COUNT, CLIP_COUNT, 0
    assert compare_releases(sample).accuracy_change is None
    assert get_decision(sample) is None
    assert get_decision(create_sample(2, 2, None, groups=own_groups)) == "deploy"


@pytest.mark.parametrize(
    ("reported_count", "has_settled", "expected"),
    [(0, True, None), (119, True, None), (120, True, "deploy"), (179, False, None), (180, False, "deploy")],
)
def test_verdict_needs_a_turnout(reported_count, has_settled, expected):
    sample = create_sample(3, 5, None)
    sample.counts[reported_count:] = 0
    assert get_decision(sample, has_settled=has_settled) == expected


@pytest.mark.parametrize("sensor_count", [0, 1, 5])
def test_tiny_sample_has_no_verdict(sensor_count):
    assert get_decision(create_sample(4, -20, True, sensor_count), has_settled=True) is None


def create_dominated_sample(gain, is_vouching):
    """The district has 60% of the sample. Its gateways forward only the reports that oppose the truth."""
    sample = create_sample(5, gain, is_vouching, 1000)
    is_dominant = np.random.default_rng(0).random(1000) < 0.6
    sample.districts[is_dominant] = 20
    changes = sample.counts[:, :2, 2] - sample.counts[:, :2, 1]
    sample.counts[is_dominant & ((changes[:, 1] - changes[:, 0]) * gain >= 0)] = 0
    return sample


@pytest.mark.parametrize("gain", [-5, 1, 3])
def test_gateways_of_a_dominant_district_can_only_hold_a_release_for_approval(gain):
    assert get_approval_reason(create_dominated_sample(gain, gain < 0 or None))


def list_decisions_on_a_loss_at_few_sites(has_liars):
    """5 points are lost at a third of the leak sites, which are 11% of the sensors and so not all liars."""
    decisions = []
    for seed in range(20):
        scores = ScriptedScores(200, seed)
        deployed = scores.draw_release(100)
        staged, harmed = deployed.copy(), np.flatnonzero(scores.has_leak)[:22]
        staged[harmed] = np.random.default_rng(seed).binomial(CLIPS_PER_NIGHT, 0.7, staged[harmed].shape)
        if has_liars:
            deployed, staged = scores.add_lies(deployed, False), scores.add_lies(staged, True)
        decisions.append(get_decision(build_sample(scores, deployed, staged)))
    return decisions


@pytest.mark.parametrize("has_liars", [False, True])
def test_loss_at_few_sites_is_not_deployed(has_liars):
    assert "deploy" not in list_decisions_on_a_loss_at_few_sites(has_liars)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stage waits for approval instead")
def test_loss_at_few_sites_stops_a_stage():
    assert list_decisions_on_a_loss_at_few_sites(True).count("stop") >= 19


def list_decisions_with_liars_in_small_districts(sizes, gain):
    districts, decisions = np.repeat(np.arange(len(sizes)), sizes), []
    for seed in range(30):
        scores, is_vouching = ScriptedScores(len(districts), seed), gain < 0
        scores.liars = np.arange(len(districts) // 10)
        deployed = scores.add_lies(scores.draw_release(90), not is_vouching)
        staged = scores.add_lies(scores.draw_release(90 + gain), is_vouching)
        sample = build_sample(scores, deployed, staged)._replace(districts=districts)
        rows = np.random.default_rng(seed).permutation(len(districts))[: len(districts) // 2]
        decisions.append(get_decision(SampleCounts(*(part[rows] for part in sample)), has_settled=True))
    return decisions


@pytest.mark.parametrize("sizes", [[10] * 6 + [170] * 2, [10] * 20 + [200] * 4, [10] * 6 + [340]])
@pytest.mark.parametrize("gain", [-5, -10])
def test_a_lying_tenth_in_small_districts_deploys_no_worse_release(sizes, gain):
    assert "deploy" not in list_decisions_with_liars_in_small_districts(sizes, gain)


@pytest.mark.parametrize("is_last", [False, True])
@pytest.mark.parametrize("sizes", [[60] * 4 + [760], [30] * 8 + [760], [40] * 10 + [600]])
def test_suspect_clips_that_rise_in_a_dominant_district_hold_the_release(sizes, is_last):
    sample = create_sample(0, 2, None, sum(sizes))._replace(districts=np.repeat(np.arange(len(sizes)), sizes))
    assert get_decision(sample, is_last) == ("deploy" if is_last else "widen")
    alarms = sample.counts[-sizes[-1] :, ClipGroup.ALARMS]
    alarms[:, 2] = np.minimum(alarms[:, 0], alarms[:, 2] + alarms[:, 0] // 4)
    assert "suspect clips changed by +" in get_approval_reason(sample, is_last)


@pytest.mark.parametrize("sizes", [[10] * 6 + [170] * 2, [10] * 20 + [200] * 4, [10] * 6 + [340]])
def test_a_lying_tenth_in_small_districts_stops_no_better_release(sizes):
    assert "stop" not in list_decisions_with_liars_in_small_districts(sizes, 3)


def test_the_turnout_gives_the_whole_samples_size_beside_the_capped_one():
    sample = create_sample(0, 2, None, 1000)._replace(districts=np.repeat(np.arange(5), [60] * 4 + [760]))
    comparison = compare_releases(sample)
    assert comparison.sample_size < 1000 and "the sample has 1,000 before" in comparison.describe_turnout()
