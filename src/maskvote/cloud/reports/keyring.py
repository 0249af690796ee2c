"""Unseals single report keys with this cloud node's key."""

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.report_keys import get_report_key_table
from maskvote.protocol.sealed_keys import (
    KeyIds,
    apply_key_stream,
    compute_key_ids,
    split_cloud_secrets,
    unseal_secret,
)


class Keyring:
    def __init__(self, state: ClusterState, node_key: Ed25519PrivateKey) -> None:
        self._state, self._node_key = state, node_key
        self._wrapping_key: bytes | None = None

    @property
    def is_locked(self) -> bool:
        """Whether the log has report keys that are not sealed to this node, as just after its replacement."""
        sealed_secret = get_report_key_table(self._state).keys.sealed_secret
        if self._wrapping_key is None:
            public_key = self._node_key.public_key().public_bytes_raw()
            if secret := split_cloud_secrets(sealed_secret).get(public_key):
                self._wrapping_key = unseal_secret(secret, self._node_key)
        return self._wrapping_key is None and bool(get_report_key_table(self._state).keys.key_ids)

    def find_key(self, sensor: int, key_generation: int) -> bytes | None:
        keys = get_report_key_table(self._state).keys
        key_ids: KeyIds = compute_key_ids(np.array([sensor]), np.array([key_generation]))
        if self.is_locked or self._wrapping_key is None or not keys.find_rows(key_ids)[1][0]:
            return None
        return apply_key_stream(self._wrapping_key, key_ids, keys.select_keys(key_ids))
