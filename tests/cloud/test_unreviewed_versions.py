"""No command releases, or starts from, the whole change of labelled rounds that attackers could have made.

One of six sensors has labels, so the majority risk is 1. Its votes are random bits at a high learning rate,
and stand for any attack. Review steps have a rate of 0, so they neither add to that change nor repair it.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands, records
from maskvote.model.mask import get_kept_shares
from maskvote.release import computation
from maskvote.simulation.deterministic import deployment
from maskvote.training import optimizer
from maskvote.training.pretraining import compute_initial_levels
from tests.cloud import cluster_harness
from tests.cloud.review_harness import ReviewCluster
from tests.cloud.test_releases import ScriptedGate

ROUND_COUNT, LABELLED_ROUND_COUNT = 15, 9
PHASE_STEPS = {"labelled": 6, "teacher": LABELLED_ROUND_COUNT, "review": 12, "finished": ROUND_COUNT}
# The retraction keeps 0.25 of the change, and rounding to levels adds to that.
MAX_KEPT_SHARE = 0.45


@pytest.fixture
def distilled_shares(monkeypatch):
    """The input of each release's distillation. The cluster has a version 0, and its gate passes all."""
    shares, distill_release, create_settings = [], computation.distill_release, deployment.create_settings

    def record_distillation(settings, kept_shares, *arguments):
        shares.append(kept_shares)
        return distill_release(settings, kept_shares, *arguments)

    def create_pretrained_settings(trusted, *arguments, **options):
        settings = create_settings(trusted, *arguments, **options)
        return replace(settings, learning_rate=2.0, initial_levels=compute_initial_levels(settings, trusted))

    monkeypatch.setattr(computation, "distill_release", record_distillation)
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    monkeypatch.setattr(deployment, "create_settings", create_pretrained_settings)
    monkeypatch.setattr(cluster_harness, "create_deployment", deployment.create_deployment.__wrapped__)
    monkeypatch.setattr(optimizer, "REVIEW_RATE_SHARE", 0.0)
    return shares


class AttackedCluster(ReviewCluster):
    def __init__(self, retained_entry_count=1000, labelled=(0,)):
        super().__init__(labelled=labelled, rounds=ROUND_COUNT, sensor_count=6)
        for cloud in self.clouds:
            cloud.node.log.retained_entry_count = retained_entry_count
        self.import_labels(labelled, is_immediate=True)
        self.start = self.state.version.publication
        self.versions = {}  # by step

    def run_to_step(self, step):
        def find_blocker():
            self.versions[self.state.version.publication.step] = self.state.version
            return None if step in self.versions else f"no version has step {step}"

        self.wait_until(find_blocker, 200)

    def wait_for_release(self):
        self.wait_until(
            lambda: None if self.state.release and not self.state.release_jobs else "no release", 60
        )

    def measure_kept_share(self, shares):
        """Return the distance of `shares` from the start, over the largest of any version in `versions`."""
        settings = self.state.parameters.settings
        start = get_kept_shares(settings, self.start.levels)
        masks = (get_kept_shares(settings, version.publication.levels) for version in self.versions.values())
        return np.linalg.norm(shares - start) / max(np.linalg.norm(mask - start) for mask in masks)

    def assert_is_retracted(self, distilled_shares):
        """Check every release so far, and the start of the schedule that `retrain` begins."""
        self.run_command(commands.Retrain())
        start = get_kept_shares(self.state.parameters.settings, self.state.version.publication.levels)
        assert max(map(self.measure_kept_share, [*distilled_shares, start])) < MAX_KEPT_SHARE


@pytest.mark.parametrize("phase", PHASE_STEPS)
def test_release_at_an_interval_is_retracted(distilled_shares, phase):
    cluster, step = AttackedCluster(), PHASE_STEPS[phase]
    cluster.run_command(commands.Configure(release_interval_rounds=3))
    cluster.run_to_step(step)
    cluster.wait_for_release()
    assert len(distilled_shares) == step // 3
    cluster.assert_is_retracted(distilled_shares)


@pytest.mark.parametrize("is_immediate", [False, True])
@pytest.mark.parametrize("phase", PHASE_STEPS)
def test_release_of_a_shortened_schedule_is_retracted(distilled_shares, phase, is_immediate):
    cluster, step = AttackedCluster(), PHASE_STEPS[phase]
    cluster.run_to_step(step)
    cluster.run_command(commands.Configure(rounds=step), is_immediate)
    cluster.wait_for_release()
    cluster.assert_is_retracted(distilled_shares)


