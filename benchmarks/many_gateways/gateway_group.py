"""Runs many production gateways in one process, each with its own sockets and store, and their voters."""

import asyncio
import gc
import mmap
import random
import time
from collections.abc import Callable
from functools import lru_cache, partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import uvloop
from threadpoolctl import threadpool_limits

from benchmarks.multi_machine.sensors import SharedRadio
from maskvote.gateway.coap_endpoint import start_coap_endpoint
from maskvote.gateway.node import GatewayNode
from maskvote.model.clips import decode_clips
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol.config import GatewayConfig, load_config
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.runtime.credentials import load_credentials
from maskvote.runtime.host import Host
from maskvote.runtime.links import Links
from maskvote.runtime.shell import PAGE_SIZES_BYTES, LoopClock, raise_descriptor_limit
from maskvote.runtime.store import SqliteStore
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.config import GatewayAddress, SensorConfig, load_enrollment
from maskvote.sensor.main import create_sensor_host
from maskvote.simulation.sensors.stores import DiscardingStore
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.vote import encode_vote

MISS_RATE = 0.4
# As shares of the round period: when the first invited sensor may wake, and over how long the others do.
FIRST_WAKE_PERIODS, WAKE_SPREAD_PERIODS = 0.2, 0.3
HELD_VERSION_ROW = np.dtype([("number", "<i8"), ("received_s", "<f8")])

VersionSink = Callable[[int, int], None]  # with the gateway's index and the number of its new version


def create_held_versions(gateway_count: int) -> np.ndarray:
    """Return HELD_VERSION_ROW[gateway_count], in memory that forked processes share."""
    rows = np.frombuffer(mmap.mmap(-1, HELD_VERSION_ROW.itemsize * gateway_count), HELD_VERSION_ROW)
    rows["number"] = -1
    return rows


class Voters:
    """Production sensor agents, created when they are first invited. All send the shared clips' vote."""

    def __init__(self, cluster_directory: Path, clock: LoopClock) -> None:
        self._enrollment = load_enrollment(cluster_directory / "sensors/enrollment.bin")
        self._fleet_secret = (cluster_directory / "authority/fleet.secret").read_bytes()
        self._clock, self._agents = clock, {}
        self._radio = SharedRadio(SimpleNamespace(gateways=()), self._agents, lambda *_: None, 0)
        self._host = create_sensor_host(DiscardingStore(), clock, LoopClock(time.time), lambda *_: None)
        settings, clips = self._enrollment.parameters.settings, decode_clips(self._enrollment.shared_clips)
        substitutes = select_substitute_clips(clips, 0)
        self._get_expected_vote = lru_cache(2)(
            lambda publication: compute_expected_vote(settings, publication, clips, substitutes)
        )

    def schedule_wakes(self, node: GatewayNode, radio_address: str) -> None:
        period_s = self._enrollment.parameters.round_period_s
        district = node.intake.districts.get_district(node.index)
        for sensor in district.roster[district.invitations.mark_invited(0)].tolist():
            if random.random() >= MISS_RATE:
                delay_s = (FIRST_WAKE_PERIODS + random.uniform(0, WAKE_SPREAD_PERIODS)) * period_s
                gateway = GatewayAddress(node.index, radio_address)
                self._clock.call_later(delay_s, partial(self.wake_sensor, sensor, gateway))

    def wake_sensor(self, sensor: int, gateway: GatewayAddress) -> None:
        if sensor not in self._agents:
            self._radio.add_gateway(gateway.index, gateway.address)
            secret = derive_sensor_secret(self._fleet_secret, sensor, 0).hex()
            config = SensorConfig(
                sensor_index=sensor, secret=secret, gateways=(gateway,), seconds_per_hour=3600.0
            )
            send_request = partial(self._radio.send_request, sensor)
            self._agents[sensor] = SensorAgent(self._host, config, self._enrollment, send_request)
        if not (agent := self._agents[sensor]).is_busy:
            agent.fetch(partial(self._submit_vote, agent))

    def _submit_vote(self, agent: SensorAgent, result: WakeResult) -> None:
        if result is WakeResult.VOTE_NEEDED:
            expected = self._get_expected_vote(agent.version.publication)
            payload = encode_vote(agent.settings, agent.version.number + 1, agent.sensor_index, expected)
            agent.submit_vote(payload, lambda _: None)


async def _start_gateway(config: GatewayConfig, voters: Voters, record_version: VersionSink) -> object:
    def observe_event(kind: str, fields: dict) -> None:
        if kind == "version_held":
            record_version(node.index, fields["version_number"])
        if kind == "serving" or (kind == "version_held" and node.is_serving):
            voters.schedule_wakes(node, config.radio_bind_address)

    links, credentials = Links(config, "gateway", None, None), load_credentials(config, "gateway")
    store = SqliteStore(config.state_directory, PAGE_SIZES_BYTES["gateway"])
    host = Host(store, links, LoopClock(time.monotonic), LoopClock(time.time), observe_event)
    node = GatewayNode(host, config, credentials.identity, credentials.anchor, credentials.signing_key)
    await links.start(host, node)
    node.start()
    return await start_coap_endpoint(node.intake, config)


def run_gateway_group(
    cluster_directory: Path, state_directory: Path, gateways: range, record_version: VersionSink
) -> None:
    async def serve() -> None:
        voters, endpoints = Voters(cluster_directory, LoopClock(time.monotonic)), []
        for index in gateways:
            config = load_config(cluster_directory / f"nodes/gateway-{index}/node.toml", GatewayConfig)
            config = msgspec.structs.replace(config, state_directory=state_directory / str(index))
            endpoints.append(await _start_gateway(config, voters, record_version))
        gc.disable()  # A collection would stall all gateways of this process at once.
        await asyncio.Event().wait()

    raise_descriptor_limit()
    with threadpool_limits(1):
        uvloop.run(serve())
