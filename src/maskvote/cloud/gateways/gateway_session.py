"""What a cloud node knows about one connected gateway, and what all sessions show about the backhaul."""

import math
from collections.abc import Collection
from dataclasses import dataclass

from maskvote.cloud.gateways.fan_out import MAX_UPDATE_DURATION_S
from maskvote.cloud.gateways.round_deadline import Deadline
from maskvote.protocol.backhaul_messages import GatewayState, RoundUpdate
from maskvote.protocol.stages import Stage

# Above this median time for an update, a retransmission costs more than the CPU time for a second copy.
MIN_LATENCY_BOUND_ROUND_TRIP_S = 0.04
# Up to this time for an update, the watchdog's wait leaves a failover under 3 s.
MAX_UNPROBED_DURATION_S = 0.2

# The certified release's number and key generation, whether another release is pending, and the stage.
ReleaseView = tuple[tuple[int, int] | None, bool, Stage | None]


@dataclass
class GatewaySession:
    """`sent_update` and `sent_preparation` are the part hashes of what was sent in this session.

    `update_sent_s` is set until the gateway confirms `last_update`. `update_duration_s` is how long that took
    for `measured_update`. `late_report_s` is the longest time from `request_due_s` to a report that came
    after its pass. `probe_duration_s` is the time of a probe of an update's size, since the last slow update.
    """

    name: str
    generation: int
    state: GatewayState | None = None
    deadline: Deadline | None = None
    assignment_digest: bytes | None = None
    is_confirming: bool = False
    is_confirmed: bool = False
    sent_update: tuple[bytes, ...] | None = None
    sent_preparation: tuple[bytes, ...] | None = None
    sent_release: ReleaseView | None = None
    sent_shared_clips: tuple[int, int] | None = None
    update_sent_s: float | None = None
    last_update: RoundUpdate | None = None
    measured_update: RoundUpdate | None = None
    update_duration_s: float = math.inf
    request_due_s: float = math.inf
    late_report_s: float = 0.0
    probe_sent_s: float | None = None
    probe_size_bytes: int = 0
    probe_due_s: float = -math.inf
    probe_interval_s: float = 0.0
    probe_duration_s: float = math.inf

    @property
    def line_duration_s(self) -> float:
        return min(self.update_duration_s, self.probe_duration_s)

    def record_late_report(self, now_s: float) -> None:
        self.late_report_s = max(self.late_report_s, now_s - self.request_due_s)

    def confirm_update(self, duration_s: float) -> None:
        """A level diff is too small to show the line's rate, unless even it is slow."""
        self.update_sent_s = None
        if duration_s > MAX_UNPROBED_DURATION_S:
            self.probe_duration_s = math.inf
        is_whole = self.last_update is not None and self.last_update.base_number is None
        if not is_whole and self.is_slow() and MAX_UNPROBED_DURATION_S < duration_s <= MAX_UPDATE_DURATION_S:
            return  # A diff takes about this long at 20 to 60 kbit/s, so it does not refute a slow result.
        if (
            is_whole
            or not self._has_rate()
            or duration_s > max(self.update_duration_s, MAX_UPDATE_DURATION_S)
        ):
            self.measured_update, self.update_duration_s = self.last_update, duration_s

    def needs_measurement(self) -> bool:
        """A slow result is checked again, since a pause or a busy start can cause one."""
        return not self._has_rate() or self.update_duration_s > MAX_UPDATE_DURATION_S

    def is_slow(self) -> bool:
        return MAX_UPDATE_DURATION_S < self.update_duration_s < math.inf

    def _has_rate(self) -> bool:
        update = self.measured_update
        return update is not None and update.base_number is None and update.nonce is None


@dataclass(frozen=True)
class Backhaul:
    """A quorum of gateways confirmed an update like `update` within `update_duration_s`, and half of them
    within `round_trip_s`."""

    update: RoundUpdate | None = None
    update_duration_s: float = math.inf
    round_trip_s: float = 0.0

    @property
    def is_slow(self) -> bool:
        return MAX_UPDATE_DURATION_S < self.update_duration_s < math.inf

    @property
    def is_latency_bound(self) -> bool:
        return self.round_trip_s >= MIN_LATENCY_BOUND_ROUND_TRIP_S and not self.is_slow


def measure_backhaul(sessions: Collection[GatewaySession], quorum_size: int) -> Backhaul:
    measured = [session for session in sessions if session.measured_update is not None]
    if len(measured) < quorum_size:
        return Backhaul()
    measured.sort(key=lambda session: session.update_duration_s)
    last, median = measured[quorum_size - 1], measured[len(measured) // 2]
    return Backhaul(last.measured_update, last.update_duration_s, median.update_duration_s)
