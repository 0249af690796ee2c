"""Training from a release that a restore has adopted, with a network that has unvoted layers."""

import pytest

from maskvote.cloud.state import commands
from maskvote.model.mask import TOP_LEVEL
from maskvote.protocol import model_codec
from maskvote.release import computation
from maskvote.simulation.deterministic import deployment
from tests.cloud import cluster_harness
from tests.cloud.test_restore_without_release import create_cluster_with_early_backup


@pytest.fixture
def unvoted_layer(monkeypatch):
    monkeypatch.setitem(deployment.TINY_NETWORK, "voted_layers", (1,))
    monkeypatch.setattr(cluster_harness, "create_deployment", deployment.create_deployment.__wrapped__)
    distill_release = computation.distill_release

    def flip_first_weight(settings, *arguments):
        """A distillation may change the unvoted weights, which one of this size does not."""
        levels = distill_release(settings, *arguments)
        return bytes([TOP_LEVEL - levels[0]]) + levels[1:]

    monkeypatch.setattr(computation, "distill_release", flip_first_weight)


@pytest.mark.parametrize("is_retrained", [False, True])
def test_sensors_can_decode_a_version_that_starts_from_an_adopted_release(unvoted_layer, is_retrained):
    cluster, backup, _ = create_cluster_with_early_backup()
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(lambda: cluster.state.release)
    settings, base = cluster.state.parameters.settings, cluster.state.version.publication.levels
    assert len(settings.voted_indexes) < settings.weight_count
    cluster.run_command(commands.Retrain() if is_retrained else commands.RollBack(cluster.first.number))
    levels = cluster.state.version.publication.levels
    encoded = model_codec.encode_version_levels(settings, levels, base)
    assert model_codec.decode_version_levels(settings, encoded, base) == levels
