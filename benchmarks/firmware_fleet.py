"""Trains one local cluster with POSIX C sensors and one with Python sensors, on the same clips.

Each datagram is lost with probability 0.1, and two gateways and the leader are killed and restarted in turn.
"""

import argparse
import asyncio
import json
import os
import random
import re
import socket
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import soundfile

from maskvote.cli.sensor import run_image_command
from maskvote.cloud.api.client import ApiClient
from maskvote.model.features import extract_features
from maskvote.model.model_file import load_model, predict_clips
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.provisioning.local_cluster import list_node_jobs, list_sensor_jobs, run_processes, start_process
from maskvote.simulation.fleet_data import FleetSource, draw_district_sizes, generate_waveforms
from maskvote.simulation.signals import DEFAULT_FAMILY

LOSS_RATE, DISTRICT_COUNT, HOST = 0.1, 5, "127.0.0.1"
OUTAGE_PERIODS, TIMEOUT_S = 3, 1800
SOURCES_DIRECTORY = Path(__file__).parents[1] / "build/firmware/sources"


def run_command(*arguments):
    return subprocess.check_output([sys.executable, "-m", "maskvote", *map(str, arguments)], text=True)


def write_clips(example, source):
    """Write each sensor's clips at 16 bits, both as WAV and for the POSIX port."""
    options = (
        f"--sensors={sum(source.district_sizes)}",
        f"--districts={DISTRICT_COUNT}",
        f"--seed={source.seed}",
    )
    run_command("example", example, *options)
    for manifest in example.glob("recordings/*/labels.csv"):
        labels = dict(line.split(",") for line in manifest.read_text().split())
        for path in manifest.parent.glob("*.wav"):
            status, samples = path.stat(), np.rint(2**15 * soundfile.read(path)[0]).astype(np.int16)
            soundfile.write(path, samples, source.sample_rate_hz)
            os.utime(path, (status.st_atime, status.st_mtime))
            samples.tofile(path.with_suffix(f".{labels.get(path.name, 'unlabelled')}.raw"))


def redirect_sensors(cluster):
    """Point the sensors at one relay socket per gateway, and return those by the gateway's port."""
    relays = {}

    def replace_address(match):
        if (port := int(match[1])) not in relays:
            relays[port] = socket.socket(type=socket.SOCK_DGRAM)
            relays[port].bind((HOST, 0))
        return f"{HOST}:{relays[port].getsockname()[1]}"

    for path in cluster.glob("sensors/*.toml"):
        path.write_text(re.sub(rf"{HOST}:(\d+)", replace_address, path.read_text()))
    return relays


def run_relays(relays):
    loop, upstreams = asyncio.new_event_loop(), {}

    def forward_reply(upstream, relay, sensor_address):
        data = upstream.recv(2**16)
        if random.random() >= LOSS_RATE:
            relay.sendto(data, sensor_address)

    def forward_request(port):
        data, sensor_address = relays[port].recvfrom(2**16)
        if (port, sensor_address) not in upstreams:
            upstream = upstreams[port, sensor_address] = socket.socket(type=socket.SOCK_DGRAM)
            upstream.bind((HOST, 0))
            loop.add_reader(upstream, forward_reply, upstream, relays[port], sensor_address)
        if random.random() >= LOSS_RATE:
            upstreams[port, sensor_address].sendto(data, (HOST, port))

    for port, relay in relays.items():
        loop.add_reader(relay, forward_request, port)
    loop.run_forever()


def build_c_sensor(cluster, sample_rate_hz):
    """Return the path of the POSIX port."""
    run_command("export", cluster / "model.maskvote", "--format=c", "-o", cluster)
    options = (
        f"-DMASKVOTE_SOURCES_DIRECTORY={SOURCES_DIRECTORY}",
        f"-DMASKVOTE_MAX_SAMPLE_RATE_HZ={sample_rate_hz}",
    )
    subprocess.check_output(
        [sys.executable, cluster / "c/dependencies/download_sources.py", SOURCES_DIRECTORY]
    )
    subprocess.check_output(["cmake", "-S", cluster / "c", "-B", cluster / "build", *options])
    subprocess.check_output(["cmake", "--build", cluster / "build"])
    return cluster / "build/maskvote_posix"


