import re
from inspect import getsource

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.errors import InputError
from maskvote.file_format import FileFormat
from maskvote.model import features, filters, mask, network, scaling, specification
from maskvote.model.model_file import MODEL_FORMAT, Model, StoredModel, load_model, predict_clips, save_model
from maskvote.model.public_random import generate_words
from maskvote.model.specification import (
    compute_scoring_hash,
    compute_specification_hash,
    get_recorded_specification,
)
from tests.recordings.clip_files import create_model, generate_trusted_clips


def test_released_specifications_are_unchanged():
    """If this fails, restore the old values and code, and add a new version beside them."""
    assert [compute_scoring_hash(version)[:8].hex() for version in (1, 2)] == [
        "1f32f004a6161b39",
        "66b770ef23e4f05d",
    ]
    indexes = np.arange(12_000)
    samples = (generate_words(1, indexes) / 2.0**64 - 0.5 + np.sin(indexes)) * np.minimum(1, indexes / 2000)
    samples[5000], samples[9000:9500] = 300, 8 * samples[9000:9500]
    views = np.vstack([features.extract_features([samples], 8000, version)[0] for version in (1, 2)])
    sums = np.add.reduceat(views, [0, 40, 80, 128, 160, 192], axis=1)[:, [0, 1, 3, 4, 5]]
    expected = [
        [-245.659, -242.327, 107.261, 36.736, 19.654],
        [-421.298, -396.351, 12.416, 20.828, 17.956],
        [-441.389, -430.594, 5.844, 18.197, 17.947],
    ]
    np.testing.assert_allclose(sums, expected, atol=0.005)


@pytest.mark.parametrize(
    "module", [features, filters, scaling, network, mask], ids=lambda module: module.__name__
)
def test_every_constant_is_recorded(module):
    targets = " ".join(re.findall(r"^([A-Z_, ]+) = ", getsource(module), re.MULTILINE))
    names = {f"{module.__name__.rpartition('.')[2]}.{name}" for name in re.findall(r"\b[A-Z]\w+", targets)}
    # It postdates both specifications' hashes, and replaces only densities that rounding errors determine.
    assert features.MIN_DENSITY_RATIO == 1e-10
    assert names and names - {"features.MIN_DENSITY_RATIO"} <= get_recorded_specification(2).constants.keys()


@pytest.mark.parametrize(
    ("file_version", "module", "name"),
    [
        (1, network, "ACTIVATION_OFFSET"),
        (1, features, "WARP_HZ"),
        (2, network, "ACTIVATION_OFFSET"),
        (2, filters, "TONE_RATIO"),
    ],
)
def test_a_changed_constant_refuses_a_stored_model(tmp_path, monkeypatch, file_version, module, name):
    path, model = tmp_path / "model", create_model(feature_version=file_version)
    save_model(path, model)
    if file_version == 1:
        path.write_bytes(FileFormat("", b"MASKVOTE", 1, Model, 0).encode_body(model))
    assert load_model(path) == model
    monkeypatch.setattr(module, name, getattr(module, name) * 1.001)
    with pytest.raises(InputError, match=f"model: .*{name} = .* would give other scores"):
        load_model(path)
    with pytest.raises(InputError, match=name):
        compute_specification_hash.__wrapped__(model.settings)


def test_a_model_of_another_release_is_refused_unless_only_the_rule_differs(tmp_path):
    path, model, current = tmp_path / "model", create_model(), get_recorded_specification(2)
    for name, changes in {
        "POOL_OFFSET": {"constants": current.constants | {"network.POOL_OFFSET": 0.25}},
        "NEW_GAIN": {"constants": current.constants | {"network.NEW_GAIN": 2}},
        "network_version": {"network_version": 9},
        "feature_version": {"feature_version": 9},
    }.items():
        path.write_bytes(MODEL_FORMAT.encode_body(StoredModel(replace(current, **changes), model)))
        with pytest.raises(InputError, match=name):
            load_model(path)
    path.write_bytes(MODEL_FORMAT.encode_body(StoredModel(replace(current, rule_version=9), model)))
    assert load_model(path) == model


def test_a_cluster_s_hash_covers_features_and_rule_and_checks_the_stored_settings(monkeypatch):
    first, second = (create_model(feature_version=version).settings for version in (1, 2))
    compute_hash = compute_specification_hash.__wrapped__
    hashes = {compute_hash(first), compute_hash(second)}
    with pytest.raises(InputError, match="has the hash"):
        compute_hash(replace(second, scoring_hash=compute_scoring_hash(1)))
    stored = replace(second, scoring_hash=compute_scoring_hash(2))
    monkeypatch.setattr(specification, "RULE_VERSION", 99)
    assert len(hashes | {compute_hash(stored)}) == 3


def test_features_of_the_other_specification_are_refused():
    with pytest.raises(InputError, match="feature_version 2, but the model has 1"):
        predict_clips(create_model(feature_version=1), generate_trusted_clips().features)