@pytest.mark.parametrize("phase", ["labelled", "teacher", "review"])
def test_retrain_before_the_first_release_starts_from_version_0(distilled_shares, phase):
    cluster = AttackedCluster()
    cluster.run_to_step(PHASE_STEPS[phase])
    cluster.run_command(commands.Retrain())
    assert cluster.state.version.publication == cluster.start


def test_labels_that_cancel_the_review_do_not_cancel_the_retraction(distilled_shares, monkeypatch):
    cluster = AttackedCluster()
    cluster.run_to_step(LABELLED_ROUND_COUNT - 1)
    monkeypatch.setattr(optimizer, "get_learning_rate", lambda *_: 0.0)
    cluster.import_labels(range(1, 6), is_immediate=True)
    cluster.run_command(commands.Configure(rounds=LABELLED_ROUND_COUNT), is_immediate=True)
    cluster.finish_schedule()
    assert "review" not in cluster.list_kinds()
    cluster.assert_is_retracted(distilled_shares)


@pytest.mark.parametrize(
    ("target_phase", "phase"),
    [
        (target, phase)
        for target in PHASE_STEPS
        for phase in PHASE_STEPS
        if PHASE_STEPS[target] <= PHASE_STEPS[phase]
    ],
)
def test_rollback_publishes_its_target_and_releases_it_retracted(distilled_shares, target_phase, phase):
    cluster = AttackedCluster(retained_entry_count=4)
    cluster.run_to_step(PHASE_STEPS[phase])
    target = cluster.versions[PHASE_STEPS[target_phase]]
    cluster.run_command(commands.RollBack(target.number))
    assert cluster.state.version.publication == target.publication
    cluster.wait_for_release()
    cluster.assert_is_retracted(distilled_shares)


@pytest.mark.parametrize("is_retrained", [False, True])
@pytest.mark.parametrize("target_phase", ["labelled", "teacher"])
def test_schedule_that_goes_on_from_a_rollback_retracts_the_target(
    distilled_shares, monkeypatch, target_phase, is_retrained
):
    """After `retrain`, the rollback's version has step 0."""
    cluster = AttackedCluster()
    cluster.run_to_step(PHASE_STEPS["review"])
    monkeypatch.setattr(optimizer, "get_learning_rate", lambda *_: 0.0)
    if is_retrained:
        cluster.run_command(commands.Retrain())
    cluster.run_command(commands.RollBack(cluster.versions[PHASE_STEPS[target_phase]].number))
    cluster.finish_schedule()
    assert len(distilled_shares) == 2
    cluster.assert_is_retracted(distilled_shares)


def test_rollback_into_a_later_schedule_retracts_toward_that_schedules_start(distilled_shares):
    cluster = AttackedCluster(retained_entry_count=4)
    cluster.finish_schedule()
    cluster.run_command(commands.Retrain())
    cluster.start = cluster.state.version.publication
    cluster.run_to_step(ROUND_COUNT)
    cluster.wait_for_release()
    cluster.run_command(commands.Retrain())
    cluster.run_command(commands.RollBack(cluster.versions[LABELLED_ROUND_COUNT].number))
    (job,) = cluster.state.release_jobs
    assert (
        optimizer.get_start_levels(cluster.state.parameters.settings, job.optimizer) == cluster.start.levels
    )
    cluster.wait_for_release()
    cluster.assert_is_retracted(distilled_shares[1:])


def test_rollback_to_a_version_of_an_earlier_release_of_maskvote_is_retracted(distilled_shares, monkeypatch):
    monkeypatch.setattr(records, "summarize_optimizer", lambda _: None)
    cluster = AttackedCluster()
    cluster.run_to_step(PHASE_STEPS["review"])
    cluster.run_command(commands.RollBack(cluster.versions[PHASE_STEPS["labelled"]].number))
    cluster.wait_for_release()
    cluster.assert_is_retracted(distilled_shares)


@pytest.mark.parametrize("retained_entry_count", [4, 1000])
def test_rollback_restores_the_threshold_offset_of_its_version(retained_entry_count):
    """Each of the last five rounds lowers the offset."""
    cluster, offsets = ReviewCluster(labelled=(), rounds=8), {}
    for cloud in cluster.clouds:
        cloud.node.log.retained_entry_count = retained_entry_count

    def find_blocker():
        offsets[cluster.state.version.number] = cluster.state.learning.optimizer.threshold_offset
        return "the schedule goes on" if cluster.state.version.is_training else None

    cluster.wait_until(find_blocker, 200)
    assert len(set(offsets.values())) == 6
    for number, offset in offsets.items():
        cluster.run_command(commands.RollBack(number))
        assert cluster.state.learning.optimizer.threshold_offset == offset
        assert all(job.optimizer.threshold_offset == offset for job in cluster.state.release_jobs)


