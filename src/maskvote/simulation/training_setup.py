"""From a scenario to its fleet and training settings, for the cluster and the in-process runner alike."""

from collections.abc import Callable

from maskvote.model.clips import LabelledClips
from maskvote.model.settings import DEFAULT_ROUND_COUNT, TrainingSettings
from maskvote.simulation.fleet_data import FleetData, generate_fleet_data
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.pretraining import create_pretrained_settings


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
    round_count = scenario.rounds or DEFAULT_ROUND_COUNT
    return create_pretrained_settings(
        trusted,
        scenario.seed,
        round_count,
        scenario.aggregation.rule,
        mask_bits_per_weight=scenario.model.mask_bits_per_weight,
        width=scenario.model.width,
        min_vote_clip_count=scenario.model.min_vote_clips,
        stops_on_convergence=scenario.rounds is None,
    )
