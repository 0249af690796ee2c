"""The leader's release pipeline: it computes a due release in the worker process, and commits the verdict."""

import hashlib
import logging
from collections.abc import Mapping
from functools import partial

import msgspec
import numpy as np

from maskvote.cloud.gateways.publisher import PREPARATION_DELAY_S
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.rounds.stalls import StallRegister
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.release_state import Candidate, ReleaseJob
from maskvote.cloud.state.stages import release_candidate
from maskvote.cloud.state.version_change import build_version_change
from maskvote.model.mask import compute_mask_hash
from maskvote.protocol.entries import GateRecord, ReleaseProvenance
from maskvote.protocol.releases import Release
from maskvote.release.computation import ReleaseInputs, ReleaseResult, compute_release
from maskvote.runtime.host import Host, Timer

INPUT_PARTS = ("release_jobs", "releases", "trusted")
RETRY_DELAY_S = 30.0
APPROVAL_NOTE = "it waits for `maskvote approve`"
STAGED_NOTE = "it went to a sample first; see `maskvote releases list`"

logger = logging.getLogger(__name__)


class StaleResultError(Exception):
    """The inputs of a computation changed before its result could be proposed."""


def _describe_inputs(state: ClusterState, job: ReleaseJob) -> ReleaseProvenance:
    is_active = ~state.fleet.get_revoked()
    return ReleaseProvenance(
        job.version_number,
        compute_mask_hash(job.publication),
        job.publication.step,
        len(state.trusted),
        hashlib.sha256(state.log.get_part("trusted")).hexdigest(),
        int(np.count_nonzero(is_active)),
        int(np.count_nonzero(state.fleet.get_strata()[is_active])),
        state.log.commit_index,
        None if state.release is None else state.release.number,
    )


def build_verdict_change(state: ClusterState, result: ReleaseResult, now_s: float) -> Change:
    job, *later_jobs = state.release_jobs
    number, releases = job.version_number, state.releases
    version_parts: Mapping[str, object] = {}
    source = job.compute_source(state.parameters.settings)
    release = Release(number, result.publication, result.novelty, state.version.model_id)
    candidate = Candidate(release, source, result.gate)
    note, unapproved = "" if job.is_forced else result.note, releases.unapproved
    if not note and (state.control.requires_approval or result.approval_reason) and not job.is_forced:
        note, unapproved = ": ".join(filter(None, (APPROVAL_NOTE, result.approval_reason))), candidate
    if note:
        releases = msgspec.structs.replace(
            releases, unapproved=unapproved, note=f"version {number} is not released: {note}"
        )
    else:
        if not releases.is_number_available(number):
            version_parts = build_version_change(state, now_s, has_release=True).parts
            candidate = candidate.replace_number(state.version.number + 1)
        if job.is_forced:
            releases = releases.deploy_candidate(candidate, state.log.next_index)
        elif (releases := release_candidate(state, candidate)).staged is not None:
            note = STAGED_NOTE
    finding, mask_hash = result.note or result.approval_reason, compute_mask_hash(result.publication)
    inputs = _describe_inputs(state, job)
    return Change(
        {"releases": releases, "release_jobs": later_jobs, **version_parts},
        gate=GateRecord(number, result.accuracy, note, finding, mask_hash, result.figures, inputs),
    )


class Releaser:
    def __init__(self, host: Host, state: ClusterState, proposer: Proposer, stalls: StallRegister) -> None:
        self._host, self._state, self._proposer, self._stalls = host, state, proposer, stalls
        self._input_hashes: tuple[bytes, ...] | None = None
        self._task: Timer | None = None

    @property
    def failure(self) -> str | None:
        """The error of the last attempt at the current job, on whichever node led then."""
        return self._stalls.get_release_failure(self._state.get_part_hashes(INPUT_PARTS))

    def update_job(self) -> None:
        """Call after each commit or change of leadership; it acts if the job's inputs have changed."""
        state = self._state
        is_due = state.log.is_leader and state.release_job is not None
        input_hashes = state.get_part_hashes(INPUT_PARTS) if is_due else None
        if input_hashes == self._input_hashes:
            return
        if self._task is not None:
            self._task.cancel()
        self._input_hashes, self._task = input_hashes, None
        if input_hashes is not None:
            self._task = self._host.clock.call_later(PREPARATION_DELAY_S, self._start_job)

    def _start_job(self) -> None:
        state, job = self._state, self._state.release_job
        if job is not None:
            deployed = None if state.release is None else state.release.publication
            inputs = ReleaseInputs(
                state.parameters.settings,
                job.optimizer,
                state.log.get_part("trusted"),
                deployed,
                state.releases.gate_state,
                # A rollback must inherit nothing from the release that it withdraws.
                b"" if deployed is None or job.is_forced else deployed.levels,
            )
            self._task = self._host.worker.submit_job(
                compute_release,
                (inputs,),
                partial(self._propose_result, state.get_part_hashes(INPUT_PARTS)),
                self._schedule_retry,
            )

    def _propose_result(self, input_hashes: tuple[bytes, ...], result: ReleaseResult) -> None:
        def build_change(state: ClusterState) -> Change:
            if state.get_part_hashes(INPUT_PARTS) != input_hashes:
                raise StaleResultError
            return build_verdict_change(state, result, self._host.schedule_clock.get_time_s())

        self._proposer.submit_change(build_change, partial(self._handle_outcome, input_hashes))

    def _handle_outcome(self, input_hashes: tuple[bytes, ...], outcome: int | Exception) -> None:
        """The leadership may have been lost and regained without a call of `update_job` in between."""
        if isinstance(outcome, Exception) and input_hashes == self._input_hashes:
            self._input_hashes = ()
            self.update_job()

    def _schedule_retry(self, error: Exception) -> None:
        logger.error("the computation of a release failed", exc_info=error)
        self._host.counters["release_failures"] += 1
        self._stalls.record_release_failure(self._input_hashes or (), f"{type(error).__name__}: {error}")
        self._task = self._host.clock.call_later(RETRY_DELAY_S, self._start_job)
