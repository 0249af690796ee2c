"""The `maskvote sensor` process on real sockets, disk and time, against gateways with a scripted cloud."""

import asyncio
import json
import shutil
import sys

import numpy as np
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.settings import select_substitute_clips
from maskvote.recordings.audio import load_clip_features
from maskvote.release.gate import split_trusted_clips
from maskvote.sensor.config import GatewayAddress, SensorConfig, create_enrollment, write_enrollment
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.vote import encode_vote
from tests.provisioning.running_cluster import create_trusted_clips
from tests.recordings.clip_files import create_model, generate_samples, write_clip
from tests.sensor.radio_harness import ANCHOR, RadioNetwork, format_sensor_config, get_secret, serve_udp

COMMAND = "import typer; from maskvote.cli.sensor import run_sensor_command; typer.run(run_sensor_command)"


async def wait_until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.02)


def test_sensor_votes_on_its_recordings_scores_them_and_survives_outages(tmp_path):
    settings = replace(create_model().settings, voted_layers=(), min_vote_clip_count=2)
    network = RadioNetwork(period_s=2, settings=settings)
    paths = [
        write_clip(tmp_path / "recordings" / f"{index}.wav", generate_samples(index)) for index in range(4)
    ]
    features = np.array([load_clip_features(path) for path in paths])
    trusted = LabelledClips(features[2:], np.array([True, False]))
    write_enrollment(
        tmp_path / "enrollment.bin", replace(network.enrollment, shared_clips=encode_clips(trusted))
    )
    scores_path = tmp_path / "state" / "scores.csv"

    def list_scoring_versions():
        return [line.split(",")[3] for line in scores_path.read_text().splitlines()[1:]]

    async def expect_vote(labels):
        await wait_until(
            lambda: network.version.number + 1 in network.list_event_values("vote_stored", "round_number")
        )
        clips = LabelledClips(features[: len(labels)], np.array(labels, bool))
        expected = compute_expected_vote(
            settings, network.version.publication, clips, select_substitute_clips(trusted, 1)
        )
        assert network.events["vote_stored"][-1]["payload"] == encode_vote(
            settings, network.version.number + 1, 1, expected
        )

    async def run_scenario(processes):
        async def start_sensor(*options):
            arguments = (sys.executable, "-c", COMMAND, tmp_path / "sensor.toml", *options)
            processes.append(
                await asyncio.create_subprocess_exec(
                    *arguments, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
                )
            )
            return processes[-1]

        async with serve_udp(network) as ports:
            gateways = tuple(GatewayAddress(index, f"127.0.0.1:{port}") for index, port in enumerate(ports))
            config = SensorConfig(
                sensor_index=1, secret=get_secret(1).hex(), gateways=gateways, seconds_per_hour=300
            )
            (tmp_path / "sensor.toml").write_text(format_sensor_config(config))
            process = await start_sensor()
            while (line := json.loads(await process.stderr.readline()))["message"] != "wake_ended":
                pass
            assert line["is_abstaining"] and not network.events["vote_stored"]
            assert list_scoring_versions() == ["0"] * 4
            (tmp_path / "recordings" / "labels.csv").write_text("path,label\n0.wav,leak\n1.wav,no_leak\n")
            network.commit_round()
            network.publish_release()
            await expect_vote([True, False])
            await wait_until(lambda: list_scoring_versions() == ["1"] * 4)
        await asyncio.sleep(3)  # A wake finds both ports closed.
        network.commit_round()
        async with serve_udp(network, ports):
            await expect_vote([True, False])
            process.kill()
            await process.wait()
            shutil.copytree(tmp_path / "state", tmp_path / "old-state")
            network.commit_round()
            process = await start_sensor()
            await expect_vote([True, False])
            process.terminate()
            lines = [json.loads(line) for line in (await process.communicate())[1].splitlines()]
            assert process.returncode == 0
            assert [line["version_number"] for line in lines if line["message"] == "version_accepted"] == [3]
            scores_path.unlink()
            process = await start_sensor("--once")
            assert 0 < float((await process.communicate())[0]) < 10 and process.returncode == 0
            assert list_scoring_versions() == ["1"] * 4
            shutil.rmtree(tmp_path / "state")
            (tmp_path / "old-state").rename(tmp_path / "state")
            process = await start_sensor()
            async with asyncio.timeout(120):
                lines = [json.loads(await process.stderr.readline()) for _ in range(2)]
            assert [line["message"] for line in lines] == ["ledger_outdated", "wake_ended"]
            assert lines[1]["result"] == "over_budget"
            process.terminate()
            await process.communicate()
            shutil.rmtree(tmp_path / "state")
            for _ in range(2):  # The first run replaces the lost ledger, and the second shares its kernel.
                process = await start_sensor("--once")
                output, log = await asyncio.wait_for(process.communicate(), 120)
                assert float(output) > 0 and process.returncode == 0 and b"over_budget" in log

    async def run_with_clean_up():
        processes = []
        try:
            await run_scenario(processes)
        finally:
            for process in processes:
                if process.returncode is None:
                    process.kill()
                    await process.wait()

    asyncio.run(run_with_clean_up())


def test_enrollment_omits_the_clips_of_the_release_gate():
    network, trusted = RadioNetwork(), create_trusted_clips()
    enrollment = create_enrollment(ANCHOR, network.key_set, network.parameters, network.version, trusted)
    training_clips, gate_clips = split_trusted_clips(trusted)
    assert all(row.tobytes() in enrollment.shared_clips for row in training_clips.features)
    assert not any(row.tobytes() in enrollment.shared_clips for row in gate_clips.features)
