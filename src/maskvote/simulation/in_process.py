"""Trains a scenario in one process, without sockets, disks or faults.

It calls the production learning code and commits the same masks as a fault-free cluster, unless a sensor
there loses a round to its radio, or first contact takes more than one period.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import (
    LearningState,
    RoundDiagnostics,
    initialize_state,
    prepare_round,
    restart_schedule,
)
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.settings import (
    TrainingSettings,
    select_enrollment_clips,
    select_substitute_clips,
)
from maskvote.protocol.cohorts import plan_cohort
from maskvote.protocol.round_quorum import Turnout
from maskvote.provisioning.cluster import create_ring_districts
from maskvote.release.threshold import compute_threshold_statistic, is_statistic_requested
from maskvote.runtime.allocator import retain_freed_memory
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.attacks.crafting import craft_round_attack
from maskvote.simulation.attacks.lying_gateway import GatewayForgery
from maskvote.simulation.attacks.placement import Adversary, create_adversary
from maskvote.simulation.attacks.statistics import forge_statistics
from maskvote.simulation.availability import (
    Availability,
    create_availability,
    draw_online_sensors,
    find_abstaining_sensors,
)
from maskvote.simulation.fleet_data import FleetData, OnDemandClips
from maskvote.simulation.round_runner import RoundVotes, run_round
from maskvote.simulation.scenario import Scenario
from maskvote.simulation.sites import build_site
from maskvote.simulation.training_setup import create_registry, create_scenario_settings, plan_scenario
from maskvote.training.cohort import CohortIndex, advance_cohort
from maskvote.training.local_training import compute_expected_votes
from maskvote.training.review_votes import Teachers, compute_review_votes
from maskvote.training.shared_sounds import SOUND_GROUP_COUNT, select_shared_sounds
from maskvote.training.vote import encode_votes

MAX_ATTEMPT_COUNT = 1000
MIN_VOTES_PER_WORKER = 50


class NoQuorumError(RuntimeError):
    """Too few districts or sensors can ever vote."""


@dataclass(frozen=True)
class TrainingRun:
    """`publications[v]` is version v; `diagnostics[r - 1]` belongs to round r; `vote_counts` is int[N]."""

    settings: TrainingSettings
    adversary: Adversary
    state: LearningState
    publications: list[Publication]
    diagnostics: list[RoundDiagnostics]
    vote_counts: NDArray[np.int64]


def _compute_votes(
    settings: TrainingSettings,
    publication: Publication,
    clips: Sequence[LabelledClips],
    enrollment_clips: LabelledClips,
    indexes: NDArray[np.int64],
) -> NDArray[np.float32]:
    substitutes = [select_substitute_clips(enrollment_clips, index) for index in indexes.tolist()]
    return compute_expected_votes(
        settings, publication, [clips[index] for index in indexes.tolist()], substitutes
    )


def _compute_statistics(
    settings: TrainingSettings,
    publication: Publication,
    clips: Sequence[LabelledClips],
    unlabelled: Sequence[NDArray[np.float32]],
    indexes: NDArray[np.int64],
) -> NDArray[np.float32]:
    sites = (build_site(index, clips[index], unlabelled[index], b"") for index in indexes.tolist())
    return np.fromiter(
        (
            compute_threshold_statistic(settings, publication, site.features, site.labels == 1)
            for site in sites
        ),
        np.float32,
    )


@dataclass(frozen=True)
class _Reviewer:
    """Computes review votes. `shared_sounds` has one element per group of sensors."""

    settings: TrainingSettings
    teachers: Teachers
    shared_sounds: list[bytes]

    def compute_votes(
        self,
        publication: Publication,
        clips: Sequence[LabelledClips],
        unlabelled: Sequence[NDArray[np.float32]],
        indexes: NDArray[np.int64],
    ) -> NDArray[np.float32]:
        sites = (
            build_site(index, clips[index], unlabelled[index], self.shared_sounds[index % SOUND_GROUP_COUNT])
            for index in indexes.tolist()
        )
        return compute_review_votes(self.settings, publication, self.teachers, sites)


def _create_reviewer(settings: TrainingSettings, teachers: Teachers, trusted: LabelledClips) -> _Reviewer:
    clips = select_enrollment_clips(trusted)
    sounds = [select_shared_sounds(settings.scaling, clips, group) for group in range(SOUND_GROUP_COUNT)]
    return _Reviewer(settings, teachers, sounds)


@dataclass(frozen=True)
class _VoteCollector:
    """Collects the votes of review rounds if it has a `reviewer`, and else those of labelled rounds."""

    settings: TrainingSettings
    availability: Availability
    fleet: FleetData
    worker_count: int
    round_period_s: float
    reviewer: _Reviewer | None = None

    @cached_property
    def is_abstaining(self) -> NDArray[np.bool_]:
        adversary = self.availability.adversary
        return find_abstaining_sensors(self.settings, self.fleet, adversary, self.reviewer is not None)

    def collect_votes(
        self, list_invited: Callable[[int], NDArray[np.int64]], state: LearningState, round_number: int
    ) -> RoundVotes:
        """Reopen the round, keeping its votes, until the cloud would commit it."""
        settings, fleet, adversary = self.settings, self.fleet, self.availability.adversary
        voters, payloads = np.empty(0, np.int64), np.empty((0, settings.vote_size_bytes), np.uint8)
        forgeries: dict[int, GatewayForgery] = {}
        abstainers, district_count = voters, len(fleet.district_materials)
        for attempt in range(MAX_ATTEMPT_COUNT):
            invited = list_invited(attempt)
            is_online = draw_online_sensors(self.availability, round_number, attempt, self.round_period_s)
            online = invited[is_online[invited]]
            indexes = np.setdiff1d(online[~self.is_abstaining[online]], voters)
            expected = self._train_sensors(state.publication, indexes)
            attack = craft_round_attack(
                adversary, round_number, settings, state.publication, fleet, indexes, expected, state
            )
            expected[np.searchsorted(indexes, attack.sensor_indexes)] = attack.expected
            voters, forgeries = np.concatenate([voters, indexes]), attack.forgeries | forgeries
            payloads = np.concatenate([payloads, encode_votes(settings, round_number, indexes, expected)])
            abstainers = np.union1d(abstainers, online[self.is_abstaining[online]])
            districts = fleet.sensor_districts
            silent_count = len(
                np.setdiff1d(districts[invited], districts[np.concatenate([voters, abstainers])])
            )
            turnout = Turnout(
                district_count, district_count - silent_count, len(invited), len(voters), len(abstainers)
            )
            if turnout.is_sufficient():
                statistics = self._collect_statistics(state.publication, round_number, np.sort(voters))
                return RoundVotes(np.sort(voters), payloads[np.argsort(voters)], forgeries, statistics)
        raise NoQuorumError(
            f"after {MAX_ATTEMPT_COUNT} attempts, {turnout.describe_shortfall(round_number, (), ())}"
        )

    @cached_property
    def _clips(self) -> Sequence[LabelledClips]:
        clips = self.fleet.train  # A copy lacks the labels, which would be pickled.
        return OnDemandClips(clips.source, clips.cache) if isinstance(clips, OnDemandClips) else clips

    def _map_sensors(
        self, compute_part: Callable[[NDArray[np.int64]], NDArray[np.float32]], indexes: NDArray[np.int64]
    ) -> NDArray[np.float32]:
        worker_count = 1
        if isinstance(self._clips, OnDemandClips):
            worker_count = max(1, min(self.worker_count, len(indexes) // MIN_VOTES_PER_WORKER))
        return np.concatenate(
            map_in_processes(compute_part, np.array_split(indexes, worker_count), worker_count)
        )

    def _train_sensors(self, publication: Publication, indexes: NDArray[np.int64]) -> NDArray[np.float32]:
        enrollment_clips, clips = select_enrollment_clips(self.fleet.trusted), self._clips
        compute_part = partial(_compute_votes, self.settings, publication, clips, enrollment_clips)
        if self.reviewer:
            compute_part = partial(self.reviewer.compute_votes, publication, clips, self.fleet.unlabelled)
        return self._map_sensors(compute_part, indexes)

    def _collect_statistics(
        self, publication: Publication, round_number: int, voters: NDArray[np.int64]
    ) -> NDArray[np.float16] | None:
        if not is_statistic_requested(self.settings, publication.step):
            return None
        fleet, honest = self.fleet, np.full(len(voters), np.nan)
        has_clips = (fleet.label_counts.sum(axis=1) + fleet.unlabelled_counts)[voters] > 0
        compute_part = partial(_compute_statistics, self.settings, publication, self._clips, fleet.unlabelled)
        honest[has_clips] = self._map_sensors(compute_part, voters[has_clips])
        return forge_statistics(self.availability.adversary, round_number, voters, honest)


def run_in_process(
    scenario: Scenario,
    fleet: FleetData,
    settings: TrainingSettings | None = None,
    worker_count: int = 1,
    schedule_count: int = 1,
) -> TrainingRun:
    """Train `schedule_count` schedules, each from the last version. `settings` replace the scenario's.

    Up to `worker_count` processes share the sensors' work if their clips are generated on demand.
    """
    retain_freed_memory()
    settings = settings or create_scenario_settings(scenario, fleet.trusted)
    registry = create_registry(fleet)
    parameters = plan_scenario(scenario, settings, registry)[0]
    settings, adversary = parameters.settings, create_adversary(scenario, fleet)
    availability = create_availability(scenario, adversary, fleet)
    sensor_count = len(fleet.train)
    collector = _VoteCollector(settings, availability, fleet, worker_count, parameters.round_period_s)
    state = initialize_state(settings, fleet.trusted)
    publications, diagnostics, vote_counts = [state.publication], [], np.zeros(sensor_count, np.int64)
    districts, cells = create_ring_districts(fleet.district_materials), registry.get_cells()
    while not state.is_finished or (schedule_count := schedule_count - 1):
        if state.is_finished:
            state, collector = (
                restart_schedule(settings, state, state.publication),
                replace(collector, reviewer=None),
            )
        if not state.optimizer.step:
            cohort = plan_cohort(parameters, registry, districts, 0)
            cohort_index = CohortIndex(cohort.plan.key, cells)
        if state.optimizer.teacher and not collector.reviewer:
            teachers = Teachers(state.optimizer.teacher, publications[0])
            collector = replace(collector, reviewer=_create_reviewer(settings, teachers, fleet.trusted))
            cohort = plan_cohort(parameters, registry, districts, 0, state.optimizer.step)
            cohort_index = CohortIndex(cohort.plan.key, cells)
        list_invited = partial(cohort_index.list_invited, cohort)
        votes = collector.collect_votes(list_invited, state, len(publications))
        plan = prepare_round(settings, state, fleet.trusted, len(publications), cohort, cells)
        state, round_diagnostics = run_round(settings, state, plan, votes)
        publications.append(state.publication)
        diagnostics.append(round_diagnostics)
        cohort = advance_cohort(cohort, cells, votes.sensor_indexes)
        vote_counts[votes.sensor_indexes] += 1
    return TrainingRun(settings, adversary, state, publications, diagnostics, vote_counts)
