"""Releases as entries (P10)."""

import asyncio
import inspect
from functools import partial

import msgspec
import pytest

from maskvote.cloud.api.queries import SUPERSEDED_NOTE, list_versions
from maskvote.cloud.api.status import build_status
from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.release import computation
from maskvote.release.computation import compute_release
from maskvote.release.gate import ReleaseState, Verdict
from maskvote.simulation.deterministic import deployment
from maskvote.training.pretraining import create_pretrained_settings
from tests.cloud import cluster_harness
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until


class ScriptedGate:
    """The production computation with a chosen verdict, since the simulated sensors vote at random."""

    def __init__(self):
        self.note, self.error, self.inputs = "", None, []
        self.approval_reason = ""

    def __call__(self, inputs):
        self.inputs.append(inputs)
        if self.error:
            raise self.error
        return msgspec.structs.replace(
            compute_release(inputs), note=self.note, approval_reason=self.approval_reason
        )


@pytest.fixture(autouse=True)
def gate(monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", scripted := ScriptedGate())
    return scripted


def end_training(cluster):
    """Return the number of the schedule's last version, as soon as it is committed."""
    cluster.run_command(commands.Configure(rounds=3))
    cluster.wait_until(lambda: "training" if cluster.state.version.is_training else None, 300, 0.01)
    return cluster.state.version.number


def finish_schedule(cluster):
    number = end_training(cluster)
    wait_until(cluster, lambda: not cluster.state.release_jobs, "the gate's verdict")
    return number


def wait_for_rollout(cluster, number):
    def find_blocker():
        numbers = [sensor.node.release and sensor.node.release.number for sensor in cluster.sensors]
        return None if set(numbers) == {number} else f"the sensors hold the releases {numbers}"

    cluster.wait_until(find_blocker, cluster.state.cohort.plan.max_sleep_s + 10)


def test_last_version_is_released_once_although_its_leader_fails():
    cluster = Cluster()
    assert cluster.state.release is None
    number = end_training(cluster)
    cluster.find_leader().kill()
    wait_for_rollout(cluster, number)
    assert [record.release.number for record in cluster.log.records.values() if record.release] == [number]


def test_rollback_reaches_sleeping_sensors_although_retrain_follows_at_once():
    cluster = Cluster()
    wait_for_rollout(cluster, last_number := finish_schedule(cluster))
    for command in (commands.Pause(), commands.RollBack(1), commands.Retrain()):
        cluster.run_command(command)
    first_version = cluster.state.find_version_record(1).version
    assert cluster.state.version.publication.levels == first_version.publication.levels
    cluster.gateways[0].restore_disk({})
    cluster.boot_machines()
    wait_for_rollout(cluster, last_number + 1)


def test_rollback_to_a_release_repeats_its_mask_and_does_not_shorten_the_new_schedule(gate):
    cluster = Cluster()
    number = finish_schedule(cluster)
    released = cluster.state.release
    cluster.run_command(commands.Retrain())
    cluster.run_command(commands.RollBack(number))
    assert (cluster.state.release.number, cluster.state.release.publication) == (
        number + 2,
        released.publication,
    )
    finish_schedule(cluster)
    assert len(cluster.list_rounds()) == 6
    assert [inputs.deployed for inputs in gate.inputs] == [None, released.publication]


def test_later_release_leans_toward_the_deployed_one_unless_a_rollback_withdraws_that(gate):
    cluster = Cluster()
    finish_schedule(cluster)
    first_levels = cluster.state.release.publication.levels
    cluster.run_command(commands.Retrain())
    finish_schedule(cluster)
    cluster.run_command(commands.RollBack(1))
    wait_until(cluster, lambda: not cluster.state.release_jobs, "the rollback's release")
    assert [inputs.predecessor_levels for inputs in gate.inputs] == [b"", first_levels, b""]


def test_result_for_a_version_that_was_rolled_back_meanwhile_is_discarded():
    cluster = Cluster()
    cluster.leader.host.worker.delay_s = 3.0
    number = end_training(cluster)
    cluster.scheduler.run_for(1)
    cluster.run_command(commands.RollBack(1))
    cluster.scheduler.run_for(10)
    assert [record.release.number for record in cluster.log.records.values() if record.release] == [
        number + 1
    ]


def test_withheld_version_is_not_deployed_unless_an_operator_rolls_back_to_it(gate):
    cluster, gate.note = Cluster(), "trusted accuracy fell"
    number = finish_schedule(cluster)
    progress = build_status(cluster.leader).progress
    assert (progress.released_version, progress.is_released) == (None, False)
    assert gate.note in progress.release_note
    cluster.run_command(commands.RollBack(number))
    wait_for_rollout(cluster, number + 1)


def test_release_waits_for_a_required_approval():
    cluster = Cluster()
    cluster.run_command(commands.Configure(requires_approval=True))
    cluster.run_command(commands.Resume())
    number = finish_schedule(cluster)
    assert (cluster.state.release, build_status(cluster.leader).progress.unapproved_version) == (None, number)
    with pytest.raises(InputError, match=f"version {number} does"):
        cluster.run_command(commands.ApproveRelease(number - 1))
    cluster.run_command(commands.ApproveRelease(number))
    wait_for_rollout(cluster, number)


@pytest.mark.parametrize("command", [commands.RollBack(1), commands.Retrain()])
def test_only_the_current_candidate_is_listed_as_waiting_for_approval(command):
    def list_notes():
        return {row.version: row.note for row in asyncio.run(list_versions(cluster.state, 50))}

    cluster = Cluster()
    cluster.run_command(commands.Configure(requires_approval=True))
    number = finish_schedule(cluster)
    assert list_notes()[number] == releaser.APPROVAL_NOTE
    cluster.run_command(command)
    cluster.wait_until(lambda: "training" if cluster.state.version.is_training else None, 300, 0.01)
    wait_until(cluster, lambda: not cluster.state.release_jobs, "the next release")
    assert list_notes()[number] == SUPERSEDED_NOTE


def test_restore_deploys_the_backups_release_but_not_an_unapproved_one():
    cluster = Cluster()
    finish_schedule(cluster)
    released = cluster.state.release
    cluster.run_command(commands.Configure(requires_approval=True))
    cluster.run_command(commands.Retrain())
    number = finish_schedule(cluster)
    cluster.run_command(build_restore_command(number, cluster.take_backup()))
    assert cluster.state.release == msgspec.structs.replace(released, number=number + 1)


def test_long_schedule_is_released_at_intervals_while_its_rounds_go_on():
    cluster = Cluster()
    cluster.leader.host.worker.delay_s = 5.0
    cluster.run_command(commands.Configure(release_interval_rounds=4))
    commit_rounds(cluster, 9)
    entries = [record for record in cluster.log.records.values() if record.release]
    assert [(record.release.number, record.version_number) for record in entries] == [(4, 6), (8, 10)]


def test_failed_computation_is_reported_and_repeated(gate):
    cluster, gate.error = Cluster(), MemoryError("no memory")
    number = end_training(cluster)
    cluster.scheduler.run_for(2)
    status = build_status(cluster.leader)
    assert (status.health, "MemoryError" in status.reason) == ("stalled", True)
    gate.error = None
    wait_until(
        cluster, lambda: cluster.state.release and cluster.state.release.number == number, "the release"
    )


def test_retrain_without_a_release_starts_from_version_0_and_not_from_the_withheld_one(gate, monkeypatch):
    monkeypatch.setattr(deployment, "create_settings", partial(create_pretrained_settings, learning_rate=1.0))
    monkeypatch.setattr(cluster_harness, "create_deployment", inspect.unwrap(deployment.create_deployment))
    cluster, gate.note = Cluster(), "trusted accuracy fell"
    finish_schedule(cluster)
    initial_levels = cluster.state.parameters.settings.initial_levels
    assert cluster.state.version.publication.levels != initial_levels
    cluster.run_command(commands.Retrain())
    assert cluster.state.version.publication.levels == initial_levels


def test_rollback_keeps_the_best_release_as_a_reference_of_the_gate(monkeypatch):
    monkeypatch.setattr(
        computation, "apply_gate", lambda _, candidate, *others: (Verdict(), ReleaseState(candidate))
    )
    cluster = Cluster()
    number = finish_schedule(cluster)
    best = cluster.state.releases.gate_state.best
    cluster.run_command(commands.RollBack(number))
    assert cluster.state.releases.gate_state.best == best is not None
