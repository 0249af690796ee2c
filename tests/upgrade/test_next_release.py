"""Real processes go up to a test-only next release and back, one at a time, while rounds and reads go on."""

import random
from functools import partial

import pytest

from maskvote.errors import InputError
from maskvote.protocol.cluster_versions import CLUSTER_VERSION, get_alpn_protocol, list_spoken_versions
from maskvote.provisioning import local_cluster
from maskvote.runtime import links, peer_versions
from tests.provisioning.running_cluster import CLOUDS, RunningCluster, wait_until
from tests.upgrade.alarm_poller import poll_alarms

NEXT_VERSION, NEXT_RELEASE = CLUSTER_VERSION + 1, "99.0.0"


def run_next_release(job):
    links.ALPN_VERSIONS = {get_alpn_protocol(number): number for number in list_spoken_versions(NEXT_VERSION)}
    peer_versions.CLUSTER_VERSION, peer_versions.RELEASE = NEXT_VERSION, NEXT_RELEASE
    job()


def install_release(cluster, name, is_next):
    job = local_cluster.list_node_jobs(cluster.directory)[name]
    cluster.stop_nodes(name)
    cluster.start_node(name, partial(run_next_release, job) if is_next else job)


def get_releases(cluster):
    return {row["node"]: row["release"] for row in cluster.run_json("upgrade", "status")["nodes"]}


def test_nodes_go_up_and_back_in_any_order_until_finalize(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.start_sensors()
        assert cluster.run_json("upgrade", "status")["is_finalized"]
        expected = dict.fromkeys(local_cluster.list_node_jobs(cluster.directory), peer_versions.RELEASE)
        *names, last_name = random.Random(1).sample(sorted(expected), len(expected))
        steps = [(name, True) for name in names[:3]] + [(name, False) for name in names[:2]]
        with poll_alarms(cluster.client.config_file):
            for name, is_next in [*steps, *((name, True) for name in (*names[3:], *names[:2]))]:
                install_release(cluster, name, is_next)
                cluster.wait_for_nodes()
                expected[name] = NEXT_RELEASE if is_next else peer_versions.RELEASE
                wait_until(lambda: get_releases(cluster) == expected, f"the releases {expected}")
                cluster.wait_for_round()
                has_next_cloud = NEXT_RELEASE in map(expected.get, CLOUDS)
                assert cluster.run_json("upgrade", "status")["is_finalized"] != has_next_cloud
            with pytest.raises(InputError, match=f"old release: {last_name};|upgrade every cloud node first"):
                cluster.run("upgrade", "finalize")
            install_release(cluster, last_name, True)
            cluster.wait_for_nodes()
            assert cluster.run_json("upgrade", "finalize")["cluster_version"] == NEXT_VERSION
            cluster.wait_for_round()

            cluster.wait_for_nodes()
            install_release(cluster, "cloud-1", False)
            wait_until(lambda: not cluster.processes["cloud-1"].is_alive(), "the refused start")
            assert (
                "a finalized upgrade cannot be undone" in (cluster.directory / "run/cloud-1.log").read_text()
            )
            install_release(cluster, "gateway-1", False)
            cluster.wait_for_status(lambda status: "incompatible release: gateway-1" in status.reason)
            cluster.wait_for_round()
