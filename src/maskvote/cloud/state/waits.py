"""The rule by which a round waits for sleeping sensors (docs/reference/cohorts.md, journal/one-wait-rule.md).

Tampered sensors never sleep, so a round that needs sleeping sensors would be theirs. A version therefore
either keeps the invitations that the gateways have announced, or it replans them, and its round lasts until
the sensors have woken: by the wake-up signal if nearly all listen for it, and otherwise by their polls.
"""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from maskvote.cloud.state.assignments import list_gateway_districts
from maskvote.cloud.state.cluster_state import ClusterState, OpenRound
from maskvote.cloud.state.cohort_parts import CohortInputs
from maskvote.model.phases import list_round_kinds
from maskvote.protocol.backhaul_messages import RadioUse
from maskvote.protocol.cohorts import (
    BACKOFF_FACTOR,
    INVITED_SLEEP_PERIODS,
    compute_sleep_limit_s,
    get_schedule,
)
from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.training.cohort import limit_plan
from maskvote.training.plan import Planner
from maskvote.training.plan_signal import compute_wake_wait_s, plan_signal

# Changes of the fleet replan once keeping the invitations loses this share of a round's votes. The share is
# of at least MIN_VOTE_COUNT votes, since single sensors would dominate it otherwise.
MAX_LOST_SHARE, MIN_VOTE_COUNT = 0.2, 16
# With fewer active sensors, one attacker already exceeds the tolerated 10%. Such a fleet's schedule replans
# only for more, larger or faster rounds, and not for other voters.
MIN_WAITING_FLEET_SIZE = 10


class WakeEvidence(NamedTuple):
    """What the leader knows about the sensors' wakes beyond the log.

    `cluster_time_s` is the time that two cloud clocks agree on. With `precedes_contacts`, hardly any sensor
    has a wake yet. In a restore, the sleeps that the lost log has caused end within `lost_sleep_s`.
    `get_radio_use` returns the latest report of each connected gateway, by its index.
    """

    cluster_time_s: float | None = None
    precedes_contacts: bool = False
    lost_sleep_s: float | None = None
    get_radio_use: Callable[[], Mapping[int, RadioUse]] = dict


class NextVersion(NamedTuple):
    """With `closes_round`, it is the result of the open round's votes."""

    number: int
    inputs: CohortInputs
    planner: Planner
    is_training: bool
    closes_round: bool

    @property
    def is_fleet_tiny(self) -> bool:
        return self.planner.sensor_count < MIN_WAITING_FLEET_SIZE


def _compute_remaining_s(state: ClusterState, now_s: float) -> float:
    """Return the time to the version's deadline, which is negative after it."""
    duration_s = state.open_round.get_duration_s(state.parameters.round_period_s)
    return min(duration_s, state.version.deadline_s - now_s)


def _compute_earlier_sleep_s(state: ClusterState, now_s: float) -> float:
    """Return the remainder of OpenRound.earlier_sleep_s at `now_s`."""
    if not state.version.max_sleep_s:  # A version of 0.1.0 does not date the sleeps that it covers.
        return state.open_round.earlier_sleep_s
    duration_s = state.open_round.get_duration_s(state.parameters.round_period_s)
    return max(0.0, state.open_round.earlier_sleep_s - duration_s + _compute_remaining_s(state, now_s))


def compute_longest_sleep_s(state: ClusterState, start_s: float) -> float:
    """Return the time within which every sensor polls, from `start_s` on the schedule clock."""
    return max(state.cohort.plan.max_sleep_s, _compute_earlier_sleep_s(state, start_s))


def _find_resume_record(state: ClusterState) -> EntryRecord | None:
    """Return the entry of the open round's last `resume`."""
    for data in filter(None, map(state.log.get_intact_record, state.log.iterate_significant_indexes())):
        record = decode_record(data)
        if record.version_number != state.version.number:
            break
        if record.command is not None and record.command.action == "resume":
            return record
    return None


