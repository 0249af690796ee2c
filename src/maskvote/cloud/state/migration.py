"""The format of each part of the log, and the upgrade of a state that an earlier release wrote.

The upgrade is a pure function of the committed state. Each node serves its result at once, and the next entry
stores it, so it applies once and a crash at any point leaves the old state or the new one.
"""

from collections.abc import Callable, Mapping

import msgspec

from maskvote.cloud.state.cohort_parts import (
    PLAN_PART,
    PROGRESS_PART,
    CohortInputs,
    PlannedPhase,
    StoredPlan,
    plan_cohort_parts,
)
from maskvote.cloud.state.enrollments import ENROLLMENTS_PART, derive_enrollments
from maskvote.cloud.state.release_state import Candidate, Releases
from maskvote.consensus.part_view import RecordReader
from maskvote.errors import InputError
from maskvote.protocol.cluster_versions import UNRECORDED_CLUSTER_VERSION
from maskvote.protocol.entries import decode_record
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology
from maskvote.protocol.versions import Version
from maskvote.training.cohort import CohortPlan, CohortProgress

FORMATS_PART, CLUSTER_VERSION_PART = "formats", "cluster_version"
# A new field with a default that describes the old data needs no new format. Any other change raises the
# part's number here, and adds its conversion to _UPGRADES.
PART_FORMATS = {
    CLUSTER_VERSION_PART: 1,
    PLAN_PART: 2,
    PROGRESS_PART: 1,
    ENROLLMENTS_PART: 1,
    "control": 1,
    "fleet": 2,  # From this format on, any part may have patches, which an earlier release would ignore.
    "learning": 1,
    "next_fleet": 1,
    "next_parameters": 1,
    "open_round": 3,
    "operations": 2,  # From this format on, earlier commands' IDs and actions may be in further parts.
    "pair_keys": 1,
    "parameters": 1,
    "release_jobs": 1,
    "releases": 1,
    "retired_shared_clips": 1,
    "sensor_names": 1,
    "topology": 1,
    "trusted": 1,
    "version": 1,
}
# Release 0.1 wrote no FORMATS_PART.
_FIRST_FORMATS = dict.fromkeys(
    (
        *("control", "fleet", "learning", "next_fleet", "open_round", "operations", "parameters"),
        *("sensor_names", "sensor_table", "topology", "trusted", "version", "voter_scores"),
    ),
    1,
)
_FIRST_IDLE_SLEEP_PERIODS = 48
_RETIRED_PARTS = frozenset({"next_cohort"})  # Optional parts that nothing reads any more.

Parts = Mapping[str, bytes]


def _find_releases(parts: Parts, read_records: RecordReader) -> Releases:
    records = map(decode_record, read_records())
    release = next((record.release for record in records if record.release), None)
    return Releases(None if release is None else Candidate(release, release.publication))


def _find_enrollments(parts: Parts, read_records: RecordReader) -> object:
    names = msgspec.msgpack.decode(parts["sensor_names"], type=list[str])
    return derive_enrollments(names, map(decode_record, read_records()))


class _FirstFormatPlan(msgspec.Struct):
    """`review_plan` is set while labelled rounds precede review rounds."""

    plan: CohortPlan
    review_plan: CohortPlan | None = None


def _convert_plan(parts: Parts, _: RecordReader) -> StoredPlan:
    """Sleeping sensors follow the stored plans, so those are kept. Release 0.1.0 had none."""
    inputs = CohortInputs(
        msgspec.msgpack.decode(parts["parameters"], type=ClusterParameters),
        msgspec.msgpack.decode(parts["fleet"], type=Fleet),
        msgspec.msgpack.decode(parts["topology"], type=Topology),
        msgspec.msgpack.decode(parts["version"], type=Version).publication.step,
    )
    if PLAN_PART not in parts:
        return plan_cohort_parts(inputs, 0).stored
    stored = msgspec.msgpack.decode(parts[PLAN_PART], type=_FirstFormatPlan)
    plans = filter(None, (stored.plan, stored.review_plan))
    return StoredPlan(tuple(map(PlannedPhase, inputs.remaining_phases, plans)), b"")


def _convert_open_round(parts: Parts, _: RecordReader) -> object:
    """Up to format 2, an idle version's `wait_s` was the longest sleep. Format 1 lacks that field."""
    fields, is_idle = (
        msgspec.msgpack.decode(parts["open_round"]),
        not msgspec.msgpack.decode(parts["version"])["is_training"],
    )
    if "wait_s" not in fields:
        period_s = msgspec.msgpack.decode(parts["parameters"], type=ClusterParameters).round_period_s
        fields["wait_s"] = (fields["is_waking"] or is_idle) * _FIRST_IDLE_SLEEP_PERIODS * period_s
    if is_idle:
        return {"earlier_sleep_s": max(fields["wait_s"], fields.get("earlier_sleep_s", 0.0))}
    return fields | {"moved_share": fields.get("missed_share", 0.0)}


# By part name: returns the part in the current format, as bytes or as a value for MessagePack.
_UPGRADES: dict[str, Callable[[Parts, RecordReader], object]] = {
    CLUSTER_VERSION_PART: lambda *_: UNRECORDED_CLUSTER_VERSION,
    ENROLLMENTS_PART: _find_enrollments,
    PLAN_PART: _convert_plan,
    PROGRESS_PART: lambda *_: CohortProgress(),
    "fleet": lambda parts, _: parts["fleet"],
    "pair_keys": lambda *_: {},  # `upgrade finalize` fills it.
    "next_parameters": lambda parts, _: parts["parameters"],
    "open_round": _convert_open_round,
    "operations": lambda parts, _: parts["operations"],
    "retired_shared_clips": lambda *_: b"",
    "release_jobs": lambda *_: [],
    "releases": _find_releases,
}


def encode_part(part: object) -> bytes:
    return part if isinstance(part, bytes) else msgspec.msgpack.encode(part)


def upgrade_parts(parts: Parts, read_records: RecordReader) -> Parts:
    """Return `parts` itself if it has the current formats. Raise InputError for a later format."""
    formats = _FIRST_FORMATS
    if FORMATS_PART in parts:
        formats = msgspec.msgpack.decode(parts[FORMATS_PART], type=dict[str, int])
    if formats == PART_FORMATS:
        return parts
    for name, number in formats.items():
        if number > (supported := (_FIRST_FORMATS | PART_FORMATS).get(name, 0)):
            raise InputError(
                f"part {name!r} of the log has format {number}, and this release of maskvote reads at most "
                f"{supported}; install the release that wrote it"
            )
    # These appear only once they have content, as the labels do, and are kept as they are.
    optional = {name: data for name, data in parts.items() if name not in formats.keys() | _RETIRED_PARTS}
    return (
        optional
        | {FORMATS_PART: encode_part(PART_FORMATS)}
        | {
            name: parts[name]
            if formats.get(name) == number
            else encode_part(_UPGRADES[name](parts, read_records))
            for name, number in PART_FORMATS.items()
        }
    )
