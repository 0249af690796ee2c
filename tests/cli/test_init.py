"""`example`, `init` and `start`, as the deployment guide uses them."""

import csv
import json
import resource
import signal
import subprocess
import sys
import zipfile
from itertools import pairwise
from pathlib import Path

import msgspec
import psutil
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import decode_clips
from maskvote.model.held_out import mark_held_out
from maskvote.model.mask import round_to_release
from maskvote.model.model_file import load_model, save_model
from maskvote.protocol.config import CloudConfig, GatewayConfig, load_config
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.provisioning import sensor_bundles
from maskvote.recordings.manifests import load_trusted_clips
from maskvote.sensor.config import SensorConfig, load_enrollment
from tests.provisioning.running_cluster import RunningCluster, run_cli, wait_until
from tests.upgrade.clips import write_clips, write_trusted_clips


@pytest.fixture(scope="module")
def example(tmp_path_factory):
    directory = tmp_path_factory.mktemp("example")
    run_cli("example", directory, "--sensors", 4, "--districts", 2)
    return directory


def initialize_cluster(example, directory, *options, fleet=None):
    run_cli(
        "init",
        fleet or example / "fleet.csv",
        example / "trusted/labels.csv",
        "-o",
        directory,
        "--width",
        4,
        *options,
    )
    return directory


def test_secrets_are_private_and_never_come_from_the_seed(example, tmp_path):
    first, second = (
        initialize_cluster(example, tmp_path / name, "--seed", 1) for name in ("first", "second")
    )
    secret_files = [*first.rglob("*.key"), *first.rglob("fleet.secret"), *first.glob("sensors/*.toml")]
    assert len(secret_files) == (1 + 5 + 1) + 1 + 4
    for path in secret_files:
        assert path.stat().st_mode & 0o777 == 0o600
        assert path.read_bytes() != (second / path.relative_to(first)).read_bytes()
    assert not list(first.glob("nodes/*/fleet.secret")) and not list(first.glob("nodes/*/root.key"))
    with pytest.raises(InputError, match="the output directory is not empty"):
        initialize_cluster(example, first)


def test_init_prints_its_plan_and_refuses_a_period_that_cannot_fit(example, tmp_path):
    arguments = ("init", example / "fleet.csv", example / "trusted/labels.csv", "--width", 4)
    output = run_cli(*arguments, "-o", tmp_path / "default")
    assert "Busiest channel" in output and "duty cycle 10%" in output and "s per year" in output
    with pytest.raises(InputError, match=r"--gateway-duty-cycle 0\.0: expected"):
        run_cli(*arguments, "-o", tmp_path / "fast", "--gateway-duty-cycle", 0)
    with pytest.raises(InputError, match="raise the round period"):
        run_cli(*arguments, "-o", tmp_path / "fast", "--round-period-s", 1, "--rounds", 1000)
    assert not (tmp_path / "fast").exists()


def test_cluster_starts_from_a_model_file(example, tmp_path):
    model_file = (
        initialize_cluster(example, tmp_path / "first", "--mask-bits-per-weight", 3) / "model.maskvote"
    )
    arguments = ("init", example / "fleet.csv", example / "trusted/labels.csv", "--model", model_file)
    run_cli(*arguments, "-o", tmp_path / "second", "--seed", 2, "--rounds", 7)
    expected, model = load_model(model_file), load_model(tmp_path / "second/model.maskvote")
    assert model == msgspec.structs.replace(
        expected, settings=msgspec.structs.replace(expected.settings, round_count=7, review_round_count=3)
    )
    assert (
        load_enrollment(tmp_path / "second/sensors/enrollment.bin").genesis.publication
        == expected.publication
    )
    with pytest.raises(InputError, match="defines the network"):
        run_cli(*arguments, "-o", tmp_path / "third", "--width", 4)