def was_round_resumed(state: ClusterState) -> bool:
    return _find_resume_record(state) is not None


def _compute_pause_sleep_s(state: ClusterState, now_s: float, cluster_time_s: float) -> float:
    """Return the longest sleep that the open round's pause has given to a sensor of a later round.

    A leader's own clock may have stepped, so the entries' times, which two clocks agree on, limit the pause.
    """
    period_s, pause_s = state.parameters.round_period_s, now_s - state.version.deadline_s
    if BACKOFF_FACTOR * pause_s < period_s or state.version.invites_everyone:
        return 0.0
    end_s = cluster_time_s
    if not state.is_paused:
        if (resume := _find_resume_record(state)) is None:
            return 0.0
        end_s = resume.time_s
    if (start := state.find_version_record(state.version.number)) is not None:
        pause_s = min(pause_s, end_s - start.time_s)
    return period_s * max(0, math.floor(BACKOFF_FACTOR * pause_s / period_s))


def _keeps_schedule(state: ClusterState, version: NextVersion, sleep_round_count: int) -> bool:
    """Return whether the next `sleep_round_count` rounds are as announced, or fewer, smaller or later."""
    inputs = version.inputs
    old, new = get_schedule(state.parameters, inputs.fleet), get_schedule(inputs.parameters, inputs.fleet)
    announced_step = state.version.publication.step + version.closes_round
    kinds = list_round_kinds(new.phases, inputs.step, sleep_round_count)
    announced_kinds = list_round_kinds(old.phases, announced_step, len(kinds))
    return (
        (len(kinds) == len(announced_kinds) if version.is_fleet_tiny else kinds == announced_kinds)
        and new.round_period_s >= old.round_period_s
        and min(new.cohort_size, inputs.fleet.sensor_count) <= old.cohort_size
    )


def _measure_lost_shares(
    state: ClusterState, version: NextVersion, sleep_round_count: int
) -> tuple[float, float]:
    """Return the shares of a round's votes that the announced invitations lose, in the worst phase.

    The first share is not invited, since no cell's rate may rise. The second is invited from sensors that
    `version` moves to another cell or reinstates, and which sleep as their old cell required. A newly
    enrolled sensor has no wake yet.
    """
    inputs, planner, current = version.inputs, version.planner, state.cohort_parts
    if inputs.compute_digest() == current.stored.inputs_digest or version.is_fleet_tiny:
        return 0.0, 0.0
    old_cells = new_cells = np.zeros(0, np.int64)
    if inputs.fleet.epoch != state.fleet.epoch:
        cells = inputs.fleet.get_cells()[: state.fleet.sensor_count]
        moved = np.flatnonzero((cells != state.sensor_cells) & (cells >= 0))
        old_cells, new_cells = state.sensor_cells[moved], cells[moved]
    schedule, sizes = get_schedule(inputs.parameters, inputs.fleet), planner.cell_sizes.ravel()
    uninvited_share = moved_share = 0.0
    for phase in inputs.remaining_phases:
        announced = current.find_announced_cohort(phase, inputs.step)
        if announced is None or phase.start_step >= inputs.step + sleep_round_count:
            continue
        plan = planner.build_cohort(schedule, 0, phase).plan
        shares = limit_plan(plan, announced.plan, planner.get_cell_sizes(phase.kind)).compute_shares()
        vote_count = float(plan.compute_shares() @ sizes)
        is_asleep = ~announced.plan.mark_equal_cells(old_cells, new_cells)
        divisor = max(MIN_VOTE_COUNT, vote_count)
        uninvited_share = max(uninvited_share, (vote_count - float(shares @ sizes)) / divisor)
        moved_share = max(moved_share, float(shares[new_cells[is_asleep]].sum()) / divisor)
    return uninvited_share, moved_share


