"""Which labels of closures `evaluate` counts."""

import pytest

from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import DispatchCluster, format_day


@pytest.fixture
def cluster():
    cluster = DispatchCluster()
    cluster.deploy_release()
    cluster.scripts[0].release = cluster.take_snapshot().release_number
    cluster.report_nights(0, "LLL")
    return cluster


def read_outcomes(cluster):
    """Return each node's true and false negatives, and false and true positives."""
    cluster.fetch_labels(0)
    return {tuple(cluster.take_snapshot(index).summaries["evaluation"][0].tolist()) for index in range(3)}


@pytest.mark.parametrize("closure_day", [0, 1, 3])
@pytest.mark.parametrize("import_time", ["never", "before", "after"])
def test_evaluate_omits_the_nights_that_the_models_own_scores_have_labelled(
    cluster, closure_day, import_time
):
    """A night after a repair gets `no_leak` only if it scores as quiet, so none can be a false positive.

    A survey of the first such night is independent of the scores, so that night counts.
    """
    if import_time == "before":
        cluster.import_labels((0, 1, 1, LabelValue.NO_LEAK))
    for day in range(4):
        if day:
            cluster.add_night(day, "Q")
        if day == closure_day:
            cluster.close_alarms("0-1", repaired=format_day(0, 7))
    if import_time == "after":
        cluster.import_labels((0, 1, 1, LabelValue.NO_LEAK))
    cluster.add_night(4, "Q")
    assert cluster.fetch_labels(0)[3:5] == [LabelValue.NO_LEAK] * 2
    assert read_outcomes(cluster) == {(int(import_time != "never"), 0, 0, 3)}


def test_evaluate_counts_a_crews_finding_of_no_leak(cluster):
    cluster.add_night(1, "Q")
    cluster.close_alarms("0-1", outcome="no_leak")
    assert read_outcomes(cluster) == {(1, 0, 3, 0)}
