"""The commands that choose what is trained and released. A "learning" part is published as a new version."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from maskvote.aggregation.rounds import LearningState, initialize_state, restart_schedule, roll_back_state
from maskvote.cloud.commands.estimated_summary import estimate_summary
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Configure
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations
from maskvote.cloud.state.release_state import INITIAL_RELEASE_PART, Candidate, ReleaseJob
from maskvote.cloud.state.review_state import ReviewState, choose_fleet_round_counts, fit_round_counts
from maskvote.cloud.state.stages import release_candidate
from maskvote.cloud.state.trusted_clips import get_shared_clip_groups
from maskvote.cloud.state.version_archive import find_archived_item
from maskvote.cloud.state.version_lookup import read_version_entry
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.protocol.broadcast_address import parse_broadcast_address
from maskvote.protocol.cohorts import create_planner, get_schedule
from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.releases import Release
from maskvote.protocol.versions import Version
from maskvote.training.optimizer import (
    OptimizerSummary,
    is_schedule_finished,
    retract_publication,
    summarize_optimizer,
)
from maskvote.training.plan import Planner
from maskvote.training.plan_radio import RadioSettings
from maskvote.training.plan_signal import MIN_CHECK_LENGTH

Parts = dict[str, object]


class _RollbackTarget(NamedTuple):
    """Training continues from `publication`. The version's release, if any, came from `release_source`."""

    publication: Publication
    summary: OptimizerSummary
    release_source: Publication


@contextmanager
def _refuse_lost_entry(state: ClusterState, version_number: int) -> Iterator[None]:
    """A retry helps only while another node may still have the entry."""
    try:
        yield
    except DamagedEntryError as error:
        if state.log.is_entry_lost(error.index):
            raise InputError(
                f"version {version_number}: entry {error.index} is damaged on every reachable cloud node"
            ) from error
        raise


def _find_summarized_version(state: ClusterState, number: int) -> tuple[Version, OptimizerSummary | None]:
    if number == state.version.number:  # Compaction may have dropped its entry, as during a long pause.
        return state.version, summarize_optimizer(state.learning.optimizer)
    if (archived := find_archived_item(state.log.get_part_view().parts, number)) is not None:
        return archived.version, archived.optimizer_summary
    with _refuse_lost_entry(state, number):
        data = read_version_entry(state.log, number)
    record = None if data is None else decode_record(data)
    if record is None or record.version is None:
        raise InputError(f"version {number} is not in the log; the latest is {state.version.number}")
    return record.version, record.optimizer_summary


def find_version(state: ClusterState, number: int) -> Version:
    return _find_summarized_version(state, number)[0]


def find_release(state: ClusterState, version_number: int) -> Release | None:
    """Return the release of the version: a deployed, staged or unapproved one, or that from `init`."""
    if version_number == 0 and state.log.has_part(INITIAL_RELEASE_PART):
        return state.read_part(INITIAL_RELEASE_PART, Release)
    releases = state.releases
    if releases.unapproved is not None and releases.unapproved.release.number == version_number:
        return releases.unapproved.release
    record = _find_deployment(state, version_number)
    return None if record is None else record.release or record.staged_release


def _find_release_source(state: ClusterState, version: Version) -> Publication:
    """Return the mask that the result of `find_release` came from."""
    unapproved = state.releases.unapproved
    if unapproved is not None and unapproved.release.number == version.number:
        return unapproved.source
    record = _find_deployment(state, version.number)
    return (record and record.release_source) or version.publication


def _find_deployment(state: ClusterState, version_number: int) -> EntryRecord | None:
    index = state.releases.entry_indexes.get(version_number)
    with _refuse_lost_entry(state, version_number):
        record = state.find_version_record(version_number) if index is None else state.get_record(index)
    release = None if record is None else record.release or record.staged_release
    return record if release is not None and release.number == version_number else None


def release_again(state: ClusterState, release: Release, source: Publication, version_number: int) -> Parts:
    """Deploy the mask of `release` under a new number, since sensors accept only higher ones."""
    renumbered = msgspec.structs.replace(release, number=version_number)
    candidate = Candidate(renumbered, source, state.releases.gate_state)
    releases = state.releases.deploy_candidate(candidate, state.log.next_index)
    return {"releases": releases, "release_jobs": []}


def _find_rollback_target(state: ClusterState, number: int) -> _RollbackTarget:
    try:
        version, summary = _find_summarized_version(state, number)
    except InputError:
        # A restore has discarded the version, and adopted its release from the gateways.
        record = _find_deployment(state, number) if number in state.releases.entry_indexes else None
        if record is None or record.release_source is None:
            raise
        return _RollbackTarget(record.release_source, OptimizerSummary(), record.release_source)
    summary = summary or estimate_summary(state, version, find_release(state, number) is not None)
    return _RollbackTarget(version.publication, summary, _find_release_source(state, version))


