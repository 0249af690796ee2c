"""The tables of a scenario file. scenario_file.py reads and validates one."""

import math
import sys
from statistics import NormalDist
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import Meta

from maskvote.model.settings import MAX_WIDTH, Recipe
from maskvote.training.plan_radio import DEFAULT_CHECK_INTERVAL_S, DEFAULT_DUTY_CYCLE, MIN_DUTY_CYCLE
from maskvote.training.plan_signal import MAX_POLLER_SHARE
from maskvote.training.round_counts import choose_min_round_count

MAX_SENSOR_COUNT = 2_000_000
MAX_DISTRICT_COUNT = 4_000
MAX_ROUND_COUNT = 100_000
MAX_SEED = 2**63 - 1
DEFAULT_SENSOR_COUNT = 1000
DEFAULT_DISTRICT_COUNT = 20
DEFAULT_ATTACKER_SHARE = 0.1
SLOW_RATE_DIVISOR = 10  # of the sensors of `radio.slow_share`

Share = Annotated[float, Meta(ge=0, le=1)]
SensorCount = Annotated[int, Meta(ge=1, le=MAX_SENSOR_COUNT)]
AttackerCount = Annotated[int, Meta(ge=0, le=MAX_SENSOR_COUNT)]
DistrictIndex = Annotated[int, Meta(ge=0)]
RoundNumber = Annotated[int, Meta(ge=1, le=MAX_ROUND_COUNT)]
BitRate = Annotated[float, Meta(ge=1, le=1e12)]

Phase = Literal["collect", "report", "commit", "rollout"]
Action = Literal["kill", "pause", "partition", "wipe_disk", "restore_old_disk"]
DISK_LOSS_ACTIONS = ("wipe_disk", "restore_old_disk")


class Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base of all tables: an unknown key is an error."""


class FleetTable(Table, frozen=True, kw_only=True):
    """`size_spread` is the standard deviation of log(district size); 0 gives equal districts."""

    sensors: SensorCount | None = None
    districts: Annotated[int, Meta(ge=1, le=MAX_DISTRICT_COUNT)] | None = None
    district_sizes: (
        Annotated[tuple[SensorCount, ...], Meta(min_length=1, max_length=MAX_DISTRICT_COUNT)] | None
    ) = None
    size_spread: Annotated[float, Meta(ge=0, le=4)] = 0.0
    max_district_size: SensorCount = MAX_SENSOR_COUNT


class SignalsTable(Table, frozen=True, kw_only=True):
    """The path of a manifest, or else synthetic clips. None selects a default of `generate_fleet_data`."""

    recordings: Annotated[str, Meta(pattern=r"^[^\x00]+$")] | None = None
    recordings_sha256: str | None = None
    family: str | None = None
    leak_free_share: Share | None = None
    unlabelled_share: Share = 0.0
    wrong_label_share: Share | None = None
    trusted_district_share: Annotated[float, Meta(gt=0, le=1)] = 1.0


class ModelTable(Table, frozen=True, kw_only=True):
    """None selects the default of `settings.create_settings`."""

    mask_bits_per_weight: Literal[1, 3] = 1
    width: Annotated[int, Meta(ge=1, le=MAX_WIDTH)] | None = None
    min_vote_clips: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    recipe: Recipe | None = None


class AvailabilityTable(Table, frozen=True, kw_only=True):
    """docs/reference/simulation.md describes each key."""

    miss_rate: Share = 0.4
    district_miss_rates: tuple[Share, ...] | None = None
    material_miss_rates: dict[str, Share] = {}
    outage_s: Annotated[float, Meta(ge=0.1, le=365 * 86400)] = 190.0
    reporting_share: Share = 1.0
    reboot_rate: Share = 0.0
    late_share: Share = 0.0
    power_cut_round: Annotated[int, Meta(ge=2, le=MAX_ROUND_COUNT + 1)] | None = None


class RadioTable(Table, frozen=True, kw_only=True):
    """`reorder_rate` is the share of datagrams that arrive after the retry that replaces them."""

    bits_per_second: BitRate = 20000.0
    seconds_per_hour: Annotated[float, Meta(gt=0, le=3600)] = 30.0
    channel_count: Annotated[int, Meta(ge=1, le=1024)] = 1
    loss_rate: Share = 0.0
    loss_burst_s: Annotated[float, Meta(ge=0, le=86400)] = 0.1
    duplicate_rate: Share = 0.0
    reorder_rate: Share = 0.0
    max_datagram_bytes: Annotated[int, Meta(ge=64, le=65000)] = 1024
    gateway_duty_cycle: Annotated[float, Meta(ge=MIN_DUTY_CYCLE, le=1)] = DEFAULT_DUTY_CYCLE
    broadcast: bool = True
    common_channel: bool = True
    broadcast_rounds: bool | None = None  # None: unless too many sensors cannot receive them
    check_interval_s: Annotated[int, Meta(ge=0, le=86400)] = DEFAULT_CHECK_INTERVAL_S
    polling_share: Share = 0.0
    slow_share: Share = 0.0
    reply_delay_s: Annotated[float, Meta(ge=0, le=60)] = 0.0
    clock_drift_ppm: Annotated[float, Meta(ge=0, le=1000)] = 20.0
    jammed_share: Share = 0.0
    jammed_header_share: Share = 0.0
    forged_signal_share: Share = 0.0

    def count_broadcast_channels(self) -> int:
        """Broadcasts use the channels from 0 on."""
        return 1 if self.common_channel else self.channel_count

    def has_broadcast_rounds(self) -> bool:
        if self.broadcast_rounds is None:
            return self.slow_share + self.polling_share < MAX_POLLER_SHARE
        return self.broadcast_rounds


class BackhaulTable(Table, frozen=True, kw_only=True):
    """`bits_per_second` limits each gateway in each direction. `round_trip_ms` applies to gateways' links."""

    bits_per_second: BitRate | None = None
    round_trip_ms: Annotated[float, Meta(ge=0, le=10_000)] = 0.0
    # Off: a throttled run then skips the time in which every process waits for the backhaul. Turn it on to
    # watch a run at its real speed, or to check the skipping (journal/slow-backhaul.md).
    real_time: bool = False

    def can_skip_idle_time(self) -> bool:
        """Idle processes are recognized through Linux's /proc."""
        return self.bits_per_second is not None and not self.real_time and sys.platform == "linux"


