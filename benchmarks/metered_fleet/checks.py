"""Checks the metered fleet's record against promises.md. Each check returns a list of violations."""

import json
import math
from collections import Counter
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.metered_fleet.cluster import DUTY_CYCLE, POLL_INTERVAL_S, SECONDS_PER_HOUR
from benchmarks.metered_fleet.fleet_record import Airtime, FleetRecord, load_fleet_record
from benchmarks.multi_machine.checks import print_results
from benchmarks.multi_machine.radio_checks import HOUR_S, sum_last_hours_s
from benchmarks.multi_machine.report_checks import MAX_LISTING_DELAY_S

LONGEST_SLEEP_S = 12 / 11 * POLL_INTERVAL_S
MAX_WAKE_S = 10  # with retries after losses
CLOCK_MARGIN_S = 0.1
# A sensor scans once a minute, and reports a batch no later than with its next fetch.
MAX_ALARM_DELAY_S = 60 + LONGEST_SLEEP_S + MAX_WAKE_S + MAX_LISTING_DELAY_S
# A gateway sustains 90% of its duty cycle, and a restart takes its savings (cohorts.md).
MIN_FLOODED_SHARE, FLOODED_WINDOW_S = 0.85, 600


def measure_worst_hour_s(airtimes: list[Airtime]) -> float:
    return float(sum_last_hours_s(*np.array(sorted(airtimes)).T).max()) if airtimes else 0.0


def check_models_are_committed(record: FleetRecord) -> list[str]:
    committed_s = {}
    for model in record.committed:
        key = model.kind.removeprefix("staged_"), model.number, model.hash_prefix
        committed_s.setdefault(key, model.time_s)
    return [
        f"{name} accepted {model}, which the log then lacked"
        for name, models in record.accepted.items()
        for model in models
        if committed_s.get((model.kind, model.number, model.hash_prefix), math.inf)
        > model.time_s + CLOCK_MARGIN_S
    ]


def check_numbers_increase(record: FleetRecord) -> list[str]:
    return [
        f"{name} accepted {kind} {number} after {previous}"
        for name, models in record.accepted.items()
        for kind in ("version", "release")
        for previous, number in pairwise(model.number for model in models if model.kind == kind)
        if number <= previous
    ]


def check_radio_budget(record: FleetRecord) -> list[str]:
    return [
        f"{name} used {airtime_s:.2f} s in an hour, expected at most {SECONDS_PER_HOUR}"
        for name, airtimes in record.sensor_airtimes.items()
        if (airtime_s := measure_worst_hour_s(airtimes)) > SECONDS_PER_HOUR
    ]


def measure_release_delays_s(record: FleetRecord) -> dict[tuple[int, str], float]:
    """Return, by deployed release and sensor, the time until it held that one or a later one, or the end."""
    delays_s, end_s = {}, record.events[-1]["time_s"]
    for release in (model for model in record.committed if model.kind == "release"):
        for name, models in record.accepted.items():
            times_s = (
                item.time_s for item in models if item.kind == "release" and item.number >= release.number
            )
            delays_s[release.number, name] = min(times_s, default=end_s) - release.time_s
    return delays_s


def check_releases_arrive(record: FleetRecord) -> list[str]:
    return [
        f"{name} lacked release {number} for {delay_s:.0f} s, expected at most {LONGEST_SLEEP_S:.0f}"
        for (number, name), delay_s in measure_release_delays_s(record).items()
        if delay_s > LONGEST_SLEEP_S + MAX_WAKE_S
    ]


def count_sample_sensors(record: FleetRecord) -> dict[int, int]:
    """Return, by staged release, how many sensors accepted it before its deployment."""
    deployed_s = {model.number: model.time_s for model in record.committed if model.kind == "release"}
    counts = {model.number: 0 for model in record.committed if model.kind == "staged_release"}
    for models in record.accepted.values():
        for model in models:
            if model.kind == "release" and model.number in counts:
                counts[model.number] += model.time_s < deployed_s.get(model.number, math.inf)
    return counts


def check_stages_have_samples(record: FleetRecord) -> list[str]:
    return [
        f"{count} of {len(record.accepted)} sensors got release {number} before its deployment"
        for number, count in count_sample_sensors(record).items()
        if 2 * count > len(record.accepted)
    ]


