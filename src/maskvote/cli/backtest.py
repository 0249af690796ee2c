"""`maskvote backtest`: the visits that the queue would have made, from past recordings."""

import sys
from datetime import datetime
from fractions import Fraction
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from maskvote.cli.output import print_rows
from maskvote.errors import InputError
from maskvote.field.night_calendar import DEFAULT_TIME_ZONE, NightCalendar, load_calendar, parse_time_zone
from maskvote.recordings.dates import DateOrder

if TYPE_CHECKING:
    from maskvote.field.visits import Visit
    from maskvote.provisioning.fleet_files import FleetFile

COLUMNS = ("sensor_id", "queued_at", "district_id", "reason", "nights", "margin", "baseline", "group_size")
MAX_VISITS_PER_DAY = 1_000_000


def _parse_visits_per_day(text: str) -> Fraction:
    """Fraction would expand an exponent such as 1e999999999, so a float checks the range first."""
    try:
        numerator, _, denominator = text.partition("/")
        if 1e-3 <= float(numerator) / float(denominator or 1) <= MAX_VISITS_PER_DAY:
            return Fraction(text)
    except (ValueError, ZeroDivisionError):
        pass
    raise InputError(
        f"--visits-per-day {text!r}: expected 0.001 to {MAX_VISITS_PER_DAY}, such as 4, 0.5 or 2/7"
    )


def _format_visit(time_s: int, visit: "Visit", fleet: "FleetFile", calendar: NightCalendar) -> list[object]:
    from maskvote.field.nights import BINS_PER_SCORE_UNIT

    return [
        fleet.sensors[visit.sensor],
        datetime.fromtimestamp(time_s, calendar.zone).isoformat(),
        fleet.districts[visit.sensor],
        "survey" if visit.baseline is None else "rise",
        visit.night_count,
        visit.margin / BINS_PER_SCORE_UNIT,
        None if visit.baseline is None else visit.baseline / BINS_PER_SCORE_UNIT,
        len(visit.members),
    ]


def run_backtest_command(
    model: Annotated[Path, typer.Argument(help="A model.maskvote file.")],
    nights: Annotated[Path, typer.Argument(help="CSV with the columns path, sensor_id and recorded_at.")],
    fleet: Annotated[Path, typer.Option(help="A fleet file. Its positions join neighbors into one visit.")],
    visits_per_day: Annotated[
        str | None, typer.Option(metavar="N", help="Default: 0.2 per 1,000 sensors, and at least 1.")
    ] = None,
    orders: Annotated[
        Path | None, typer.Option(help="The known leaks, as for `labels import`. Gives each visit's outcome.")
    ] = None,
    time_zone: Annotated[
        str, typer.Option(help="Of the nights, and of times without an offset.")
    ] = DEFAULT_TIME_ZONE,
    date_order: Annotated[
        DateOrder | None, typer.Option(help="How to read 03/04/2031, if no date in the file settles it.")
    ] = None,
) -> None:
    """Replay past recordings night by night, and print the crews' visits as CSV."""
    from maskvote.backtest.outcomes import describe_totals, find_outcomes, read_orders
    from maskvote.backtest.replay import replay_nights
    from maskvote.backtest.scoring import score_archive
    from maskvote.field.visits import get_default_visits_per_day
    from maskvote.model.model_file import load_model
    from maskvote.provisioning.fleet_files import read_fleet_file
    from maskvote.recordings.archives import read_archive
    from maskvote.recordings.prediction import describe_uncertain_clips

    capacity = None if visits_per_day is None else _parse_visits_per_day(visits_per_day)
    calendar, loaded_model = load_calendar(parse_time_zone(time_zone)), load_model(model)
    fleet_file = read_fleet_file(fleet)
    archive = read_archive(nights, fleet_file.sensors, calendar.zone, date_order)
    labels = None if orders is None else read_orders(orders, fleet_file.sensors, calendar.zone, date_order)
    scored = score_archive(loaded_model, archive, calendar)
    paths = [archive.manifest.paths[row] for row in archive.rows.tolist()]
    for warning in describe_uncertain_clips(loaded_model, scored.clips, paths):
        print(f"maskvote: warning: {warning}", file=sys.stderr)
    active_count = len(fleet_file.sensors) - sum(fleet_file.revoked)
    visits = list(
        replay_nights(scored, fleet_file, calendar, capacity or get_default_visits_per_day(active_count))
    )
    rows = [_format_visit(time_s, visit, fleet_file, calendar) for time_s, visit in visits]
    outcomes = None if labels is None else find_outcomes(visits, labels)
    if outcomes is not None:
        rows = [[*row, "leak" if is_leak else "no_leak"] for row, is_leak in zip(rows, outcomes, strict=True)]
    print_rows([*COLUMNS, *["outcome"] * (outcomes is not None)], rows, is_json=False, is_csv=True)
    print(describe_totals(scored, len(visits), outcomes), file=sys.stderr)