def test_clips_that_an_adopted_model_was_trained_on_stay_shared(example, tmp_path):
    """The second manifest lacks the first clip of each label."""
    first = initialize_cluster(example, tmp_path / "first")
    with (example / "trusted/labels.csv").open(newline="") as file:
        rows = sorted((row["label"], example / "trusted" / row["path"]) for row in csv.DictReader(file))
    kept = [f"{path},{label}" for (previous, _), (label, path) in pairwise(rows) if previous == label]
    manifest, second = tmp_path / "labels.csv", tmp_path / "second"
    manifest.write_text("\n".join(["path,label", *kept]))
    run_cli("init", example / "fleet.csv", manifest, "--model", first / "model.maskvote", "-o", second)
    trained, shared = (
        {row.tobytes() for row in decode_clips(load_enrollment(path).shared_clips).features}
        for path in (first / "sensors/enrollment.bin", second / "sensors/enrollment.bin")
    )
    newly_secret_count = len(trained - shared) - (len(rows) - len(kept))
    assert newly_secret_count <= 0


def test_manifest_with_only_training_clips_of_the_model_is_refused(tmp_path, example):
    manifest = write_trusted_clips(tmp_path / "trusted")
    run_cli("init", example / "fleet.csv", manifest, "--width", 4, "-o", tmp_path / "first")
    header, *lines = manifest.read_text().splitlines()
    manifest.write_text("\n".join([header, *sorted(lines[::2])[::2], *lines[1::2]]))
    options = ("--model", tmp_path / "first/model.maskvote", "-o", tmp_path / "second")
    with pytest.raises(InputError, match="all 10 trusted clips with the label no_leak"):
        run_cli("init", example / "fleet.csv", manifest, *options)


def test_unlisted_training_clips_are_not_held_out_without_a_calibration_clip(example, tmp_path):
    manifest = write_clips(tmp_path / "trusted", 1, [8000] * 128)
    run_cli("init", example / "fleet.csv", manifest, "--width", 4, "-o", tmp_path / "first")
    model = msgspec.structs.replace(load_model(tmp_path / "first/model.maskvote"), training_fingerprints=b"")
    header, *lines = manifest.read_text().splitlines()
    manifest.write_text("\n".join([header, *sorted(lines[::2])[2::4], *sorted(lines[1::2])[2::4]]))
    save_model(tmp_path / "old.maskvote", model)
    run_cli(
        "init", example / "fleet.csv", manifest, "--model", tmp_path / "old.maskvote", "-o", tmp_path / "new"
    )
    settings = load_model(tmp_path / "new/model.maskvote").settings
    assert not mark_held_out(settings, load_trusted_clips(manifest)[0]).any()


def test_failed_write_leaves_no_output(example, tmp_path):
    arguments = [
        "init",
        example / "fleet.csv",
        example / "trusted/labels.csv",
        "--width",
        "4",
        "-o",
        "cluster",
    ]
    result = subprocess.run(
        [sys.executable, "-m", "maskvote", *arguments],
        cwd=tmp_path,
        capture_output=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096)),
    )
    assert (result.returncode, list(tmp_path.iterdir())) == (2, [])
    assert b"cluster: cannot write the output directory: File too large" in result.stderr


def test_bundles_carry_the_addresses_of_the_nodes_file(example, tmp_path):
    names = ("cloud-0", "cloud-1", "cloud-2", "gateway-0")
    rows = "".join(f"{name},{name}.example:1,{name}.example:2,0.0.0.0:3,0.0.0.0:4\n" for name in names)
    (tmp_path / "nodes.csv").write_text(
        f"node,address,client_address,bind_address,client_bind_address\n{rows}"
    )
    (tmp_path / "fleet.csv").write_text("sensor_id,district_id\n../outside,d\n")
    directory = tmp_path / "cluster"
    initialize_cluster(example, directory, "--nodes", tmp_path / "nodes.csv", fleet=tmp_path / "fleet.csv")
    cloud = load_config(directory / "nodes/cloud-1/node.toml", CloudConfig)
    gateway = load_config(directory / "nodes/gateway-0/node.toml", GatewayConfig)
    assert (cloud.bind_address, cloud.api_bind_address) == ("0.0.0.0:3", "0.0.0.0:4")
    assert gateway.cloud_addresses == tuple(f"{name}.example:1" for name in names[:3])
    sensor = load_config(directory / "sensors/_0.toml", SensorConfig)
    assert [entry.address for entry in sensor.gateways] == ["gateway-0.example:2"]


