"""A release that needs approval is described rightly, and starts no unattended schedule."""

import asyncio

import pytest

from maskvote.cloud.api.queries import list_versions
from maskvote.cloud.field.queries import evaluate_release
from maskvote.cloud.rounds.releaser import STAGED_NOTE
from maskvote.cloud.state import commands
from maskvote.protocol.field_messages import LabelValue
from tests.cloud.test_releases import gate  # noqa: F401
from tests.cloud.test_retraining import IdleCluster
from tests.cloud.test_stages import StagedCluster
from tests.field.alarm_harness import AlarmCluster


class UnapprovedCluster(IdleCluster):
    """Its labels precede its first schedule, whose release awaits approval."""

    def __init__(self):
        AlarmCluster.__init__(self)
        self.run_command(commands.Configure(requires_approval=True, retrain_labelled_sensors=2))
        self.import_labels((0, -9, -1, LabelValue.LEAK), (1, -9, -1, LabelValue.NO_LEAK))
        self.run_command(commands.Resume())
        self.complete_schedule()


def test_labels_that_an_unapproved_first_release_trained_on_start_no_schedule():
    cluster = UnapprovedCluster()
    assert cluster.state.releases.unapproved and not cluster.list_reasons()
    cluster.import_labels((0, -19, -11, LabelValue.LEAK), (2, -9, -1, LabelValue.NO_LEAK))
    assert len(cluster.list_reasons()) == 1


def test_an_approved_release_is_listed_as_staged_and_each_release_has_its_own_share():
    cluster = StagedCluster()
    cluster.reports_scores = False
    cluster.run_command(commands.Configure(requires_approval=True))
    cluster.run_command(commands.Retrain())
    cluster.wait_for(lambda: cluster.state.releases.unapproved)
    cluster.run_command(commands.ApproveRelease(cluster.state.releases.unapproved.release.number))
    number = cluster.state.releases.staged_release.number
    rows = asyncio.run(list_versions(cluster.state, 9))
    assert [row.note for row in rows if row.version == number] == [STAGED_NOTE]
    cluster.wait_for(lambda: (cluster.leader.field.take_snapshot().contacts["release"] == number).any())
    snapshot = cluster.leader.field.take_snapshot()
    fleet, staged_share = (
        evaluate_release(snapshot).fleet,
        100 * (snapshot.contacts["release"] == number).mean(),
    )
    assert 0 < staged_share <= 50
    assert (fleet.release_share, fleet.staged_share) == pytest.approx(
        (100 - staged_share, staged_share), abs=0.1
    )
