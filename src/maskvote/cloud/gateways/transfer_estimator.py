"""Bounds the time that a district's exchange with the leader needs on the fleet's typical backhaul.

The sizes come from the registry and the rate from a quorum of gateways, which no single gateway can
influence (journal/slow-backhaul.md). A gateway whose report has come too late gets that report's time, up to
a share of the period (journal/bugs/slow-district-always-omitted.md).
"""

from functools import cached_property

import msgspec

from maskvote.cloud.gateways.fan_out import MAX_UPDATE_DURATION_S
from maskvote.cloud.gateways.publisher import Publisher, get_round_plan
from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.invitations import get_invited_sensors

# The line also carries vote copies, and the rate is an estimate.
TRANSFER_MARGIN = 1.5
# One late report is a single sample, and later ones on the same line have taken over twice as long.
LATE_REPORT_MARGIN = 3.0
# For each of the two passes, unless one report needs longer.
MAX_PERIOD_SHARE = 0.4
BYTES_PER_INVITATION = 20  # its share of the update, of both requests and of the tally


class TransferEstimator:
    """Serves one pass, and computes nothing unless a district is overdue."""

    def __init__(self, state: ClusterState, publisher: Publisher) -> None:
        self._state, self._publisher = state, publisher
        self.max_pass_duration_s = MAX_PERIOD_SHARE * state.parameters.round_period_s
        self._estimates_s: dict[int, float] = {}  # by gateway

    def is_backhaul_slow(self) -> bool:
        return self._quorum_update[0] > MAX_UPDATE_DURATION_S

    def estimate_transfer_s(self, gateway: int) -> float:
        """Count all districts of `gateway` and their preparation, which may all precede a report."""
        if gateway not in self._estimates_s:
            observed_s = LATE_REPORT_MARGIN * self._publisher.sessions[gateway].late_report_s
            self._estimates_s[gateway] = max(
                self._compute_transfer_s(gateway), min(observed_s, self.max_pass_duration_s)
            )
        return self._estimates_s[gateway]

    def _compute_transfer_s(self, gateway: int) -> float:
        state, (duration_s, update_size_bytes) = self._state, self._quorum_update
        settings, districts = state.parameters.settings, list_gateway_districts(state, gateway)
        invited_count = int(get_invited_sensors(state, 0).district_counts[districts].sum())
        vote_bytes = get_round_plan(state).sample_share * settings.vote_size_bytes + BYTES_PER_INVITATION
        size_bytes = invited_count * vote_bytes + len(districts) * settings.vote_bit_count
        return TRANSFER_MARGIN * duration_s * size_bytes / update_size_bytes

    @cached_property
    def _quorum_update(self) -> tuple[float, int]:
        """The duration and size in bytes of the measured update of the gateway that completed its quorum."""
        backhaul = self._publisher.measure_backhaul()
        if backhaul.update is None:
            return 0.0, 1
        return backhaul.update_duration_s, len(msgspec.msgpack.encode(backhaul.update))
