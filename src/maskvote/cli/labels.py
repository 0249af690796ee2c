"""`maskvote labels`."""

import sys
import time
from functools import cache
from itertools import compress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from maskvote.cli.operator_options import ChangeSession, CsvOption, Session
from maskvote.cli.output import print_json, print_rows, print_structs
from maskvote.errors import InputError
from maskvote.field.night_calendar import NightCalendar, load_calendar, parse_time_zone
from maskvote.recordings.dates import DateOrder
from maskvote.time_format import format_times

if TYPE_CHECKING:
    from maskvote.recordings.label_files import LabelFile

LABEL_PAGE_SIZE = 500_000  # above MAX_SENSOR_LABEL_COUNT, so that each page advances


def run_import_command(
    session: ChangeSession,
    file: Annotated[Path, typer.Argument(help="CSV with the columns sensor_id, start, end and label.")],
    date_order: Annotated[
        DateOrder | None, typer.Option(help="How to read 03/04/2031, if no date in the file settles it.")
    ] = None,
    time_zone: Annotated[
        str | None,
        typer.Option(envvar="MASKVOTE_TIME_ZONE", help="Of times without an offset. Default: the cluster's."),
    ] = None,
) -> None:
    """Import repair orders and surveys. A later row or import overrides an earlier one; `unknown`
    withdraws."""
    from maskvote.cloud.api.views import Configuration
    from maskvote.cloud.state.commands import MAX_IMPORTED_LABEL_COUNT, ImportLabels, LabelRanges
    from maskvote.recordings.label_files import read_label_file

    @cache
    def fetch_cluster_zone() -> str:
        return session.client.get_view("configuration", Configuration).time_zone

    time_zone = parse_time_zone(fetch_cluster_zone() if time_zone is None else time_zone)
    rows = read_label_file(file, MAX_IMPORTED_LABEL_COUNT, date_order, load_calendar(time_zone).zone)
    _omit_future_labels(rows, load_calendar(fetch_cluster_zone()))
    if not rows.sensors:
        raise InputError(f"every row of {file} starts in the future and exceeds 31 days; check the dates")
    for note in rows.notes:
        print(note, file=sys.stderr)
    try:
        session.commit_command(
            ImportLabels(rows.sensors, LabelRanges(rows.starts_s, rows.ends_s, list(map(int, rows.values)))),
            f"Imported {len(rows.sensors):,} rows for {len(set(rows.sensors)):,} sensors, "
            f"in time zone {time_zone}; "
            "`maskvote labels status` shows how many have arrived.",
        )
    except InputError as error:
        raise InputError(f"cannot import {file}: {error}") from error


def run_status_command(session: Session, is_csv: CsvOption = False) -> None:
    """Show, per district, how many labels have reached their sensors, and the sensors in each stratum."""
    from maskvote.cloud.field.views import LabelProgress, LabelProgressRow

    progress = session.client.get_view("label-progress", LabelProgress)
    if session.is_json and not is_csv:
        print_json(progress)
        return
    if not is_csv:
        fleet = progress.fleet
        unknown = f" For {fleet.unknown_count:,}, no gateway has reported yet." * bool(fleet.unknown_count)
        print(f"{fleet.delivered_count:,} of {fleet.label_count:,} labels have arrived.{unknown}")
        if fleet.pending_sensor_count:
            print(f"Sensors that have yet to confirm a change or withdrawal: {fleet.pending_sensor_count:,}.")
        print()
    print_structs(LabelProgressRow, progress.districts, session.is_json, is_csv)


def run_list_command(
    session: Session,
    sensor: Annotated[str | None, typer.Argument(help="A sensor's ID. Default: all sensors.")] = None,
    limit: Annotated[int | None, typer.Option(min=1, help="The most rows to print. Default: all.")] = None,
    is_csv: CsvOption = False,
) -> None:
    """List the labels in force, after all corrections. `labels import` reads the CSV."""
    from maskvote.cloud.field.views import LabelRow
    from maskvote.recordings.tables import normalize_identifier

    page_size = min(LABEL_PAGE_SIZE, limit or LABEL_PAGE_SIZE)
    query = {"sensor": None if sensor is None else normalize_identifier(sensor), "limit": str(page_size)}
    labels = page = session.client.get_view("labels", list[LabelRow], query)
    while len(page) == page_size and len(labels) != limit:
        # The next page repeats the last sensor, so that each sensor's rows are from one read.
        last_sensor = page[-1].sensor_id
        while labels and labels[-1].sensor_id == last_sensor:
            labels.pop()
        page = session.client.get_view("labels", list[LabelRow], query | {"first_sensor": last_sensor})
        labels += page[: None if limit is None else limit - len(labels)]
    starts, ends = format_times([row.start_s for row in labels]), format_times([row.end_s for row in labels])
    rows = [
        (row.sensor_id, start, end, row.label) for row, start, end in zip(labels, starts, ends, strict=True)
    ]
    print_rows(("sensor_id", "start", "end", "label"), rows, session.is_json, is_csv)


def _omit_future_labels(rows: "LabelFile", calendar: NightCalendar) -> None:
    """No crew knows tomorrow's leaks, so an end such as 2099-12-31 must not label later clips."""
    from maskvote.protocol.field_messages import MAX_PLANNED_RANGE_S

    day_end_s = calendar.get_time_s(calendar.get_day(time.time()) + 1, 0)
    is_kept, open_count, planned_count = [True] * len(rows.values), 0, 0
    for index, (start_s, end_s, value) in enumerate(
        zip(rows.starts_s, rows.ends_s, rows.values, strict=True)
    ):
        if start_s >= day_end_s and end_s - start_s <= MAX_PLANNED_RANGE_S:
            planned_count += 1
        elif value and end_s > day_end_s:
            rows.ends_s[index], is_kept[index] = day_end_s, start_s < day_end_s
            open_count += is_kept[index]
    if open_count:
        message = "end in the future, and apply only up to today. A later import of them extends them."
        rows.notes.append(f"{open_count:,} rows {message}")
    if planned_count:
        rows.notes.append(f"{planned_count:,} rows start in the future; check their dates.")
    if future_count := is_kept.count(False):
        rows.notes.append(f"{future_count:,} rows of over 31 days start in the future, and are skipped.")
    for column in rows[:-1]:
        column[:] = list(compress(column, is_kept))  # type: ignore[arg-type]
