"""Model IDs, and the signatures that cover them. The expected bytes follow docs/reference/protocol.md."""

import hashlib
from itertools import product

import pytest
from msgspec.structs import replace

from maskvote.model.scaling import FeatureScaling
from maskvote.model.settings import TrainingSettings
from maskvote.model.specification import compute_model_id, compute_scoring_hash
from maskvote.protocol import releases, review_messages, versions
from maskvote.protocol.keys import sign_key_set
from tests.protocol.test_versions import ANCHOR, CLOUD_KEYS, PUBLIC_KEYS, ROOT_KEY, VERSION

SCALING = FeatureScaling(8, b"offsets", b"projection", feature_version=2)
SETTINGS = TrainingSettings(258, SCALING, b"", channel_counts=(4, 3), hidden_count=5, mask_bits_per_weight=1)
KEY_SET = sign_key_set(ROOT_KEY, ANCHOR.cluster_id, 1, PUBLIC_KEYS)
MODEL_IDS = b"", b"a" * 32, b"b" * 32


def test_model_id_has_the_documented_layout():
    fields = bytes.fromhex("0000000000000102 01 02 0004 0003 0005 0008")
    content = b"maskvote model 1" + compute_scoring_hash(2) + fields + b"offsets" + b"projection"
    assert compute_model_id(SETTINGS) == hashlib.sha256(content).digest()


def test_whatever_changes_a_score_changes_the_model_id():
    scalings = [{"band_count": 12}, {"offsets": b"Offsets"}, {"projection": b"p"}, {"feature_version": 1}]
    changes = [
        {},
        {"seed": 259},
        {"channel_counts": (3, 4)},
        {"channel_counts": (4, 3, 5)},
        {"hidden_count": 6},
        {"mask_bits_per_weight": 3},
        *({"scaling": replace(SCALING, **change)} for change in scalings),
    ]
    assert len({compute_model_id(replace(SETTINGS, **change)) for change in changes}) == len(changes)


def test_training_parameters_keep_the_model_id():
    changed = replace(SETTINGS, round_count=7, learning_rate=0.5, voted_layers=(0,), vote_rms=0.1)
    assert compute_model_id(changed) == compute_model_id(SETTINGS)


def build_contents(model_id):
    """Return the signed contents of a version, a release, a teacher and shared clips."""
    cluster_id, publication = ANCHOR.cluster_id, VERSION.publication
    teacher = review_messages.Teacher(7, publication, model_id)
    return [
        versions.get_signed_content(cluster_id, replace(VERSION, model_id=model_id)),
        releases.get_signed_release_content(cluster_id, releases.Release(7, publication, b"n", model_id)),
        review_messages.get_signed_teacher_content(cluster_id, teacher),
        review_messages.get_signed_clips_content(cluster_id, 7, b"clips", model_id),
    ]


def test_first_model_signs_the_contents_of_release_0_5_0():
    digest = hashlib.sha256(b"".join(build_contents(b""))).hexdigest()
    assert digest == "3037cf36640a88436c9d30c75bb0141036ffb84cec72315ef5a39f753b16dd1e"


def test_later_model_signs_its_id_after_the_cluster_id():
    cluster_id, model_id = ANCHOR.cluster_id, MODEL_IDS[1]
    expected = [
        content.replace(b" 1" + cluster_id, b" 2" + cluster_id + model_id) for content in build_contents(b"")
    ]
    assert build_contents(model_id) == expected != build_contents(b"")


@pytest.mark.parametrize(("signed_id", "checked_id"), list(product(MODEL_IDS, repeat=2)))
def test_signature_verifies_only_for_its_model(signed_id, checked_id):
    version, release, teacher = (
        versions.Certificate(1, (0, 1), tuple(key.sign(content) for key in CLOUD_KEYS[:2]))
        for content in build_contents(signed_id)[:3]
    )
    clips = review_messages.SharedClips(7, b"clips", 0, CLOUD_KEYS[0].sign(build_contents(signed_id)[3]))
    checked_release = releases.Release(7, VERSION.publication, b"n", checked_id)
    checked_teacher = review_messages.Teacher(7, VERSION.publication, checked_id)
    results = [
        versions.is_certificate_valid(
            ANCHOR, versions.CertifiedVersion(replace(VERSION, model_id=checked_id), version, KEY_SET)
        ),
        releases.is_release_certificate_valid(
            ANCHOR, releases.CertifiedRelease(checked_release, release, KEY_SET)
        ),
        review_messages.is_teacher_certified(
            ANCHOR, review_messages.CertifiedTeacher(checked_teacher, teacher), KEY_SET
        ),
        review_messages.are_clips_signed(ANCHOR, clips, KEY_SET, checked_id),
    ]
    assert results == [signed_id == checked_id] * 4
