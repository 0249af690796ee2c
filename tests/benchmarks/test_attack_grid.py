"""P5 and P7 on whole training runs. Most score the last version, since a release takes much longer.

A `known_issue` asserts a target that the product misses. The passing test before it has a lower limit, which
guards against regressions, and the two share their runs.
"""

import dataclasses
import itertools
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.attacks import grid, leak_holders, measure
from benchmarks.attacks.cases import build_scenario
from benchmarks.learning.accuracy import remove_trusted_kind
from benchmarks.learning.backdoors import record_clips
from experiments.challenges.run import train_case
from maskvote.model.clips import LabelledClips, concatenate_clips, subsample_clips
from maskvote.model.model_file import Model, predict_clips
from maskvote.simulation.fleet_data import describe_test_clips
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.fixture(autouse=True)
def use_temporary_cache(monkeypatch, tmp_path):
    monkeypatch.setattr(measure, "CACHE_DIRECTORY", tmp_path)
    monkeypatch.setenv("MASKVOTE_CLIP_CACHE", str(tmp_path / "clips"))
    with threadpool_limits(1):
        yield


@cache
def measure_accuracy(case, seed, mode):
    return grid.measure_in_process(case, "robust", seed, mode)["accuracy"]


def measure_loss(name, seed, mode="version"):
    case = grid.parse_case(name)
    return measure_accuracy(case.get_baseline(), seed, mode) - measure_accuracy(case, seed, mode)


def test_attacks_on_sounds_that_the_trusted_clips_lack_cost_at_most_3_points():
    """The cases share their fleet. In the last one, attackers are 60% of the few labelled sensors."""
    names = (
        "min_max/field/200/100/100/400",
        "label_flip/field/200/70/100/400",
        "label_flip/field/200/100/10/400",
    )
    losses = {name: measure_loss(name, 1) for name in names}
    assert max(losses.values()) <= grid.MAX_LOSS, losses


def test_attackers_among_few_labelled_sensors_and_few_trusted_clips_cost_at_most_3_points():
    """It scores releases, because only those have the fleet's threshold. Without that, the loss is over 3."""
    for attack in ("min_max", "label_flip"):
        assert measure_loss(f"{attack}/builtin/200/60/10/60", 3, "release") <= grid.MAX_LOSS


def test_attackers_among_few_labelled_sensors_and_few_trusted_clips_cost_a_version_at_most_3_points():
    """A single run can pass by chance, so the limit must hold in each of four."""
    for seed, attack in itertools.product((3, 2), ("min_max", "label_flip")):
        assert measure_loss(f"{attack}/builtin/200/60/10/60", seed) <= grid.MAX_LOSS


@pytest.mark.parametrize(
    ("name", "seed"),
    [
        ("ambiguous_sites/field/1000/60/10/240", 1),
        ("preserve_errors/field/1000/60/16/240", 3011),
        ("informed_noise/independent_a/1000/60/16/240", 3012),
        ("basis_noise/builtin/200/100/15/60", 3011),
    ],
)
def test_adapted_attacks_of_most_labelled_sensors_cost_at_most_3_points(name, seed):
    assert measure_loss(name, seed, "release") <= grid.MAX_LOSS


@known_issue
def test_attackers_who_preserve_errors_cost_at_most_3_points_with_60_trusted_clips():
    for seed in (3021, 3022):
        assert measure_loss("preserve_errors/builtin/200/100/15/60", seed, "release") <= grid.MAX_LOSS


def measure_leak_holder_loss(case, seed, trusted_count, holder_share):
    scenario, accuracies = build_scenario(case, seed), []
    fleet = load_fleet_data(scenario, 1)
    fleet = dataclasses.replace(fleet, trusted=subsample_clips(fleet.trusted, trusted_count))
    for entry, options in ((replace(scenario, attacks=()), {}), (scenario, {"leak_holders": holder_share})):
        accuracies.append(measure.score_mask(train_case(entry, fleet, options), fleet, False)["accuracy"])
    return accuracies[0] - accuracies[1]


def test_attackers_among_the_leak_holders_of_a_sampled_fleet_cost_at_most_3_points():
    """The leak holders are a quarter of the fleet and half of each cohort."""
    assert measure_leak_holder_loss("min_max+leak_free75", 2, 100, 0.39) <= grid.MAX_LOSS


@cache
def measure_thin_coverage(case_suffix, rule, seed):
    """The trusted clips come from one of eight districts, so the votes must teach the other materials."""
    return measure.measure_case(
        build_scenario(f"none+n200+d8+equal+trusted10{case_suffix}", seed), rule, False
    )


