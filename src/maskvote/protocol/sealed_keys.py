"""Pair keys on their way from the authority to a gateway, encrypted so that the cloud cannot read them.

Each generation of a gateway has a wrapping key. It is sealed to the gateway's node key with X25519 and
AES-GCM, and encrypts each pair key in AES-CTR mode, with the key's ID as the counter. See
journal/key-custody.md. Report keys reach the cloud nodes in the same way, under one shared wrapping key.
"""

import hashlib
from collections.abc import Mapping

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from maskvote.protocol.keys import PAIR_KEY_SIZE_BYTES, derive_key, derive_pair_key, derive_sensor_secret
from maskvote.protocol.reports import derive_report_key

CLOUD_RECIPIENT = -1  # in place of a gateway's index
KEY_ID_TYPE = np.dtype("<i8")
KEY_TYPE = np.dtype((np.void, PAIR_KEY_SIZE_BYTES))
KEY_GENERATION_COUNT = 2**16
X25519_KEY_SIZE_BYTES = 32
SEALED_SECRET_SIZE_BYTES = X25519_KEY_SIZE_BYTES + 32 + 16  # the sender's key, the secret and the tag
FIELD_PRIME = 2**255 - 19
_NONCE = bytes(12)  # Each AES-GCM key encrypts one message.

KeyIds = NDArray[np.int64]


