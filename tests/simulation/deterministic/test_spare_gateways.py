"""The checker does not take an entry's word for a gateway that is no district's primary."""

import pytest

from maskvote.cloud.rounds.collection import Collection
from maskvote.cloud.state import commands
from maskvote.simulation.deterministic.checker import ViolationError
from tests.cloud.cluster_harness import Cluster, create_cluster_with_missing_idle_gateways


@pytest.mark.parametrize("has_district", [True, False])
def test_dead_spare_gateway_that_completes_a_quorum_is_caught(monkeypatch, has_district):
    cluster = Cluster(5, 5)
    for district, gateways in {0: (1, 0 if has_district else 2), 4: (4, 3)}.items():
        cluster.run_command(
            commands.AssignDistrict(commands.DistrictAssignment(f"district-{district}", *gateways))
        )
    cluster.gateways[0].kill()
    cluster.stop_sensors([3, 4])
    cluster.run_command(commands.RollBack(1))
    monkeypatch.setattr(Collection, "_add_known_signers", lambda _, step, __: step.add_spare_signer(0, 0))
    with pytest.raises(ViolationError, match=rf"P4: .* 2 of {4 + has_district} gateways"):
        cluster.scheduler.run_for(20)


def test_round_without_60_percent_of_all_gateways_is_caught(monkeypatch):
    cluster = create_cluster_with_missing_idle_gateways()
    monkeypatch.setattr(Collection, "_count_responsive_idle_gateways", lambda _: 2)
    with pytest.raises(ViolationError, match=r"P4: .* 3 of 7 gateways"):
        cluster.scheduler.run_for(20)
