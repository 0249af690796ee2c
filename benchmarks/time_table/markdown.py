"""Formats the saved figures, in which a time that was never reached is None."""

from collections.abc import Iterable
from typing import Any

from benchmarks.second_schedule import format_number, format_schedules, format_table

RANK_COUNT_TITLES = {
    "missed_wakes": "Missed wakes",
    "failed_requests": "Failed requests",
    "windows": "Listening spans",
    "unicast_releases": "Unicast releases",
    "gateway_faults": "Behind a failed gateway",
}

Figures = dict[str, Any]


def _join_numbers(values: Iterable[float | None] | None, digit_count: int, factor: float = 1.0) -> str:
    return " / ".join(format_number(value, digit_count, factor) for value in values or ())


def _format_hours(*seconds: float | None) -> str:
    return _join_numbers(seconds, 2, 1 / 3600)


def _format_phases(schedule: Figures) -> str:
    rows = [
        [
            phase["name"] + ", concurrent" * phase["is_concurrent"],
            _format_hours(phase["start_s"]),
            _format_hours(phase["duration_s"]),
            "" if phase["limit_s"] is None else _format_hours(phase["limit_s"]),
            _format_hours(*phase["district_finish_s"] or ()),
            *(_join_numbers(shares and shares[name].values(), 1, 100) for name in ("mean", "busiest")),
            ", ".join(f"{row['size']:,}{' (fault)' * row['has_fault']}" for row in phase["last_districts"]),
        ]
        for phase in schedule["phases"]
        for shares in [phase["shares"]]
    ]
    rows.append(
        [
            "**Total**",
            "",
            *(f"**{_format_hours(schedule[key])}**" for key in ("duration_s", "limit_s")),
            *[""] * 4,
        ]
    )
    titles = ["Phase, in hours", "Start", "Took", "Limit", "50% / 90% / last district", "Mean gateway"]
    return format_table([*titles, "Busiest gateway", "Sizes of the last districts"], rows)


def _format_ranks(schedule: Figures) -> str:
    rows = [
        [
            "{}, {:.0%} to {:.0%}".format(phase["name"], *group["ranks"]),
            _format_hours(group["last_end_s"]),
            _format_hours(group["median_first_wake_s"]),
            format_number(group["median_district_size"], 0),
            *(format_number(group[key]) for key in RANK_COUNT_TITLES),
        ]
        for phase in schedule["phases"]
        for group in phase["sensor_ranks"]
    ]
    titles = ["Sensors by rank; means per sensor", "Finished, h", "Median first wake, h", "Median district"]
    return format_table([*titles, *RANK_COUNT_TITLES.values()], rows)


def _format_radio_time(schedule: Figures) -> str:
    seconds = schedule["radio_seconds"]
    seconds = seconds | {"**Total**": [sum(column) for column in zip(*seconds.values(), strict=True)]}
    rows = [
        [kind, *(format_number(value, 3) for value in [sum(values), *values])]
        for kind, values in seconds.items()
        if any(values)
    ]
    return format_table(["Radio seconds per honest sensor", "Total", *schedule["radio_columns"]], rows)


def _format_requests(figures: Figures) -> str:
    summary = figures["summary"]
    commits = {"count": summary["committed_rounds"], "failed": 0, **summary["commit_latency_s"]}
    rows = [
        [
            kind,
            f"{row['count']:,}",
            f"{row['failed']:,}",
            format_number(row["p50"]),
            format_number(row["p99"]),
        ]
        for kind, row in (figures["requests"] | {"Commits, in wall time": commits}).items()
    ]
    return format_table(["Single requests", "Count", "Failed", "Median, s", "p99, s"], rows)


def _list_load_figures(figures: Figures) -> list[str]:
    summary = figures["summary"]
    return [
        f"Busiest channel: {summary['channel_occupancy_max']:.1%} of a period. Busiest gateway: "
        f"{summary['gateway_duty_cycle_max']:.1%} of an hour. Busiest sensor: "
        f"{summary['radio_seconds_worst_hour']:.1f} s in an hour.",
        f"Suppressed replies: {summary['counters']['gateway'].get('replies_suppressed', 0):,}. "
        f"Delayed rounds: {summary['delayed_rounds']}. Stall: {summary['stall_reason'] or 'none'}.",
        "The median commit reaches 50% / 90% / the last of the gateways after "
        f"{_join_numbers(figures['median_commit_finish_s'], 3) or 'none'} s.",
    ]


def _list_wall_figures(wall: Figures) -> list[str]:
    def list_values(values: dict[str, float], factor: float = 1.0) -> str:
        return ", ".join(f"{name} {format_number(value, 0, factor)}" for name, value in values.items())

    lines = [
        f"Wall time: {wall['duration_s']:,.0f} s; limit {wall['limit_s']:,.0f} s, the CPU time over "
        f"{wall['core_count']} cores. Seconds: {list_values(wall['phases_s'])}.",
        f"Computing the release took {_join_numbers(wall['release_times_s'], 1) or 'none'} s of wall time.",
        f"CPU seconds: {list_values(wall['cpu_s'])}.",
        f"Largest process, MB: {list_values(wall['largest_process_mb'])}.",
    ]
    if workers := wall["workers"]:
        lines.append(
            f"50% / 90% / the last of the sensor workers finish their steps in "
            f"{_join_numbers(workers['finish_s'], 0)} s. Percent of their time: "
            f"{list_values(workers['shares'], 100)}."
        )
    return lines


def format_figures(figures: Figures) -> str:
    summary = figures["summary"]
    parts = [
        "{sensors:,} sensors in {districts:,} districts, of which {attackers:,} attack; seed {seed}; "
        "round period {round_period_s:g} s.".format_map(summary),
        format_schedules(summary),
    ]
    for number, schedule in enumerate(figures["schedules"], 1):
        parts += [
            f"### Schedule {number}",
            "A gateway's shares are percent of the time until 90% of the districts had finished: "
            "transmitting / receiving / silent for its duty cycle / idle.",
            _format_phases(schedule),
            _format_ranks(schedule),
            _format_radio_time(schedule),
        ]
    lines = [*_list_load_figures(figures), *_list_wall_figures(figures["wall"])]
    parts += ["### Whole run", _format_requests(figures), "\n".join(f"- {line}" for line in lines)]
    return "\n\n".join(parts) + "\n"