class AggregationTable(Table, frozen=True, kw_only=True):
    rule: Literal["robust", "mean"] = "robust"
    cohort_size: SensorCount | None = None


class TimeoutsTable(Table, frozen=True, kw_only=True):
    """`deployed` selects the nodes' default timeouts; otherwise they are adapted to the run."""

    # Off: the defaults give a deployment's failover times, but on a loaded machine they can omit a gateway
    # and change the masks. Turn it on to measure latency (journal/simulator.md).
    deployed: bool = False
    stall_s: Annotated[float, Meta(gt=0, le=86400)] | None = None


class Attack(Table, frozen=True, kw_only=True):
    """`districts` defaults to all. Without `sensors_per_district`, `share` of their sensors attack.

    The attack is active in every `period`-th round from `start_round` to `end_round`, but not during the
    first `start_share` of the schedule. The `attacks` package describes the other keys.
    """

    kind: str = "adaptive"
    districts: tuple[DistrictIndex, ...] | None = None
    sensors_per_district: AttackerCount | tuple[AttackerCount, ...] | None = None
    share: Share | None = None
    start_round: RoundNumber = 1
    start_share: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    end_round: RoundNumber | None = None
    period: RoundNumber = 1
    strength: Share = 1.0
    placement: Literal[
        "even", "random", "smallest", "largest", "least_online", "labelled", "leak_holders"
    ] = "even"
    district_share: Annotated[float, Meta(gt=0, le=1)] = 0.5
    schedule: Literal["together", "rotate", "burst", "take_turns"] = "together"
    evasion: str = "none"
    group_count: Annotated[int, Meta(ge=1, le=1000)] = 4
    trusted_cosine: Annotated[float, Meta(ge=-1, le=1)] | None = None
    target_material: str | None = None
    trigger: str = "tone"
    # Off: it hides the attack from the drift test, but needs the cloud's learning state in every round. Turn
    # it on to simulate attackers who know that state (journal/backdoor-hardening.md).
    avoids_drift: bool = False
    lying_gateways: Annotated[int, Meta(ge=0, le=MAX_DISTRICT_COUNT)] = 0
    forgery: Literal["tally", "both_passes", "overstate", "votes"] = "tally"

    def is_active(self, round_number: int) -> bool:
        is_in_range = self.start_round <= round_number <= (self.end_round or round_number)
        return is_in_range and (round_number - self.start_round) % self.period == 0


