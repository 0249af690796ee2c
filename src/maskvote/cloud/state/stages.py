"""Starts and widens the stages of a release: their sizes, and the sensors in their samples."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.release_policy import get_release_policy
from maskvote.cloud.state.release_state import Candidate, Releases, StagedRelease
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.registry import Fleet
from maskvote.protocol.releases import compute_release_hash
from maskvote.protocol.stages import Stage, compute_ranks

# Half of a smaller fleet could not outvote the liars that chance may put into it.
MIN_STAGED_FLEET_SIZE = 40
MIN_SAMPLE_SIZE, MAX_SAMPLE_SHARE = 200, 0.5
MIN_GROWTH_FACTOR = 2  # A stage that adds less is omitted.


class StageSize(NamedTuple):
    """The uniform sample has `share` of the fleet, up to `max_count`.

    Only labelled sensors show accuracy, so each of their strata has up to `labelled_count` in addition.
    """

    share: float
    max_count: int
    labelled_count: int


STAGE_SIZES = StageSize(0.05, 2000, 400), StageSize(0.25, 10_000, 2000)


def _count_active_sensors(fleet: Fleet) -> int:
    return int(np.count_nonzero(~fleet.get_revoked()))


def _compute_uniform_size(fleet: Fleet, stage_index: int) -> int:
    size, sensor_count = STAGE_SIZES[stage_index], _count_active_sensors(fleet)
    count = min(max(round(size.share * sensor_count), MIN_SAMPLE_SIZE), size.max_count)
    return min(count, int(MAX_SAMPLE_SHARE * sensor_count))


def _find_rank_limit(ranks: NDArray[np.int64], count: int) -> int:
    """Return the limit that selects `count` of `ranks`, which has more elements."""
    return int(np.partition(ranks, count)[count]) if count else 0


def _extend_sample(fleet: Fleet, stage: Stage, stage_index: int) -> Stage:
    """Each sample contains the previous one."""
    sensors = np.flatnonzero(~fleet.get_revoked())
    ranks, strata = compute_ranks(stage.seed, sensors), fleet.get_strata()[sensors]
    limit = max(stage.rank_limits[0], _find_rank_limit(ranks, _compute_uniform_size(fleet, stage_index)))
    is_sampled = stage.select_sensors(sensors, strata) | (ranks < limit)
    for value in (LabelValue.NO_LEAK, LabelValue.LEAK):
        is_member = strata == value
        count = min(
            STAGE_SIZES[stage_index].labelled_count, int(MAX_SAMPLE_SHARE * np.count_nonzero(is_member))
        )
        missing_count = max(0, count - int(np.count_nonzero(is_member & is_sampled)))
        rows = np.flatnonzero(is_member & ~is_sampled)
        is_sampled[rows[ranks[rows] < _find_rank_limit(ranks[rows], missing_count)]] = True
    labelled = sensors[is_sampled & (ranks >= limit)].astype("<u4").tobytes()
    return replace(
        stage, rank_limits=(limit, limit, limit), sensor_count=fleet.sensor_count, labelled_sensors=labelled
    )


def list_sampled_sensors(fleet: Fleet, stage: Stage) -> NDArray[np.intp]:
    is_sampled = stage.select_sensors(np.arange(fleet.sensor_count), fleet.get_strata())
    return np.flatnonzero(is_sampled & ~fleet.get_revoked())


def count_stages(fleet: Fleet) -> int:
    first, second = (_compute_uniform_size(fleet, index) for index in range(len(STAGE_SIZES)))
    return 1 + (second >= max(1, MIN_GROWTH_FACTOR * first))


def is_staging_enabled(state: ClusterState) -> bool:
    mode = get_release_policy(state).stages
    return mode == "always" or (
        mode == "auto" and _count_active_sensors(state.fleet) >= MIN_STAGED_FLEET_SIZE
    )


def release_candidate(state: ClusterState, candidate: Candidate) -> Releases:
    """Start the first stage of `candidate`. Deploy it at once if it is the first, or stages are off."""
    releases, index = state.releases, state.log.next_index
    if releases.deployed is None or not is_staging_enabled(state):
        return releases.deploy_candidate(candidate, index)
    # The mask depends on secret clips, so no sensor can predict or choose the sample.
    release = candidate.release
    seed = int.from_bytes(compute_release_hash(release)[:7]) + release.number
    stage = _extend_sample(state.fleet, Stage(release.number, seed, (0, 0, 0)), 0)
    return replace(
        releases,
        staged=StagedRelease(candidate, stage, 1, index),
        unapproved=None,
        note="",
        entry_indexes=releases.entry_indexes | {release.number: index},
    )


def widen_stage(state: ClusterState, staged: StagedRelease) -> Releases:
    stage = _extend_sample(state.fleet, staged.stage, staged.stage_number)
    widened = StagedRelease(staged.candidate, stage, staged.stage_number + 1, state.log.next_index)
    return replace(state.releases, staged=widened)
