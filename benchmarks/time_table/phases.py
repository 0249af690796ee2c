"""The phases of a schedule: their bounds, their limits, and when each district finished them."""

import math
from dataclasses import dataclass

import numpy as np

from benchmarks.second_schedule import list_schedule_rounds
from benchmarks.time_table.traced_run import KINDS, TracedRun, find_first_times_s, select_interval
from benchmarks.time_table.tracing import Method
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history.records import RolloutResult
from maskvote.simulation.schedules import ROLLOUT_SHARE

RELEASE_BROADCAST_COUNT = 6  # With 40% missed and few frames lost, that many reach 99% of the sensors.


@dataclass(frozen=True)
class Phase:
    """The phases that are not `is_concurrent` follow each other without a gap. `end_s` can be infinite.

    `necessary_s` has each district's least downlink airtime, and `district_ends_s` its last event's time, or
    that of ROLLOUT_SHARE of its `sensor_ends_s`.
    """

    name: str
    start_s: float
    end_s: float
    necessary_s: np.ndarray | None = None
    district_ends_s: np.ndarray | None = None
    sensor_ends_s: np.ndarray | None = None
    is_concurrent: bool = False


def compute_quantiles(values: np.ndarray, shares: float | tuple[float, ...]) -> np.ndarray:
    """Return the least value that each share of `values` does not exceed. They may be infinite."""
    return np.sort(values)[np.ceil(np.multiply(shares, len(values))).astype(int) - 1]


def _create_fleet_phase(run: TracedRun, name: str, start_s: float, ends_s: np.ndarray, **fields) -> Phase:
    groups = np.split(ends_s[np.argsort(run.districts, kind="stable")], np.cumsum(run.district_sizes)[:-1])
    district_ends_s = np.array([compute_quantiles(group, ROLLOUT_SHARE) for group in groups])
    end_s = float(compute_quantiles(ends_s, ROLLOUT_SHARE))
    return Phase(name, start_s, end_s, district_ends_s=district_ends_s, sensor_ends_s=ends_s, **fields)


def _find_last_requests_s(run: TracedRun, method: Method, start_s: float, end_s: float) -> np.ndarray:
    """A district without such a request has finished at `start_s`."""
    rows, last_s = run.requests, np.full(len(run.district_sizes), start_s)
    rows = rows[select_interval(rows, start_s, end_s) & rows["is_answered"] & (rows["method"] == method)]
    np.maximum.at(last_s, run.districts[rows["sensor"]], rows["end_s"])
    return last_s


def _compute_reply_s(run: TracedRun, *kinds: str) -> float:
    """Return the airtime of the median downlink frame of the first of `kinds` that has one."""
    for kind in kinds:
        if (is_reply := run.frames["is_downlink"] & (run.frame_kinds == KINDS.index(kind))).any():
            return float(run.compute_airtime_s(np.median(run.frames["size_bytes"][is_reply])))
    return 0.0


def _compute_broadcast_s(run: TracedRun, size_bytes: float) -> float:
    frame_count = math.ceil(size_bytes / run.radio.max_datagram_bytes)
    return frame_count * float(run.compute_airtime_s(size_bytes / max(1, frame_count)))


def _create_round_phase(run: TracedRun, name: str, start_s: float, deadlines_s: dict[int, float]) -> Phase:
    """Each round needs one broadcast of its version, and one receipt for each counted vote."""
    end_s, vote_counts = max(deadlines_s.values()), np.zeros(len(run.district_sizes))
    for entry in run.history.entries.values():
        if entry.round is not None and entry.version_number in deadlines_s:
            vote_counts += np.bincount(
                run.districts[decode_bitmap(entry.round.counted)], None, len(vote_counts)
            )
    sizes_bytes = run.requests["VERSION"][select_interval(run.requests, start_s, end_s)]
    version_bytes = float(np.median(sizes_bytes[sizes_bytes > 0])) if sizes_bytes.any() else 0.0
    necessary_s = len(deadlines_s) * _compute_broadcast_s(run, version_bytes)
    necessary_s += vote_counts * _compute_reply_s(run, "Votes")
    return Phase(name, start_s, end_s, necessary_s, _find_last_requests_s(run, Method.VOTE, start_s, end_s))


def _create_contact_phase(run: TracedRun, start_s: float, is_first_schedule: bool) -> Phase:
    """Each sensor needs one reply, with its labels. A later schedule's limit omits the wait for polls."""
    ends_s, rows = run.find_contact_times_s(start_s), run.requests
    if not is_first_schedule:
        return _create_fleet_phase(run, "First poll after retrain", start_s, ends_s, is_concurrent=True)
    label_bytes = np.bincount(run.districts[rows["sensor"]], rows["LABEL_PAGE"], len(run.district_sizes))
    necessary_s = run.district_sizes * _compute_reply_s(run, "Idle polls", "First polls")
    necessary_s += 8 * label_bytes / run.radio.bits_per_second
    return _create_fleet_phase(
        run, "First contact", start_s, ends_s, necessary_s=necessary_s, is_concurrent=True
    )


def list_phases(run: TracedRun, schedule_index: int) -> list[Phase]:
    """A schedule's first round starts one period before its deadline, even if it got votes earlier."""
    schedule, phases = run.summary["schedules"][schedule_index], []
    first_s = START_TIME_S + schedule["start_s"]
    if (start_s := max(first_s, START_TIME_S)) > first_s:
        last_s = _find_last_requests_s(run, Method.QUERY, first_s, start_s)
        phases.append(Phase("Reports before the labels", first_s, start_s, district_ends_s=last_s))
    phases.append(_create_contact_phase(run, start_s, schedule_index == 0))
    deadlines_s = {
        row["version"]: float(run.periods[run.periods[:, 0] == row["version"], 2].max(initial=start_s))
        for row in list_schedule_rounds(run.summary, schedule_index)
    }
    if (end_s := min(deadlines_s.values(), default=start_s) - run.summary["round_period_s"]) > start_s:
        phases.append(Phase("Wait for round 1", start_s, end_s))
        start_s = end_s
    entries = [entry for entry in run.history.entries.values() if entry.round is not None]
    review_numbers = {entry.version_number for entry in entries if entry.round.teacher_number is not None}
    for name, is_review in (("Labelled rounds", False), ("Review rounds", True)):
        own_s = {
            number: time_s
            for number, time_s in deadlines_s.items()
            if (number in review_numbers) == is_review
        }
        if own_s:
            phases.append(_create_round_phase(run, f"{name} ({len(own_s)})", start_s, own_s))
            start_s = phases[-1].end_s
    if (schedule["release_number"] or 0) <= schedule["start_version"] or run.summary["stall_reason"]:
        return phases
    phases.append(Phase("Release computation", start_s, first_s + schedule["duration_to_release_s"]))
    start_s, wakes = phases[-1].end_s, run.history.tables["rollout_wakes"]
    wakes = wakes[(wakes["result"] == RolloutResult.DELIVERED) & (wakes["time_s"] >= start_s - 1e-3)]
    release_s = RELEASE_BROADCAST_COUNT * _compute_broadcast_s(run, run.summary["release_size_bytes"])
    ends_s = find_first_times_s(wakes["sensor"], wakes["time_s"], run.sensor_count)
    necessary_s = np.full(len(run.district_sizes), release_s)
    return [*phases, _create_fleet_phase(run, "Rollout", start_s, ends_s, necessary_s=necessary_s)]
