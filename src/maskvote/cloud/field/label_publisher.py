"""The leader signs each sensor's label pages, so that its gateways cannot change them."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.cloud.field.record_analysis import UnsignedPages
from maskvote.cloud.reports.label_pages import PageDistributor
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.label_pages import (
    encode_label_page,
    get_signed_page_content,
)
from maskvote.protocol.report_backhaul import SensorPages
from maskvote.runtime.credentials import Credentials

UNPUBLISHED = -1


class LabelPublisher:
    def __init__(self, state: ClusterState, credentials: Credentials, distributor: PageDistributor) -> None:
        self._state, self._credentials, self._distributor = state, credentials, distributor
        self._public_key = credentials.signing_key.public_key().public_bytes_raw()
        self._cursors = np.zeros(0, np.int32)
        self._key_generation: int | None = None  # None unless this node publishes

    @property
    def is_publishing(self) -> bool:
        return self._key_generation is not None and self._state.log.is_leader

    def handle_log_change(self) -> None:
        """A new leadership or key set outdates all pages. A replaced key signs nothing."""
        key_set = self._state.topology.key_set
        can_sign = (
            self._state.log.is_leader and key_set.public_keys[self._credentials.index] == self._public_key
        )
        if (generation := key_set.generation if can_sign else None) != self._key_generation:
            self._key_generation, self._cursors = generation, self._cursors[:0]

    def get_cursors(self) -> NDArray[np.int32]:
        """Return the last published cursor of each sensor, or UNPUBLISHED."""
        if (missing_count := self._state.fleet.sensor_count - len(self._cursors)) > 0:
            self._cursors = np.pad(self._cursors, (0, missing_count), constant_values=UNPUBLISHED)
        return self._cursors[: self._state.fleet.sensor_count]

    def publish_pages(self, sensor: int, cursor: int, unsigned: UnsignedPages | None) -> None:
        """`cursor` is that of the last page, or 0."""
        assert self._key_generation is not None
        self.get_cursors()[sensor] = cursor
        if unsigned is None:
            return
        credentials, journal_id, encoded = self._credentials, unsigned.journal_id, []
        for page in unsigned.pages:
            page = replace(page, log_index=self._state.log.commit_index, cloud_index=credentials.index)
            content = get_signed_page_content(
                credentials.anchor.cluster_id, sensor, journal_id, unsigned.checksum, page
            )
            page = replace(page, signature=credentials.signing_key.sign(content))
            encoded.append((page.cursor, encode_label_page(page)))
        self._distributor.set_pages(sensor, SensorPages(journal_id, self._key_generation, encoded))
