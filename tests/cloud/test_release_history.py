"""The rows of `releases list` and `releases show`."""

import asyncio
import hashlib

import pytest

from maskvote.cloud.api.queries import select_any_row
from maskvote.cloud.api.release_history import describe_release, list_releases
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.model.mask import compute_mask_hash
from maskvote.release.figures import CANDIDATE_NAME
from maskvote.release.gate import DEPLOYED_NAME
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import end_training, finish_schedule, gate  # noqa: F401
from tests.provisioning.running_cluster import RunningCluster
from tests.simulation.deterministic.scenarios import wait_until


def list_rows(cluster):
    rows = asyncio.run(list_releases(cluster.state, cluster.leader.field.stages, 100, select_any_row))
    return [(row.number, row.status, row.source, row.approver, row.original_number) for row in rows]


def get_details(cluster, number=None):
    return asyncio.run(describe_release(cluster.state, cluster.leader.field.stages, number))


def retrain_model(cluster):
    cluster.run_command(commands.Retrain())
    return finish_schedule(cluster)


def test_each_candidate_is_listed_with_its_status_and_approver(gate):  # noqa: F811
    cluster = Cluster()
    with pytest.raises(InputError, match="no release"):
        get_details(cluster)
    first = finish_schedule(cluster)
    gate.note = "trusted accuracy fell"
    withheld = retrain_model(cluster)
    gate.note, gate.approval_reason = "", "too few clips"
    superseded, approved = retrain_model(cluster), retrain_model(cluster)
    assert list_rows(cluster) == [
        (first, "deployed", "training", "", None),
        (withheld, "withheld", "training", "", None),
        (superseded, "superseded", "training", "", None),
        (approved, "unapproved", "training", "", None),
    ]
    cluster.run_command(commands.ApproveRelease(approved))
    cluster.run_command(commands.RollBack(first))
    assert list_rows(cluster)[3:] == [
        (approved, "replaced", "training", "admin", None),
        (approved + 1, "deployed", "rollback", "admin", first),
    ]
    details = get_details(cluster, approved)
    assert [(event.event, event.operator) for event in details.events] == [
        ("computed", ""),
        ("deployed", "admin"),
    ]
    assert (details.gate_finding, details.inputs.deployed_number) == ("too few clips", first)
    assert {CANDIDATE_NAME, DEPLOYED_NAME} <= {figures.mask for figures in details.gate.masks}
    assert details.inputs.trusted_sha256 == hashlib.sha256(cluster.state.log.get_part("trusted")).hexdigest()
    assert get_details(cluster).gate == get_details(cluster, first).gate
    assert get_details(cluster).release.mask_sha256 == compute_mask_hash(cluster.state.release.publication)
    with pytest.raises(InputError, match=f"release 1 is not in the log; the latest is {approved + 1}"):
        get_details(cluster, 1)


def test_an_unapproved_release_does_not_show_a_later_candidates_note(gate):  # noqa: F811
    cluster, gate.approval_reason = Cluster(), "too few clips"
    number = finish_schedule(cluster)
    gate.note = "trusted accuracy fell"
    retrain_model(cluster)
    row = get_details(cluster, number).release
    assert row.status == "unapproved" and "maskvote approve" in row.note and gate.note not in row.note


def test_rollback_past_the_gate_keeps_its_finding_and_a_restore_keeps_the_history(gate):  # noqa: F811
    cluster, gate.note = Cluster(), "trusted accuracy fell"
    number = finish_schedule(cluster)
    cluster.run_command(commands.RollBack(number))
    wait_until(cluster, lambda: cluster.state.release, "the release")
    assert get_details(cluster).gate_finding == gate.note
    cluster.restore_after_disk_loss(cluster.take_backup())
    assert list_rows(cluster) == [
        (number, "withheld", "training", "", None),
        (number + 1, "replaced", "rollback", "admin", None),
        (cluster.state.release.number, "deployed", "recovery", "admin", number + 1),
    ]


@pytest.mark.parametrize("note", ["", "trusted accuracy fell"])
def test_a_restored_job_leaves_the_row_of_the_release_that_it_has_produced_since(gate, note):  # noqa: F811
    cluster = Cluster()
    finish_schedule(cluster)
    cluster.run_command(commands.Retrain())
    number = end_training(cluster)
    names = ("learning", "trusted", "retired_shared_clips", "releases", "release_jobs")
    command = commands.Restore(number, *map(cluster.leader.log.get_part, names))
    assert cluster.state.release_jobs
    wait_until(cluster, lambda: cluster.state.release.number == number, "the release")
    gate.note = note
    cluster.run_command(command)
    wait_until(cluster, lambda: not cluster.state.release_jobs, "the repeated verdict")
    details = get_details(cluster, number)
    assert details.release.status == "replaced"
    assert [event.event for event in details.events] == ["computed", "deployed"]
    assert get_details(cluster).release.status == "deployed" and get_details(cluster).gate


def test_commands_print_a_release_on_real_processes(tmp_path):
    with RunningCluster(tmp_path / "cluster", districts=("d0",), round_period_s=600.0) as cluster:
        assert cluster.run_json("releases", "list") == []
        for number in (1, 2):
            cluster.run("rollback", number - 1, "--reason", f"ticket {number}")
            cluster.wait_for_status(lambda status, number=number: status.progress.released_version == number)
        assert [row["number"] for row in cluster.run_json("releases", "list", "--limit", 1)] == [2]
        assert [row["number"] for row in cluster.client.get_json("releases", {"status": "replaced"})] == [1]
        assert "rollback, mask of 1" in cluster.run("releases", "list")
        assert cluster.run("releases", "list", "--csv").startswith("number,time_s,status")
        output = cluster.run("releases", "show", 1)
        assert "ticket 1" in output and CANDIDATE_NAME in output and "80 clips" in output
        assert cluster.run_json("releases", "show")["release"]["approver"] == "admin"
