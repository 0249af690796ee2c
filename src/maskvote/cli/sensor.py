"""`maskvote sensor`."""

from pathlib import Path
from typing import Annotated

import typer

from maskvote.sensor.boot_clock import get_boot_time_s


def run_sensor_command(
    config: Annotated[Path, typer.Argument(help="The sensor's configuration file.")],
    is_single_wake: Annotated[
        bool, typer.Option("--once", help="Exit after one wake, and print the seconds to the next.")
    ] = False,
) -> None:
    """Run one sensor until SIGTERM or Ctrl-C. `maskvote sensor import` adds old clips."""
    start_s = get_boot_time_s()  # before the slow imports
    from maskvote.protocol.config import load_config
    from maskvote.runtime.logs import configure_logging
    from maskvote.sensor.config import SensorConfig
    from maskvote.sensor.main import run_sensor

    configure_logging()
    run_sensor(load_config(config, SensorConfig), is_single_wake, start_s)


def run_import_command(
    config: Annotated[Path, typer.Argument(help="The sensor's configuration file.")],
    paths: Annotated[list[Path], typer.Argument(help="Clips, or directories of clips.")],
    raises_alarms: Annotated[
        bool, typer.Option("--alarms", help="Let these clips start and end alarms.")
    ] = False,
) -> None:
    """Add old clips to a sensor. They are dated by their names or modification times."""
    from maskvote.protocol.config import load_config
    from maskvote.sensor.clip_import import import_clips
    from maskvote.sensor.config import SensorConfig

    directory = load_config(config, SensorConfig).recordings_directory
    print(f"Clips imported into {directory}: {import_clips(paths, directory, raises_alarms)}")


def create_import_app() -> typer.Typer:
    """`sensor` takes a file in place of a subcommand, so `sensor import` is a parser of its own."""
    app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)
    app.command()(run_import_command)
    return app
