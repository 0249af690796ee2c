"""Signs each sensor's committed labels, so that its gateways cannot change them."""

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.labels import resolve_labels
from maskvote.protocol.field_messages import Rows
from maskvote.protocol.keys import parse_node_name
from maskvote.protocol.label_certificates import LabelCertificate, get_signed_label_content
from maskvote.runtime.credentials import Credentials


class LabelSigner:
    def __init__(self, state: ClusterState, credentials: Credentials) -> None:
        self._state, self._cluster_id = state, credentials.anchor.cluster_id
        self._index, self._signing_key = (
            parse_node_name(credentials.identity.name)[1],
            credentials.signing_key,
        )
        self._public_key = self._signing_key.public_key().public_bytes_raw()

    def sign_labels(self, sensors: NDArray[np.integer], rows: Rows) -> dict[int, LabelCertificate]:
        """`rows` are all committed rows of `sensors`, in the table's order. A replaced key signs nothing."""
        key_set, log_index = self._state.topology.key_set, self._state.log.commit_index
        if key_set.public_keys[self._index] != self._public_key:
            return {}
        resolved, certificates = resolve_labels(rows), {}
        cursors = dict(zip(rows["sensor"].tolist(), rows["entry"].tolist(), strict=True))
        starts, stops = (np.searchsorted(resolved["sensor"], sensors, side) for side in ("left", "right"))
        for sensor, start, stop in zip(sensors.tolist(), starts, stops, strict=True):
            cursor = cursors.get(sensor, 0)
            content = get_signed_label_content(
                self._cluster_id, sensor, cursor, log_index, resolved[start:stop]
            )
            certificates[sensor] = LabelCertificate(
                cursor, log_index, key_set.generation, self._index, self._signing_key.sign(content)
            )
        return certificates