def _reset_unvoted_levels(state: ClusterState, source: Publication) -> Publication:
    """An adopted release is its own source, and its distillation has changed unvoted weights too.

    Invariant: all versions have the same unvoted levels, since sensors receive only the voted ones.
    """
    settings = state.parameters.settings
    levels = np.frombuffer(settings.initial_levels or state.version.publication.levels, np.uint8).copy()
    levels[settings.voted_indexes] = np.frombuffer(source.levels, np.uint8)[settings.voted_indexes]
    return msgspec.structs.replace(source, levels=levels.tobytes())


def roll_back(state: ClusterState, version_number: int) -> Parts:
    """A version that had a release gets exactly that mask again. For any other, the worker computes one."""
    source, summary, release_source = _find_rollback_target(state, version_number)
    release = find_release(state, version_number)
    # The step never rises, or a version of an earlier schedule would end the current one.
    start = msgspec.structs.replace(source, step=min(source.step, state.learning.publication.step))
    start = _reset_unvoted_levels(state, start)
    learning = roll_back_state(state.parameters.settings, state.learning, start, summary)
    number = state.version.number + 1
    if release is not None:
        return {"learning": learning, **release_again(state, release, release_source, number)}
    return {
        "learning": learning,
        "release_jobs": [ReleaseJob(number, source, learning.optimizer, is_forced=True)],
        "releases": msgspec.structs.replace(state.releases, unapproved=None, staged=None, note=""),
    }


def create_next_planner(state: ClusterState, parameters: ClusterParameters) -> Planner:
    """Its estimates include the shared clips once the enrollment's are outdated."""
    clips_size_bytes = len(get_shared_clip_groups(state)[0]) if state.shared_clips_number else 0
    return create_planner(
        parameters.settings, parameters.radio, state.next_fleet, state.topology.districts, clips_size_bytes
    )


def fit_next_parameters(state: ClusterState, parameters: ClusterParameters) -> ClusterParameters:
    """Return `parameters` with the round counts of the current schedule, or of the next if that one ends."""
    learning, review = state.learning, state.review
    is_shortened = not parameters.is_round_count_fitted and is_schedule_finished(
        parameters.settings, learning.optimizer
    )
    if learning.is_finished or is_shortened:
        learning, review = _restart_learning(state, learning.publication), ReviewState()
    has_new_labels = state.next_fleet.strata != state.fleet.strata
    return fit_round_counts(parameters, state.next_fleet, learning, review, has_new_labels).parameters


def _restart_learning(state: ClusterState, start: Publication) -> LearningState:
    """The result has no teacher, because the new schedule's round counts are not chosen yet."""
    settings = msgspec.structs.replace(state.parameters.settings, review_round_count=0)
    return restart_schedule(settings, state.learning, _reset_unvoted_levels(state, start))


def _list_radio_changes(command: Configure) -> dict[str, object]:
    changes: dict[str, object] = {}
    if command.gateway_duty_cycle is not None:
        changes["gateway_duty_cycle"] = command.gateway_duty_cycle
    if command.broadcast_address is not None:
        changes["broadcast_address"] = command.broadcast_address
    if command.broadcast_address:
        parse_broadcast_address(command.broadcast_address)
    if command.poll_interval_s is not None:
        changes["poll_interval_s"] = command.poll_interval_s or None
    if command.check_interval_s is not None:
        changes["configured_check_interval_s"] = command.check_interval_s
    if command.has_common_channel is not None:
        changes["has_common_channel"] = command.has_common_channel
    if command.has_broadcast_rounds is not None:
        changes["has_broadcast_rounds"] = command.has_broadcast_rounds
    return changes


