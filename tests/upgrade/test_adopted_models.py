"""`init --model` with a file of an earlier release, which before 0.3.0 does not list its training clips."""

import pytest

from maskvote.errors import InputError
from maskvote.model.clip_copies import compute_fingerprints, mark_known
from maskvote.model.clips import decode_clips
from maskvote.model.model_file import load_model
from maskvote.provisioning.adopted_clips import assign_adopted_roles
from maskvote.recordings.manifests import load_trusted_clips
from maskvote.sensor.config import load_enrollment
from tests.upgrade import clips


def list_roles(fixture_directory, clip_indexes):
    """Return (is_shared in the new cluster, in the old one) for a manifest of these clips."""
    manifest = clips.write_trusted_clips(fixture_directory / "trusted")
    header, *lines = manifest.read_text().splitlines()
    manifest.write_text("\n".join([header, *(lines[index] for index in clip_indexes)]))
    model = load_model(fixture_directory / "model.maskvote")
    trusted, _ = load_trusted_clips(manifest, 1, model.settings.scaling.feature_version)
    held = decode_clips(load_enrollment(fixture_directory / "cluster/sensors/enrollment.bin").shared_clips)
    was_shared = mark_known(compute_fingerprints(trusted), compute_fingerprints(held))
    return assign_adopted_roles(model, trusted, manifest)[0].is_shared, was_shared


@pytest.mark.parametrize("clip_indexes", [range(40), range(39, -1, -1)])
def test_original_manifest_keeps_its_roles(fixture_directory, clip_indexes):
    is_shared, was_shared = list_roles(fixture_directory, clip_indexes)
    assert is_shared.tolist() == was_shared.tolist() and is_shared.sum() == 20


@pytest.mark.parametrize("clip_indexes", [range(2, 40), range(39)])
def test_edited_manifest_is_refused_unless_the_model_lists_its_clips(
    fixture_directory, clip_indexes, request
):
    if not any(release in request.node.name for release in ("0.1.0", "0.2.0")):
        is_shared, was_shared = list_roles(fixture_directory, clip_indexes)
        assert is_shared[was_shared].all()
        return
    with pytest.raises(InputError, match="does not list which others"):
        list_roles(fixture_directory, clip_indexes)
