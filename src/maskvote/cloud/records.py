"""Encodes a change as the content of a log entry."""

from maskvote.cloud.invitations import build_cohort_parts
from maskvote.cloud.release_state import Releases
from maskvote.cloud.state import Change, ClusterState, encode_parts
from maskvote.protocol.entries import EntryRecord, encode_record
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import UncountedVote


def encode_change(
    state: ClusterState, change: Change, now_s: float, uncounted: tuple[UncountedVote, ...] = ()
) -> tuple[bytes, dict[str, bytes]]:
    """Return the entry's record and its changed parts."""
    part, releases = change.parts.get("version"), change.parts.get("releases")
    version = part if isinstance(part, Version) else None
    release = releases.deployed.release if isinstance(releases, Releases) and releases.deployed else None
    record = EntryRecord(
        now_s,
        (version or state.version).number,
        version,
        change.round,
        change.command,
        uncounted,
        release=None if release == state.release else release,
        gate=change.gate,
        is_release_due=bool(change.parts.get("release_jobs")),
    )
    return encode_record(record), encode_parts({**change.parts, **build_cohort_parts(state, change)})
