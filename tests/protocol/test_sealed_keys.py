import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.gateway.pair_keys import decrypt_assignment
from maskvote.protocol.backhaul_messages import Assignment, DistrictAssignment
from maskvote.protocol.keys import derive_pair_key, derive_sensor_secret
from maskvote.protocol.sealed_keys import SealedKeys, compute_key_ids, seal_keys, unseal_secret

FLEET_SECRET = b"f" * 32
NODE_KEYS = st.binary(min_size=32, max_size=32).map(Ed25519PrivateKey.from_private_bytes)
OTHER_KEY = Ed25519PrivateKey.from_private_bytes(b"another gateway's private key...")


def build_assignment(node_key, sealed_sensors, sensors):
    """Both dictionaries map a sensor's index to its key generation."""
    sealed_ids = compute_key_ids(*np.array(sorted(sealed_sensors.items()), int).reshape(-1, 2).T)
    sealed = seal_keys(
        FLEET_SECRET, SealedKeys(7, 2, sealed_ids.tobytes()), node_key.public_key().public_bytes_raw()
    )
    roster, generations = np.array(sorted(sensors.items()), int).reshape(-1, 2).T
    district = DistrictAssignment(
        0,
        None,
        None,
        roster.astype("<u4").tobytes(),
        sealed.select_keys(compute_key_ids(roster, generations)),
        key_generations=generations.astype("<u2").tobytes(),
    )
    return Assignment(None, (), [district], sealed_secret=sealed.sealed_secret)


def list_valid_sensors(assignment, sensors):
    return [
        sensor
        for row, (sensor, generation) in enumerate(sorted(sensors.items()))
        if assignment.districts[0].pair_keys[16 * row : 16 * row + 16]
        == derive_pair_key(derive_sensor_secret(FLEET_SECRET, sensor, generation), 7, 2)
    ]


def test_keys_derive_by_hkdf():
    position = bytes.fromhex("0000000500000001")
    secret = HKDFExpand(SHA256(), 32, b"maskvote sensor 1" + position).derive(FLEET_SECRET)
    assert derive_sensor_secret(FLEET_SECRET, 5, 1) == secret
    assert derive_pair_key(secret, 5, 1) == HKDFExpand(SHA256(), 16, b"maskvote pair 1" + position).derive(
        secret
    )


@settings(max_examples=50, derandomize=True, deadline=None)
@given(NODE_KEYS, st.dictionaries(st.integers(0, 2**32 - 1), st.integers(0, 2**16 - 1), max_size=5))
def test_only_the_gateway_decrypts_its_keys(node_key, sensors):
    sealed = build_assignment(node_key, sensors, sensors)
    assert list_valid_sensors(decrypt_assignment(sealed, node_key, None, bytes), sensors) == sorted(sensors)
    assert list_valid_sensors(sealed, sensors) == []
    assert unseal_secret(sealed.sealed_secret, OTHER_KEY) is None


def test_rotated_or_added_sensor_has_no_key_until_it_is_sealed():
    sealed_sensors, sensors = {1: 0, 3: 0}, {1: 1, 3: 0, 9: 0}
    assignment = decrypt_assignment(
        build_assignment(OTHER_KEY, sealed_sensors, sensors), OTHER_KEY, None, bytes
    )
    assert list_valid_sensors(assignment, sensors) == list_valid_sensors(assignment, sealed_sensors) == [3]
    assert bytes(16) not in assignment.districts[0].pair_keys


def test_gateway_keeps_its_unchanged_keys_if_the_log_has_none_for_it():
    node_key, held_sensors, sensors = Ed25519PrivateKey.generate(), {1: 0, 3: 0}, {1: 1, 3: 0}
    held = decrypt_assignment(build_assignment(node_key, held_sensors, held_sensors), node_key, None, bytes)
    assignment = decrypt_assignment(build_assignment(OTHER_KEY, sensors, sensors), node_key, held, bytes)
    assert list_valid_sensors(assignment, sensors) == list_valid_sensors(assignment, held_sensors) == [3]
