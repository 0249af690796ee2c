"""The leader's answers to FieldRequests: each gateway's labels and alarm marks, a page at a time."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.label_signer import LabelSigner
from maskvote.cloud.field.tables import ALARMS, LABELS, POLICY_PART, ChunkedTable, get_served_policy
from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.field_backhaul import (
    MAX_CERTIFICATE_BATCH_SIZE,
    FieldPosition,
    FieldRequest,
    FieldUpdate,
    decode_rows,
    get_row_keys,
)
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.label_certificates import LabelCertificate
from maskvote.protocol.varints import encode_varints
from maskvote.runtime.host import Host

PAGE_ROW_COUNT = 128  # 2 kB, which delays a round on a slow backhaul by under a second
GATEWAYS_PER_STEP, SENSORS_PER_STEP, CERTIFICATES_PER_STEP = 32, 20_000, 128
SENSOR_KEY_MASK = 2**32 - 1
ROSTER_PARTS, POLICY_PARTS = ("fleet", "topology"), (POLICY_PART, "releases")


def list_gateway_sensors(state: ClusterState, gateway: int) -> NDArray[np.int64]:
    rosters = [state.rosters[district] for district in list_gateway_districts(state, gateway)]
    return np.concatenate([np.zeros(0, np.int64), *rosters])


class Distributor:
    def __init__(self, host: Host, state: ClusterState, signer: LabelSigner) -> None:
        self._host, self._state, self._signer = host, state, signer
        self._requests: dict[int, FieldRequest] = {}
        self._unchecked: dict[int, None] = {}  # an ordered set of gateways
        self._part_hashes: tuple[bytes, ...] = ()

    def add_request(self, gateway: int, request: FieldRequest) -> None:
        self._requests[gateway] = request
        self._schedule_checks([gateway])

    def remove_request(self, gateway: int) -> None:
        self._requests.pop(gateway, None)

    def handle_log_change(self) -> None:
        state, hashes = self._state, tuple[bytes, ...]()
        if state.log.is_leader:
            names = [*ROSTER_PARTS, *LABELS.list_parts(state), *ALARMS.list_parts(state), *POLICY_PARTS]
            hashes = state.get_part_hashes(list(filter(state.log.has_part, names)))
        if hashes != self._part_hashes:
            self._part_hashes = hashes
            self._schedule_checks(list(self._requests))

    def _schedule_checks(self, gateways: list[int]) -> None:
        if gateways and not self._unchecked:
            self._host.clock.call_later(0, self._answer_requests)
        self._unchecked |= dict.fromkeys(gateways)

    def _answer_requests(self) -> None:
        gateways, self._unchecked = list(self._unchecked), {}
        if not self._state.log.is_leader:
            return
        sizes = [len(list_gateway_sensors(self._state, gateway)) for gateway in gateways[:GATEWAYS_PER_STEP]]
        step_count = 1 + int(np.searchsorted(np.cumsum(sizes[:-1]), SENSORS_PER_STEP))
        checked_count = certificate_count = 0
        while checked_count < min(step_count, len(gateways)) and certificate_count < CERTIFICATES_PER_STEP:
            gateway, checked_count = gateways[checked_count], checked_count + 1
            if gateway in self._requests and (update := self._build_update(gateway)).end != update.request:
                del self._requests[gateway]
                self._host.send(get_gateway_name(gateway), update)
                certificate_count += len(update.certificates)
        self._schedule_checks(gateways[checked_count:])

    def _build_update(self, gateway: int) -> FieldUpdate:
        state, request = self._state, self._requests[gateway].position
        digests: dict[int, bytes] = state.compute_cached("roster_digests", ROSTER_PARTS, dict)
        if gateway not in digests:
            digests[gateway] = hashlib.sha256(list_gateway_sensors(state, gateway).tobytes()).digest()[:8]
        # A new key set or a restore outdates the certificates, so the gateway then loads all again.
        digest = digests[gateway] + encode_varints(
            state.topology.key_set.generation, state.log.incarnation_counter
        )
        held = request if request.roster_digest == digest else FieldPosition()
        label_start, label_end, labels, has_more_labels = self._read_page(LABELS, gateway, held.label_key)
        alarm_start, alarm_end, alarms, has_more_alarms = self._read_page(ALARMS, gateway, held.alarm_key)
        policy = get_served_policy(state)
        offsets = {index: policy.offsets.get(index, 0) for index in list_gateway_districts(state, gateway)}
        return FieldUpdate(
            request,
            FieldPosition(label_key=label_start, alarm_key=alarm_start),
            FieldPosition(digest, label_end, alarm_end, policy.rule, offsets),
            not (has_more_labels or has_more_alarms),
            self._host.schedule_clock.get_time_s(),
            labels,
            alarms,
            self._certify_labels(gateway, labels),
        )

    def _certify_labels(self, gateway: int, page: bytes) -> dict[int, LabelCertificate]:
        """Only a gateway's own sensors are certified, since only their rows are read."""
        sensors = np.array(self._requests[gateway].uncertified_sensors, np.int64)
        if not (page or len(sensors)):
            return {}
        positions, keys = self._get_gateway_rows(LABELS, gateway)
        latest_keys = np.intersect1d(
            get_row_keys(decode_rows(page, LABELS.row_type)), self._get_latest_label_keys(gateway)
        )
        sensors = sensors[np.isin(sensors, list_gateway_sensors(self._state, gateway), kind="table")]
        sensors = np.union1d(sensors, latest_keys & SENSOR_KEY_MASK)
        rows = LABELS.read_rows(self._state).take(positions[np.isin(keys & SENSOR_KEY_MASK, sensors)])
        return self._signer.sign_labels(sensors, rows)

    def _get_latest_label_keys(self, gateway: int) -> NDArray[np.int64]:
        """Return the key of each sensor's latest row, in ascending order."""
        parts = [*ROSTER_PARTS, *LABELS.list_parts(self._state)]
        cache: dict[int, NDArray[np.int64]] = self._state.compute_cached("latest_label_keys", parts, dict)
        if gateway not in cache:
            keys = self._get_gateway_rows(LABELS, gateway)[1][::-1]
            cache[gateway] = np.sort(keys[np.unique(keys & SENSOR_KEY_MASK, return_index=True)[1]])
        return cache[gateway]

    def _read_page(self, table: ChunkedTable, gateway: int, key: int) -> tuple[int, int, bytes, bool]:
        """Return (first key, last key, rows, whether more follow). An unknown `key` starts over at 0.

        A page ends between keys, so a gateway never holds only some of a sensor's rows of one entry.
        """
        positions, keys = self._get_gateway_rows(table, gateway)
        start = int(np.searchsorted(keys, key, "right"))
        if not start or keys[start - 1] != key:
            start = key = 0
        if start == len(keys):
            return key, key, b"", False
        last_key = int(keys[min(start + PAGE_ROW_COUNT, len(keys)) - 1])
        if table is LABELS:
            latest_keys = self._get_latest_label_keys(gateway)
            certified_keys = latest_keys[np.searchsorted(latest_keys, key, "right") :]
            last_key = min(last_key, int(certified_keys[:MAX_CERTIFICATE_BATCH_SIZE][-1]))
        stop = int(np.searchsorted(keys, last_key, "right"))
        return key, last_key, table.read_rows(self._state)[positions[start:stop]].tobytes(), stop < len(keys)

    def _get_gateway_rows(
        self, table: ChunkedTable, gateway: int
    ) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
        """Return the positions in `table` of the rows of the gateway's sensors, and their keys."""
        state, rows = self._state, table.read_rows(self._state)
        parts = [*ROSTER_PARTS, *table.list_parts(state)]

        def group_by_district() -> list[NDArray[np.intp]]:
            districts = state.sensor_districts.astype(np.int16)  # NumPy sorts 16-bit keys in linear time.
            row_districts = np.append(districts, np.int16(-1)).take(rows["sensor"], mode="clip")
            order = np.argsort(row_districts, kind="stable")
            return np.split(order, np.searchsorted(row_districts[order], range(len(state.rosters))))[1:]

        cache: dict[int, tuple[NDArray[np.intp], NDArray[np.int64]]]
        cache = state.compute_cached(f"gateway_{table.name}", parts, dict)
        if gateway not in cache:
            groups = state.compute_cached(f"district_{table.name}", parts, group_by_district)
            selected = [groups[district] for district in list_gateway_districts(state, gateway)]
            positions = np.sort(np.concatenate([np.zeros(0, np.intp), *selected]))
            cache[gateway] = positions, get_row_keys(rows.take(positions))
        return cache[gateway]