class Fault(Table, frozen=True, kw_only=True):
    """It ends after `duration_s`, or as `end_round` opens, or never.

    `after_votes` (default: half of the district's) and `report_pass` time a gateway's fault in its phase.
    """

    round: RoundNumber = 1
    phase: Phase = "collect"
    target: str = "cloud:leader"
    action: Action = "kill"
    duration_s: Annotated[float, Meta(ge=0, le=86400)] | None = None
    end_round: RoundNumber | None = None
    after_votes: SensorCount | None = None
    report_pass: Literal[1, 2] = 1

    def parse_target(self) -> tuple[str, int | None]:
        """Return (role, index); the index is None for "cloud:leader"."""
        role, _, index = self.target.partition(":")
        return role, None if index == "leader" else int(index)


class Scenario(Table, frozen=True, kw_only=True):
    """An omitted `rounds`, `round_period_s` or cohort size is chosen for the fleet, as by `init`."""

    format: Literal[1] = 1
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 1
    rounds: RoundNumber | None = None
    round_period_s: Annotated[float, Meta(ge=1, le=31 * 86400)] | None = None
    fleet: FleetTable = FleetTable()
    signals: SignalsTable = SignalsTable()
    model: ModelTable = ModelTable()
    availability: AvailabilityTable = AvailabilityTable()
    radio: RadioTable = RadioTable()
    backhaul: BackhaulTable = BackhaulTable()
    aggregation: AggregationTable = AggregationTable()
    timeouts: TimeoutsTable = TimeoutsTable()
    attacks: tuple[Attack, ...] = msgspec.field(default=(), name="attack")
    faults: tuple[Fault, ...] = msgspec.field(default=(), name="fault")

    def get_district_sizes(self) -> tuple[int, ...]:
        fleet = self.fleet
        if fleet.district_sizes is not None:
            return fleet.district_sizes
        sensor_count = fleet.sensors or max(DEFAULT_SENSOR_COUNT, fleet.districts or 0)
        district_count = fleet.districts or min(DEFAULT_DISTRICT_COUNT, sensor_count)
        return draw_district_sizes(
            self.seed, sensor_count, district_count, fleet.size_spread, fleet.max_district_size
        )

    def get_round_count(self) -> int:
        return self.rounds or choose_min_round_count(sum(self.get_district_sizes()))

    def get_miss_rates(self) -> tuple[float, ...]:
        """Return the miss rate of each district."""
        availability = self.availability
        return availability.district_miss_rates or (availability.miss_rate,) * len(self.get_district_sizes())

    def count_attackers(self, attack: Attack) -> dict[int, int]:
        """Return how many sensors of each district take part in `attack`."""
        sizes = self.get_district_sizes()
        districts = range(len(sizes)) if attack.districts is None else attack.districts
        counts = attack.sensors_per_district
        if counts is None:
            share = DEFAULT_ATTACKER_SHARE if attack.share is None else attack.share
            cumulative = np.floor(np.cumsum([0, *(sizes[district] for district in districts)]) * share + 1e-9)
            counts = tuple(int(count) for count in np.diff(cumulative))
        elif isinstance(counts, int):
            counts = (counts,) * len(districts)
        return dict(zip(districts, counts, strict=True))


BUILT_IN_SCENARIO = Scenario(fleet=FleetTable(size_spread=0.6), attacks=(Attack(kind="adaptive"),))


def draw_district_sizes(
    seed: int, sensor_count: int, district_count: int, spread: float, max_size: int = MAX_SENSOR_COUNT
) -> tuple[int, ...]:
    """Return log-normal quantiles in seeded order, each within [1, max_size], that sum to `sensor_count`."""
    if not district_count <= sensor_count <= district_count * max_size:
        raise ValueError(f"{sensor_count} sensors do not fit {district_count} districts of 1 to {max_size}")
    quantiles = [NormalDist().inv_cdf((rank + 0.5) / district_count) for rank in range(district_count)]
    weights = np.exp(spread * np.array(quantiles))
    low, high = -40.0, 40.0
    for _ in range(100):
        middle = (low + high) / 2
        is_too_small = np.clip(weights * math.exp(middle), 1, max_size).sum() < sensor_count
        low, high = (middle, high) if is_too_small else (low, middle)
    exact_sizes = np.clip(weights * math.exp(high), 1, max_size)
    sizes = np.floor(exact_sizes).astype(np.int64)
    largest_remainders = np.argsort(sizes - exact_sizes, kind="stable")
    sizes[largest_remainders[: sensor_count - sizes.sum()]] += 1
    ordered = np.random.default_rng([seed, 0xD157]).permutation(sizes) if spread else np.sort(sizes)[::-1]
    return tuple(int(size) for size in ordered)
