"""From a scenario to its fleet and training settings, for the cluster and the in-process runner alike."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.cohorts import create_planner
from maskvote.protocol.registry import ClusterParameters, Fleet, create_fleet
from maskvote.provisioning.cluster import create_ring_districts
from maskvote.simulation.fleet_data import FleetData, generate_fleet_data
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.cohort import LEAK_STRATUM, NO_LEAK_STRATUM, STRATUM_COUNT, UNCONFIRMED_STRATUM
from maskvote.training.plan import Planner
from maskvote.training.plan_radio import RadioSettings
from maskvote.training.pretraining import create_pretrained_settings
from maskvote.training.round_counts import choose_round_counts

BROADCAST_ADDRESS = "127.255.255.255:5684"  # The simulated medium carries the frames; nothing is sent there.


def load_fleet_data(
    scenario: Scenario,
    worker_count: int | None = None,
    on_trusted_clips: Callable[[LabelledClips], None] | None = None,
) -> FleetData:
    """Generate the scenario's synthetic clips."""
    signals = scenario.signals
    return generate_fleet_data(
        signals.family or DEFAULT_FAMILY,
        scenario.seed,
        scenario.get_district_sizes(),
        leak_free_share=signals.leak_free_share,
        trusted_district_share=signals.trusted_district_share,
        worker_count=worker_count,
        on_trusted_clips=on_trusted_clips,
        unlabelled_share=signals.unlabelled_share,
        wrong_label_share=signals.wrong_label_share,
    )


def create_scenario_settings(scenario: Scenario, trusted: LabelledClips) -> TrainingSettings:
    model = scenario.model
    return create_pretrained_settings(
        trusted,
        scenario.seed,
        scenario.get_round_count(),
        scenario.aggregation.rule,
        mask_bits_per_weight=model.mask_bits_per_weight,
        width=model.width,
        sensor_count=sum(scenario.get_district_sizes()),
        recipe=model.recipe,
        min_vote_clip_count=model.min_vote_clips,
        stops_on_convergence=scenario.rounds is None,
    )


def create_registry(fleet: FleetData) -> Fleet:
    """Return the fleet as the cloud knows it once all labels are imported."""
    has_no_leak, has_leak = fleet.label_counts.T > 0
    strata = np.select([has_leak, has_no_leak], [LEAK_STRATUM, NO_LEAK_STRATUM], UNCONFIRMED_STRATUM)
    return create_fleet(fleet.sensor_districts, strata.astype(np.uint8).tobytes())


def plan_scenario(
    scenario: Scenario, settings: TrainingSettings, registry: Fleet
) -> tuple[ClusterParameters, Planner]:
    """Choose what `scenario` omits. Unlike `init`, accept settings that cannot fit, to show their effect."""
    table, districts = scenario.radio, create_ring_districts([""] * len(scenario.get_district_sizes()))
    radio = RadioSettings(
        table.bits_per_second,
        table.seconds_per_hour,
        table.channel_count,
        table.max_datagram_bytes,
        table.gateway_duty_cycle,
        BROADCAST_ADDRESS if table.broadcast else "",
        configured_check_interval_s=table.check_interval_s,
        has_common_channel=table.common_channel,
        has_broadcast_rounds=table.has_broadcast_rounds(),
    )
    cells = registry.get_cells()
    is_automatic = scenario.rounds is None and settings.round_count == scenario.get_round_count()
    counts = choose_round_counts(
        np.bincount(cells[cells >= 0] % STRATUM_COUNT, minlength=STRATUM_COUNT),
        None if is_automatic else settings.round_count,
        settings.is_self_trained,
    )
    settings = replace(settings, round_count=counts.total, review_round_count=counts.review)
    planner = create_planner(settings, radio, registry, districts)
    schedule = planner.choose_schedule(
        settings.phases, scenario.round_period_s, scenario.aggregation.cohort_size
    )
    return ClusterParameters(
        settings, schedule.round_period_s, schedule.cohort_size, scenario.seed, radio
    ), planner
