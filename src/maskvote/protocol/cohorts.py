"""Plans a cohort from the registry, for the cloud and the in-process simulation alike."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from maskvote.model.phases import PhaseKind, list_remaining_phases
from maskvote.model.public_random import derive_key
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.registry import ClusterParameters, District, Fleet
from maskvote.protocol.versions import Version
from maskvote.training.cohort import MAX_SLEEP_FACTOR, STRATUM_COUNT, Cohort, CohortPlan
from maskvote.training.plan import Planner, Schedule
from maskvote.training.plan_radio import RadioSettings, estimate_airtimes, estimate_binary_release_s

# A sensor that waits for a pause to end, or for an overdue release, sleeps this fraction of its wait so far.
BACKOFF_FACTOR = 0.125
UNLIMITED_RADIO = RadioSettings(bits_per_second=1e15)
# The rest of the open round, and the wake window of the next one.
INVITED_SLEEP_PERIODS = 2


def create_planner(
    settings: TrainingSettings,
    radio: RadioSettings | None,
    fleet: Fleet,
    districts: Sequence[District],
    shared_clips_size_bytes: int = 0,
) -> Planner:
    radio = radio or UNLIMITED_RADIO
    cell_sizes = np.pad(fleet.cell_sizes, (0, STRATUM_COUNT * len(districts) - len(fleet.cell_sizes)))
    airtimes = estimate_airtimes(
        radio, settings.vote_bit_count, settings.mask_bit_count, shared_clips_size_bytes
    )
    gateways = [district.get_gateways() for district in districts]
    is_binary = settings.mask_bits_per_weight == 1
    release_s = estimate_binary_release_s(radio, settings.weight_count) if is_binary else None
    return Planner(
        cell_sizes.reshape(-1, STRATUM_COUNT),
        gateways,
        radio,
        airtimes,
        release_s,
        not settings.is_self_trained,
    )


def get_schedule(parameters: ClusterParameters, fleet: Fleet) -> Schedule:
    cohort_size = parameters.cohort_size or fleet.sensor_count
    return Schedule(parameters.settings.phases, parameters.round_period_s, cohort_size)


def plan_cohort(
    parameters: ClusterParameters, fleet: Fleet, districts: Sequence[District], key_index: int, step: int = 0
) -> Cohort:
    """Return the cohort of the phase of `step`. `key_index` selects the order, and is new for a schedule."""
    planner = create_planner(parameters.settings, parameters.radio, fleet, districts)
    phase = list_remaining_phases(parameters.settings.phases, step)[0]
    key = get_phase_key(derive_key(parameters.cohort_seed, key_index), phase.kind)
    return planner.build_cohort(get_schedule(parameters, fleet), key, phase)


def get_phase_key(previous_key: int, kind: PhaseKind) -> int:
    """Review rounds have their own order, so that they do not start with the voters of the first round."""
    return previous_key if kind.needs_labels else derive_key(previous_key, 1)


def compute_sleep_limit_s(
    version: Version, parameters: ClusterParameters, plan: CohortPlan, remaining_s: float
) -> float:
    """Return the time within which the sleeps end that gateways give under `version`.

    `remaining_s` is the time to its deadline. If the next round invites everyone, all wake in that round.
    """
    has_next_round = version.is_training and version.publication.step + 1 < parameters.settings.round_count
    if not (has_next_round and version.invites_everyone):
        return plan.max_sleep_s
    return min(version.max_sleep_s, max(0.0, remaining_s) + parameters.round_period_s)


def add_sleep_limit(
    version: Version, parameters: ClusterParameters, planner: Planner, wait_s: float = 0.0
) -> Version:
    """Return `version` with the longest sleep that an honest gateway gives. `wait_s` extends its round."""
    period_s, cohort_size = parameters.round_period_s, parameters.cohort_size or math.inf
    invites_everyone = cohort_size >= planner.sensor_count
    sleep_s = INVITED_SLEEP_PERIODS * period_s
    if invites_everyone and version.is_training:
        sleep_s += wait_s
    else:
        sleep_s = max(sleep_s, planner.rollout.compute_poll_interval_s(period_s) * MAX_SLEEP_FACTOR)
    return msgspec.structs.replace(version, max_sleep_s=math.ceil(sleep_s), invites_everyone=invites_everyone)