def test_review_rounds_before_the_labelled_ones_do_not_dilute_their_risk():
    cluster = ReviewCluster(labelled=(), rounds=20, sensor_count=6)
    cluster.wait_until(lambda: None if len(cluster.list_rounds()) >= 6 else "too few rounds", 200)
    cluster.import_labels((0,), is_immediate=True)
    start = cluster.state.version.publication
    cluster.finish_schedule()
    state = cluster.state.learning.optimizer
    assert optimizer.get_mean_risk(state) == 1
    assert optimizer.get_start_levels(cluster.state.parameters.settings, state) == start.levels


def test_a_second_rollback_to_a_version_of_0_4_0_is_retracted(distilled_shares, monkeypatch):
    monkeypatch.setattr(records, "summarize_optimizer", lambda _: None)  # Release 0.4.0 stored no summary.
    cluster = AttackedCluster()
    cluster.run_to_step(PHASE_STEPS["review"])
    for step in (2, LABELLED_ROUND_COUNT):
        cluster.run_command(commands.RollBack(cluster.versions[step].number))
        cluster.wait_for_release()
    assert cluster.measure_kept_share(distilled_shares[-1]) < MAX_KEPT_SHARE


def create_retrained_cluster_of_0_4_0(monkeypatch, retained_entry_count=1000, labelled=(0,)):
    """Its first schedule stored no summaries. In the second, all sensors have labels, so the risk is low."""
    with monkeypatch.context() as patch:
        patch.setattr(records, "summarize_optimizer", lambda _: None)
        cluster = AttackedCluster(retained_entry_count, labelled)
        cluster.run_to_step(ROUND_COUNT)
        cluster.wait_for_release()
    cluster.import_labels(range(6), is_immediate=True)
    cluster.run_command(commands.Retrain())
    cluster.wait_until(lambda: None if cluster.state.learning.optimizer.step >= 2 else "too few rounds", 200)
    return cluster


def measure_rollback_risk(cluster, step):
    cluster.run_command(commands.RollBack(cluster.versions[step].number))
    (job,) = cluster.state.release_jobs
    return optimizer.get_unreviewed_risk(job.optimizer)


@pytest.mark.parametrize("retained_entry_count", [4, 1000])
def test_unreviewed_version_of_0_4_0_does_not_get_a_later_schedules_risk(
    distilled_shares, monkeypatch, retained_entry_count
):
    cluster = create_retrained_cluster_of_0_4_0(monkeypatch, retained_entry_count)
    assert optimizer.get_mean_risk(cluster.state.learning.optimizer) < 0.5
    assert measure_rollback_risk(cluster, LABELLED_ROUND_COUNT) == 1
    cluster.wait_for_release()
    assert cluster.measure_kept_share(distilled_shares[-1]) < MAX_KEPT_SHARE


def test_reviewed_version_of_0_4_0_is_not_retracted_in_a_later_schedule(distilled_shares, monkeypatch):
    cluster = create_retrained_cluster_of_0_4_0(monkeypatch)
    assert measure_rollback_risk(cluster, PHASE_STEPS["review"]) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_version_of_0_4_0_without_a_risk_keeps_its_training(distilled_shares, monkeypatch):
    cluster = create_retrained_cluster_of_0_4_0(monkeypatch, labelled=range(6))
    assert measure_rollback_risk(cluster, LABELLED_ROUND_COUNT) < 0.5


def test_the_start_of_a_schedule_of_0_4_0_is_not_taken_for_version_0(distilled_shares, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(records, "summarize_optimizer", lambda _: None)
        cluster = AttackedCluster()
        cluster.run_to_step(ROUND_COUNT)
        cluster.wait_for_release()
        cluster.run_command(commands.Retrain())
        cluster.versions[0] = cluster.state.version
    cluster.wait_until(lambda: None if cluster.state.learning.optimizer.step >= 2 else "too few rounds", 200)
    assert cluster.versions[0].publication.step == 0 and measure_rollback_risk(cluster, 0) == 1
