"""The first wake after a boot, which is every wake of a device that powers off."""

import asyncio
from contextlib import closing

from msgspec.structs import replace

from maskvote.model.clips import encode_clips
from maskvote.runtime.store import SqliteStore
from maskvote.sensor import local_clips, process
from maskvote.sensor.config import GatewayAddress, SensorConfig
from maskvote.sensor.main import create_process_host
from maskvote.sensor.reporter import Reporter
from tests.provisioning.running_cluster import create_trusted_clips
from tests.recordings.clip_files import create_model, generate_samples, write_clip
from tests.sensor.radio_harness import RadioNetwork, get_secret, serve_udp


async def run_single_wake(network, directory, port):
    config = SensorConfig(
        sensor_index=1,
        secret=get_secret(1).hex(),
        gateways=(GatewayAddress(0, f"127.0.0.1:{port}"),),
        state_directory=directory / "state",
        start_marker_directory=directory / "started",
        recordings_directory=directory / "recordings",
    )
    enrollment = replace(network.enrollment, shared_clips=encode_clips(create_trusted_clips()))
    with closing(SqliteStore(config.state_directory)) as store:
        host, is_idle = create_process_host(store, lambda *_: None), asyncio.Event()
        sensor = process.SensorProcess(host, config, enrollment, lambda _: is_idle.set())
        sensor.start()
        await asyncio.wait_for(is_idle.wait(), 120)
        sensor.stop()
        await asyncio.sleep(0)


def test_first_wake_has_the_report_although_the_scan_takes_many_slices(monkeypatch, tmp_path):
    monkeypatch.setattr(process, "SCAN_SLICE_S", 0)
    monkeypatch.setattr(process, "MAX_FIRST_SCAN_WAIT_S", 120)
    monkeypatch.setattr(local_clips, "SCORING_BATCH_SIZE", 1)
    network, reports = RadioNetwork(settings=replace(create_model().settings, voted_layers=())), []
    network.commit_round()
    network.publish_release()
    for index in range(3):
        write_clip(tmp_path / "recordings" / f"{index}.wav", generate_samples(index))
    extend_request = Reporter.extend_request

    def record_report(*arguments):
        request, report = extend_request(*arguments)
        reports.append(report)
        return request, report

    async def boot_twice():
        async with serve_udp(network) as ports:
            for index in (3, 4):
                reports.clear()
                write_clip(tmp_path / "recordings" / f"{index}.wav", generate_samples(index))
                await run_single_wake(network, tmp_path, ports[0])

    monkeypatch.setattr(Reporter, "extend_request", record_report)
    asyncio.run(boot_twice())
    assert (reports[0].release, sum(batch.clip_count for batch in reports[0].batches)) == (1, 5)


def test_an_invitation_waits_for_a_first_scan_that_outlasts_the_wake(monkeypatch, tmp_path):
    monkeypatch.setattr(process, "MAX_FIRST_SCAN_WAIT_S", 0)
    network = RadioNetwork(settings=replace(create_model().settings, voted_layers=(), min_vote_clip_count=2))
    for index in range(2):
        write_clip(tmp_path / "recordings" / f"{index}.wav", generate_samples(index))
    (tmp_path / "recordings" / "labels.csv").write_text("path,label\n0.wav,leak\n1.wav,no_leak\n")
    scan_directory, handle_wake_end = (
        local_clips.LocalClips.scan_directory,
        process.SensorProcess._handle_wake_end,
    )
    results = []

    def scan_after_first_wake(clips):
        while not results:
            yield
        yield from scan_directory(clips)

    def record_result(sensor, result):
        results.append(result)
        handle_wake_end(sensor, result)

    async def boot_once():
        async with serve_udp(network) as ports:
            await run_single_wake(network, tmp_path, ports[0])

    monkeypatch.setattr(local_clips.LocalClips, "scan_directory", scan_after_first_wake)
    monkeypatch.setattr(process.SensorProcess, "_handle_wake_end", record_result)
    asyncio.run(boot_once())
    assert network.list_voters() == [1]
