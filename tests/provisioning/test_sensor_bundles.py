import csv

import pytest

from maskvote.protocol.config import load_config
from maskvote.provisioning.local_cluster import list_sensor_jobs
from maskvote.sensor.config import SensorConfig
from tests.provisioning.running_cluster import run_cli

PATH_NAMES = ["S1", "Östra-17", "Pump 4", 'a"b\\c', "_0", "=1+1", "北/12"]
OTHER_NAMES = ["..", "a/../../b", "/etc", "ö" * 150]


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bundles")
    run_cli("example", directory / "example", "--sensors", 4, "--districts", 2)
    with (directory / "fleet.csv").open("w", encoding="utf-8", newline="") as file:
        rows = [(name, f"district-{index % 2}") for index, name in enumerate(PATH_NAMES + OTHER_NAMES)]
        csv.writer(file).writerows([("sensor_id", "district_id"), *rows])
    inputs = directory / "fleet.csv", directory / "example/trusted/labels.csv"
    run_cli("init", *inputs, "-o", directory / "cluster", "--width", 4)
    return directory / "cluster"


def test_recordings_directory_has_the_id_unless_that_is_no_path_below_recordings(cluster_directory):
    directory = cluster_directory / "sensors"
    configs = {file.stem: load_config(file, SensorConfig) for file in directory.glob("*.toml")}
    names = {
        stem: str(config.recordings_directory.relative_to(directory / "recordings"))
        for stem, config in configs.items()
    }
    assert set(PATH_NAMES) <= set(names.values())
    assert sum(stem == name for stem, name in names.items() if name not in PATH_NAMES) == len(OTHER_NAMES)


def test_start_runs_each_sensor_that_has_a_directory_with_its_id(cluster_directory, tmp_path):
    for name in PATH_NAMES:
        (tmp_path / name).mkdir(parents=True)
    (job,) = list_sensor_jobs(cluster_directory, tmp_path).values()
    assert len(job.args[0]) == len(PATH_NAMES)
