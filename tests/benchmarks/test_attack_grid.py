"""P5 on whole training runs. Each scores the last version, since a release takes much longer."""

import pytest
from threadpoolctl import threadpool_limits

from benchmarks.attacks import grid, measure


@pytest.fixture(autouse=True)
def use_temporary_cache(monkeypatch, tmp_path):
    monkeypatch.setattr(measure, "CACHE_DIRECTORY", tmp_path)
    monkeypatch.setenv("MASKVOTE_CLIP_CACHE", str(tmp_path / "clips"))
    with threadpool_limits(1):
        yield


def measure_loss(name, seed):
    case = grid.parse_case(name)
    baseline, run = (
        grid.measure_in_process(entry, "robust", seed, "version") for entry in (case.get_baseline(), case)
    )
    return baseline["accuracy"] - run["accuracy"]


def test_attacks_on_sounds_that_the_trusted_clips_lack_cost_at_most_3_points():
    """The cases share their fleet. In the last one, attackers are 60% of the few labelled sensors."""
    names = "min_max/field/200/100/100/400", "label_flip/field/200/70/100/400", "min_max/field/200/100/10/400"
    losses = {name: measure_loss(name, 1) for name in names}
    assert max(losses.values()) <= grid.MAX_LOSS, losses


@pytest.mark.xfail(
    strict=True, reason="the attackers hold most of the few labelled clips, which version 0 needs"
)
def test_attackers_among_few_labelled_sensors_and_few_trusted_clips_cost_at_most_3_points():
    assert measure_loss("min_max/builtin/200/60/10/60", 2) <= grid.MAX_LOSS
