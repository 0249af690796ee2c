"""A self-trained model's schedules: one phase of review rounds, without a teacher."""

from functools import partial

import pytest

from maskvote.cloud.commands.training import create_next_planner
from maskvote.cloud.state import commands
from maskvote.model.phases import build_phases
from maskvote.model.settings import create_settings
from maskvote.protocol.cohorts import get_schedule
from maskvote.simulation.deterministic import deployment
from maskvote.training.round_counts import SELF_TRAINING_ROUND_COUNT
from tests.cloud import cluster_harness
from tests.cloud.review_harness import ReviewCluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.fixture(autouse=True)
def use_self_training(monkeypatch):
    def create_self_trained_settings(*arguments, **options):
        options["review_round_count"] = deployment.ROUND_COUNT
        return create_settings(*arguments, recipe="self_training", **options)

    monkeypatch.setattr(deployment, "create_settings", create_self_trained_settings)
    monkeypatch.setattr(cluster_harness, "create_deployment", deployment.create_deployment.__wrapped__)


def assert_only_review_rounds(cluster, round_count):
    assert cluster.state.parameters.settings.phases == build_phases(round_count, round_count)
    assert {(record.teacher_number, record.counted) for record in cluster.list_rounds()} == {(0, b"\xff\x01")}
    assert not any(record.teacher for record in cluster.log.records.values())
    assert not cluster.events["teacher_accepted"]


@pytest.mark.parametrize("event", ["labels", "retrain", "rollback", "configure", "restore"])
def test_no_event_adds_a_labelled_round_or_a_teacher(event):
    cluster = ReviewCluster(labelled=range(3), rounds=8)
    commit_rounds(cluster, 3)
    {
        "labels": partial(cluster.import_labels, range(9)),
        "retrain": partial(cluster.run_command, commands.Retrain()),
        "rollback": partial(cluster.run_command, commands.RollBack(cluster.state.version.number - 1)),
        "configure": partial(cluster.run_command, commands.Configure(rounds=10)),
        "restore": lambda: cluster.restore_after_disk_loss(cluster.take_backup()),
    }[event]()
    cluster.finish_schedule()
    assert_only_review_rounds(cluster, 10 if event == "configure" else 8)


def test_a_later_schedule_has_the_fitted_number_of_review_rounds():
    cluster = ReviewCluster(labelled=range(9), rounds=2)
    cluster.finish_schedule()
    assert cluster.state.teacher_number is None
    cluster.import_labels(range(9))
    cluster.run_command(commands.Configure(2.0, cohort_size=9, is_fitted=True))
    cluster.run_command(commands.Retrain())
    cluster.scheduler.run_for(cluster.state.open_round.wait_s)
    commit_rounds(cluster, 3)
    assert_only_review_rounds(cluster, SELF_TRAINING_ROUND_COUNT)


def test_the_plan_has_no_download_of_a_teacher():
    state = ReviewCluster(labelled=(), rounds=8).state
    planner, schedule = (
        create_next_planner(state, state.parameters),
        get_schedule(state.parameters, state.fleet),
    )
    labelled = planner.choose_schedule(build_phases(8), schedule.round_period_s, schedule.cohort_size)
    assert planner.estimate_cost(schedule) == planner.estimate_cost(labelled)
