"""`init --model` keeps a released model, which `rollback 0` deploys."""

import msgspec

from maskvote.cloud.api.client import ApiClient
from maskvote.model.mask import round_to_release
from maskvote.model.model_file import load_model, save_model
from maskvote.model.novelty import fit_release_novelty
from maskvote.provisioning.planning import find_initial_release
from maskvote.recordings.manifests import load_all_trusted_clips
from tests.provisioning.running_cluster import WAIT_TIMEOUT_S, RunningCluster, run_cli


class InitializedCluster(RunningCluster):
    def __init__(self, directory):
        self.directory, self.processes = directory, {}
        self.client = ApiClient(directory / "operators/admin/operator.toml", WAIT_TIMEOUT_S)


def test_rollback_to_version_0_releases_the_model_file(tmp_path):
    run_cli("example", tmp_path / "example", "--sensors", 4, "--districts", 2)
    arguments = ("init", tmp_path / "example/fleet.csv", manifest := tmp_path / "example/trusted/labels.csv")
    run_cli(*arguments, "-o", tmp_path / "first", "--width", 4)
    version = load_model(tmp_path / "first/model.maskvote")
    assert find_initial_release(version) is None
    scaling, levels = version.settings.scaling, round_to_release(version.settings, version.publication.levels)
    clips, _ = load_all_trusted_clips(manifest, scaling.feature_version, 1000, False)
    publication = msgspec.structs.replace(version.publication, levels=levels, step=9, threshold=0.25)
    release = msgspec.structs.replace(
        version, publication=publication, novelty=fit_release_novelty(scaling, clips)
    )
    save_model(tmp_path / "release.maskvote", release)
    run_cli(*arguments, "-o", tmp_path / "second", "--model", tmp_path / "release.maskvote")
    with InitializedCluster(tmp_path / "second") as cluster:
        cluster.run("rollback", 0)
        cluster.run("download", tmp_path / "deployed.maskvote")
    deployed = load_model(tmp_path / "deployed.maskvote")
    assert (deployed.version, deployed.publication, deployed.novelty) == (1, publication, release.novelty)
