"""Unseals report keys with this cloud node's key."""

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.report_keys import get_report_key_table
from maskvote.protocol.sealed_keys import (
    KEY_TYPE,
    KeyDecryptor,
    KeyIds,
    apply_key_stream,
    split_cloud_secrets,
    unseal_secret,
)


class Keyring:
    def __init__(self, state: ClusterState, node_key: Ed25519PrivateKey) -> None:
        self._state, self._node_key = state, node_key
        self._decryptor: KeyDecryptor | None = None
        self._wrapping_key: bytes | None = None

    @property
    def is_locked(self) -> bool:
        """Whether the log has report keys that are not sealed to this node, as just after its replacement."""
        if self._decryptor is None:
            sealed_secrets = split_cloud_secrets(get_report_key_table(self._state).keys.sealed_secret)
            secret = sealed_secrets.get(self._node_key.public_key().public_bytes_raw())
            if secret and (wrapping_key := unseal_secret(secret, self._node_key)) is not None:
                self._decryptor, self._wrapping_key = KeyDecryptor(wrapping_key), wrapping_key
        return self._decryptor is None and bool(get_report_key_table(self._state).keys.key_ids)

    def find_key(self, sensor: int, key_generation: int) -> bytes | None:
        if self.is_locked or self._decryptor is None:
            return None
        return self._decryptor.find_key(get_report_key_table(self._state).keys, sensor, key_generation)

    def find_keys(self, key_ids: KeyIds) -> tuple[bytes, NDArray[np.bool_]]:
        """Return the concatenated keys, and which of them are known."""
        if self.is_locked or self._wrapping_key is None:
            return bytes(len(key_ids) * KEY_TYPE.itemsize), np.zeros(len(key_ids), np.bool_)
        keys = get_report_key_table(self._state).keys
        return apply_key_stream(self._wrapping_key, key_ids, keys.select_keys(key_ids)), keys.find_rows(
            key_ids
        )[1]
