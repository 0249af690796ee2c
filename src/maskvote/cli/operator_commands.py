"""The table of the operator's commands."""

from collections.abc import Callable

import typer

from maskvote.cli import (
    alarms,
    backup,
    configure,
    control,
    credentials,
    dashboard,
    dispatch,
    districts,
    events,
    fleet,
    history,
    init,
    labels,
    membership,
    releases,
    sensor_details,
    start,
    status,
    upgrade,
)
from maskvote.cli.operator_options import expand_session

Commands = dict[str, Callable[..., None]]

DEFAULT_COMMAND = ""  # runs if no subcommand follows the group
COMMANDS: Commands = {
    "example": init.run_example_command,
    "init": init.run_init_command,
    "start": start.run_start_command,
    "bootstrap": backup.run_bootstrap_command,
    "renew": credentials.run_renew_command,
    "status": status.run_status_command,
    "dashboard": dashboard.run_dashboard_command,
    "evaluate": alarms.run_evaluate_command,
    "rounds": history.run_rounds_command,
    "suspects": history.run_suspects_command,
    "votes": history.run_votes_command,
    "audit": history.run_audit_command,
    "configure": configure.run_configure_command,
    "pause": control.run_pause_command,
    "resume": control.run_resume_command,
    "rollback": control.run_rollback_command,
    "approve": control.run_approve_command,
    "retrain": control.run_retrain_command,
    "download": control.run_download_command,
    "backup": backup.run_backup_command,
    "restore": backup.run_restore_command,
}
GROUPS: dict[tuple[str, str], Commands] = {
    ("alarms", "List the alarms, most urgent first; acknowledge, assign and close them."): {
        DEFAULT_COMMAND: alarms.run_alarms_command,
        "acknowledge": dispatch.run_acknowledge_command,
        "assign": dispatch.run_assign_command,
        "close": dispatch.run_close_command,
        "reopen": dispatch.run_reopen_command,
        "forward": events.run_forward_command,
    },
    ("sensors", "List, enroll, revoke and move sensors, and issue their bundles."): {
        "list": fleet.run_list_command,
        "show": sensor_details.run_show_command,
        "enroll": fleet.run_enroll_command,
        "update": sensor_details.run_update_command,
        "revoke": fleet.run_revoke_command,
        "reinstate": fleet.run_reinstate_command,
        "move": fleet.run_move_command,
        "rotate": fleet.run_rotate_command,
        "bundle": fleet.run_bundle_command,
    },
    ("releases", "List the releases, and show the evidence for one."): {
        "list": releases.run_list_command,
        "show": releases.run_show_command,
    },
    ("trusted", "Extend the utility's own labelled clips."): Commands(add=control.run_trusted_add_command),
    ("labels", "Import labels for the sensors' clips, and follow their delivery."): {
        "import": labels.run_import_command,
        "status": labels.run_status_command,
        "list": labels.run_list_command,
    },
    ("districts", "List districts, and assign their gateways."): {
        "list": districts.run_list_command,
        "assign": districts.run_assign_command,
    },
    ("nodes", "List, add, replace and revoke gateways and cloud nodes."): {
        "list": membership.run_list_command,
        "add": membership.run_add_command,
        "replace": membership.run_replace_command,
        "revoke": membership.run_revoke_command,
        "override-quorum": membership.run_override_command,
    },
    ("upgrade", "Follow an upgrade of the nodes, and finalize it."): Commands(
        status=upgrade.run_status_command, finalize=upgrade.run_finalize_command
    ),
    ("operators", "Issue and revoke operators' credentials."): {
        "list": credentials.run_list_command,
        "issue": credentials.run_issue_command,
        "revoke": credentials.run_revoke_command,
        "recover": credentials.run_recover_command,
    },
}


def register_operator_commands(app: typer.Typer) -> None:
    _add_commands(app, COMMANDS)
    for (name, description), commands in GROUPS.items():
        group = typer.Typer(
            help=description, no_args_is_help=DEFAULT_COMMAND not in commands, rich_markup_mode=None
        )
        _add_commands(group, commands)
        app.add_typer(group, name=name)


def _add_commands(app: typer.Typer, commands: Commands) -> None:
    for name, command in commands.items():
        if name == DEFAULT_COMMAND:
            app.callback(invoke_without_command=True)(expand_session(command))
        else:
            app.command(name)(expand_session(command))
