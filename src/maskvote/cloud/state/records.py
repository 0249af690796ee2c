"""Encodes a change as the content of a log entry."""

from maskvote.aggregation.rounds import LearningState
from maskvote.cloud.state.cluster_state import Change, ClusterState, encode_parts
from maskvote.cloud.state.invitations import build_cohort_parts
from maskvote.cloud.state.release_state import Candidate, Releases
from maskvote.cloud.state.review_state import REVIEW_PART, SHARED_CLIPS_PART, ReviewState
from maskvote.model.mask import Publication
from maskvote.protocol.entries import EntryRecord, encode_record
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import UncountedVote
from maskvote.training.optimizer import summarize_optimizer


def _find_foreign_source(
    state: ClusterState, deployed: Candidate, version: Version | None
) -> Publication | None:
    """After a restore, a late approval or a retraction, the release's version has another mask."""
    if version is None or version.number != deployed.release.number:
        version = state.find_retained_version(deployed.release.number)
    return None if version is not None and version.publication == deployed.source else deployed.source


def encode_change(
    state: ClusterState, change: Change, now_s: float, uncounted: tuple[UncountedVote, ...] = ()
) -> tuple[bytes, dict[str, bytes]]:
    """Return the entry's record and its changed parts."""
    part, releases = change.parts.get("version"), change.parts.get("releases")
    version = part if isinstance(part, Version) else None
    deployed = releases.deployed if isinstance(releases, Releases) else None
    if deployed is not None and deployed.release == state.release:
        deployed = None
    staged = releases.staged.candidate if isinstance(releases, Releases) and releases.staged else None
    if staged is not None and staged.release == state.releases.staged_release:
        staged = None
    candidate = deployed or staged
    teacher = review.teacher if isinstance(review := change.parts.get(REVIEW_PART), ReviewState) else None
    learning = part if isinstance(part := change.parts.get("learning"), LearningState) else state.learning
    record = EntryRecord(
        now_s,
        (version or state.version).number,
        version,
        change.round,
        change.command,
        uncounted,
        release=deployed.release if deployed else None,
        gate=change.gate,
        is_release_due=bool(change.parts.get("release_jobs")),
        release_source=_find_foreign_source(state, candidate, version) if candidate else None,
        teacher=teacher if teacher != state.review.teacher else None,
        staged_release=staged.release if staged else None,
        stage_verdict=change.stage_verdict,
        optimizer_summary=summarize_optimizer(learning.optimizer) if version else None,
    )
    parts = {**change.parts, **build_cohort_parts(state, change)}
    if "trusted" in parts and parts["trusted"] != state.log.get_part("trusted"):
        parts[SHARED_CLIPS_PART] = state.log.next_index
    return encode_record(record), encode_parts(parts)