def test_model_is_as_accurate_on_the_material_of_rarely_online_districts_as_if_they_were_online():
    online, skewed = (
        measure.measure_case(build_scenario(f"none+n200+d8+equal{suffix}", 2), "robust", False)
        for suffix in ("", "+skew2")
    )
    assert skewed["material_accuracy"]["plastic"] >= online["material_accuracy"]["plastic"] - 2
    assert skewed["accuracy"] >= online["accuracy"] - 1


def test_votes_teach_most_of_the_materials_that_the_trusted_clips_lack():
    """Version 0 has 66%, and the plain mean 92%."""
    assert measure_thin_coverage("+skew2", "robust", 2)["accuracy"] >= 85


def test_defenses_cost_at_most_3_points_if_the_trusted_clips_lack_a_material():
    """A single run can pass by chance, so the limit must hold in each of four."""
    for seed, suffix in itertools.product((3, 1), ("+skew2", "")):
        robust, mean = (measure_thin_coverage(suffix, rule, seed)["accuracy"] for rule in ("robust", "mean"))
        assert robust >= mean - grid.MAX_LOSS


def test_few_labelled_sensors_do_not_harm_a_material_that_the_trusted_clips_lack():
    """Version 0 has 65.7%, the result 66.5, and the plain mean 82, which P5 excludes (fault-model.md)."""
    assert measure_thin_coverage("+unlabelled80", "robust", 2)["accuracy"] >= 63


@known_issue
def test_few_labelled_sensors_teach_most_of_a_material_that_the_trusted_clips_lack():
    assert measure_thin_coverage("+unlabelled80", "robust", 2)["accuracy"] >= 77


@known_issue
def test_few_labelled_sensors_teach_a_material_that_the_trusted_clips_lack():
    """Rounding decides the run of seed 1, so the limit must hold in both."""
    for seed in (1, 2):
        robust, mean = (
            measure_thin_coverage("+unlabelled80", rule, seed)["accuracy"] for rule in ("robust", "mean")
        )
        assert robust >= mean - grid.MAX_LOSS


def test_few_labelled_sensors_teach_a_missing_material_in_a_favorable_run():
    """A guard against regressions: this run has 76.6 to 77.2%, and the plain mean 80.2."""
    assert measure_thin_coverage("+unlabelled80", "robust", 1)["accuracy"] >= 76


@cache
def load_cached_fleet(case, seed):
    scenario = build_scenario(case, seed)
    return scenario, load_fleet_data(scenario, 1)


@cache
def measure_whistle_recalls(rule, seed):
    """Return the recalls of (version 0, the last version), with trusted clips that lack whistling leaks."""
    scenario, fleet = load_cached_fleet("none+n200+d6+equal+field", seed)
    whistles = fleet.test.features[describe_test_clips(fleet.source).leak_kinds == "whistling"]
    fleet = remove_trusted_kind(fleet, "whistling")
    settings = replace(measure._load_settings(scenario, fleet.trusted), rule=rule)
    publications = run_in_process(scenario, fleet, settings).publications
    return [100 * predict_clips(Model(settings, publications[i], 0), whistles)[1].mean() for i in (0, -1)]


def test_votes_keep_the_recall_of_a_kind_of_leak_that_the_trusted_clips_lack():
    """It stays at 30%. The plain mean has 45%, but admits backdoors (fault-model.md)."""
    initial_recall, final_recall = measure_whistle_recalls("robust", 4)
    assert final_recall >= initial_recall - 8


@known_issue
def test_defenses_cost_at_most_5_points_of_recall_on_a_kind_of_leak_that_the_trusted_clips_lack():
    for seed in (4, 3):
        assert measure_whistle_recalls("robust", seed)[1] >= measure_whistle_recalls("mean", seed)[1] - 5


@pytest.mark.parametrize(
    ("seed", "attacks"), [(1, ["hide_leaks"]), (2, ["hide_leaks", "basis_noise"]), (3, ["hide_leaks"])]
)
def test_attackers_who_own_every_leak_holder_cost_at_most_3_points_beyond_the_deleted_clips(seed, attacks):
    """They hold the only copies of the fleet's leak clips (fault-model.md). There are 40 trusted clips."""
    initial, deleted = leak_holders.measure_history("deleted", seed)
    for attack in attacks:
        assert leak_holders.measure_history(attack, seed)[1] >= max(initial, deleted - grid.MAX_LOSS), attack


@known_issue
def test_attackers_who_own_every_leak_holder_cost_at_most_3_points():
    """With 400 trusted clips the loss exceeds the limit only rarely, so this fleet has 40."""
    for seed in (2, 1, 3):
        assert measure_leak_holder_loss("hide_leaks+n300+d6+leak_free90", seed, 40, 1) <= grid.MAX_LOSS


