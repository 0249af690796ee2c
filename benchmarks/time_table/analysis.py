"""Computes the figures of the table. Times are seconds, and a time that was never reached is infinite."""

from itertools import pairwise
from typing import Any

import numpy as np

from benchmarks.time_table.phases import Phase, compute_quantiles, list_phases
from benchmarks.time_table.traced_run import KINDS, TracedRun, find_first_times_s, select_interval
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history.log_checks import find_commit_times

FINISH_SHARES = (0.5, 0.9, 1.0)
RANK_BOUNDS = (0, 0.5, 0.9, 0.99, 1)
LAST_DISTRICT_COUNT = 3
OMITTED_SUMMARY_KEYS = ("district_results", "release_share_by_district", "roc_curve", "promises", "rounds")
ROUND_KEYS = ("version", "votes_counted", "attacker_votes_counted", "balanced_accuracy", "is_delayed")

Figures = dict[str, Any]


def _compute_limit_s(run: TracedRun, phases: list[Phase]) -> float | None:
    """All phases share each gateway's duty cycle, so overlapping them cannot lower the limit."""
    if not (parts := [phase.necessary_s for phase in phases if phase.necessary_s is not None]):
        return None
    return float(sum(parts).max()) / (1 - run.radio.loss_rate) / run.radio.gateway_duty_cycle


def _measure_shares(run: TracedRun, start_s: float, end_s: float) -> Figures | None:
    """Reception overlaps silence and idling. A burst's silence is cut off at `end_s`."""
    if not start_s < end_s < np.inf:
        return None

    def measure_share(rows: np.ndarray, is_selected: np.ndarray | bool) -> np.ndarray:
        rows = rows[select_interval(rows, start_s, end_s) & is_selected]
        airtimes_s = run.compute_airtime_s(rows["size_bytes"])
        return np.bincount(rows["gateway"], airtimes_s, len(run.district_sizes)) / (end_s - start_s)

    sent = measure_share(run.history.tables["transmissions"], True)
    used = np.maximum(sent, np.minimum(1, sent / run.radio.gateway_duty_cycle))
    received = measure_share(run.frames, ~run.frames["is_downlink"])
    shares = {
        "transmitting": sent,
        "receiving": received,
        "silent": used - sent,
        "idle": np.maximum(0, 1 - used),
    }
    return {
        "mean": {name: values.mean() for name, values in shares.items()},
        "busiest": {name: values[sent.argmax()] for name, values in shares.items()},
    }


def _explain_ranks(run: TracedRun, phase: Phase) -> list[Figures]:
    """Compare the sensors by their rank of finishing, in what happened to them until they had finished."""
    ends_s, requests = phase.sensor_ends_s, run.requests

    def select_waiting(rows: np.ndarray) -> np.ndarray:
        return rows[(rows["time_s"] >= phase.start_s) & (rows["time_s"] <= ends_s[rows["sensor"]])]

    requests, misses = select_waiting(requests), select_waiting(run.misses)
    windows = select_waiting(run.listening[run.is_broadcast_listening])
    first_wakes_s = np.minimum.reduce(
        [
            find_first_times_s(rows["sensor"], rows["time_s"], len(ends_s))
            for rows in (requests, misses, windows)
        ]
    )
    events = {
        "missed_wakes": misses["sensor"],
        "failed_requests": requests["sensor"][~requests["is_answered"]],
        "windows": windows["sensor"],
        "unicast_releases": requests["sensor"][requests["RELEASE"] > 0],
    }
    counts = {name: np.bincount(sensors, minlength=len(ends_s)) for name, sensors in events.items()}
    counts["gateway_faults"], order, groups = run.has_fault[run.districts], np.argsort(ends_s), []
    for lower, upper in pairwise(RANK_BOUNDS):
        if len(sensors := order[int(lower * len(order)) : int(upper * len(order))]):
            groups.append(
                {
                    "ranks": (lower, upper),
                    "last_end_s": ends_s[sensors[-1]] - phase.start_s,
                    "median_first_wake_s": compute_quantiles(first_wakes_s[sensors], 0.5) - phase.start_s,
                    "median_district_size": np.median(run.district_sizes[run.districts[sensors]]),
                    **{name: values[sensors].mean() for name, values in counts.items()},
                }
            )
    return groups


def _describe_phase(run: TracedRun, phase: Phase, origin_s: float) -> Figures:
    figures, shares_end_s = {"district_finish_s": None, "last_districts": []}, phase.end_s
    if (ends_s := phase.district_ends_s) is not None:
        shares_end_s = compute_quantiles(ends_s, 0.9)
        figures["district_finish_s"] = compute_quantiles(ends_s, FINISH_SHARES) - phase.start_s
        figures["last_districts"] = [
            {"index": index, "size": run.district_sizes[index], "has_fault": run.has_fault[index]}
            for index in np.argsort(-ends_s, kind="stable")[:LAST_DISTRICT_COUNT]
        ]
    return figures | {
        "name": phase.name,
        "is_concurrent": phase.is_concurrent,
        "start_s": phase.start_s - origin_s,
        "duration_s": phase.end_s - phase.start_s,
        "limit_s": _compute_limit_s(run, [phase]),
        "shares": _measure_shares(run, phase.start_s, shares_end_s),
        "sensor_ranks": [] if phase.sensor_ends_s is None else _explain_ranks(run, phase),
    }


