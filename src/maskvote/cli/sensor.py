"""`maskvote sensor`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from maskvote.errors import InputError
from maskvote.sensor.boot_clock import get_boot_time_s


def run_sensor_command(
    config: Annotated[Path, typer.Argument(help="The sensor's configuration file.")],
    is_single_wake: Annotated[
        bool, typer.Option("--once", help="Exit after one wake, and print the seconds to the next.")
    ] = False,
) -> None:
    """Run one sensor until SIGTERM or Ctrl-C.

    `maskvote sensor import` adds old clips, and `maskvote sensor image` provisions a C sensor.
    """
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
    corrects_dates: Annotated[
        bool,
        typer.Option("--correct-dates", help="Replace the dates of imported clips that have this audio."),
    ] = False,
) -> None:
    """Add old clips to a sensor. They are dated by their names or modification times, and raise no alarm."""
    from maskvote.protocol.config import load_config
    from maskvote.sensor.clip_import import import_clips
    from maskvote.sensor.config import SensorConfig

    directory = load_config(config, SensorConfig).recordings_directory
    print(f"Clips imported into {directory}: {import_clips(paths, directory, corrects_dates)}")


def run_image_command(
    config: Annotated[Path, typer.Argument(help="The sensor's configuration file.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The image. It holds the sensor's secret.")],
) -> None:
    """Write the flash image that provisions a C sensor."""
    from maskvote.atomic_files import write_file
    from maskvote.export.provisioning_image import build_image
    from maskvote.protocol.config import load_config
    from maskvote.sensor.config import SensorConfig, load_enrollment

    sensor_config = load_config(config, SensorConfig)
    image = build_image(sensor_config, load_enrollment(sensor_config.enrollment_file))
    if output.exists() and any(map(output.samefile, (config, sensor_config.enrollment_file))):
        raise InputError(f"--output {output} is a file of the sensor's bundle")
    write_file(output, image, is_private=True)
    print(f"Wrote {len(image):,} bytes to {output}", file=sys.stderr)


def create_subcommand_app(name: str) -> typer.Typer:
    """`sensor` takes a file in place of a subcommand, so each subcommand is a parser of its own."""
    app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)
    if name == "image":
        app.command()(run_image_command)
    else:
        app.command()(run_import_command)
    return app
