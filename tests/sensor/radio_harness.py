"""Production sensor agents and two production gateways on an in-memory radio, with a scripted cloud."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.gateway.coap_endpoint import start_coap_endpoint
from maskvote.gateway.node import GatewayNode
from maskvote.gateway.sensor_service import SensorService
from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.mask import LEVEL_COUNT, Publication
from maskvote.model.settings import create_settings
from maskvote.protocol import backhaul_messages as backhaul
from maskvote.protocol import keys
from maskvote.protocol.clock_proofs import encode_clock_proof
from maskvote.protocol.cohorts import add_sleep_limit, create_planner, plan_cohort
from maskvote.protocol.config import GatewayConfig
from maskvote.protocol.label_pages import compute_batch_checksum, encode_label_page, get_signed_page_content
from maskvote.protocol.registry import ClusterParameters, District, NodeRecord, create_fleet
from maskvote.protocol.releases import CertifiedRelease, Release, get_signed_release_content
from maskvote.protocol.report_backhaul import ClockProof, ClockProofRequest
from maskvote.protocol.reports import derive_report_key
from maskvote.protocol.sealed_keys import SealedKeys, compute_key_ids, seal_keys
from maskvote.protocol.sensor_messages import ClockReading, is_leading_datagram
from maskvote.protocol.versions import (
    Certificate,
    CertifiedVersion,
    Version,
    compute_version_hash,
    get_signed_content,
)
from maskvote.runtime.host import Host
from maskvote.runtime.store import MAX_KEY
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.config import Enrollment, GatewayAddress, SensorConfig
from maskvote.sensor.main import create_sensor_host
from maskvote.sensor.schedule import WakeScheduler
from maskvote.training.cohort import Cohort, CohortProgress, advance_cohort
from tests.runtime.fakes import ManualClock

ROOT_KEY, *CLOUD_KEYS = (Ed25519PrivateKey.from_private_bytes(bytes([seed]) * 32) for seed in range(7))
ANCHOR = keys.TrustAnchor(b"c" * 16, ROOT_KEY.public_key().public_bytes_raw())
FLEET_SECRET = b"f" * 32
GATEWAY_KEY = Ed25519PrivateKey.from_private_bytes(b"g" * 32)
FEATURES = np.random.default_rng(0).standard_normal((16, FEATURE_COUNT), np.float32)
SETTINGS = create_settings(
    LabelledClips(FEATURES, np.arange(16) < 8), seed=1, mask_bits_per_weight=3, width=10
)
LATENCY_S = 0.01
CLOUD = "cloud-0"
GATEWAY_CONFIG = GatewayConfig(
    format=1,
    cluster_id="",
    bind_address="",
    cloud_addresses=("", "", ""),
    radio_bind_address="127.0.0.1:0",
    partner_timeout_s=0.05,
)


def create_key_set(generation, root_key=ROOT_KEY):
    public_keys = tuple(
        key.public_key().public_bytes_raw() for key in CLOUD_KEYS[generation : generation + 3]
    )
    return keys.sign_key_set(root_key, ANCHOR.cluster_id, generation, public_keys)


def sign_content(content, number, key_set):
    signers = ((0, 1), (0, 2), (1, 2))[number % 3]
    signatures = tuple(CLOUD_KEYS[key_set.generation + signer].sign(content) for signer in signers)
    return Certificate(key_set.generation, signers, signatures)


def certify_version(version, key_set):
    content = get_signed_content(ANCHOR.cluster_id, version)
    return CertifiedVersion(version, sign_content(content, version.number, key_set), key_set)


def certify_release(release, key_set):
    content = get_signed_release_content(ANCHOR.cluster_id, release)
    return CertifiedRelease(release, sign_content(content, release.number, key_set), key_set)


def encode_signed_page(page, journal, sensor_index=0, signing_key=CLOUD_KEYS[0], journal_id=None, batch=None):
    checksum = compute_batch_checksum(batch or journal.get_entry(page.checked_number).batch)
    content = get_signed_page_content(
        ANCHOR.cluster_id, sensor_index, journal_id or journal.journal_id, checksum, page
    )
    return encode_label_page(replace(page, signature=signing_key.sign(content)))


def get_secret(sensor_index, key_generation=0):
    return keys.derive_sensor_secret(FLEET_SECRET, sensor_index, key_generation)


def format_sensor_config(config):
    values = msgspec.to_builtins(config, enc_hook=str)
    return tomli_w.dumps({key: value for key, value in values.items() if value is not None})


class MemoryStore:
    """`drop_unsynced_writes` is a power loss."""

    def __init__(self, rows=()):
        self.rows, self._undo = dict(rows), {}

    def get(self, table, key=0):
        return self.rows.get((table, key))

    def put(self, table, key, value):
        self._undo.setdefault((table, key), self.get(table, key))
        self.rows[table, key] = value

    def scan(self, table, start=0, stop=MAX_KEY):
        return sorted(
            (key, value) for (name, key), value in self.rows.items() if name == table and start <= key < stop
        )

    def delete(self, table, start=0, stop=MAX_KEY):
        for key, value in self.scan(table, start, stop):
            self._undo.setdefault((table, key), value)
            del self.rows[table, key]

    def sync(self):
        self._undo = {}

    def prepare_syncs(self):
        pass

    def verify_rows(self, start, max_size_bytes):
        return [], None

    def drop_unsynced_writes(self):
        return MemoryStore(
            (key, value) for key, value in (self.rows | self._undo).items() if value is not None
        )


class ProcessClock:
    """One boot's monotonic clock, with an arbitrary origin. Its timers end with the process."""

    def __init__(self, clock, offset_s=0.0):
        self._clock, self._offset_s, self.is_alive = clock, offset_s, True

    def get_time_s(self):
        return self._clock.get_time_s() + self._offset_s

    def call_later(self, delay_s, callback):
        return self._clock.call_later(delay_s, lambda: self.is_alive and callback())