def list_leak_reads(record: FleetRecord, name: str) -> list[tuple[float, bool]]:
    """Return (time, whether it lists that sensor's leak) for each read of the alarms."""
    reads = record.list_events("alarms")
    return [(read["time_s"], any(row[:2] == [name, "leak"] for row in read["rows"])) for read in reads]


def check_leaks_are_listed(record: FleetRecord) -> list[str]:
    """No read lists a leak before its third night, and each one does from MAX_ALARM_DELAY_S after it."""
    violations = []
    for event in record.list_events("third_night"):
        reads, start_s = list_leak_reads(record, event["name"]), event["time_s"]
        if any(is_listed for time_s, is_listed in reads if time_s < start_s):
            violations.append(f"{event['name']} had a leak alarm after two nights")
        due = [is_listed for time_s, is_listed in reads if time_s > start_s + MAX_ALARM_DELAY_S]
        if not (due and all(due)):
            violations.append(f"{due.count(False)} of {len(due)} reads lacked the leak of {event['name']}")
    return violations


def check_duty_cycles(record: FleetRecord) -> list[str]:
    return [
        f"the gateway at port {port} transmitted for {share:.2%} of an hour"
        for port, airtimes in record.gateway_airtimes.items()
        if (share := measure_worst_hour_s(airtimes) / HOUR_S) > DUTY_CYCLE
    ]


def measure_peak_share(airtimes: list[Airtime]) -> float:
    """Return the highest share of any FLOODED_WINDOW_S that a gateway transmitted for."""
    scale = HOUR_S / FLOODED_WINDOW_S
    return (
        measure_worst_hour_s([Airtime(scale * time_s, scale * duration_s) for time_s, duration_s in airtimes])
        / HOUR_S
    )


def check_no_process_failed(record: FleetRecord) -> list[str]:
    failures = record.list_events("exited") + record.list_events("command")
    return [f"unexpected exit status: {event}" for event in failures if event["status"]]


def summarize_run(record: FleetRecord) -> dict:
    (start,), lines = record.list_events("started"), record.list_events("line")
    listed_s = {
        event["name"]: min(
            (time_s for time_s, is_listed in list_leak_reads(record, event["name"]) if is_listed),
            default=math.inf,
        )
        - event["time_s"]
        for event in record.list_events("third_night")
    }
    return {
        "duration_s": round(record.events[-1]["time_s"] - start["time_s"]),
        "committed": Counter(model.kind for model in record.committed),
        "accepted": Counter(model.kind for models in record.accepted.values() for model in models),
        "broadcast_receptions": Counter(
            start["kinds"][event["name"]] for event in lines if "broadcast_received" in event["line"]
        ),
        "sample_sizes": count_sample_sensors(record),
        "kills": len(record.list_events("killed")),
        "worst_sensor_hour_s": max(map(measure_worst_hour_s, record.sensor_airtimes.values())),
        "max_release_delay_s": max(measure_release_delays_s(record).values(), default=None),
        "alarm_delays_s": {name: round(delay_s, 1) for name, delay_s in listed_s.items()},
        "peak_duty_cycle": max(map(measure_peak_share, record.gateway_airtimes.values())),
        "duty_cycles": {
            port: measure_worst_hour_s(airtimes) / HOUR_S
            for port, airtimes in record.gateway_airtimes.items()
        },
    }


def check_load_was_complete(record: FleetRecord) -> list[str]:
    """The other checks show nothing about what the run lacks."""
    summary = summarize_run(record)
    requirements = {
        "a whole hour": summary["duration_s"] > HOUR_S,
        "a broadcast to each kind of sensor": summary["broadcast_receptions"].keys() == {"c", "py"},
        "a staged release": any(summary["sample_sizes"].values()),
        "a leak": summary["alarm_delays_s"],
        "a gateway at its duty cycle": summary["peak_duty_cycle"] > MIN_FLOODED_SHARE * DUTY_CYCLE,
    }
    return [f"the run lacks {name}" for name, is_met in requirements.items() if not is_met]


CHECKS = {
    "P2": [check_models_are_committed, check_numbers_increase],
    "P6": [check_radio_budget],
    "P10": [check_releases_arrive, check_stages_have_samples],
    "P12": [check_leaks_are_listed],
    "P13": [check_duty_cycles],
    "run": [check_no_process_failed, check_load_was_complete],
}


def run_checks(directory: Path) -> int:
    """Print the results, and return the exit status."""
    record = load_fleet_record(directory)
    print(json.dumps(summarize_run(record)))
    return print_results(CHECKS, record)
