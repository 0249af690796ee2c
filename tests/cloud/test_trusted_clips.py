"""Adding and replacing trusted clips."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.cloud.state.trusted_clips import remove_copies
from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, encode_clips, list_training_rows, subsample_clips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import encode_calibration_features
from maskvote.release.gate import split_trusted_clips
from maskvote.simulation.deterministic import deployment
from tests.cloud import cluster_harness
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


def create_clips(cluster, count, seed=1):
    labels, shape = np.arange(count) % 2 == 0, cluster.state.trusted.features.shape[1:]
    features = np.random.default_rng(seed).normal(size=(count, *shape)) + labels[:, None, None]
    return LabelledClips(features.astype(np.float32), labels)


def list_identities(clips):
    """A clip's last feature identifies it; the tests do not perturb that one."""
    return set(clips.features[:, 0, -1].tolist())


def test_no_sequence_of_edits_makes_a_shared_clip_secret():
    cluster, rng = Cluster(), np.random.default_rng(0)
    cluster.run_command(commands.Pause())
    pool, ever_shared, previous_secret = create_clips(cluster, 80), set(), set()
    for _ in range(12):
        clips = pool.select_rows(rng.permutation(80)[: rng.integers(50, 80)])
        clips.features[..., :128] += rng.normal() + 1e-4 * rng.normal(size=128)  # another gain and processor
        cluster.run_command(commands.Retrain(encode_clips(clips), are_labels_confirmed=True))
        shared, secret = map(list_identities, split_trusted_clips(cluster.state.trusted))
        assert secret and not secret & ever_shared and not shared & previous_secret
        ever_shared, previous_secret = ever_shared | shared, secret


def test_rounds_commit_with_5000_added_clips_and_the_old_ones_keep_their_roles():
    cluster = Cluster()
    before = cluster.state.trusted
    cluster.run_command(commands.AddTrusted(encode_clips(create_clips(cluster, 5000)), True))
    commit_rounds(cluster, 2)
    trusted = cluster.state.trusted
    assert (len(trusted), len(list_training_rows(trusted))) == (len(before) + 5000, len(before) // 2 + 2500)
    assert np.flatnonzero(trusted.is_shared[: len(before)]).tolist() == list_training_rows(before).tolist()
    sample = subsample_clips(trusted, 400)
    assert len(sample) == 400
    assert list_identities(split_trusted_clips(sample)[1]) < list_identities(split_trusted_clips(trusted)[1])


@pytest.mark.parametrize("command_type", [commands.AddTrusted, commands.Retrain])
def test_unlisted_training_clips_of_an_adopted_model_are_refused(monkeypatch, command_type):
    """As after `init --model` with a file of 0.2.0 and only new clips, no list has the training clips."""
    trained, create_settings = create_clips(Cluster(), 200), deployment.create_settings

    def create_adopted_settings(*arguments, **options):
        calibration_features = encode_calibration_features(trained)
        return replace(create_settings(*arguments, **options), calibration_features=calibration_features)

    monkeypatch.setattr(deployment, "create_settings", create_adopted_settings)
    monkeypatch.setattr(cluster_harness, "create_deployment", deployment.create_deployment.__wrapped__)
    cluster = Cluster()
    with pytest.raises(InputError, match="does not list which others"):
        cluster.run_command(command_type(encode_clips(trained), are_labels_confirmed=True))
    cluster.run_command(command_type(encode_clips(create_clips(cluster, 200, 2)), are_labels_confirmed=True))


def test_copies_of_a_clip_are_added_once():
    cluster = Cluster()
    clip_count, copies = len(cluster.state.trusted), create_clips(cluster, 2).select_rows(np.arange(100) % 2)
    copies.features[:] += 1e-3 * np.random.default_rng(0).normal(size=copies.features.shape)
    cluster.run_command(commands.AddTrusted(encode_clips(copies), are_labels_confirmed=True))
    assert len(cluster.state.trusted) == clip_count + 2


def test_invalid_changes_are_refused_and_change_nothing():
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    state, new = cluster.state, create_clips(cluster, 200)
    trusted, model = state.trusted, Model(state.parameters.settings, state.version.publication, 0)
    swapped = LabelledClips(new.features, ~predict_clips(model, new.features)[1])
    for command_type, clips, message in (
        (commands.Retrain, swapped, "swapped.*--confirm-labels"),
        (commands.AddTrusted, swapped, "swapped.*--confirm-labels"),
        (commands.AddTrusted, trusted.select_rows(trusted.labels), "already trusted"),
        (commands.AddTrusted, LabelledClips(trusted.features[:1], ~trusted.labels[:1]), "the other label"),
        (commands.Retrain, new.select_rows(new.labels), "expected both labels"),
        (commands.Retrain, split_trusted_clips(trusted)[0], "some that stay secret"),
    ):
        with pytest.raises(InputError, match=message):
            cluster.run_command(command_type(encode_clips(clips)))
    assert cluster.state.trusted is trusted


def test_stored_clip_with_both_labels_does_not_block_additions():
    features = np.random.default_rng(0).normal(size=(3, 2, FEATURE_COUNT)).astype(np.float32)
    clips = LabelledClips(features[[0, 0, 1, 2]], np.array([True, False, True, False]))
    assert len(remove_copies(clips, stored_count=2)) == 3
    with pytest.raises(InputError, match="the other label"):
        remove_copies(clips, stored_count=1)