def configure_cluster(state: ClusterState, command: Configure) -> Parts:
    """The release settings apply at once, and the schedule with the next version."""
    values = {
        "requires_approval": command.requires_approval,
        "release_interval_rounds": command.release_interval_rounds,
    }
    changed = {name: value for name, value in values.items() if value is not None}
    parts: Parts = {"control": msgspec.structs.replace(state.control, **changed)}
    parameters, fleet = state.next_parameters, state.next_fleet
    requested = command.rounds, command.round_period_s, command.cohort_size
    radio_changes = _list_radio_changes(command)
    options = {
        "--common-channel": command.has_common_channel,
        "--broadcast-rounds": command.has_broadcast_rounds,
    }
    for option, value in options.items():
        if value is not None and state.awaits_upgrade:
            raise InputError(
                f"{option} needs `maskvote upgrade finalize`: gateways of 0.5.0 lack the setting"
            )
    if not (radio_changes or command.is_fitted or any(requested)):
        return parts
    if (radio := parameters.radio) is None:  # The cluster was created without a channel plan.
        budget = state.read_part(OPERATIONS_PART, Operations).radio_budget
        radio = RadioSettings(
            bits_per_second=budget.bits_per_second, seconds_per_hour=budget.seconds_per_hour
        )
    parameters = msgspec.structs.replace(parameters, radio=msgspec.structs.replace(radio, **radio_changes))
    planner = create_next_planner(state, parameters)
    round_count = command.rounds or parameters.settings.round_count
    if command.is_fitted and not command.rounds:
        label_share, is_self_trained = (
            state.review.local_label_share or 0.0,
            parameters.settings.is_self_trained,
        )
        round_count = choose_fleet_round_counts(fleet, label_share, None, is_self_trained).total
    parameters = msgspec.structs.replace(
        parameters,
        settings=msgspec.structs.replace(parameters.settings, round_count=round_count),
        is_round_count_fitted=not command.rounds and (command.is_fitted or parameters.is_round_count_fitted),
    )
    # The period and the cohort size depend on the phases, so those come first.
    parameters = fit_next_parameters(state, parameters)
    settings, period_s, cohort_size = parameters.settings, command.round_period_s, command.cohort_size
    if command.is_fitted:
        schedule = planner.choose_valid_schedule(settings.phases, period_s, cohort_size)
        period_s, cohort_size = schedule.round_period_s, schedule.cohort_size
    parameters = msgspec.structs.replace(
        parameters,
        round_period_s=period_s or parameters.round_period_s,
        cohort_size=cohort_size or parameters.cohort_size,
    )
    schedule = get_schedule(parameters, fleet)
    if not (command.is_fitted or command.cohort_size) and state.next_parameters.radio is not None:
        # A change of the fleet may have cut the cohort already, which is no reason to refuse this command.
        previous = get_schedule(state.next_parameters, fleet)
        carried_size = create_next_planner(state, state.next_parameters).fit_cohort_size(previous)
        if carried_size < min(previous.cohort_size, planner.sensor_count):
            schedule = replace(schedule, cohort_size=max(1, carried_size))
    planner.validate_schedule(schedule)
    if command.check_interval_s and planner.plan_signal(schedule) is None:
        raise InputError(
            f"--check-interval-s {command.check_interval_s} gives no wake-up signal, which needs a broadcast "
            f"address, an interval below the poll interval of "
            f"{planner.rollout.compute_poll_interval_s(schedule.round_period_s):.0f} s, and airtime for "
            f"{MIN_CHECK_LENGTH} signals per interval"
        )
    return (
        parts
        if parameters == state.next_parameters == state.parameters
        else parts | {"next_parameters": parameters}
    )


def approve_release(state: ClusterState, version_number: int) -> Parts:
    """An unapproved release goes on to its stages, and a staged one to the whole fleet."""
    candidate, staged = state.releases.unapproved, state.releases.staged
    if staged is not None and staged.stage.release_number == version_number:
        return {"releases": state.releases.deploy_candidate(staged.candidate, state.log.next_index)}
    if candidate is None and staged is not None:
        raise InputError(f"version {version_number} is not staged; version {staged.stage.release_number} is")
    if candidate is None or candidate.release.number != version_number:
        waiting = "no version" if candidate is None else f"version {candidate.release.number}"
        raise InputError(f"version {version_number} does not wait for approval; {waiting} does")
    parts = Parts()
    if not state.releases.is_number_available(version_number):
        candidate, parts["learning"] = candidate.replace_number(state.version.number + 1), state.learning
    return parts | {"releases": release_candidate(state, candidate)}


def start_schedule(state: ClusterState, trusted: LabelledClips) -> LearningState:
    """Start from the source of a rollback's pending release, or of the deployed one, or from version 0."""
    job, deployed = next((job for job in state.release_jobs if job.is_forced), None), state.releases.deployed
    settings = state.parameters.settings
    if job:
        start = job.compute_source(settings)
    elif deployed:
        start = deployed.source
    elif settings.initial_levels:
        start = initialize_state(settings, trusted).publication
    else:  # The settings of maskvote 0.1.0 lack version 0.
        start = retract_publication(settings, state.learning.optimizer, state.learning.publication)
    return _restart_learning(state, start)
