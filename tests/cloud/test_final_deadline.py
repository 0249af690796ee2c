"""The deadline after a schedule's last round, from which gateways compute the rollout's slots."""

import pytest

from maskvote.cloud.rounds import releaser
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import ScriptedGate, end_training

PERIOD_S = 20.0


@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_deadline_after_a_schedule_is_at_most_a_period_away(is_leader_replaced, monkeypatch):
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster(round_period_s=PERIOD_S, round_count=1)
    end_training(cluster)
    assert cluster.state.open_round.earlier_sleep_s > PERIOD_S
    if is_leader_replaced:
        cluster.find_leader().kill()
    cluster.scheduler.run_for(5)
    for gateway in cluster.gateways:
        assert not gateway.node.intake.certified.version.is_training
        assert 0 < gateway.node.intake.get_remaining_s() <= PERIOD_S
