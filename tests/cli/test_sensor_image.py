import subprocess
import sys

import pytest

from maskvote.cli.sensor import run_image_command
from maskvote.errors import InputError
from maskvote.export.provisioning_image import build_image
from maskvote.sensor.config import write_enrollment
from tests.firmware.board import create_config, create_network
from tests.sensor.radio_harness import format_sensor_config


def test_writes_a_private_image_but_never_over_the_bundle(tmp_path):
    config = create_config(network := create_network())
    config_file, image_file = tmp_path / "sensor.toml", tmp_path / "image.bin"
    config_file.write_text(format_sensor_config(config))
    write_enrollment(tmp_path / "enrollment.bin", network.enrollment)
    subprocess.run(
        [sys.executable, "-m", "maskvote", "sensor", "image", config_file, "-o", image_file], check=True
    )
    assert image_file.read_bytes() == build_image(config, network.enrollment)
    assert image_file.stat().st_mode & 0o777 == 0o600
    with pytest.raises(InputError, match="a file of the sensor's bundle"):
        run_image_command(config_file, config_file)
