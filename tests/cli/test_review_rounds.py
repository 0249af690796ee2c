"""`maskvote sensor` and the operator's commands in a fleet without any label."""

from maskvote.protocol.config import read_toml
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.upgrade.clips import write_clips


def test_sensors_without_labels_train_to_the_end_of_the_schedule(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        for seed, file in enumerate(sorted(cluster.directory.glob("sensors/*.toml"))):
            write_clips(
                directory := cluster.directory / read_toml(file)["recordings_directory"], seed, [8000] * 4
            )
            (directory / "labels.csv").unlink()
        cluster.start_sensors()
        cluster.wait_for_round(round_kind="review", counted_votes=6)
        versions = cluster.list_versions()
        assert [entry["source"] for entry in versions[:3]] == ["genesis", "no_labels", "round"]
        assert "review rounds with teacher 1" in cluster.run("status")
        assert "review round" in cluster.run("rounds")
        assert "0 labelled, then 1,000 review" in cluster.run("configure")
        wait_until(
            lambda: cluster.list_versions()[-1]["mask_sha256"] != versions[0]["mask_sha256"], "a new mask"
        )
        cluster.run("configure", "--rounds", 1, "--round-period-s", 10)
        cluster.wait_for_status(lambda status: status.progress.phase == "finished")
