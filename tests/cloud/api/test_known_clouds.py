import contextlib

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from maskvote.cloud.api.known_clouds import FILE_NAME, KnownClouds
from maskvote.cloud.state.operators import CloudRecord, CloudRegistry
from maskvote.errors import InputError
from maskvote.protocol.keys import Identity, TrustAnchor, sign_key_set

ROOT_KEY, OTHER_KEY = (Ed25519PrivateKey.from_private_bytes(bytes([seed] * 32)) for seed in (1, 2))
ANCHOR = TrustAnchor(bytes(16), ROOT_KEY.public_key().public_bytes_raw())


def create_identity(index, generation):
    return Identity(f"cloud-{index}", generation, bytes([index, generation] * 16))


def create_registry(*generations, root_key=ROOT_KEY, cluster_id=ANCHOR.cluster_id, claimed=None):
    records = enumerate(claimed or generations)
    nodes = tuple(CloudRecord(f"c{index}:1", f"c{index}:2", value) for index, value in records)
    keys = tuple(create_identity(*item).public_key for item in enumerate(generations))
    return CloudRegistry(key_set=sign_key_set(root_key, cluster_id, sum(generations), keys), nodes=nodes)


SOURCE = create_identity(2, 0)


def test_generation_never_decreases_with_concurrent_clients(tmp_path):
    first, second = KnownClouds(tmp_path, ANCHOR), KnownClouds(tmp_path, ANCHOR)
    first.update_registry(create_registry(0, 2, 0), SOURCE)
    second.update_registry(create_registry(0, 1, 0), SOURCE)
    first.update_registry(create_registry(0, 0, 0), SOURCE)
    known = KnownClouds(tmp_path, ANCHOR)
    assert [known.is_replaced(create_identity(1, value)) for value in (1, 2, 3)] == [True, False, False]
    assert not known.is_replaced(create_identity(0, 0))
    assert known.list_addresses() == ["c1:2"]


def test_unwritable_bundle_keeps_the_registry_in_memory(tmp_path):
    known = KnownClouds(tmp_path / "absent", ANCHOR)
    known.update_registry(create_registry(1, 0, 0), SOURCE)
    assert known.is_replaced(create_identity(0, 0))


@pytest.mark.parametrize(
    "forgery", [{"root_key": OTHER_KEY}, {"cluster_id": b"x" * 16}, {"claimed": (9, 9, 0)}]
)
def test_unsigned_registry_is_neither_learned_nor_read(tmp_path, forgery):
    known, forged = KnownClouds(tmp_path, ANCHOR), create_registry(1, 1, 0, **forgery)
    known.update_registry(forged, SOURCE)
    assert known.registry is None and not known.path.exists()
    known.path.write_bytes(msgspec.json.encode(forged))
    with pytest.raises(InputError, match="root key did not sign it; delete the file"):
        KnownClouds(tmp_path, ANCHOR)


def test_unsigned_fields_cannot_displace_a_signed_key(tmp_path):
    known, misleading = KnownClouds(tmp_path, ANCHOR), create_registry(1, 0, 0, claimed=(0, 1, 0))
    known.update_registry(misleading, create_identity(0, 0))
    assert known.registry is None
    known.update_registry(misleading, SOURCE)
    assert [known.is_replaced(create_identity(index, 0)) for index in range(3)] == [True, False, False]


@settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(st.data())
def test_damaged_file_is_named(tmp_path, data):
    with contextlib.suppress(FileNotFoundError):
        (tmp_path / FILE_NAME).unlink()
    KnownClouds(tmp_path, ANCHOR).update_registry(create_registry(1, 0, 0), SOURCE)
    content = (tmp_path / FILE_NAME).read_bytes()
    length = data.draw(st.integers(0, len(content) - 3))
    (tmp_path / FILE_NAME).write_bytes(content[:length] + data.draw(st.binary(max_size=1)))
    with pytest.raises(InputError, match=f"{FILE_NAME}: .*delete the file"):
        KnownClouds(tmp_path, ANCHOR)
