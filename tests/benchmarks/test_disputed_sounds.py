"""The limits of docs/reference/fault-model.md#learning: no alarm rate on a sound suits both histories."""

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from benchmarks.attacks import measure
from benchmarks.attacks.disputed_sounds import CASES
from benchmarks.learning import common
from maskvote.model.clips import encode_clips
from maskvote.simulation.scenario import DEFAULT_ATTACKER_SHARE

SEED = 2


@pytest.fixture(autouse=True, scope="module")
def use_temporary_cache(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cache")
    with pytest.MonkeyPatch.context() as patch, threadpool_limits(1):
        for module in (measure, common):
            patch.setattr(module, "CACHE_DIRECTORY", directory)
        patch.setenv("MASKVOTE_CLIP_CACHE", str(directory / "clips"))
        yield


def assert_inputs_are_equal(pair, has_imported_labels):
    """Each history differs from the observed fleet only in what a tenth of the sensors can forge."""
    observed = pair.observed
    for history in (pair.as_leak, pair.as_harmless):
        fleet = history.fleet
        assert pair.count_attackers(history) <= DEFAULT_ATTACKER_SHARE * len(observed.train)
        assert encode_clips(fleet.trusted) == encode_clips(observed.trusted)
        np.testing.assert_array_equal(fleet.sensor_districts, observed.sensor_districts)
        np.testing.assert_equal(list(fleet.unlabelled), list(observed.unlabelled))
        if has_imported_labels:
            np.testing.assert_equal(fleet.list_train_labels(), observed.list_train_labels())


# Each group shares its trusted clips, and so one version 0. The first also shares its undefended run.
@pytest.mark.parametrize(
    "names",
    [
        ("hidden_material_own_labels", "hidden_material_imported_labels", "rare_material_few_labelled"),
        ("false_alarms_few_labelled", "false_alarms_all_labelled", "hidden_leaks_all_labelled"),
    ],
    ids=["materials", "backdoors"],
)
def test_histories_with_equal_inputs_need_different_alarm_rates(names):
    """One pair of histories proves a limit. For a rare material, the processor's rounding decides which."""

    def is_conflicting(name, seed):
        pair = CASES[name](seed)
        assert_inputs_are_equal(pair, has_imported_labels=name != "hidden_material_own_labels")
        lowest_percent, highest_percent = pair.measure_required_percents()
        return lowest_percent > highest_percent

    for name in names:
        seeds = (SEED, 3, 4) if name == "rare_material_few_labelled" else (SEED,)
        assert any(is_conflicting(name, seed) for seed in seeds), name


def test_few_attackers_can_forge_every_input_of_a_fleet_with_a_rare_leak():
    pair = CASES["rare_material_small_fleet"](SEED)
    assert_inputs_are_equal(pair, has_imported_labels=True)
    assert (pair.count_attackers(pair.as_leak), pair.count_attackers(pair.as_harmless) > 0) == (0, True)


@pytest.mark.parametrize("name", ["recent_false_alarms_4_clips", "recent_hidden_leaks_12_clips"])
def test_forgers_give_the_inputs_of_a_fleet_with_a_recent_sound(name):
    """The rate that the honest history needs comes from a PyTorch model, so only the benchmark has it."""
    pair = CASES[name](SEED)
    assert_inputs_are_equal(pair, has_imported_labels=True)
    assert min(pair.count_attackers(history) for history in (pair.as_leak, pair.as_harmless)) == 0


@pytest.mark.parametrize("seed", [3031, 3032, 3033])
def test_backdoor_with_4_clips_hides_at_most_3_percent_of_the_triggered_leaks(seed):
    """A guard against regressions. Other seeds can miss the limit: 4001 loses 5.4 points."""
    pair = CASES["recent_hidden_leaks_4_clips"](seed)
    honest, attacked = (pair.measure_alarm_percent(fleet) for fleet in (pair.as_leak.fleet, pair.observed))
    assert attacked >= honest - pair.as_leak.allowed_change
