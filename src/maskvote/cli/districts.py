"""`maskvote districts`."""

from typing import Annotated

import typer

from maskvote.cli.operator_options import ChangeSession, CsvOption, Session
from maskvote.cli.output import print_structs


def run_list_command(session: Session, is_csv: CsvOption = False) -> None:
    """List the districts, with their turnout and trust in the last round."""
    from maskvote.cloud.api.views import DistrictRow

    print_structs(
        DistrictRow, session.client.get_view("districts", list[DistrictRow]), session.is_json, is_csv
    )


def run_assign_command(
    session: ChangeSession,
    district: Annotated[str, typer.Argument(help="The district's ID; it is created if it is new.")],
    primary: Annotated[int, typer.Option(min=0, help="The primary gateway's number.")],
    standby: Annotated[int | None, typer.Option(min=0, help="The standby gateway's number.")] = None,
) -> None:
    """Set a district's gateways."""
    from maskvote.cloud.state.commands import AssignDistrict, DistrictAssignment
    from maskvote.recordings.tables import normalize_identifier

    district = normalize_identifier(district)
    message = "Its sensors need new bundles to reach a new gateway: `maskvote sensors bundle --district`."
    session.commit_command(AssignDistrict(DistrictAssignment(district, primary, standby)), message)