class SealedKeys(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Pair keys of one generation of one gateway.

    `key_ids` is ascending int64[n] from `compute_key_ids`. `encrypted_keys` has 16 bytes for each, or is
    empty in a request for these keys. `sealed_secret` is the sealed wrapping key; it is empty in an addition.

    With `gateway` CLOUD_RECIPIENT they are report keys, and `split_cloud_secrets` decodes `sealed_secret`.
    """

    gateway: int
    generation: int
    key_ids: bytes
    encrypted_keys: bytes = b""
    sealed_secret: bytes = b""

    def get_key_ids(self) -> KeyIds:
        return np.frombuffer(self.key_ids, KEY_ID_TYPE)

    def find_rows(self, key_ids: KeyIds) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
        """Return the row of each of `key_ids` that is present, and which of them are."""
        own_ids = self.get_key_ids()
        rows = np.searchsorted(own_ids, key_ids)
        is_present = rows < len(own_ids)
        is_present[is_present] = own_ids[rows[is_present]] == key_ids[is_present]
        return rows[is_present], is_present

    def select_keys(self, key_ids: KeyIds) -> bytes:
        """Return the encrypted keys. A missing one is zeros, which decrypt to a key that no sensor has."""
        rows, is_present = self.find_rows(key_ids)
        keys = np.zeros(len(key_ids), KEY_TYPE)
        keys[is_present] = np.frombuffer(self.encrypted_keys, KEY_TYPE)[rows]
        return keys.tobytes()


def compute_key_ids(sensor_indexes: NDArray[np.integer], key_generations: NDArray[np.integer]) -> KeyIds:
    key_ids: KeyIds = sensor_indexes.astype(KEY_ID_TYPE) * KEY_GENERATION_COUNT + key_generations
    return key_ids


def seal_keys(
    fleet_secret: bytes, request: SealedKeys, public_key: bytes = b"", secret_ids: Mapping[int, str] = {}
) -> SealedKeys:
    """Return the requested keys, and with the gateway's Ed25519 `public_key` also its sealed wrapping key.

    For CLOUD_RECIPIENT, `public_key` is the concatenation of the cloud nodes' keys. `secret_ids` is the
    result of `select_secret_ids`.
    """
    gateway, generation, key_ids = request.gateway, request.generation, request.get_key_ids()
    sensors = (divmod(key_id, KEY_GENERATION_COUNT) for key_id in key_ids.tolist())
    secrets = (
        derive_sensor_secret(fleet_secret, index, key_generation, secret_ids.get(index, ""))
        for index, key_generation in sensors
    )
    if gateway == CLOUD_RECIPIENT:
        keys = b"".join(map(derive_report_key, secrets))
        wrapping_key = derive_key(fleet_secret, b"maskvote report wrapping 1", 0, 0)
        recipients = _split_bytes(public_key, X25519_KEY_SIZE_BYTES)
        sealed_secret = b"".join(key + _seal_secret(wrapping_key, key) for key in recipients)
    else:
        keys = b"".join(derive_pair_key(secret, gateway, generation) for secret in secrets)
        wrapping_key = derive_key(fleet_secret, b"maskvote wrapping 1", gateway, generation)
        sealed_secret = _seal_secret(wrapping_key, public_key) if public_key else b""
    encrypted_keys = apply_key_stream(wrapping_key, key_ids, keys)
    return SealedKeys(gateway, generation, request.key_ids, encrypted_keys, sealed_secret)


def apply_key_stream(wrapping_key: bytes, key_ids: KeyIds, keys: bytes) -> bytes:
    """Encrypt or decrypt. A counter recurs only with the same key, or if a restore passes its index on."""
    counters = np.zeros((len(key_ids), 2), KEY_ID_TYPE)
    counters[:, 0] = key_ids
    stream = Cipher(algorithms.AES(wrapping_key), modes.ECB()).encryptor().update(counters.tobytes())
    return (np.frombuffer(keys, np.uint8) ^ np.frombuffer(stream, np.uint8)).tobytes()


class KeyDecryptor:
    """`apply_key_stream` for single keys, at a tenth of its cost."""

    def __init__(self, wrapping_key: bytes) -> None:
        self._encryptor = Cipher(algorithms.AES(wrapping_key), modes.ECB()).encryptor()

    def find_key(self, keys: SealedKeys, sensor_index: int, key_generation: int) -> bytes | None:
        key_ids, key_id = keys.get_key_ids(), sensor_index * KEY_GENERATION_COUNT + key_generation
        if (row := int(key_ids.searchsorted(key_id))) == len(key_ids) or key_ids[row] != key_id:
            return None
        encrypted = keys.encrypted_keys[row * PAIR_KEY_SIZE_BYTES : (row + 1) * PAIR_KEY_SIZE_BYTES]
        stream = self._encryptor.update(key_id.to_bytes(PAIR_KEY_SIZE_BYTES, "little"))
        return (int.from_bytes(encrypted) ^ int.from_bytes(stream)).to_bytes(PAIR_KEY_SIZE_BYTES)


def unseal_secret(sealed_secret: bytes, node_key: Ed25519PrivateKey) -> bytes | None:
    """Return the wrapping key, or None unless it was sealed to `node_key`."""
    # The first half of this hash is the Ed25519 key's secret scalar (RFC 8032, section 5.1.5).
    scalar = hashlib.sha512(node_key.private_bytes_raw()).digest()[:X25519_KEY_SIZE_BYTES]
    sender, ciphertext = sealed_secret[:X25519_KEY_SIZE_BYTES], sealed_secret[X25519_KEY_SIZE_BYTES:]
    try:
        shared = X25519PrivateKey.from_private_bytes(scalar).exchange(
            X25519PublicKey.from_public_bytes(sender)
        )
        cipher = _create_cipher(shared, sender, node_key.public_key().public_bytes_raw())
        return cipher.decrypt(_NONCE, ciphertext, None)
    except (ValueError, InvalidTag):
        return None


def split_cloud_secrets(sealed_secret: bytes) -> dict[bytes, bytes]:
    """Return the sealed wrapping key of the report keys, by cloud node's public key."""
    pieces = _split_bytes(sealed_secret, X25519_KEY_SIZE_BYTES + SEALED_SECRET_SIZE_BYTES)
    return {piece[:X25519_KEY_SIZE_BYTES]: piece[X25519_KEY_SIZE_BYTES:] for piece in pieces}


def _split_bytes(data: bytes, size_bytes: int) -> list[bytes]:
    """A shorter last piece is dropped."""
    return [data[end - size_bytes : end] for end in range(size_bytes, len(data) + 1, size_bytes)]


def _seal_secret(wrapping_key: bytes, public_key: bytes) -> bytes:
    """The sender's key derives from the message, so a repeated command has the same content."""
    y = int.from_bytes(public_key, "little") % 2**255
    u = (1 + y) * pow(1 - y, -1, FIELD_PRIME) % FIELD_PRIME  # RFC 7748, section 4.1
    seed = derive_key(wrapping_key, b"maskvote sealing 1" + public_key, 0, 0)
    sender_key = X25519PrivateKey.from_private_bytes(seed)
    shared = sender_key.exchange(
        X25519PublicKey.from_public_bytes(u.to_bytes(X25519_KEY_SIZE_BYTES, "little"))
    )
    sender = sender_key.public_key().public_bytes_raw()
    return sender + _create_cipher(shared, sender, public_key).encrypt(_NONCE, wrapping_key, None)


def _create_cipher(shared_secret: bytes, sender: bytes, recipient: bytes) -> AESGCM:
    return AESGCM(hashlib.sha256(b"maskvote seal 1" + shared_secret + sender + recipient).digest())
