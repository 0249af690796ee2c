"""`maskvote rounds`, `suspects`, `votes` and `audit`."""

from typing import TYPE_CHECKING, Annotated

import typer

from maskvote.cli.operator_options import CsvOption, LimitOption, Session
from maskvote.cli.output import format_cell, print_json, print_rows, print_structs, print_table
from maskvote.time_format import format_time

if TYPE_CHECKING:
    from maskvote.cloud.api.views import VersionRow

MAX_PRINTED_NAMES = 5


def _describe_release(row: "VersionRow") -> str | bool:
    if row.release_source_sha256:
        return f"yes, from mask {row.release_source_sha256[:8]}"
    return f"no: {row.note}" if row.note else row.is_released


def run_rounds_command(session: Session, limit: LimitOption = 20, is_csv: CsvOption = False) -> None:
    """List the latest versions, with each round's votes and accuracy on the trusted clips."""
    from maskvote.cloud.api.views import VersionRow

    versions = session.client.get_view("rounds", list[VersionRow], {"limit": limit})
    if session.is_json or is_csv:
        print_structs(VersionRow, versions, session.is_json, is_csv)
        return
    rows = [
        (
            row.version,
            format_time(row.time_s),
            ("review round" if row.round_kind == "review" else row.source)
            + (", delayed" if row.was_delayed else ""),
            row.counted_votes,
            row.distrusted_votes,
            row.reporting_gateways,
            None if row.trusted_accuracy is None else f"{row.trusted_accuracy:.1f}%",
            row.mask_sha256[:8],
            _describe_release(row),
        )
        for row in versions
    ]
    header = ("version", "time", "source", "votes", "distrusted", "gateways", "accuracy", "mask", "released")
    print_table(header, rows)
    for row in versions:
        if row.failed_audit_gateways:
            print(f"Round {row.version}: contradictory reports from {row.failed_audit_gateways}")


def run_suspects_command(session: Session, limit: LimitOption = 2_000_000, is_csv: CsvOption = False) -> None:
    """List the sensors and districts that the filter distrusts. `sensors revoke --file` reads the CSV."""
    from maskvote.cloud.api.views import SuspectDistrictRow, SuspectRow, Suspects

    suspects = session.client.get_view("suspects", Suspects, {"limit": limit})
    if is_csv:
        print_structs(SuspectRow, suspects.sensors, session.is_json, is_csv)
    elif session.is_json:
        print_json(suspects)
    else:
        print(f"Suspect sensors: {suspects.sensor_count:,}; suspect districts: {len(suspects.districts):,}")
        for row_type, rows in ((SuspectRow, suspects.sensors), (SuspectDistrictRow, suspects.districts)):
            if rows:
                print()
                print_structs(row_type, rows, False, False)
        if suspects.uncovered_districts:
            print("\nPossibly not covered by the trusted clips; `maskvote trusted add` clips from there:")
            print_structs(SuspectDistrictRow, suspects.uncovered_districts, False, False)


def run_votes_command(
    session: Session,
    sensor: Annotated[str, typer.Argument(help="The sensor's ID.")],
    limit: LimitOption = 20,
    is_csv: CsvOption = False,
) -> None:
    """Show what became of one sensor's vote in each round: counted, late, lost, or none on record."""
    from maskvote.cloud.api.views import SensorVotes, VoteRow
    from maskvote.recordings.tables import normalize_identifier

    votes = session.client.get_view(
        "votes", SensorVotes, {"sensor": normalize_identifier(sensor), "limit": limit}
    )
    if session.is_json and not is_csv:
        print_json(votes)
        return
    if not is_csv:
        state = "revoked" if votes.is_revoked else "active"
        print(
            f"Sensor {format_cell(votes.sensor_id)} in {format_cell(votes.district_id)} is {state}. "
            f"Trust of its last counted vote: {format_cell(votes.last_trust)}"
        )
    print_structs(VoteRow, votes.votes, session.is_json, is_csv)


def run_audit_command(session: Session, limit: LimitOption = 50, is_csv: CsvOption = False) -> None:
    """List the latest commands, and who gave them."""
    from maskvote.cloud.api.views import AuditRow

    commands = session.client.get_view("audit", list[AuditRow], {"limit": limit})
    if session.is_json and not is_csv:
        print_json(commands)
        return
    rows = [
        (
            row.entry_index,
            None if row.time_s is None else format_time(row.time_s),
            row.version,
            row.operator,
            row.action,
            "; ".join(f"{name}={_format_argument(value, is_csv)}" for name, value in row.arguments.items()),
        )
        for row in commands
    ]
    print_rows(("entry", "time", "version", "operator", "action", "arguments"), rows, session.is_json, is_csv)


def _format_argument(value: object, is_complete: bool) -> str:
    if not isinstance(value, list):
        return str(value)
    is_short = is_complete or len(value) <= MAX_PRINTED_NAMES
    return ",".join(value if is_short else [*value[:MAX_PRINTED_NAMES], "..."])