@dataclass
class Transmission:
    time_s: float
    sensor_index: int
    gateway_index: int
    is_uplink: bool
    data: bytes


class Gateway:
    def __init__(self, network, index, generation, store):
        self.network, self.index, self.store = network, index, store
        self.identity = keys.Identity(keys.get_gateway_name(index), generation)
        self.clock, self.nonce = ProcessClock(network.clock), None
        self.host = Host(store, self, self.clock, self.clock, network.record_event, network.random.randbytes)
        self.node = GatewayNode(self.host, GATEWAY_CONFIG, self.identity, ANCHOR, GATEWAY_KEY)
        self.service = SensorService(self.node.intake, network.max_datagram_bytes, self._send_datagram)
        self.node.start()
        contacts = self.node.intake.reports.contacts
        contacts.set_cloud_time(contacts.get_time_s())  # as a cloud node's first time token does

    def send(self, peers, message):
        if isinstance(message, backhaul.GatewayState):
            self.nonce = message.nonce
        if isinstance(message, backhaul.UncountedVotes):
            self.clock.call_later(self.network.commit_delay_s, partial(self._log_votes, message.votes))
        if isinstance(message, ClockProofRequest):
            self.clock.call_later(0, partial(self._prove_clock, message))
        partner = self.network.gateways.get(1 - self.index)
        if partner is not None and partner.identity.name in peers and self.network.are_partners_connected:
            self.network.partner_messages.append(message)
            partner.clock.call_later(
                LATENCY_S, partial(partner.node.handle_message, self.identity.name, message)
            )

    def set_dial_targets(self, addresses):
        pass

    def disconnect(self, peer):
        pass

    def _prove_clock(self, request):
        key = derive_report_key(get_secret(request.sensor, request.key_generation))
        data = encode_clock_proof(ClockReading(b"boot", int(self.network.clock.time_s)), key, request.nonce)
        self.node.handle_message(CLOUD, ClockProof(request.sensor, request.nonce, data))

    def _log_votes(self, votes):
        self.network.logged_votes += votes
        self.node.handle_message(CLOUD, backhaul.UncountedVotesReceipt(votes))

    def _send_datagram(self, data, sensor_index):
        self.network.transmit(sensor_index, self.index, False, data)


