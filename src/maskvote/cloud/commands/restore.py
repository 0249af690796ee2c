"""Brings back a backup's training state, trusted clips and releases, in a running or a rebuilt log."""

from typing import TypeVar

import msgspec
import numpy as np

from maskvote.aggregation.rounds import LearningState
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Restore
from maskvote.cloud.state.migration import upgrade_parts
from maskvote.cloud.state.release_state import Candidate, ReleaseJob, Releases
from maskvote.cloud.state.trusted_clips import RETIRED_PART, restore_trusted_clips
from maskvote.consensus.backup import VerifiedBackup
from maskvote.consensus.part_view import PartView
from maskvote.errors import InputError
from maskvote.model.mask import LEVEL_COUNT, Publication
from maskvote.training.optimizer import OptimizerState

MAX_RESTORED_STEP = 2**31
MAX_NOVELTY_SIZE_BYTES = 2**16 - 1
RESTORED_STAGE_NOTE = "a restore ended its stage, and `maskvote approve` starts that again"

Parts = dict[str, object]
T = TypeVar("T")


def build_restore_command(version_number: int, backup: VerifiedBackup) -> Restore:
    """Read the backup's parts in this release's formats."""
    records = [entry.record for entry in backup.entries]
    parts = PartView(backup.snapshot.head, backup.parts, upgrade_parts, lambda: reversed(records)).parts
    names = ("learning", "trusted", RETIRED_PART, "releases", "release_jobs")
    return Restore(version_number, *(parts[name] for name in names))


def restore_training(state: ClusterState, command: Restore) -> Parts:
    """The registry and the rule's state stay as they are, so a restore undoes no revocation."""
    if command.version > state.version.number:
        raise InputError(
            f"the backup has version {command.version}, and the log only {state.version.number}, so the log "
            "has lost entries; add --after-disk-loss"
        )
    learning = _decode_field("learning", command.learning, LearningState)
    saved = _decode_field("releases", command.releases, Releases)
    jobs = _decode_field("release_jobs", command.release_jobs, list[ReleaseJob])
    _validate_training_state(state, "learning", learning.publication, learning.optimizer)
    for job in jobs:
        _validate_training_state(state, "release_jobs", job.publication, job.optimizer)
        _require_in_range("release_jobs.version_number", job.version_number, state.version.number)
    for candidate in filter(
        None, (saved.deployed, saved.unapproved, saved.staged.candidate if saved.staged else None)
    ):
        _validate_candidate(state, candidate)
    parts = resume_releases(state, saved, jobs, state.version.number + 1)
    if saved.deployed is None and not any(job.is_forced for job in jobs):
        # The backup cannot displace the release that a later rollback withdraws.
        rollbacks = [job for job in state.release_jobs if job.is_forced]
        parts["release_jobs"] = [*rollbacks, *jobs] if rollbacks else parts["release_jobs"]
    return (
        parts
        | restore_trusted_clips(state, command.trusted, command.retired_shared_clips)
        | {"learning": msgspec.structs.replace(learning, rule_state=state.learning.rule_state)}
    )


def resume_releases(state: ClusterState, saved: Releases, jobs: list[ReleaseJob], number: int) -> Parts:
    """Deploy the release of `saved` as version `number`, or else continue the job that supplies one.

    The release that a pending rollback withdraws gets no new number, so it displaces none in the fleet.
    A staged release needs an approval, since its stage may have been stopped after the backup.
    A running stage ends. If `saved` has no release, the deployed one is renumbered to replace the sample's.
    """
    releases, is_forced = state.releases, bool(jobs) and jobs[0].is_forced
    if jobs and (is_forced or saved.deployed is None):
        jobs = [msgspec.structs.replace(jobs[0], version_number=number), *jobs[1:]]
    deployed = saved.deployed or (releases.deployed if releases.staged is not None else None)
    if deployed is not None and not is_forced:
        releases = releases.deploy_candidate(deployed.replace_number(number), state.log.next_index)
    unapproved, note = saved.unapproved, saved.note
    if saved.staged is not None:
        unapproved = saved.staged.candidate
        note = f"version {unapproved.release.number} is not released: {RESTORED_STAGE_NOTE}"
    releases = msgspec.structs.replace(releases, unapproved=unapproved, note=note, staged=None)
    return {"releases": releases, "release_jobs": jobs}


def build_recovered_releases(state: ClusterState, number: int) -> Parts:
    """Release the restored `state` as version `number`, above the lost releases that the fleet may hold."""
    parts = resume_releases(state, state.releases, state.release_jobs, number)
    releases = parts["releases"]
    assert isinstance(releases, Releases)
    return parts | {"releases": msgspec.structs.replace(releases, min_number=number)}


def _decode_field(name: str, data: bytes, field_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=field_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{name} is not that part of a backup: {error}") from error


def _validate_training_state(
    state: ClusterState, name: str, publication: Publication, optimizer: OptimizerState
) -> None:
    """A committed state that cannot be signed or trained would stop every cloud node, at each start."""
    _validate_publication(state, f"{name}.publication", publication)
    current, velocity_size_bytes = state.learning.optimizer, 2 * state.parameters.settings.vote_bit_count
    _require_size(f"{name}.optimizer.levels", optimizer.levels, len(current.levels))
    _require_size(f"{name}.optimizer.positions", optimizer.positions, len(current.positions))
    if optimizer.teacher is not None:
        _validate_publication(state, f"{name}.optimizer.teacher", optimizer.teacher)
        _require_in_range(f"{name}.optimizer.teacher.step", optimizer.teacher.step, optimizer.step)
    if optimizer.start_levels:
        _require_size(
            f"{name}.optimizer.start_levels", optimizer.start_levels, state.parameters.settings.vote_bit_count
        )
    if optimizer.velocity:
        _require_size(f"{name}.optimizer.velocity", optimizer.velocity, velocity_size_bytes)
    _require_in_range(f"{name}.optimizer.step", optimizer.step, MAX_RESTORED_STEP)


def _validate_candidate(state: ClusterState, candidate: Candidate) -> None:
    release = candidate.release
    _require_in_range("releases.number", release.number, state.version.number)
    _require_in_range("releases.novelty's size", len(release.novelty), MAX_NOVELTY_SIZE_BYTES)
    for publication in filter(None, (release.publication, candidate.source, candidate.gate_state.best)):
        _validate_publication(state, "releases.publication", publication)


def _validate_publication(state: ClusterState, name: str, publication: Publication) -> None:
    _require_size(f"{name}.levels", publication.levels, len(state.learning.publication.levels))
    _require_in_range(f"{name}.levels", max(publication.levels), LEVEL_COUNT - 1)
    _require_in_range(f"{name}.step", publication.step, MAX_RESTORED_STEP)
    _require_in_range(f"{name}.threshold", abs(publication.threshold), float(np.finfo(np.float16).max))


def _require_size(name: str, data: bytes, size_bytes: int) -> None:
    if len(data) != size_bytes:
        raise InputError(f"{name} has {len(data)} bytes, expected {size_bytes}")


def _require_in_range(name: str, value: float, limit: float) -> None:
    if not 0 <= value <= limit:
        raise InputError(f"{name} has the value {value}, expected 0 to {limit}")
