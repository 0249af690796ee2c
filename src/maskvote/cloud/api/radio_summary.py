"""The fleet's radio use, from the gateways' meters."""

from collections import Counter
from collections.abc import Mapping

import numpy as np

from maskvote.cloud.api.views import RadioSummary
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations
from maskvote.protocol.backhaul_messages import RadioUse

MAX_LISTED_GATEWAYS = 10


def _count_sensors_by_gateways(state: ClusterState) -> Counter[tuple[int, ...]]:
    counts: Counter[tuple[int, ...]] = Counter()
    sizes = np.bincount(state.fleet.get_active_districts() + 1)[1:].tolist()
    for district, size in zip(state.topology.districts, sizes, strict=False):
        counts[district.get_gateways()] += size
    return +counts


def summarize_radio(state: ClusterState, reports: Mapping[int, RadioUse]) -> RadioSummary:
    """`reports` are those of the connected gateways."""
    budget = state.read_part(OPERATIONS_PART, Operations).radio_budget
    enrolled, seconds_per_byte = set(state.topology.list_enrolled_gateways()), 8 / budget.bits_per_second
    partial_gateways = enrolled.difference(index for index, use in reports.items() if use.is_hour_complete)
    groups = state.compute_cached(
        "sensors_by_gateways", ["fleet", "topology"], lambda: _count_sensors_by_gateways(state)
    )
    partial_gateways.update(*filter(enrolled.isdisjoint, groups))
    metered_count = sum(count for gateways, count in groups.items() if reports.keys() & gateways)
    uses, top_bytes = reports.values(), Counter[int]()
    for use in uses:
        top_bytes.update(use.hourly_top_bytes)
    hourly_mean_bytes = sum(use.hourly_bytes for use in uses) / max(1, metered_count)
    # A primary's maximum lacks the standby's last minutes. The other terms are lower bounds without delay.
    hourly_max_bytes = max(
        [hourly_mean_bytes, *top_bytes.values(), *(use.hourly_max_sensor_bytes for use in uses)]
    )
    heard_count = sum(use.sensor_count for use in uses)
    return RadioSummary(
        budget,
        mean_s=seconds_per_byte * sum(use.total_bytes for use in uses) / max(1, heard_count),
        max_s=seconds_per_byte * max((use.max_sensor_bytes for use in uses), default=0),
        hourly_mean_s=seconds_per_byte * hourly_mean_bytes,
        hourly_max_s=seconds_per_byte * hourly_max_bytes,
        channel_occupancy={index: use.channel_occupancy for index, use in reports.items()},
        partial_gateway_count=len(partial_gateways),
        duty_cycles={index: use.duty_cycle for index, use in reports.items()},
        gateway_duty_cycle=state.parameters.radio.gateway_duty_cycle if state.parameters.radio else 1.0,
        partial_gateways=sorted(partial_gateways)[:MAX_LISTED_GATEWAYS],
    )