class RadioNetwork:
    """`get_delays(transmission)` returns one delay per copy: none for a loss, two for a duplicate."""

    def __init__(
        self, sensor_count=3, max_datagram_bytes=1024, period_s=600, seed=0, settings=SETTINGS, **cohort
    ):
        self.clock, self.random, self.max_datagram_bytes = (
            ManualClock(),
            random.Random(seed),
            max_datagram_bytes,
        )
        self.parameters = ClusterParameters(settings, period_s, **cohort)
        self.cohort_progress, self.release = CohortProgress(), None
        self.key_generation = 0  # of every sensor
        self.logged_votes, self.commit_delay_s = [], 0.0  # of uncounted votes
        self.deltas = {}  # as the leader would encode them
        self.replanned_number = 0
        self.roster, self.generations = list(range(sensor_count)), [0, 0]
        self.key_set, self.counted_rounds, self.log_index = create_key_set(0), defaultdict(int), 0
        levels = bytes(self.random.randrange(LEVEL_COUNT) for _ in range(settings.weight_count))
        self.version = Version(0, 0, period_s, Publication(levels, 0, 0.25), True)
        self.limit_sleep()
        self.enrollment = Enrollment(
            ANCHOR.cluster_id, ANCHOR.root_public_key, self.key_set, self.parameters, self.version, b""
        )
        self.events, self.transmissions, self.partner_messages = defaultdict(list), [], []
        self.get_delays = lambda _: [LATENCY_S]
        self.gateways, self.agents, self.are_partners_connected = {}, {}, True
        self.start_gateway(0)
        self.start_gateway(1)

    def record_event(self, kind, fields):
        self.events[kind].append(fields)
        if kind == "votes_stored":
            self.events["vote_stored"] += [fields | {"payload": vote} for vote in fields["payloads"].values()]

    def list_event_values(self, kind, field):
        return [fields[field] for fields in self.events[kind]]

    # The cloud and the gateways

    def start_gateway(self, index, store=None):
        gateway = Gateway(self, index, self.generations[index], store or MemoryStore())
        self.gateways[index] = gateway
        gateway.node.handle_connect(keys.Identity(CLOUD, 0))
        self.clock.advance_time()
        self.publish_state()
        if (partner := self.gateways.get(1 - index)) is not None and self.are_partners_connected:
            gateway.node.handle_connect(partner.identity)
            partner.node.handle_connect(gateway.identity)
        while not gateway.node.is_serving:
            self.clock.advance_time(0.1)

    def kill_gateway(self, index):
        """Return what is left on its disk."""
        gateway = self.gateways.pop(index)
        gateway.clock.is_alive = False
        for partner in self.gateways.values():
            partner.node.handle_disconnect(gateway.identity.name)
        return gateway.store.drop_unsynced_writes()

    def disconnect_partners(self):
        self.are_partners_connected = False
        for index, gateway in self.gateways.items():
            gateway.node.handle_disconnect(keys.get_gateway_name(1 - index))

    def list_voters(self):
        """Return the sensors whose vote a live gateway holds."""
        nodes = [gateway.node for gateway in self.gateways.values()]
        return [index for index in self.roster if any(node.intake.get_vote_status(index) for node in nodes)]

    def build_registry(self):
        fleet = create_fleet(np.zeros(len(self.roster), int))
        return fleet, [District("north", 0, 1)]

    def limit_sleep(self, wait_s=0.0):
        planner = create_planner(self.parameters.settings, self.parameters.radio, *self.build_registry())
        self.version = add_sleep_limit(self.version, self.parameters, planner, wait_s)

    def plan_cohort(self):
        return plan_cohort(self.parameters, *self.build_registry(), 0)

    def commit_round(self, counted=None, changed_share=0.1, wait_s=0.0, **changes):
        counted = self.list_voters() if counted is None else counted
        cohort, cells = Cohort(self.plan_cohort().plan, self.cohort_progress), np.zeros(len(self.roster), int)
        self.cohort_progress = advance_cohort(cohort, cells, np.array(counted, int)).progress
        for sensor_index in counted:
            self.counted_rounds[sensor_index] = self.version.number + 1
        levels = bytes(
            min(LEVEL_COUNT - 1, max(0, level + self.random.choice((-1, 1))))
            if self.random.random() < changed_share
            else level
            for level in self.version.publication.levels
        )
        number, deadline_s = self.version.number + 1, int(self.clock.time_s + self.parameters.round_period_s)
        changes.setdefault("publication", Publication(levels, number, 0.5))
        self.version = replace(self.version, number=number, deadline_s=deadline_s, **changes)
        self.limit_sleep(wait_s)
        self.publish_state()

    def publish_release(self):
        self.release = Release(self.version.number, self.version.publication)
        self.publish_state()

    def publish_state(self, attempt=0, extension_s=0.0):
        self.log_index += 1
        remaining_s = self.version.deadline_s + extension_s - self.clock.time_s
        schedule = backhaul.RoundSchedule(self.version.number + 1, attempt, remaining_s, False)
        counted = defaultdict(bytes)
        for sensor_index, round_number in self.counted_rounds.items():
            counted[round_number] += sensor_index.to_bytes(4, "little")
        certified = certify_version(self.version, self.key_set)
        for gateway in self.gateways.values():
            digest, assignment = (
                str(hash((self.key_generation, *self.roster))).encode(),
                self._build_assignment(gateway.index),
            )
            update = backhaul.RoundUpdate(
                self.log_index,
                gateway.nonce,
                certified,
                {0: Cohort(self.plan_cohort().plan, self.cohort_progress)},
                digest,
                assignment,
                counted,
                None,
                schedule,
                self.release and certify_release(self.release, self.key_set),
                replanned_number=self.replanned_number,
            )
            gateway.node.handle_message(CLOUD, update)
            if self.deltas:
                key = backhaul.RoundKey(
                    self.version.number + 1, compute_version_hash(self.version), self.version.epoch
                )
                gateway.node.handle_message(CLOUD, backhaul.RoundPreparation(key, b"", self.deltas))
        self.clock.advance_time()

    def _build_assignment(self, index):
        generation = self.generations[index]
        key_generations = np.full(len(self.roster), self.key_generation, "<u2")
        request = SealedKeys(
            index, generation, compute_key_ids(np.array(self.roster), key_generations).tobytes()
        )
        sealed = seal_keys(FLEET_SECRET, request, GATEWAY_KEY.public_key().public_bytes_raw())
        roster, record = np.array(self.roster, "<u4").tobytes(), NodeRecord("", "")
        district = backhaul.DistrictAssignment(
            0,
            District("north", 0, 1),
            record,
            roster,
            sealed.encrypted_keys,
            key_generations=key_generations.tobytes(),
        )
        return backhaul.Assignment(
            self.parameters, (record,) * 3, [district], sealed_secret=sealed.sealed_secret
        )

    # The sensors

    def boot_sensor(
        self, sensor_index=0, store=None, clock_offset_s=0.0, boot=None, wall_offset_s=None, **overrides
    ):
        """Start an agent. A running one loses power first, and its disk is used unless `store` is given."""
        if (previous := self.agents.get(sensor_index)) is not None:
            previous.host.clock.is_alive = False
            store = store or previous.host.store.drop_unsynced_writes()
        values = {
            "secret": get_secret(sensor_index).hex(),
            "gateways": (GatewayAddress(0, ""), GatewayAddress(1, "")),
            "max_datagram_bytes": self.max_datagram_bytes,
        }
        config = SensorConfig(sensor_index=sensor_index, **values | overrides)
        clock = ProcessClock(self.clock, clock_offset_s)
        host = create_sensor_host(store or MemoryStore(), clock, clock, self.record_event)
        host.get_random_bytes = self.random.randbytes
        if wall_offset_s is not None:
            host.schedule_clock = ProcessClock(self.clock, wall_offset_s)

        def send_datagram(gateway_index, data):
            self.transmit(sensor_index, gateway_index, True, data)

        self.agents[sensor_index] = SensorAgent(host, config, self.enrollment, send_datagram, boot=boot)
        return self.agents[sensor_index]

    def start_scheduler(self, agent):
        WakeScheduler(agent, lambda _: self.create_payload()).start()

    def create_payload(self):
        return self.random.randbytes(self.parameters.settings.vote_size_bytes)

    def run_operation(self, operation, *arguments):
        results = []
        operation(*arguments, results.append)
        for _ in range(100_000):
            if results:
                return results[0]
            self.clock.advance_time(0.05)
        raise TimeoutError(f"{operation} did not finish")

    def run_wake(self, agent):
        result = self.run_operation(agent.fetch)
        if result is WakeResult.VOTE_NEEDED:
            return self.run_operation(agent.submit_vote, self.create_payload())
        return result

    def run_rounds(self, round_count, **changes):
        for _ in range(round_count):
            self.clock.advance_time(max(0.0, self.version.deadline_s - self.clock.time_s))
            self.commit_round(**changes)

    # The radio and its meter

    def set_impairments(self, loss_rate=0.0, duplicate_rate=0.0, max_delay_s=LATENCY_S):
        def draw_delays(_):
            copy_count = 1 + (self.random.random() < duplicate_rate)
            draws = [self.random.random() for _ in range(copy_count)]
            return [None if draw < loss_rate else self.random.uniform(0, max_delay_s) for draw in draws]

        self.get_delays = draw_delays

    def transmit(self, sensor_index, gateway_index, is_uplink, data):
        """Meter every copy; a delay of None is a copy that is lost."""
        transmission = Transmission(self.clock.time_s, sensor_index, gateway_index, is_uplink, data)
        for delay_s in self.get_delays(transmission) or [None]:
            self.transmissions.append(transmission)
            if delay_s is not None:
                self.clock.call_later(delay_s, partial(self.deliver_datagram, transmission))

    def deliver_datagram(self, transmission):
        if transmission.is_uplink and transmission.gateway_index in self.gateways:
            service = self.gateways[transmission.gateway_index].service
            service.handle_datagram(transmission.data, transmission.sensor_index)
        elif not transmission.is_uplink and transmission.sensor_index in self.agents:
            self.agents[transmission.sensor_index].handle_datagram(
                transmission.gateway_index, transmission.data
            )

    def get_total_bytes(self):
        return sum(len(transmission.data) + 48 for transmission in self.transmissions)

    def get_worst_hour_s(self, sensor_index=0):
        metered = [item for item in self.transmissions if item.sensor_index == sensor_index]
        times_s = np.array([item.time_s for item in metered])
        is_listening = [item.is_uplink and not is_leading_datagram(item.data) for item in metered]
        sizes_bytes = np.array([len(item.data) + 48 for item in metered]) + 37.5 * np.array(is_listening)
        totals = np.cumsum([0, *sizes_bytes])
        return (totals[np.searchsorted(times_s, times_s + 3600, "right")] - totals[:-1]).max() * 8 / 20000


@contextlib.asynccontextmanager
async def serve_udp(network, ports=(0, 0)):
    """Yield both gateways' loopback ports, while the network's clock follows real time."""

    async def follow_real_time():
        origin_s = time.monotonic() - network.clock.time_s
        while True:
            network.clock.advance_time(max(0.0, time.monotonic() - origin_s - network.clock.time_s))
            await asyncio.sleep(0.005)

    config, endpoints = replace(GATEWAY_CONFIG, max_datagram_bytes=network.max_datagram_bytes), []
    for index, port in enumerate(ports):
        bound_config = replace(config, radio_bind_address=f"127.0.0.1:{port}")
        endpoints.append(await start_coap_endpoint(network.gateways[index].node.intake, bound_config))
        endpoints[-1].start_broadcasts()
    task = asyncio.create_task(follow_real_time())
    try:
        yield [endpoint.port for endpoint in endpoints]
    finally:
        task.cancel()
        for endpoint in endpoints:
            endpoint.close()