def list_c_sensor_jobs(cluster, recordings, sample_rate_hz):
    program, jobs = build_c_sensor(cluster, sample_rate_hz), {}
    for config in cluster.glob("sensors/*.toml"):
        run_image_command(config, image := config.with_suffix(".image"))
        arguments = [program, image, config.with_suffix(".flash"), recordings / config.stem]
        jobs[config.stem] = partial(os.execv, program, arguments)
    return jobs


def train_with_faults(cluster, sensor_jobs, options):
    """Return the released version, and the number of counted votes."""
    jobs, client = (
        list_node_jobs(cluster),
        ApiClient(cluster / "operators/admin/operator.toml", timeout_s=120),
    )
    deadline_s = time.monotonic() + TIMEOUT_S

    def wait_for_progress(is_reached):
        while not is_reached((status := client.get_status()).progress):
            assert time.monotonic() < deadline_s, status
            time.sleep(1)
        return status

    with run_processes(jobs | sensor_jobs, cluster / "run") as processes:
        time.sleep(options.start_delay_s)
        bootstrap_cluster(cluster, timeout_s=120)
        for index, name in enumerate(("gateway-0", None, "gateway-3"), 1):
            version = index * options.rounds // 4
            status = wait_for_progress(lambda progress, version=version: progress.version >= version)
            name = name or status.leader
            processes[name].kill()
            print(f"Killed {name} at version {status.progress.version}", file=sys.stderr)
            time.sleep(OUTAGE_PERIODS * options.round_period_s)
            processes[name] = start_process(name, jobs[name], cluster / "run")
        progress = wait_for_progress(
            lambda progress: progress.phase == "finished" and progress.is_released
        ).progress
        run_command("download", cluster / "release.maskvote", "-c", cluster)
        rounds = json.loads(run_command("rounds", "--json", "--limit=1000", "-c", cluster))
        return progress.version, sum(row["counted_votes"] or 0 for row in rounds)


def measure_accuracy(model_path, source):
    model, is_correct = load_model(model_path), []
    for sensor_index in range(sum(source.district_sizes)):
        waveforms, labels = generate_waveforms(source, sensor_index, "test")
        is_correct += list(
            predict_clips(model, extract_features(waveforms, source.sample_rate_hz))[1] == labels
        )
    return 100 * np.mean(is_correct), len(is_correct)


def run_benchmark(options, language):
    directory = options.output_directory.resolve() / f"{language}-{options.seed}"
    example, cluster = directory / "example", directory / "cluster"
    sizes = draw_district_sizes(options.seed, options.sensors, DISTRICT_COUNT)
    source = FleetSource(DEFAULT_FAMILY, options.seed, tuple(sizes), test_clips_per_sensor=50)
    directory.mkdir(parents=True)
    write_clips(example, source)
    plan = (
        f"--rounds={options.rounds}",
        f"--round-period-s={options.round_period_s}",
        "--radio-bits-per-second=2e6",
    )
    run_command("init", example / "fleet.csv", example / "trusted/labels.csv", "-o", cluster, *plan)
    jobs = {"relays": partial(run_relays, redirect_sensors(cluster))}
    if language == "c":
        jobs |= list_c_sensor_jobs(cluster, example / "recordings", source.sample_rate_hz)
    else:
        jobs |= list_sensor_jobs(cluster, example / "recordings")
    version, vote_count = train_with_faults(cluster, jobs, options)
    accuracy, clip_count = measure_accuracy(cluster / "release.maskvote", source)
    initial_accuracy, _ = measure_accuracy(cluster / "model.maskvote", source)
    print(
        f"{language}, seed {options.seed}: release {version} has {accuracy:.2f}% on {clip_count} clips "
        f"(version 0: {initial_accuracy:.2f}%), from {vote_count} counted votes",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--languages", nargs="+", choices=("c", "python"), default=("c", "python"))
    parser.add_argument("--seed", type=int, default=3011)
    parser.add_argument("--sensors", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--round-period-s", type=float, default=8)
    parser.add_argument("--start-delay-s", type=float, default=45, help="for the sensors to read their clips")
    arguments = parser.parse_args()
    for name in arguments.languages:
        run_benchmark(arguments, name)
