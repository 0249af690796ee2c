"""`maskvote sensors`."""

import filecmp
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from maskvote.atomic_files import create_directory
from maskvote.cli.operator_options import AuthorityOption, CsvOption, FleetSession, LimitOption, Session
from maskvote.cli.output import format_cell, print_columns, print_json
from maskvote.errors import InputError, StalledError
from maskvote.time_format import format_times

if TYPE_CHECKING:
    from maskvote.cloud.state.commands import EnrollSensors, MoveSensors, RotateSensorKeys
    from maskvote.provisioning.authority import Authority

MAX_ALARM_QUERY_COUNT = 16  # For more sensors, one list of all events is faster.

NamesArgument = Annotated[list[str] | None, typer.Argument(help="Sensor IDs.", show_default=False)]
FileOption = Annotated[Path | None, typer.Option("--file", help="A CSV file with a sensor_id column.")]
BundlesOption = Annotated[
    Path, typer.Option("--output-directory", "-o", help="For the sensors' bundles; absent or empty.")
]


def run_list_command(
    session: Session,
    district: Annotated[str | None, typer.Option(help="Only this district.")] = None,
    revoked: Annotated[bool, typer.Option("--revoked", help="Only revoked sensors.")] = False,
    max_battery_percent: Annotated[
        int | None, typer.Option(min=0, max=100, help="Only sensors at or below this level.")
    ] = None,
    limit: LimitOption = 2_000_000,
    is_csv: CsvOption = False,
) -> None:
    """List the sensors and their health, after all committed changes. CSV and JSON add their locations."""
    from maskvote.cloud.api.views import SensorSiteTable

    has_sites = session.is_json or is_csv
    query = _build_sensor_query(session, district, True if revoked else None)
    query |= {"max_battery_percent": max_battery_percent, "limit": limit}
    table = session.client.get_view(
        "sensors", SensorSiteTable, query | {"details": "all" if has_sites else "health"}
    )
    names = [entry.name for entry in session.get_registry().topology.districts]
    times_s = list(set(filter(None, table.last_contacts_s)))
    times = dict(zip(times_s, format_times(times_s), strict=True))
    columns: dict[str, Sequence[object]] = {
        "sensor_id": table.names,
        "district_id": list(map(names.__getitem__, table.districts)),
        "index": table.indexes,
        "is_revoked": table.revoked,
        "key_generation": table.key_generations,
        "last_contact": list(map(times.get, table.last_contacts_s)),  # type: ignore[arg-type]
        "release": table.releases,
        "battery_percent": table.battery_percents,
        "software_version": table.software_versions,
    }
    if has_sites:
        columns |= {"latitude": table.latitudes, "longitude": table.longitudes}
        columns |= {"address": table.addresses, "material": table.materials}
    print_columns(list(columns), list(columns.values()), session.is_json, is_csv)


def _build_sensor_query(
    session: Session, district: str | None, is_revoked: bool | None
) -> dict[str, str | int | None]:
    """None selects all."""
    from maskvote.recordings.tables import normalize_identifier

    district = normalize_identifier(district) if district else None
    if district is not None:
        known = {entry.name.casefold() for entry in session.get_registry().topology.districts}
        if district.casefold() not in known:
            raise InputError(f"--district {district!r} is not in the registry")
    return {"district": district, "revoked": None if is_revoked is None else int(is_revoked)}


def run_enroll_command(
    session: FleetSession,
    fleet: Annotated[
        Path, typer.Argument(help="A fleet file of the new sensors; a new district needs gateways.")
    ],
    output_directory: BundlesOption,
    authority: AuthorityOption = None,
) -> None:
    """Enroll new sensors, and write their bundles."""
    from maskvote.cloud.state.commands import DistrictAssignment, EnrollSensors
    from maskvote.provisioning.fleet_files import read_fleet_file

    file = read_fleet_file(fleet, [entry.name for entry in session.get_registry().topology.districts])
    if file.revoked:
        raise InputError(
            f"{fleet}: column 'is_revoked' is true for sensor {file.sensors[file.revoked.index(1)]!r}; "
            "delete the revoked rows, or clear the cell to enroll the sensor as active"
        )
    for note in file.notes:
        print(note, file=sys.stderr)
    districts = tuple(DistrictAssignment(name, *gateways) for name, gateways in file.gateways.items())
    command = EnrollSensors(file.sensors, file.districts, districts, file.sites or msgspec.UNSET)
    _commit_with_bundles(session, command, "Sensors enrolled", authority, output_directory, f"{fleet}: ")


