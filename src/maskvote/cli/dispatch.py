"""`maskvote alarms acknowledge`, `assign`, `close` and `reopen`."""

from dataclasses import dataclass
from enum import StrEnum
from typing import Annotated, Any

import typer

from maskvote.cli.operator_options import ChangeSession

IdsArgument = Annotated[
    list[str], typer.Argument(metavar="ID...", help="Alarms, such as S0073-2, or groups, such as S0073-g2.")
]
GroupRadiusOption = Annotated[
    int | None,
    typer.Option(
        envvar="MASKVOTE_GROUP_RADIUS_M", help="Alarms within this distance form a group. Default: 200."
    ),
]


class Outcome(StrEnum):
    LEAK = "leak"
    NO_LEAK = "no_leak"
    UNKNOWN = "unknown"


@dataclass(frozen=True)
class DispatchSession(ChangeSession):
    work_order: Annotated[str | None, typer.Option(help="The number in your work-order system.")] = None
    comment: Annotated[str | None, typer.Option("--comment", "--note", help="Shown with the alarm.")] = None
    group_radius_m: GroupRadiusOption = None

    def get_fields(self, ids: list[str]) -> dict[str, Any]:
        """Return the fields of DispatchCommand."""
        radius = {} if self.group_radius_m is None else {"group_radius_m": self.group_radius_m}
        return {"alarm_ids": ids, "work_order": self.work_order, "comment": self.comment, **radius}


def run_acknowledge_command(session: DispatchSession, ids: IdsArgument) -> None:
    """Record that a dispatcher has seen these alarms."""
    from maskvote.cloud.state.commands import AcknowledgeAlarms

    session.commit_command(AcknowledgeAlarms(**session.get_fields(ids)), "Acknowledged.")


def run_assign_command(
    session: DispatchSession,
    ids: IdsArgument,
    assignee: Annotated[str, typer.Option("--to", help="The crew.")],
) -> None:
    """Give these alarms to a crew."""
    from maskvote.cloud.state.commands import AssignAlarms

    session.commit_command(AssignAlarms(**session.get_fields(ids), assignee=assignee), "Assigned.")


def run_close_command(
    session: DispatchSession,
    ids: IdsArgument,
    outcome: Annotated[Outcome, typer.Option(help="What the crew has found.")],
    repaired: Annotated[
        str | None,
        typer.Option(
            help="2031-03-02 or '2031-03-02 14:30' in the cluster's time zone; now, today, yesterday."
        ),
    ] = None,
) -> None:
    """Close these alarms, and label their clips with the outcome. Closing again corrects the labels."""
    from maskvote.cloud.state.commands import CloseAlarms

    command = CloseAlarms(**session.get_fields(ids), outcome=outcome.value, repaired=repaired)
    message = "Closed without labels." if outcome is Outcome.UNKNOWN else "Closed and labelled."
    if outcome is Outcome.LEAK and repaired is None:
        message += " An earlier --repaired stays. Without one, close it again once it is repaired."
    session.commit_command(command, message)


def run_reopen_command(session: DispatchSession, ids: IdsArgument) -> None:
    """Undo the last closure of these alarms, even if they have opened again, and withdraw its labels."""
    from maskvote.cloud.state.commands import ReopenAlarms

    session.commit_command(ReopenAlarms(**session.get_fields(ids)), "The last closure is undone.")
