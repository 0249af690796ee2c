"""Chooses a new cluster's parameters for its fleet, and refuses settings that cannot fit."""

import secrets
from typing import Any

import msgspec
import numpy as np

from maskvote.aggregation.rounds import LearningState, initialize_state, restart_schedule
from maskvote.cloud.state.review_state import choose_fleet_round_counts
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import round_to_release
from maskvote.model.model_file import Model
from maskvote.model.phases import build_phases
from maskvote.model.settings import DEFAULT_MIN_VOTE_CLIP_COUNT, TrainingSettings, create_settings
from maskvote.model.specification import compute_scoring_hash
from maskvote.protocol.cohorts import create_planner
from maskvote.protocol.registry import ClusterParameters, create_fleet
from maskvote.protocol.releases import Release
from maskvote.provisioning.deployment import build_districts
from maskvote.provisioning.fleet_files import FleetFile
from maskvote.release.gate import validate_trusted_labels
from maskvote.training.plan import describe_plan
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
    start_model: Model | None = None,
    **model_options: Any,
) -> tuple[ClusterParameters, str]:
    """Return the parameters and a description of the plan. `model_options` are those of create_settings."""
    districts = build_districts(fleet)
    district_indexes = {district.name: index for index, district in enumerate(districts)}
    registry = create_fleet(np.array([district_indexes[name] for name in fleet.districts]))
    model_options["sensor_count"] = registry.sensor_count
    if start_model is None:
        settings = create_settings(trusted, seed, **model_options)
    else:
        settings = adopt_model(start_model, trusted, model_options.get("min_vote_clip_count"))
    planner = create_planner(settings, radio, registry, districts)
    # No round has counted the labels yet.
    counts = choose_fleet_round_counts(registry, 1.0, round_count, settings.is_self_trained)
    schedule = planner.choose_valid_schedule(
        build_phases(counts.total, counts.review), round_period_s, cohort_size
    )
    if start_model is None:
        settings = create_pretrained_settings(trusted, seed, **model_options)
    settings = msgspec.structs.replace(settings, round_count=counts.total, review_round_count=counts.review)
    parameters = ClusterParameters(
        settings,
        schedule.round_period_s,
        schedule.cohort_size,
        secrets.randbits(63),
        radio,
        round_count is None,
    )
    return parameters, describe_plan(planner, schedule)


def create_restarted_state(settings: TrainingSettings, trusted: LabelledClips, model: Model) -> LearningState:
    """Return a version 0 that scores as `model` does, and trains on at the lower rate of `retrain`."""
    return restart_schedule(settings, initialize_state(settings, trusted), model.publication)


def find_initial_release(model: Model) -> Release | None:
    """Return None for an unreleased version, whose mask is not distilled and has no novelty model."""
    is_release = bool(model.novelty) or not model.settings.initial_levels  # 0.1.0 wrote neither.
    is_release &= round_to_release(model.settings, model.publication.levels) == model.publication.levels
    return Release(0, model.publication, model.novelty) if is_release else None


def adopt_model(
    model: Model,
    trusted: LabelledClips,
    min_vote_clip_count: int | None,
) -> TrainingSettings:
    """Keep all that decides the model's scores. A simulation's model may have been trained without
    defenses."""
    settings = model.settings
    validate_trusted_labels(settings, model.publication, trusted)
    return msgspec.structs.replace(
        settings,
        rule="robust",
        stops_on_convergence=True,
        min_vote_clip_count=min_vote_clip_count or DEFAULT_MIN_VOTE_CLIP_COUNT,
        initial_levels=model.publication.levels,
        scoring_hash=compute_scoring_hash(settings.scaling.feature_version),
    )
