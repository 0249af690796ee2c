"""The `maskvote` command, and its exit statuses."""

import io
import os
import signal
import sys
from collections.abc import Callable
from typing import Annotated

import typer

from maskvote.errors import report_error


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"maskvote {version('maskvote')}")
        raise typer.Exit


def _declare_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the release.")
    ] = False,
) -> None:
    """Typer reads the options that precede a command from this signature."""


def create_app(first_argument: str = "") -> typer.Typer:
    """If `first_argument` names a command, omit the others: Typer would build all their parsers."""
    from maskvote.cli import nodes

    app = typer.Typer(
        help="Train one leak detector across a fleet of sensors by voting on a binary mask.",
        callback=_declare_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
    )
    if first_argument == "gateway":  # The other commands' modules would take 8 MB of a small machine.
        app.command("gateway")(nodes.run_gateway_command)
        return app
    from maskvote.cli import backtest, export, load_test, operator_commands, predict, sensor, simulate, verify

    commands: dict[str, Callable[..., None]] = {
        "simulate": simulate.run_simulate_command,
        "load-test": load_test.run_load_test_command,
        "verify": verify.run_verify_command,
        "predict": predict.run_predict_command,
        "backtest": backtest.run_backtest_command,
        "export": export.run_export_command,
        "cloud": nodes.run_cloud_command,
        "gateway": nodes.run_gateway_command,
        "sensor": sensor.run_sensor_command,
    }
    for name, command in commands.items():
        app.command(name)(command)
    operator_commands.register_operator_commands(app)
    named_commands = [info for info in app.registered_commands if info.name == first_argument]
    named_groups = [info for info in app.registered_groups if info.name == first_argument]
    if named_commands or named_groups:
        app.registered_commands, app.registered_groups = named_commands, named_groups
    return app


def _exit_after_error(status: int) -> None:
    """Discard output that cannot be written, since a failed final flush would replace `status` with 120."""
    for stream in (sys.stdout, sys.stderr):
        try:
            stream.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
    sys.exit(status)


def run_cli() -> None:
    # OpenBLAS starts its threads when NumPy is imported. Parallelism here comes from processes.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if os.getpid() == 1:  # The kernel applies no default action to a container's first process.
        signal.signal(signal.SIGTERM, lambda number, _: os._exit(128 + number))
    if isinstance(sys.stdout, io.TextIOWrapper):  # Users' names may be outside the locale's encoding.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        try:
            if sys.argv[1:3] in (["sensor", "import"], ["sensor", "image"]):
                from maskvote.cli.sensor import create_subcommand_app

                create_subcommand_app(sys.argv[2])(sys.argv[3:], prog_name=f"maskvote sensor {sys.argv[2]}")
            else:
                create_app(*sys.argv[1:2])(prog_name="maskvote")
        finally:
            sys.stdout.flush()
    except BrokenPipeError:
        _exit_after_error(128 + signal.SIGPIPE)
    except SystemExit as error:
        # Typer and Rich exit with status 1 on a closed pipe, and that status means a broken promise here.
        if isinstance(error.__context__, BrokenPipeError):
            sys.exit(128 + signal.SIGPIPE)
        raise
    except Exception as error:
        _exit_after_error(report_error(error))
