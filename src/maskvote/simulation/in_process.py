"""Trains a scenario in one process, without sockets, disks or faults.

It calls the production learning code and commits the same masks as a fault-free cluster, unless a sensor
there skips a round for its radio budget.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import LearningState, RoundDiagnostics, initialize_state, prepare_round
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings, select_shared_clips
from maskvote.protocol.cohorts import plan_cohort
from maskvote.protocol.registry import ClusterParameters, create_fleet, get_quorum_size
from maskvote.provisioning.cluster import create_ring_districts
from maskvote.runtime.allocator import retain_freed_memory
from maskvote.simulation.attacks.crafting import craft_round_attack
from maskvote.simulation.attacks.lying_gateway import GatewayForgery
from maskvote.simulation.attacks.placement import Adversary, create_adversary
from maskvote.simulation.availability import Availability, create_availability, draw_online_sensors
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.round_runner import RoundVotes, run_round
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.training_setup import create_scenario_settings
from maskvote.training.cohort import CohortIndex, advance_cohort
from maskvote.training.local_training import compute_expected_votes
from maskvote.training.vote import encode_votes

MAX_ATTEMPT_COUNT = 1000


class NoQuorumError(RuntimeError):
    """Too few districts can ever vote."""


@dataclass(frozen=True)
class TrainingRun:
    """`publications[v]` is version v; `diagnostics[r - 1]` belongs to round r; `vote_counts` is int[N]."""

    settings: TrainingSettings
    adversary: Adversary
    state: LearningState
    publications: list[Publication]
    diagnostics: list[RoundDiagnostics]
    vote_counts: NDArray[np.int64]


def _collect_votes(
    parameters: ClusterParameters,
    availability: Availability,
    list_invited: Callable[[int], NDArray[np.int64]],
    fleet: FleetData,
    shared_clips: list[LabelledClips],
    state: LearningState,
    round_number: int,
) -> RoundVotes:
    """Reopen the round, keeping its votes, until a quorum of districts has at least one vote."""
    settings, districts = parameters.settings, fleet.sensor_districts
    payloads = np.zeros((len(districts), settings.vote_size_bytes), np.uint8)
    has_voted = np.zeros(len(districts), np.bool_)
    forgeries: dict[int, GatewayForgery] = {}
    quorum_size = get_quorum_size(len(availability.is_reporting))
    for attempt in range(MAX_ATTEMPT_COUNT):
        is_online = draw_online_sensors(availability, round_number, attempt)
        invited = list_invited(attempt)
        indexes = invited[is_online[invited] & ~has_voted[invited]]
        expected = compute_expected_votes(
            settings,
            state.publication,
            [fleet.train[index] for index in indexes],
            [shared_clips[index] for index in indexes],
        )
        attack = craft_round_attack(
            availability.adversary, round_number, settings, state.publication, fleet, indexes, expected, state
        )
        expected[np.searchsorted(indexes, attack.sensor_indexes)] = attack.expected
        payloads[indexes], has_voted[indexes] = encode_votes(settings, round_number, indexes, expected), True
        forgeries = attack.forgeries | forgeries
        if len(np.unique(districts[has_voted])) >= quorum_size:
            return RoundVotes(np.flatnonzero(has_voted), payloads[has_voted], forgeries)
    raise NoQuorumError(
        f"round {round_number} has votes from {len(np.unique(districts[has_voted]))} districts after "
        f"{MAX_ATTEMPT_COUNT} attempts; quorum_size is {quorum_size}"
    )


def run_in_process(
    scenario: Scenario,
    fleet: FleetData,
    settings: TrainingSettings | None = None,
) -> TrainingRun:
    """Train until the schedule ends. `settings` replace the scenario's."""
    retain_freed_memory()
    settings = settings or create_scenario_settings(scenario, fleet.trusted)
    parameters = ClusterParameters(
        settings, scenario.round_period_s, scenario.aggregation.cohort_size, scenario.seed
    )
    adversary = create_adversary(scenario, fleet)
    availability = create_availability(scenario, adversary, fleet)
    sensor_count = len(fleet.train)
    shared_clips = [select_shared_clips(fleet.trusted, index) for index in range(sensor_count)]
    state = initialize_state(settings, fleet.trusted)
    publications, diagnostics, vote_counts = [state.publication], [], np.zeros(sensor_count, np.int64)
    registry = create_fleet(fleet.sensor_districts)
    cohort = plan_cohort(parameters, registry, create_ring_districts(fleet.district_materials), 0)
    cells = registry.get_cells()
    cohort_index = CohortIndex(cohort.plan.key, cells)
    while not state.is_finished:
        list_invited = partial(cohort_index.list_invited, cohort)
        votes = _collect_votes(
            parameters, availability, list_invited, fleet, shared_clips, state, len(publications)
        )
        plan = prepare_round(settings, state, fleet.trusted, len(publications), cohort, cells)
        state, round_diagnostics = run_round(settings, state, plan, votes)
        publications.append(state.publication)
        diagnostics.append(round_diagnostics)
        cohort = advance_cohort(cohort, cells, votes.sensor_indexes)
        vote_counts[votes.sensor_indexes] += 1
    return TrainingRun(settings, adversary, state, publications, diagnostics, vote_counts)
