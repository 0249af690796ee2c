"""Everything that determines a run before any process starts: its fleet, clips, settings and attackers."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.settings import DEFAULT_MIN_VOTE_CLIP_COUNT, TrainingSettings
from maskvote.protocol.cohorts import get_schedule
from maskvote.protocol.registry import ClusterParameters
from maskvote.simulation import recorded_fleet
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.availability import Availability, create_availability
from maskvote.simulation.fleet_data import FleetData, generate_fleet_data
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.simulation.training_setup import (
    create_registry,
    create_scenario_settings,
    load_fleet_data,
    plan_scenario,
)
from maskvote.training.plan import describe_plan

# A load test's clients borrow their expected votes from this many trained sensors.
TEMPLATE_DISTRICT_COUNT, TEMPLATES_PER_DISTRICT = 12, 20
_UNLABELLED_STREAM = 0x1AB


@dataclass(frozen=True)
class RunPlan:
    """Sensor i trains on the clips of sensor `clip_indexes[i]`, which is i itself except in a load test."""

    scenario: Scenario
    fleet: FleetData
    clip_indexes: NDArray[np.int64]
    parameters: ClusterParameters
    strata: bytes
    availability: Availability
    sensor_names: Sequence[str]
    district_names: Sequence[str]
    is_load_test: bool
    notes: tuple[str, ...] = ()  # for the user
    test_sensors: NDArray[np.int64] | None = None  # for recordings: number_held_out_sensors by test clip

    @property
    def has_test_clips(self) -> bool:
        """Whether accuracy can be measured, which takes both labels."""
        labels = self.fleet.test.labels
        return bool(not self.is_load_test and labels.any() and not labels.all())


def plan_training_run(
    scenario: Scenario, source: str, recordings: recorded_fleet.RecordedFleet | None
) -> RunPlan:
    if recordings is not None:
        return _plan_recorded_run(scenario, source, recordings)
    pretrained: list[TrainingSettings] = []
    fleet = load_fleet_data(
        scenario,
        on_trusted_clips=lambda trusted: pretrained.append(create_scenario_settings(scenario, trusted)),
    )
    return _create_plan(
        scenario, source, fleet, pretrained[0], np.arange(len(fleet.train)), is_load_test=False
    )


def _plan_recorded_run(scenario: Scenario, source: str, recordings: recorded_fleet.RecordedFleet) -> RunPlan:
    fleet, notes = recorded_fleet.load_fleet_data(recordings)
    digest, signals, model = (
        recorded_fleet.compute_recordings_hash(recordings),
        scenario.signals,
        scenario.model,
    )
    if signals.recordings_sha256 not in (None, digest):
        raise InputError(
            f"{source}: signals.recordings_sha256 = {signals.recordings_sha256!r}: {signals.recordings} or "
            "its clips have changed; remove the key to train on them as they are now"
        )
    # Without any label, all rounds are review rounds, in which a sensor votes with its unlabelled clips.
    has_labels = bool(fleet.label_counts.any())
    clip_counts = fleet.label_counts.sum(axis=1) if has_labels else fleet.unlabelled_counts
    median_count = int(np.median(clip_counts[clip_counts > 0]))
    if model.min_vote_clips is None and median_count < DEFAULT_MIN_VOTE_CLIP_COUNT:
        model = structs.replace(model, min_vote_clips=median_count)
        notes.append(
            f"Most sensors have fewer than the {DEFAULT_MIN_VOTE_CLIP_COUNT} {'labelled ' * has_labels}"
            f"clips that a deployed sensor needs to vote: using model.min_vote_clips = {median_count}."
        )
    scenario = structs.replace(
        scenario, model=model, signals=structs.replace(signals, recordings_sha256=digest)
    )
    settings = create_scenario_settings(scenario, fleet.trusted)
    plan = _create_plan(scenario, source, fleet, settings, np.arange(len(fleet.train)), is_load_test=False)
    return replace(
        plan,
        sensor_names=recordings.sensor_names,
        district_names=recordings.district_names,
        notes=(*recordings.notes, *notes, *plan.notes),
        test_sensors=np.array([recordings.test_sensors[name] for name in fleet.test_names or ()], np.int64),
    )


def plan_load_test(scenario: Scenario, source: str) -> RunPlan:
    """Each client draws its vote from the expected vote of a template sensor of its district's material.

    The votes thus have the structure and the noise of real ones, at a fixed cost of training per worker.
    """
    sizes = scenario.get_district_sizes()
    template_count = min(TEMPLATES_PER_DISTRICT, max(sizes))
    template_sizes = (template_count,) * min(TEMPLATE_DISTRICT_COUNT, len(sizes))
    family = scenario.signals.family or DEFAULT_FAMILY
    templates = generate_fleet_data(family, scenario.seed, template_sizes, test_clips_per_sensor=1)
    districts = np.repeat(np.arange(len(sizes)), sizes)
    template_indexes = districts % len(template_sizes) * template_count
    template_indexes += np.arange(len(districts)) % template_count
    draws = np.random.default_rng([scenario.seed % 2**64, _UNLABELLED_STREAM]).random(len(districts))
    is_unlabelled, materials = draws < scenario.signals.unlabelled_share, templates.district_materials
    template_indexes += is_unlabelled * len(templates.train)  # Each template has a twin without labels.
    no_clips = templates.train[0].select_rows(slice(0))
    labelled = [*templates.train, *[no_clips] * len(templates.train)]
    unlabelled = [no_clips.features] * len(templates.train) + [clips.features for clips in templates.train]
    fleet = replace(
        templates,
        train=[labelled[index] for index in template_indexes.tolist()],
        unlabelled_features=[unlabelled[index] for index in template_indexes.tolist()],
        sensor_districts=districts,
        district_materials=tuple(materials[district % len(materials)] for district in range(len(sizes))),
        source=None,
    )
    _, first_sensors, inverse = np.unique(template_indexes, return_index=True, return_inverse=True)
    settings = create_scenario_settings(scenario, fleet.trusted)
    return _create_plan(scenario, source, fleet, settings, first_sensors[inverse], is_load_test=True)


def _create_plan(
    scenario: Scenario,
    source: str,
    fleet: FleetData,
    settings: TrainingSettings,
    clip_indexes: NDArray[np.int64],
    is_load_test: bool,
) -> RunPlan:
    """`source` names the scenario in messages."""
    try:
        availability = create_availability(scenario, create_adversary(scenario, fleet), fleet)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None
    registry = create_registry(fleet)
    parameters, planner = plan_scenario(scenario, settings, registry)
    schedule = get_schedule(parameters, registry)
    notes = [describe_plan(planner, schedule)]
    try:
        planner.validate_schedule(schedule)
    except InputError as error:
        notes.append(f"`maskvote init` would refuse these settings: {error}")
    if (bit_rate := scenario.backhaul.bits_per_second) and not scenario.backhaul.can_skip_idle_time():
        notes.append(
            f"backhaul.bits_per_second = {bit_rate:g} throttles in wall-clock time: a round lasts "
            f"{8e5 / bit_rate:.3g} s longer for each 100 kB that its busiest gateway transfers."
        )
    return RunPlan(
        scenario,
        fleet,
        clip_indexes,
        parameters,
        registry.strata,
        availability,
        [f"sensor-{index}" for index in range(len(clip_indexes))],
        [f"district-{index}" for index in range(len(fleet.district_materials))],
        is_load_test,
        tuple(notes),
    )
