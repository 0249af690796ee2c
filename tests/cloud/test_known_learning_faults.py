"""Thresholds and rollbacks with open bugs (README.md#known-issues)."""

import numpy as np
import pytest

from maskvote.cloud.state import commands, records
from tests.aggregation.test_threshold_median import create_fleet
from tests.cloud import test_unreviewed_versions as unreviewed

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
distilled_shares = unreviewed.distilled_shares


@known_issue
def test_abstentions_do_not_freeze_the_threshold():
    """No sensor lies. 60% abstain, and 60% of the others meet a deadline. A risk of 1 freezes the offset."""
    fleet = create_fleet("full size")
    _, risk = fleet.run_rounds(np.zeros(len(fleet.cells), np.bool_), 0, turnout=0.4 * 0.6)
    assert risk < 0.5


@known_issue
def test_a_second_rollback_to_a_version_of_0_4_0_is_retracted(distilled_shares, monkeypatch):
    monkeypatch.setattr(records, "summarize_optimizer", lambda _: None)  # Release 0.4.0 stored no summary.
    cluster = unreviewed.AttackedCluster()
    cluster.run_to_step(unreviewed.PHASE_STEPS["review"])
    for step in (2, unreviewed.LABELLED_ROUND_COUNT):
        cluster.run_command(commands.RollBack(cluster.versions[step].number))
        cluster.wait_for_release()
    assert cluster.measure_kept_share(distilled_shares[-1]) < unreviewed.MAX_KEPT_SHARE