def _split_radio_time(run: TracedRun, bounds_s: list[float]) -> dict[str, np.ndarray]:
    """Return each kind's seconds per honest sensor, in each interval between `bounds_s`."""
    listening = run.listening
    sources = (
        (run.frames, run.compute_airtime_s(run.frames["size_bytes"]), run.frame_kinds),
        (listening, listening["duration_s"], len(KINDS) + run.is_broadcast_listening),
    )
    names, column_count = (*KINDS, "Carrier sense", "Broadcast listening"), len(bounds_s) + 1
    totals_s = np.zeros(len(names) * column_count)
    for rows, seconds, kinds in sources:
        cells = kinds.astype(np.int64) * column_count + np.searchsorted(bounds_s, rows["time_s"], "right")
        totals_s += np.bincount(cells, seconds * run.is_honest[rows["sensor"]], len(totals_s))
    means_s = totals_s.reshape(len(names), -1)[:, 1:-1] / max(1, run.is_honest.sum())
    return dict(zip(names, means_s, strict=True))


def _describe_schedule(run: TracedRun, index: int) -> Figures:
    schedule, phases = run.summary["schedules"][index], list_phases(run, index)
    origin_s = START_TIME_S + schedule["start_s"]
    sequence = [phase for phase in phases if not phase.is_concurrent]
    end_s = np.inf if schedule["end_s"] is None else START_TIME_S + schedule["end_s"]
    bounds_s = np.minimum([origin_s, *(phase.end_s for phase in sequence), end_s], end_s)
    return {
        "duration_s": schedule["training_duration_s"],
        "limit_s": _compute_limit_s(run, phases),
        "phases": [_describe_phase(run, phase, origin_s) for phase in phases],
        "radio_columns": [*(phase.name for phase in sequence), "Afterwards"],
        "radio_seconds": _split_radio_time(run, bounds_s),
    }


def _describe_requests(run: TracedRun) -> Figures:
    """A duration includes the request's handshake and retries at one gateway."""
    durations_s, figures = run.requests["end_s"] - run.requests["time_s"], {}
    for index, kind in enumerate(KINDS):
        if (is_kind := run.request_kinds == index).any():
            median_s, p99_s = compute_quantiles(durations_s[is_kind], (0.5, 0.99))
            failed_count = np.count_nonzero(~run.requests["is_answered"][is_kind])
            figures[kind] = {"count": is_kind.sum(), "failed": failed_count, "p50": median_s, "p99": p99_s}
    return figures


def _measure_release_times_s(run: TracedRun) -> list[float]:
    """Return the wall time from each schedule's last version to the gate's verdict on it."""
    times_s, entries = find_commit_times(run.history), run.history.entries.items()
    ends_s = {
        entry.version.number: times_s[index]
        for index, entry in entries
        if entry.version and not entry.version.is_training and index in times_s
    }
    verdicts = [(entry.gate.version_number, times_s[index]) for index, entry in entries if entry.gate]
    return [time_s - ends_s[number] for number, time_s in verdicts if number in ends_s]


def _describe_workers(run: TracedRun) -> Figures | None:
    """All workers run each step, and the controller waits for the last one."""
    if not run.steps:
        return None
    steps = np.stack([rows[: min(map(len, run.steps))] for rows in run.steps])
    ends_s, total_s = steps["end_s"] - steps["start_s"].min(0), np.ptp([steps["start_s"], steps["end_s"]])
    shares = {
        "computing": steps["cpu_s"].sum(1).mean(),
        "waiting for gateways, disk or a core": ends_s.sum(1).mean() - steps["cpu_s"].sum(1).mean(),
        "waiting for other workers": (ends_s.max(0) - ends_s).sum(1).mean(),
        "waiting for the controller and the cloud": total_s - ends_s.max(0).sum(),
    }
    return {
        "finish_s": np.quantile(ends_s, FINISH_SHARES, axis=0).sum(1),
        "shares": {name: seconds / total_s for name, seconds in shares.items()},
    }


def _describe_wall_time(run: TracedRun) -> Figures:
    wall, processes = run.wall, run.summary["processes"]
    cpu_s = {role: row["cpu_seconds"] for role, row in processes.items()}
    cpu_s |= {
        "other": max(0, wall["children_cpu_s"] - sum(cpu_s.values())),
        "controller": wall["controller_cpu_s"],
    }
    memory_mb = {role: row["peak_memory_mb_max"] for role, row in processes.items()}
    return {
        "duration_s": run.summary["wall_seconds"],
        "limit_s": sum(cpu_s.values()) / wall["core_count"],
        "core_count": wall["core_count"],
        "phases_s": wall["phases_s"],
        "cpu_s": cpu_s,
        "largest_process_mb": memory_mb | {"controller": wall["controller_memory_mb"]},
        "release_times_s": _measure_release_times_s(run),
        "workers": _describe_workers(run),
    }


def analyze_run(run: TracedRun) -> Figures:
    summary = {key: value for key, value in run.summary.items() if key not in OMITTED_SUMMARY_KEYS}
    summary["rounds"] = [{key: row.get(key) for key in ROUND_KEYS} for row in run.summary["rounds"]]
    latencies_s = run.wall["commit_latencies_s"]
    return {
        "schedules": [_describe_schedule(run, index) for index in range(len(summary["schedules"]))],
        "requests": _describe_requests(run),
        "median_commit_finish_s": np.median(latencies_s, axis=0) if latencies_s else None,
        "wall": _describe_wall_time(run),
        "summary": summary,
    }
