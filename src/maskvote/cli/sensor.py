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
    """Run one sensor until SIGTERM or Ctrl-C."""
    start_s = get_boot_time_s()  # before the slow imports
    from maskvote.protocol.config import load_config
    from maskvote.runtime.logs import configure_logging
    from maskvote.sensor.config import SensorConfig
    from maskvote.sensor.main import run_sensor

    configure_logging()
    run_sensor(load_config(config, SensorConfig), is_single_wake, start_s)
