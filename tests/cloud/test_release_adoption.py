"""A thief of replaced cloud keys cannot make a restored log adopt a release."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands
from maskvote.protocol.releases import CertifiedRelease, get_signed_release_content
from maskvote.protocol.versions import Certificate
from maskvote.simulation.deterministic import deployment
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import ScriptedGate, finish_schedule, wait_for_rollout


def replace_cloud_keys(cluster, replaced_count):
    for index, cloud in enumerate(cluster.clouds[:replaced_count]):
        record = deployment.create_node_record(cloud.name)
        key_set = deployment.create_key_set(tuple(int(other <= index) for other in range(3)))
        cluster.run_command(
            commands.EnrollNode(cloud.name, 1, record.address, record.client_address, key_set)
        )
        cloud.kill()
        cloud.generation = 1
        cloud.boot()
        cluster.scheduler.run_for(5)


@pytest.mark.parametrize("claimed_signers", [(0, 1), (0, 2)])
@pytest.mark.parametrize("number_offset", [0, 1])
def test_release_signed_with_two_replaced_keys_is_not_adopted(monkeypatch, claimed_signers, number_offset):
    """The old key set still has the enrolled key of cloud-2, and the honest gateways offer their release."""
    monkeypatch.setattr(releaser, "compute_release", ScriptedGate())
    cluster = Cluster()
    backup = cluster.take_backup()
    wait_for_rollout(cluster, finish_schedule(cluster))
    expected = cluster.state.release
    replace_cloud_keys(cluster, 2)
    forged = replace(expected, number=expected.number + number_offset, novelty=b"forged")
    content = get_signed_release_content(deployment.CLUSTER_ID, forged)
    signatures = tuple(deployment.derive_key(name).sign(content) for name in ("cloud-0", "cloud-1"))
    offer = CertifiedRelease(
        forged, Certificate(0, claimed_signers, signatures), deployment.create_key_set((0, 0, 0))
    )
    cluster.gateways[0].node._held.release = offer
    held = [gateway.node._held.release for gateway in cluster.gateways]
    for gateway in cluster.gateways[1:]:
        gateway.node._held.release = None
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(5)
    adopter = cluster.leader._adopter
    assert cluster.leader.host.counters["rejected_release_offer"] > 0
    for _ in cluster.gateways:
        adopter.handle_offer(0, offer)
    cluster.scheduler.run_for(5)
    assert cluster.state.release is None
    adopter.handle_offer(1, held[1])
    adopter.handle_offer(0, offer)
    cluster.scheduler.run_for(5)
    assert cluster.state.release == expected