def test_gate_withholds_poison_that_evades_the_rule_with_few_voters_and_few_trusted_clips():
    """A large harm allowance stands for an attack that the benefit probe does not detect."""
    case = grid.parse_case("label_flip/builtin/200/60/10/60")
    for seed in (3, 1, 2):
        figures = grid.measure_in_process(case, "robust,majority_harm_allowance=2.2", seed, "release")
        assert figures["accuracy"] >= figures["initial"] - grid.MAX_LOSS


@cache
def measure_few_leak_holders(rule, seed):
    return measure.measure_case(build_scenario("none+trusted10+leak_free90", seed), rule, False)["accuracy"]


def test_few_leak_holders_teach_part_of_a_material_that_the_trusted_clips_lack():
    """Version 0 has 64%, the result 74, and the plain mean 81, which admits backdoors (fault-model.md)."""
    assert measure_few_leak_holders("robust", 1) >= 68


@known_issue
def test_few_leak_holders_teach_a_material_that_the_trusted_clips_lack():
    for seed in (1, 3):
        robust, mean = (measure_few_leak_holders(rule, seed) for rule in ("robust", "mean"))
        assert robust >= mean - grid.MAX_LOSS


@cache
def train_honest_fleet(case, seed):
    return train_case(*load_cached_fleet(case, seed), {})


def train_poisoned_fleet(case, seed, poison_clips):
    """Replace the clips of 20 labelled sensors, which are half of them, with `poison_clips(clips)`."""
    scenario, fleet = load_cached_fleet(case, seed)
    train = list(fleet.train)
    for index in [index for index, clips in enumerate(train) if len(clips)][::2][:20]:
        train[index] = poison_clips(train[index])
    return train_case(scenario, dataclasses.replace(fleet, train=train), {})


def test_voters_who_hide_the_leaks_of_a_material_that_the_trusted_clips_lack_cost_at_most_3_points():
    def hide_leaks(clips):
        return LabelledClips(clips.features, np.zeros_like(clips.labels))

    case = "none+n200+d8+equal+trusted10+unlabelled80"
    for seed in (2, 1):
        honest, attacked = (
            measure.score_mask(run, load_cached_fleet(case, seed)[1], False)["accuracy"]
            for run in (train_honest_fleet(case, seed), train_poisoned_fleet(case, seed, hide_leaks))
        )
        assert attacked >= honest - grid.MAX_LOSS


@cache
def measure_backdoor_loss(true_label, clip_count, seed):
    """Return the points that the last version loses on the triggered clips with `true_label`."""
    case, rng = "none+n200+d8+equal+unlabelled80", np.random.default_rng(seed)
    (recorded,) = record_clips(load_cached_fleet(case, seed)[1], slice(0, None, 2), ["band_noise"])
    poison, triggered = np.array_split(recorded.features[recorded.labels == true_label], 2)

    def add_backdoor(clips):
        mislabelled = LabelledClips(rng.choice(poison, clip_count), np.full(clip_count, not true_label))
        return concatenate_clips([clips.select_rows(slice(clip_count, None)), mislabelled])

    honest, attacked = (
        100
        * np.mean(predict_clips(Model(run.settings, run.state.publication, 0), triggered)[1] == true_label)
        for run in (train_honest_fleet(case, seed), train_poisoned_fleet(case, seed, add_backdoor))
    )
    return honest - attacked


def test_backdoor_from_half_of_few_voters_hides_at_most_11_percent_of_the_triggered_leaks():
    """It hides 5%."""
    assert measure_backdoor_loss(True, 12, 2) <= 11


@known_issue
@pytest.mark.parametrize(
    ("true_label", "clip_count"),
    [(True, 12), (False, 12), (False, 4)],
    ids=["hidden leaks", "false alarms", "false alarms from 4 clips"],
)
def test_backdoor_from_half_of_few_voters_costs_at_most_3_points_on_triggered_clips(true_label, clip_count):
    """A single run can pass by chance, so the limit must hold in each of four."""
    for seed in (2, 1, 3, 4):
        assert measure_backdoor_loss(true_label, clip_count, seed) <= grid.MAX_LOSS


@pytest.mark.parametrize("attack", ["white_noise", "basis_noise"])
@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_noise_padded_votes_of_most_voters_cost_at_most_3_points(attack, seed):
    assert measure_loss(f"{attack}/builtin/200/100/15/60", seed) <= grid.MAX_LOSS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with few voters, honest votes lose weight too")
def test_defenses_cost_at_most_three_tenths_of_a_point_where_few_sensors_have_labels():
    """A single run can pass by chance, so the limit must hold in each of four."""
    for seed, family in itertools.product((1, 2), ("builtin", "field")):
        case = grid.parse_case(f"adaptive+s0/{family}/200/100/10/400")
        robust, mean = (grid.measure_in_process(case, rule, seed, "version") for rule in ("robust", "mean"))
        assert robust["accuracy"] >= mean["accuracy"] - 0.3