def _count_listeners(state: ClusterState, radio_use: Mapping[int, RadioUse]) -> tuple[int, int]:
    """Return the sensors that listen for the signal, and those that poll. A gateway counts only its own."""
    listener_count = poller_count = 0
    for gateway, use in radio_use.items():
        served_count = sum(len(state.rosters[index]) for index in list_gateway_districts(state, gateway))
        listener_count += min(use.listener_count, served_count)
        poller_count += min(use.poller_count, served_count)
    return listener_count, poller_count


def plan_first_round(
    planner: Planner, period_s: float, version_number: int = 0, sleep_s: float = 0.0
) -> OpenRound:
    """Return the round that lasts while the sensors are switched on. Any earlier sleep ends in `sleep_s`."""
    label_wait_s = planner.choose_label_wait_s(period_s)
    wait_s, is_long = math.floor(planner.first_contact_s) + label_wait_s, label_wait_s > 0
    return OpenRound(
        is_waking=is_long,
        wait_s=wait_s,
        replanned_number=version_number,
        unwoken_s=max(0.0, sleep_s - wait_s),
        is_first_contact=is_long,
    )


def plan_open_round(
    state: ClusterState, version: NextVersion, now_s: float, evidence: WakeEvidence
) -> OpenRound:
    """Return the round that `version` opens at `now_s` on the schedule clock."""
    previous, old_period_s = state.open_round, state.parameters.round_period_s
    period_s, remaining_s = version.inputs.parameters.round_period_s, _compute_remaining_s(state, now_s)
    # A command may end the round in a pause, in which a sensor that is always invited sleeps for two periods.
    open_s = remaining_s if version.closes_round else max(remaining_s, old_period_s)
    sleep_s = max(  # Every sensor wakes within this time.
        compute_sleep_limit_s(state.version, state.parameters, state.cohort.plan, open_s),
        _compute_earlier_sleep_s(state, now_s),
        evidence.lost_sleep_s or 0.0,
    )
    if not version.is_training:
        return OpenRound(replanned_number=previous.replanned_number, earlier_sleep_s=sleep_s)
    if evidence.precedes_contacts:  # The leader may not know of all contacts.
        return plan_first_round(version.planner, period_s, version.number, sleep_s)
    sleep_round_count, cluster_time_s = math.ceil(sleep_s / old_period_s), evidence.cluster_time_s or now_s
    if (
        state.version.is_training
        and (evidence.lost_sleep_s is None or version.is_fleet_tiny)
        and _keeps_schedule(state, version, sleep_round_count)
    ):
        uninvited_share, moved_share = _measure_lost_shares(state, version, sleep_round_count)
        # Each moved sensor learns its new invitations within the longest sleep.
        moved_share += max(
            0.0, previous.moved_share - version.closes_round * MAX_LOST_SHARE / sleep_round_count
        )
        if uninvited_share + moved_share <= MAX_LOST_SHARE:
            wait_s = max(
                previous.is_waking * (not version.closes_round) * (remaining_s - old_period_s),
                min(sleep_s, _compute_pause_sleep_s(state, now_s, cluster_time_s)),
            )
            elapsed_s = version.closes_round * (old_period_s + max(0.0, -remaining_s))
            return OpenRound(
                is_waking=wait_s > 0,
                wait_s=max(0.0, wait_s),
                replanned_number=previous.replanned_number,
                moved_share=moved_share,
                unwoken_s=max(0.0, previous.unwoken_s - elapsed_s),
                earlier_sleep_s=sleep_s,
            )
    if period_s >= old_period_s and sleep_s <= INVITED_SLEEP_PERIODS * period_s:  # All wake in every round.
        return OpenRound(replanned_number=version.number, earlier_sleep_s=sleep_s)
    radio, counts = version.inputs.parameters.radio, (0, 0)
    if plan_signal(radio) == plan_signal(state.parameters.radio):  # Otherwise sensors check at the old times.
        counts = _count_listeners(state, evidence.get_radio_use())
    wait_s = compute_wake_wait_s(radio, cluster_time_s, sleep_s, *counts)
    return OpenRound(True, wait_s, version.number, unwoken_s=sleep_s - wait_s, earlier_sleep_s=sleep_s)
