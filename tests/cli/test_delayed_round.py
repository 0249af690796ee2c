"""A round that lacks votes cannot close, so it must not hold back the commands that let it."""

from tests.provisioning.running_cluster import RunningCluster


def test_changes_of_the_fleet_apply_at_once_to_a_delayed_round(tmp_path):
    labels = tmp_path / "labels.csv"
    labels.write_text("sensor_id,start,end,label\ns1-0,2031-02-20,2031-03-02,leak\n")
    with RunningCluster(tmp_path / "cluster") as cluster:
        for arguments in (("sensors", "revoke", "s0-0"), ("labels", "import", labels)):
            cluster.wait_for_status(lambda status: "reported votes" in status.reason)
            cluster.run(*arguments)
            progress = cluster.client.get_status().progress
            assert (progress.active_sensors, progress.has_pending_fleet_change) == (5, False)
