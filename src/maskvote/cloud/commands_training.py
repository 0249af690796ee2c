"""The commands that choose what is trained and released. A "learning" part is published as a new version."""

import msgspec

from maskvote.aggregation.rounds import restart_schedule, roll_back_state
from maskvote.cloud.release_state import Candidate, ReleaseJob
from maskvote.cloud.state import Change, ClusterState, build_version_change
from maskvote.cloud.version_lookup import read_version_entry
from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.protocol.entries import decode_record
from maskvote.protocol.releases import Release
from maskvote.protocol.versions import Version

Parts = dict[str, object]


def find_version(state: ClusterState, number: int) -> Version:
    data = read_version_entry(state.log, number)
    record = None if data is None else decode_record(data)
    if record is None or record.version is None:
        raise InputError(f"version {number} is not in the log; the latest is {state.version.number}")
    return record.version


def find_release(state: ClusterState, version_number: int) -> Release | None:
    """Return the release that was deployed for the version, or that waits for approval."""
    releases = state.releases
    if releases.unapproved is not None and releases.unapproved.release.number == version_number:
        return releases.unapproved.release
    index = releases.entry_indexes.get(version_number)
    record = state.find_version_record(version_number) if index is None else state.get_record(index)
    is_found = record is not None and record.release is not None and record.release.number == version_number
    return record.release if record and is_found else None


def release_again(state: ClusterState, release: Release, source: Publication, version_number: int) -> Parts:
    """Deploy the mask of `release` under a new number, since sensors accept only higher ones."""
    renumbered = msgspec.structs.replace(release, number=version_number, version_number=version_number)
    releases = state.releases.deploy_candidate(
        Candidate(renumbered, source, state.releases.gate_state), state.log.next_index
    )
    return {"releases": releases, "release_jobs": []}


def build_recovery_change(state: ClusterState, now_s: float) -> Change:
    """Publish a restored state above the lost entries, whose versions and releases the fleet may hold."""
    parts = dict(build_version_change(state, state.learning, now_s).parts)
    version = parts["version"]
    assert isinstance(version, Version)
    number, job, deployed = version.number, state.release_job, state.releases.deployed
    if job is not None and (job.is_forced or deployed is None):
        parts["release_jobs"] = [msgspec.structs.replace(job, version_number=number)]
    elif deployed is not None:
        parts |= release_again(state, deployed.release, deployed.source, number)
    return Change(parts)


def roll_back(state: ClusterState, version_number: int) -> Parts:
    """A version that had a release gets exactly that mask again. For any other, the worker computes one."""
    source, release = find_version(state, version_number).publication, find_release(state, version_number)
    # The step never rises, or a version of an earlier schedule would end the current one.
    start = msgspec.structs.replace(source, step=min(source.step, state.learning.publication.step))
    learning = roll_back_state(state.parameters.settings, state.learning, start)
    number = state.version.number + 1
    if release is not None:
        return {"learning": learning, **release_again(state, release, source, number)}
    return {
        "learning": learning,
        "release_jobs": [ReleaseJob(number, source, learning.optimizer, is_forced=True)],
        "releases": msgspec.structs.replace(state.releases, unapproved=None, note=""),
    }


def approve_release(state: ClusterState, version_number: int) -> Parts:
    candidate = state.releases.unapproved
    if candidate is None or candidate.release.number != version_number:
        waiting = "no version" if candidate is None else f"version {candidate.release.number}"
        raise InputError(f"version {version_number} does not wait for approval; {waiting} does")
    return {"releases": state.releases.deploy_candidate(candidate, state.log.next_index)}


def start_schedule(state: ClusterState, trusted: LabelledClips) -> Parts:
    """Start from the version of the latest release, also if that is still being computed."""
    job, deployed = state.release_job, state.releases.deployed
    start = job.publication if job else deployed.source if deployed else state.version.publication
    return {"learning": restart_schedule(state.parameters.settings, state.learning, start)}