def run_revoke_command(session: FleetSession, sensors: NamesArgument = None, file: FileOption = None) -> None:
    """Refuse these sensors from the next round on."""
    from maskvote.cloud.state.commands import RevokeSensors

    names = _collect_names(session, sensors, file)
    session.commit_command(RevokeSensors(names), f"Sensors revoked: {len(names):,}.")
    _report_open_alarms(session, names)


def _report_open_alarms(session: Session, names: list[str]) -> None:
    """`alarms` omits revoked sensors, but their leaks may be real."""
    from maskvote.cloud.field.views import AlarmEventRow

    queries = [{"sensor": name} for name in names] if len(names) <= MAX_ALARM_QUERY_COUNT else [{}]
    try:
        replies = [session.client.get_view("alarm-events", list[AlarmEventRow], query) for query in queries]
    except (InputError, StalledError) as error:  # The command has committed, so its exit status stays 0.
        print(f"Cannot check these sensors for open alarms: {error}", file=sys.stderr)
        return
    revoked = {name.casefold() for name in names}
    states = {
        event.sensor_id: event.state for events in replies for event in events if event.cause != "revocation"
    }
    for name, state in states.items():
        if state in ("leak", "uncertain") and name.casefold() in revoked:
            message = f"{format_cell(name)} has an open {state} alarm, which ends with the revocation."
            print(message, file=sys.stderr)


def run_reinstate_command(
    session: FleetSession, sensors: NamesArgument = None, file: FileOption = None
) -> None:
    """Accept revoked sensors again, with the keys that they had."""
    from maskvote.cloud.state.commands import ReinstateSensors

    names = _collect_names(session, sensors, file)
    session.commit_command(ReinstateSensors(names), f"Sensors reinstated: {len(names):,}.")


def run_move_command(
    session: FleetSession,
    district: Annotated[str, typer.Option("--to", help="The district that they move to.")],
    output_directory: BundlesOption,
    sensors: NamesArgument = None,
    file: FileOption = None,
    authority: AuthorityOption = None,
) -> None:
    """Move sensors to another district, and write bundles that name its gateways."""
    from maskvote.cloud.state.commands import MoveSensors
    from maskvote.recordings.tables import normalize_identifier

    command = MoveSensors(_collect_names(session, sensors, file), normalize_identifier(district))
    _commit_with_bundles(session, command, "Sensors moved", authority, output_directory)


def run_rotate_command(
    session: FleetSession,
    output_directory: BundlesOption,
    sensors: NamesArgument = None,
    file: FileOption = None,
    authority: AuthorityOption = None,
) -> None:
    """Replace the sensors' keys, and write their bundles. The old keys stop working with the next round."""
    from maskvote.cloud.state.commands import RotateSensorKeys

    command = RotateSensorKeys(_collect_names(session, sensors, file))
    _commit_with_bundles(session, command, "Keys replaced", authority, output_directory)


def run_bundle_command(
    session: Session,
    output_directory: BundlesOption,
    sensors: NamesArgument = None,
    file: FileOption = None,
    district: Annotated[str | None, typer.Option(help="Every active sensor of this district.")] = None,
    authority: AuthorityOption = None,
) -> None:
    """Write the current bundles of enrolled sensors again, and give the gateways any keys that they lack."""
    from maskvote.cloud.api.views import SensorTable

    members: list[str] = []
    if district is not None:
        members = session.client.get_view(
            "sensors", SensorTable, _build_sensor_query(session, district, False)
        ).names
        if not members:
            raise InputError(f"--district {district!r} has no active sensor")
    names = _collect_names(session, [*(sensors or ()), *members], file)
    with create_directory(output_directory, is_private=True) as staged:
        _write_bundles(session, session.load_authority(authority), names, staged)
    if session.is_json:
        print_json({"sensor_count": len(names), "path": str(output_directory)})
    else:
        print(f"Bundles written to {output_directory}: {len(names):,}.")


