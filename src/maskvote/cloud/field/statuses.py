"""Each sensor's last contact and status, in the memory of every cloud node. The gateways store them."""

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.status_cache import StatusCache
from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.field_backhaul import (
    CONTACT_SIZE_BYTES,
    STATUS_ROW,
    StatusReceipt,
    StatusReport,
    decode_rows,
)
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, Rows
from maskvote.protocol.keys import get_gateway_name
from maskvote.runtime.host import Host
from maskvote.runtime.median_clock import MedianClock

BOOT_ID_SIZE_BYTES = 8
MAX_NIGHT_AGE = 3  # of a status that still counts, in nights
MAX_CLOCK_SKEW_S, MAX_REPORT_DELAY_S = 60, 3600


class StatusTable:
    """`clock` has the time with which the gateways date statuses and alarms. This node's own may be wrong."""

    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state = host, state
        self._boot_id = host.get_random_bytes(BOOT_ID_SIZE_BYTES)
        self.cache = StatusCache(host, lambda: self._rows)
        self._rows = self.cache.load_rows()
        self._complete_gateways: set[int] = set()
        self._boot_s = host.duration_clock.get_time_s()
        # By sensor, on the duration clock: when its contact arrived, or the boot if it is from the cache
        self._receipt_times_s = np.full(len(self._rows), self._boot_s, np.float64)
        self.has_statuses, self.clock = False, MedianClock(host)

    def get_rows(self) -> Rows:
        """Return one row for each sensor of the open round, by index."""
        if (missing_count := self._state.fleet.sensor_count - len(self._rows)) > 0:
            self._rows = np.concatenate([self._rows, np.zeros(missing_count, STATUS_ROW)])
            self._receipt_times_s = np.append(self._receipt_times_s, np.full(missing_count, self._boot_s))
        return self._rows[: self._state.fleet.sensor_count]

    def compute_contact_times(self, now_s: float) -> NDArray[np.uint32]:
        """Return `contact_s` by sensor. One that clocks have dated after its arrival gets that time."""
        contacts_s = self.get_rows()["contact_s"]
        ages_s = self._host.duration_clock.get_time_s() - self._receipt_times_s[: len(contacts_s)]
        arrivals_s = np.maximum(now_s - ages_s, 1)
        return np.where(contacts_s > arrivals_s + MAX_CLOCK_SKEW_S, arrivals_s, contacts_s).astype(np.uint32)

    def list_reported_districts(self) -> NDArray[np.bool_]:
        """Return for each district whether a missing row means that nobody hears the sensor.

        That is so once its first enrolled gateway has sent all of its rows, or has failed to for a day. A
        standby has rows only of the sensors that have failed over.
        """
        is_overdue = self._host.duration_clock.get_time_s() - self._boot_s > NIGHT_LENGTH_S
        topology = self._state.topology
        first_gateways = (
            next((index for index in district.get_gateways() if topology.gateways[index].is_enrolled), None)
            for district in topology.districts
        )
        return np.array([is_overdue or index in self._complete_gateways for index in first_gateways])

    def handle_report(self, gateway: int, report: StatusReport) -> None:
        """A node with an old registry would discard valid rows, so its receipt asks for them again."""
        self.clock.add_reading(get_gateway_name(gateway), report.time_s)
        rows = decode_rows(report.statuses, STATUS_ROW)
        is_accepted = self._state.log.is_caught_up and self._merge_rows(gateway, rows) == len(rows)
        if is_accepted and report.is_complete and report.boot_id == self._boot_id:
            self._complete_gateways.add(gateway)
        self._host.send(
            get_gateway_name(gateway),
            StatusReceipt(self._boot_id if is_accepted else b"", self._host.schedule_clock.get_time_s()),
        )

    def _merge_rows(self, gateway: int, rows: Rows) -> int:
        """Return how many of `rows` belong to the gateway's sensors."""
        held, state = self.get_rows(), self._state
        rows = rows[rows["sensor"] < len(held)]
        rows = rows[np.isin(state.sensor_districts[rows["sensor"]], list_gateway_districts(state, gateway))]
        now_s = self.clock.get_time_s()
        held_bytes, row_bytes = (
            table.view(np.uint8).reshape(-1, STATUS_ROW.itemsize) for table in (held, rows)
        )
        for name, columns in (
            ("contact_s", np.s_[:CONTACT_SIZE_BYTES]),
            ("status_s", np.s_[CONTACT_SIZE_BYTES:]),
        ):
            rows[name] = np.minimum(rows[name], now_s)
            held_s = held[name][rows["sensor"]]
            is_newer = rows[name] >= np.minimum(held_s, now_s)
            # After the clocks step back, a recent row follows the held one although its time is earlier.
            follows_step = (held_s > now_s + MAX_CLOCK_SKEW_S) & (now_s - rows[name] <= MAX_REPORT_DELAY_S)
            if name == "contact_s":  # The step may be the error, and would then make every sensor silent.
                rows[name] = np.where(follows_step & ~is_newer, held_s, rows[name])
            is_newer = (rows[name] > 0) & (is_newer | follows_step)
            if name == "status_s":  # One gateway's status without nights must not replace the other's.
                is_newer &= (rows["night"] > 0) | (held_s == 0)
            else:
                self._receipt_times_s[rows["sensor"][is_newer]] = self._host.duration_clock.get_time_s()
            held_bytes[rows["sensor"][is_newer], columns] = row_bytes[is_newer, columns]
        self.cache.schedule_write(rows["sensor"])
        self.has_statuses |= bool(rows["status_s"].any())
        return len(rows)


def select_recent_statuses(rows: Rows, now_s: float) -> NDArray[np.bool_]:
    return np.asarray(rows["night"] >= max(1, now_s // NIGHT_LENGTH_S - MAX_NIGHT_AGE))


def select_current_statuses(rows: Rows, release_number: int, now_s: float) -> NDArray[np.bool_]:
    """Return for each row whether it has recent nights that this release has scored."""
    return np.asarray(select_recent_statuses(rows, now_s) & (rows["status_release"] == release_number))
