"""A cloud node is lost with its key while the gateways have empty disks, on real processes."""

import shutil

import pytest

from maskvote.errors import InputError
from tests.provisioning.running_cluster import RunningCluster


def wipe_gateways(cluster):
    names = [name for name in cluster.processes if name.startswith("gateway-")]
    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.get_config_file(name).parent / "state")
        cluster.start_node(name)


def test_lost_cloud_node_is_replaced_after_the_override_that_status_names(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("pause")
        cluster.kill_nodes("cloud-2")
        wipe_gateways(cluster)
        cluster.run("resume")  # The other two have not restarted, so they admit the gateways.
        with pytest.raises(InputError, match="the log commits without cloud-2"):
            cluster.run("nodes", "override-quorum", "cloud-2", "--confirm")
        cluster.kill_nodes("cloud-1")
        wipe_gateways(cluster)
        cluster.start_node("cloud-1")
        status = cluster.wait_for_status(lambda status: "have kept their disks" in status.reason)
        assert status.health == "stalled" and "override-quorum" in status.advice
        for names, message in [
            (["cloud-2"], "add --confirm"),
            (["cloud-1", "cloud-2", "--confirm"], "needs two of the three"),
            (["cloud-3", "--confirm"], "cloud-3 does not exist"),
            (["cloud-1", "--confirm"], "cloud-1 is connected"),
        ]:
            with pytest.raises(InputError, match=message):
                cluster.run("nodes", "override-quorum", *names)
        for _ in range(2):
            output = cluster.run(
                "nodes", "override-quorum", "cloud-2", "--confirm", "--command-id", "lost-cloud-2"
            )
            assert "nodes replace cloud-2" in output
        cluster.run("nodes", "replace", "cloud-2")
        cluster.start_node("cloud-2")
        cluster.wait_for_nodes()
        actions = [row["action"] for row in cluster.run_json("audit")]
        assert actions == ["pause", "resume", "override_cloud_node", "enroll_node"]