def _collect_names(session: Session, sensors: list[str] | None, file: Path | None) -> list[str]:
    from maskvote.cloud.api.sensor_lookup import fetch_sensor_rows
    from maskvote.provisioning.fleet_files import read_sensor_names
    from maskvote.recordings.tables import normalize_identifier

    arguments, listed = sensors or [], read_sensor_names(file) if file else []
    spellings: dict[str, list[str]] = {}
    if file or any(name != normalize_identifier(name) for name in arguments):
        # The API of release 0.2.0 stored an ID as it was sent, even beside its normalized spelling.
        for name, *_ in fetch_sensor_rows(session.client, [*arguments, *listed]):
            spellings.setdefault(normalize_identifier(name).casefold(), []).append(name)

    def select_spelling(name: str, is_verbatim: bool) -> str:
        stored = spellings.get((normalized := normalize_identifier(name)).casefold(), [normalized])
        if len(stored) == 1:
            return stored[0]
        if not (is_verbatim and name.casefold() in map(str.casefold, stored)):
            raise InputError(f"sensor {name!r} could be any of {stored!a}; pass the exact ID as an argument")
        return name

    names = [select_spelling(name, True) for name in arguments]
    names += [select_spelling(name, False) for name in listed]
    if not names:
        raise InputError("name at least one sensor, or pass --file")
    return list({name.casefold(): name for name in names}.values())


def _commit_with_bundles(
    session: FleetSession,
    command: "EnrollSensors | MoveSensors | RotateSensorKeys",
    summary: str,
    authority: Path | None,
    output_directory: Path,
    error_prefix: str = "",
) -> None:
    from maskvote.provisioning.issuance import lock_authority

    issuer, is_committed = session.load_authority(authority), False
    message = f"{summary}: {len(command.sensors):,}. Install their bundles from {output_directory}."
    if _is_completed(session, issuer, command.sensors, output_directory):
        session.commit_command(command, message)
        return
    try:
        with lock_authority(issuer), create_directory(output_directory, is_private=True) as staged:
            try:
                session.commit_command(command, message)
            except InputError as error:
                raise InputError(f"{error_prefix}{error}") from error
            is_committed = True
            _write_bundles(session, issuer, command.sensors, staged)
    except (InputError, StalledError, KeyboardInterrupt) as error:
        if not is_committed:
            raise
        advice = "The command is committed. Write the bundles with `maskvote sensors bundle`."
        error_type = InputError if isinstance(error, InputError) else StalledError
        raise error_type(f"{str(error) or 'interrupted'}\n{advice}") from error


def _is_completed(
    session: FleetSession, authority: "Authority", names: list[str], output_directory: Path
) -> bool:
    """Whether an earlier run with this command ID has committed, and the directory has current bundles."""
    from maskvote.provisioning.sensor_bundles import ENROLLMENT_FILE_NAME, INDEX_FILE_NAME

    if session.command_id is None or not (output_directory / INDEX_FILE_NAME).is_file():
        return False
    if not session.client.get_json("audit", {"command_id": session.command_id}):
        return False
    with tempfile.TemporaryDirectory() as directory:
        _write_bundles(session, authority, names, Path(directory))
        files = [path.name for path in Path(directory).iterdir() if path.name != ENROLLMENT_FILE_NAME]
        return filecmp.cmpfiles(directory, output_directory, files, shallow=False)[0] == files


def _write_bundles(session: Session, authority: "Authority", names: list[str], directory: Path) -> None:
    from maskvote.cloud.api.client import Request
    from maskvote.cloud.api.sensor_lookup import fetch_sensor_rows
    from maskvote.provisioning.pair_keys import upload_missing_keys
    from maskvote.provisioning.sensor_bundles import SensorColumns, write_sensor_bundles

    rows, entries = {row.name.casefold(): row for row in fetch_sensor_rows(session.client, names)}, []
    for name in names:
        if (row := rows.get(name.casefold())) is None:
            raise InputError(f"sensor {name!r} is not in the registry")
        entries.append((row.name, row.sensor_index, row.district, row.key_generation))
    registry = session.get_registry()
    if revoked := [name for name, *_ in entries if rows[name.casefold()].is_revoked]:
        print(
            f"Revoked, and refused until `maskvote sensors reinstate`: {len(revoked):,} of these sensors, "
            f"such as {format_cell(revoked[0])}.",
            file=sys.stderr,
        )
    upload_missing_keys(authority, session.client)
    shared_clips = session.client.send_request(Request("GET", "/v1/shared-clips"))
    write_sensor_bundles(
        authority,
        registry.topology,
        registry.radio_budget,
        SensorColumns(*zip(*entries, strict=True)),
        directory,
        shared_clips,
        first_named_index=registry.first_named_index,
        round_period_s=registry.round_period_s,
        radio=registry.radio,
    )
