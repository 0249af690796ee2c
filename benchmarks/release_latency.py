"""Compares the commit latency of rounds during a release's computation with that of the other rounds.

Usage: python benchmarks/release_latency.py [--added-clips 5000] [--rounds 90]

It runs a real cluster with the default network, and first times `trusted add` of generated clips.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import soundfile

from maskvote.cli.status import wait_for_nodes
from maskvote.cloud.api.client import ApiClient
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.simulation.example_files import write_example

SENSOR_COUNT, DISTRICT_COUNT, RELEASE_INTERVAL_ROUNDS = 60, 10, 30


def run_maskvote(*arguments: object) -> None:
    subprocess.run(
        [sys.executable, "-m", "maskvote", *map(str, arguments)], stdout=subprocess.DEVNULL, check=True
    )


def write_mixed_clips(manifest: Path, clip_count: int) -> Path:
    """Write clips that each mix three trusted clips of one label, and return their manifest."""
    rows = [line.split(",")[:2] for line in manifest.read_text().splitlines()[1:]]
    sources = {
        label: [soundfile.read(manifest.parent / path) for path, other in rows if other == label]
        for label in ("leak", "no_leak")
    }
    rng, lines = np.random.default_rng(0), ["path,label"]
    for index in range(clip_count):
        label = ("leak", "no_leak")[index % 2]
        parts = [sources[label][row] for row in rng.choice(len(sources[label]), 3, replace=False)]
        waveform = sum(samples / samples.std() for samples, _ in parts) * parts[0][0].std() / np.sqrt(3)
        soundfile.write(manifest.parent / f"mixed-{index}.wav", waveform, parts[0][1], "FLOAT")
        lines.append(f"mixed-{index}.wav,{label}")
    (output := manifest.with_name("mixed.csv")).write_text("\n".join(lines))
    return output


def read_events(directory: Path, kind: str) -> list[dict]:
    lines = (line for path in directory.glob("*.log") for line in path.read_text().splitlines())
    return [json.loads(line) for line in lines if f'"message":"{kind}"' in line]


def print_latencies(directory: Path, first_round: int) -> None:
    starts_s = {
        event["round_number"]: event["time_s"] for event in read_events(directory, "collection_started")
    }
    verdicts = [*read_events(directory, "release_committed"), *read_events(directory, "release_withheld")]
    windows_s = {
        starts_s[event.get("release_number") or event["version_number"]]: event["time_s"]
        for event in verdicts
    }
    latencies_ms: dict[bool, list[float]] = {False: [], True: []}
    for event in read_events(directory, "version_held"):
        if event["version_number"] >= first_round:
            start_s = starts_s[event["version_number"]]
            is_computing = any(begin_s < start_s < end_s for begin_s, end_s in windows_s.items())
            latencies_ms[is_computing].append(1e3 * (event["time_s"] - start_s))
    print("release durations in s:", [round(end_s - begin_s, 1) for begin_s, end_s in windows_s.items()])
    print("elections:", len(read_events(directory, "leader_ready")))
    for is_computing, values in latencies_ms.items():
        p50, p99 = np.percentile(values, [50, 99])
        print(f"{is_computing=}: {len(values) // DISTRICT_COUNT} rounds, p50 {p50:.0f} ms, p99 {p99:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--added-clips", type=int, default=5000)
    parser.add_argument("--rounds", type=int, default=90)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        example, cluster = Path(name) / "example", Path(name) / "cluster"
        example.mkdir()
        write_example(example, 1, SENSOR_COUNT, DISTRICT_COUNT)
        manifest = example / "trusted/labels.csv"
        settings = ("--round-period-s", 1, "--rounds", options.rounds, "--radio-bits-per-second", 1e9)
        run_maskvote("init", example / "fleet.csv", manifest, "-o", cluster, *settings)
        added = write_mixed_clips(manifest, options.added_clips)
        client = ApiClient(cluster / "operators/admin/operator.toml", timeout_s=120)
        jobs = local_cluster.list_node_jobs(cluster) | local_cluster.list_sensor_jobs(
            cluster, example / "recordings"
        )
        with local_cluster.run_processes(jobs, cluster / "run"):
            bootstrap_cluster(cluster)
            wait_for_nodes(client)
            run_maskvote("configure", "--release-interval-rounds", RELEASE_INTERVAL_ROUNDS, "-c", cluster)
            if options.added_clips:
                start_s = time.perf_counter()
                run_maskvote("trusted", "add", added, "-c", cluster)
                print(f"trusted add of {options.added_clips} clips: {time.perf_counter() - start_s:.1f} s")
            first_round = client.get_json("rounds")[-1]["version"] + 3
            while (progress := client.get_status().progress) is None or progress.phase != "finished":
                time.sleep(2)
            print("trusted clips:", client.get_json("configuration")["trusted_clips"])
        print_latencies(cluster / "run", first_round)


if __name__ == "__main__":
    main()
