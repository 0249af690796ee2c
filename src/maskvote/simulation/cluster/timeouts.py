"""The wall-clock timeouts of a simulated cluster. See journal/simulator.md."""

from dataclasses import dataclass

import msgspec

from maskvote.protocol.config import CloudConfig, GatewayConfig
from maskvote.runtime.process_pool import count_usable_cores
from maskvote.simulation.scenario import Scenario

CLOUD_KEYS = ("link_timeout_s", "election_timeout_s", "hedge_delay_s", "report_timeout_s")
GATEWAY_KEYS = ("link_timeout_s", "replication_timeout_s", "partner_timeout_s")
FAULT_FREE_TIMEOUT_S = 60.0
MIN_TRAINING_REPORT_TIMEOUT_S = 5.0
MIN_REPLY_TIMEOUT_S = 10.0
MIN_STALL_TIMEOUT_S = 90.0
NODES_PER_CORE = 13  # The deployed defaults hold up to this many processes on one core.
BURST_SIZE_BYTES = 32_000  # What may be queued ahead of a message on a throttled line.
BACKHAUL_BYTES_PER_SENSOR = 4_000  # An upper bound per round: a vote's copy, its keys and its scores.


@dataclass(frozen=True)
class Timeouts:
    """`cloud` and `gateway` are configuration keys. A run stops if it idles for `stall_timeout_s`."""

    cloud: dict[str, float]
    gateway: dict[str, float]
    reply_timeout_s: float
    stall_timeout_s: float


def select_timeouts(scenario: Scenario, is_load_test: bool) -> Timeouts:
    """Without faults, no timeout may expire: on a loaded machine it would change the result.

    With faults, nodes use their deployed defaults, stretched for an oversubscribed machine or a slow line.
    """
    sizes, backhaul = scenario.get_district_sizes(), scenario.backhaul
    scale = max(1.0, len(sizes) / count_usable_cores() / NODES_PER_CORE)
    byte_time_s = 8 / backhaul.bits_per_second if backhaul.bits_per_second else 0.0
    line_delay_s = BURST_SIZE_BYTES * byte_time_s + 2 * backhaul.round_trip_ms / 1000
    round_transfer_s = BACKHAUL_BYTES_PER_SENSOR * max(sizes) * byte_time_s + 10 * line_delay_s

    def select_values(config_type: type[msgspec.Struct], keys: tuple[str, ...]) -> dict[str, float]:
        defaults = {field.name: field.default for field in msgspec.structs.fields(config_type)}
        if scenario.timeouts.deployed:
            return {key: defaults[key] for key in keys}
        if scenario.faults:
            return {key: min(86400, scale * defaults[key] + line_delay_s) for key in keys}
        return dict.fromkeys(keys, min(86400, scale * FAULT_FREE_TIMEOUT_S + round_transfer_s))

    gateway = select_values(GatewayConfig, GATEWAY_KEYS)
    reply_timeout_s = MIN_REPLY_TIMEOUT_S * scale + gateway["replication_timeout_s"]
    stall_timeout_s = scenario.timeouts.stall_s or MIN_STALL_TIMEOUT_S * scale + round_transfer_s
    cloud = select_values(CloudConfig, CLOUD_KEYS)
    if not is_load_test and not scenario.timeouts.deployed:  # An omitted district would change the masks.
        cloud["report_timeout_s"] = max(cloud["report_timeout_s"], MIN_TRAINING_REPORT_TIMEOUT_S)
    return Timeouts(cloud, gateway, reply_timeout_s, stall_timeout_s)
