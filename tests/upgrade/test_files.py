"""The files of earlier releases open whole."""

import csv
import json
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from maskvote.model.clips import decode_clips
from maskvote.model.model_file import load_model
from maskvote.model.specification import compute_specification_hash
from maskvote.protocol.config import load_config
from maskvote.protocol.keys import is_key_set_valid
from maskvote.provisioning.authority import load_authority
from maskvote.sensor.config import SensorConfig, load_enrollment
from tests.provisioning.running_cluster import run_cli
from tests.upgrade import clips


@pytest.mark.parametrize("starts_cluster", [False, True])
def test_model_gives_the_same_scores(fixture_directory, starts_cluster):
    model_file = fixture_directory / "model.maskvote"
    if starts_cluster:
        fleet_file, trusted_file = (
            fixture_directory / "fleet.csv",
            clips.write_trusted_clips(fixture_directory / "trusted"),
        )
        fleet_file.write_text("sensor_id,district_id\nS0,D0\n")
        run_cli("init", fleet_file, trusted_file, "--model", model_file, "-o", fixture_directory / "new")
        model_file = fixture_directory / "new/model.maskvote"
    manifest = clips.write_scored_clips(fixture_directory / "scored")
    command = [sys.executable, "-m", "maskvote", "predict", model_file, manifest]
    rows = list(csv.DictReader(subprocess.check_output(command, text=True).splitlines()))
    expected = list(csv.DictReader((fixture_directory / "scores.csv").read_text().splitlines()))
    assert [(row["path"], row["label"]) for row in rows] == [(row["path"], row["label"]) for row in expected]
    assert [float(row["score"]) for row in rows] == pytest.approx(
        [float(row["score"]) for row in expected], abs=1e-3
    )


def test_sensor_bundles_and_enrollment_file_load(fixture_directory, request):
    for sensor in json.loads((fixture_directory / "expected.json").read_text())["sensors"]:
        config = load_config(fixture_directory / f"cluster/sensors/{sensor['sensor_id']}.toml", SensorConfig)
        assert config.sensor_index == sensor["index"]
    enrollment = load_enrollment(config.enrollment_file)
    assert enrollment.anchor == load_authority(fixture_directory / "cluster/authority").anchor
    assert is_key_set_valid(enrollment.anchor, enrollment.key_set)
    assert len(decode_clips(enrollment.shared_clips)) == clips.TRUSTED_CLIP_COUNT // 2
    assert enrollment.parameters.settings.mask_bits_per_weight == (3 if "0.1.0" in request.node.name else 1)


def test_sensors_and_firmware_of_release_0_2_0_are_still_accepted(tmp_path):
    with tarfile.open(Path(__file__).with_name("release-0.2.0.tar.xz")) as archive:
        (tmp_path / "model").write_bytes(archive.extractfile("model.maskvote").read())
    actual = compute_specification_hash(load_model(tmp_path / "model").settings)
    assert actual.hex() == "a49d62def04e4823623e09ffbcaf34485e4f4501cf0a8616af8a6a43923916fe"