def test_bundles_of_a_large_fleet_go_into_one_private_archive(example, tmp_path, monkeypatch):
    monkeypatch.setattr(sensor_bundles, "SENSORS_PER_CHUNK", 4000)
    rows = "".join(f"s{index},d{index % 2}\n" for index in range(10_001))
    (tmp_path / "fleet.csv").write_text(f"sensor_id,district_id\n{rows}")
    directory = initialize_cluster(example, tmp_path / "cluster", fleet=tmp_path / "fleet.csv")
    assert (directory / "sensors/bundles.zip").stat().st_mode & 0o777 == 0o600
    with zipfile.ZipFile(directory / "sensors/bundles.zip") as archive:
        assert (
            archive.namelist() == [f"s{index}.toml" for index in range(10_001)] and archive.testzip() is None
        )
        index_rows = (directory / "sensors/index.csv").read_text().splitlines()
        assert [row.rpartition(",")[2] for row in index_rows] == ["file", *archive.namelist()]
        sensor = load_config(Path(archive.extract("s9999.toml", tmp_path)), SensorConfig)
    assert (sensor.sensor_index, [entry.index for entry in sensor.gateways]) == (9999, [1, 0])
    assert (
        sensor.secret
        == derive_sensor_secret((directory / "authority/fleet.secret").read_bytes(), 9999, 0).hex()
    )


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_start_trains_and_leaves_no_process(example, tmp_path, stop_signal):
    directory = initialize_cluster(
        example, tmp_path / "cluster", "--round-period-s", 1, "--radio-bits-per-second", 1e9
    )
    command = [sys.executable, "-m", "maskvote", "start", directory, "--recordings", example / "recordings"]

    def count_votes():
        return json.loads(run_cli("rounds", "--json", "-c", directory))[-1]["counted_votes"]

    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: count_votes() == 4, "a round with every sensor's vote")
            children = psutil.Process(process.pid).children()
        finally:
            process.send_signal(stop_signal)
    assert len(children) == 6
    assert process.returncode == (0 if stop_signal == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, children)), "the end of every node")


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_rollback_releases_version_0_before_any_training(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("rollback", 0)
        cluster.run("download", tmp_path / "released.maskvote")
    initial, released = (
        load_model(tmp_path / "cluster/model.maskvote"),
        load_model(tmp_path / "released.maskvote"),
    )
    assert released.publication.levels == round_to_release(initial.settings, initial.publication.levels)


def test_revoked_rows_stay_revoked_and_an_id_without_its_zeros_is_not_enrolled(example, tmp_path):
    fleet, directory = tmp_path / "fleet.csv", tmp_path / "cluster"
    fleet.write_text(
        "sensor_id,district_id,is_revoked\n00101,a,False\n00102,a,True\n00103,b,True\n00104,c,False\n"
    )
    initialize_cluster(example, directory, fleet=fleet)
    assert sorted(path.stem for path in directory.glob("sensors/*.toml")) == ["00101", "00104"]
    assert load_config(directory / "sensors/00104.toml", SensorConfig).sensor_index == 3
    options = "-c", directory, "--timeout-s", 120
    with subprocess.Popen([sys.executable, "-m", "maskvote", "start", directory]) as nodes:
        try:
            rows = json.loads(run_cli("sensors", "list", "--revoked", "--json", *options))
            assert [row["sensor_id"] for row in rows] == ["00102", "00103"]
            for row, message in (("101,a,", "'101' differs from sensor '00101'"), ("7,a,True", "is_revoked")):
                fleet.write_text(f"sensor_id,district_id,is_revoked\n{row}\n")
                with pytest.raises(InputError, match=message):
                    run_cli("sensors", "enroll", fleet, "-o", tmp_path / "bundles", *options)
        finally:
            nodes.terminate()


def test_self_training_plans_only_review_rounds_on_all_layers(example, tmp_path):
    directory = initialize_cluster(example, tmp_path / "cluster", "--recipe", "self_training")
    settings = load_enrollment(next(directory.rglob("enrollment*"))).parameters.settings
    assert settings.is_self_trained and settings.vote_bit_count == settings.weight_count
    assert settings.round_count == settings.review_round_count == 60
