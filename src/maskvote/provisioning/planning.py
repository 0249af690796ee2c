"""Chooses a new cluster's parameters for its fleet, and refuses settings that cannot fit."""

import secrets
from typing import Any

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.settings import create_settings
from maskvote.protocol.cohorts import create_planner
from maskvote.protocol.registry import ClusterParameters, create_fleet
from maskvote.provisioning.deployment import build_districts
from maskvote.provisioning.fleet_files import FleetFile
from maskvote.training.plan import choose_voted_layers, describe_plan
from maskvote.training.plan_radio import RadioSettings
from maskvote.training.pretraining import create_pretrained_settings


def plan_parameters(
    fleet: FleetFile,
    trusted: LabelledClips,
    radio: RadioSettings,
    seed: int,
    round_count: int | None,
    round_period_s: float | None,
    cohort_size: int | None,
    **model_options: Any,
) -> tuple[ClusterParameters, str]:
    """Return the parameters and a description of the plan. `model_options` are those of create_settings."""
    districts = build_districts(fleet)
    district_indexes = {district.name: index for index, district in enumerate(districts)}
    registry = create_fleet(np.array([district_indexes[name] for name in fleet.districts]))
    voted_layers = choose_voted_layers(registry.sensor_count, model_options["mask_bits_per_weight"])
    options: dict[str, Any] = model_options | {"voted_layers": voted_layers}
    planner = create_planner(create_settings(trusted, seed, **options), radio, registry, districts)
    schedule = planner.choose_valid_schedule(round_count, round_period_s, cohort_size)
    settings = create_pretrained_settings(trusted, seed, schedule.round_count, **options)
    parameters = ClusterParameters(
        settings, schedule.round_period_s, schedule.cohort_size, secrets.randbits(63), radio
    )
    return parameters, describe_plan(planner, schedule)
