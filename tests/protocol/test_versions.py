import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.model.mask import Publication
from maskvote.protocol.keys import TrustAnchor, sign_key_set
from maskvote.protocol.versions import (
    Certificate,
    CertifiedVersion,
    Version,
    get_signed_content,
    is_certificate_valid,
)

ROOT_KEY, *CLOUD_KEYS = (Ed25519PrivateKey.from_private_bytes(bytes([seed]) * 32) for seed in range(4))
PUBLIC_KEYS = tuple(key.public_key().public_bytes_raw() for key in CLOUD_KEYS)
ANCHOR = TrustAnchor(b"c" * 16, ROOT_KEY.public_key().public_bytes_raw())
VERSION = Version(7, 2, 4200, Publication(bytes([0, 1, 2]), 7, 0.5), True)


def certify_version(signers=(0, 2), root_key=ROOT_KEY):
    signatures = tuple(
        CLOUD_KEYS[signer].sign(get_signed_content(ANCHOR.cluster_id, VERSION)) for signer in signers
    )
    key_set = sign_key_set(root_key, ANCHOR.cluster_id, 1, PUBLIC_KEYS)
    return CertifiedVersion(VERSION, Certificate(1, signers, signatures), key_set)


def test_two_cloud_signatures_are_accepted():
    assert is_certificate_valid(ANCHOR, certify_version())


@pytest.mark.parametrize(
    "changes",
    [
        {"number": 8},
        {"number": -1},
        {"epoch": 3},
        {"deadline_s": 4201},
        {"is_training": False},
        {"model_id": b"a" * 32},
        {"model_id": b"a" * 31},
        {"publication": replace(VERSION.publication, levels=bytes([0, 1, 1]))},
        {"publication": replace(VERSION.publication, step=6)},
        {"publication": replace(VERSION.publication, threshold=0.25)},
        {"publication": replace(VERSION.publication, threshold=1e30)},
    ],
)
def test_every_field_is_signed(changes):
    assert not is_certificate_valid(ANCHOR, replace(certify_version(), version=replace(VERSION, **changes)))


def test_one_node_cannot_sign_twice():
    assert not is_certificate_valid(ANCHOR, certify_version(signers=(1, 1)))


def test_key_set_needs_the_root_signature():
    assert not is_certificate_valid(ANCHOR, certify_version(root_key=CLOUD_KEYS[0]))


def test_other_cluster_is_refused():
    assert not is_certificate_valid(TrustAnchor(b"d" * 16, ANCHOR.root_public_key), certify_version())
