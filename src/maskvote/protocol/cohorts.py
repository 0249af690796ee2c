"""Plans a cohort from the registry, for the cloud and the in-process simulation alike."""

from collections.abc import Sequence

import numpy as np

from maskvote.model.public_random import derive_key
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.registry import ClusterParameters, District, Fleet
from maskvote.training.cohort import STRATUM_COUNT, Cohort
from maskvote.training.plan import Planner, Schedule
from maskvote.training.plan_radio import RadioSettings, estimate_airtimes

UNLIMITED_RADIO = RadioSettings(bits_per_second=1e15)


def create_planner(
    settings: TrainingSettings, radio: RadioSettings | None, fleet: Fleet, districts: Sequence[District]
) -> Planner:
    radio, cells = radio or UNLIMITED_RADIO, fleet.get_cells()
    cell_sizes = np.bincount(cells[cells >= 0], minlength=STRATUM_COUNT * len(districts))
    airtimes = estimate_airtimes(radio, settings.vote_bit_count, settings.mask_bit_count)
    gateways = [district.get_gateways() for district in districts]
    return Planner(cell_sizes.reshape(-1, STRATUM_COUNT), gateways, radio, airtimes)


def get_schedule(parameters: ClusterParameters, fleet: Fleet) -> Schedule:
    cohort_size = parameters.cohort_size or fleet.sensor_count
    return Schedule(parameters.settings.round_count, parameters.round_period_s, cohort_size)


def plan_cohort(
    parameters: ClusterParameters, fleet: Fleet, districts: Sequence[District], version_number: int
) -> Cohort:
    """Return the cohort of a schedule that starts at `version_number`. Each schedule has its own order."""
    planner = create_planner(parameters.settings, parameters.radio, fleet, districts)
    key = derive_key(parameters.cohort_seed, version_number)
    return planner.build_cohort(get_schedule(parameters, fleet), key)
