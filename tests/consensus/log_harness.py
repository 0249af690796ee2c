"""Three bare quorum logs and their witnesses, on the simulated network, disks and clock."""

import dataclasses
from functools import partial

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.genesis import create_genesis
from maskvote.consensus.log import QuorumLog
from maskvote.consensus.recovery import Recovery
from maskvote.consensus.witness import Witness
from maskvote.protocol.incarnations import IncarnationRequiredError
from maskvote.protocol.keys import TrustAnchor, get_cloud_name, get_gateway_name, sign_key_set
from maskvote.protocol.registry import NodeRecord, Topology
from maskvote.runtime.scrubbing import start_scrubbing
from maskvote.simulation.deterministic.authority import SimulatedAuthority
from maskvote.simulation.deterministic.backhaul import Backhaul
from maskvote.simulation.deterministic.machine import Machine
from maskvote.simulation.deterministic.scheduler import Scheduler

CLUSTER_ID = bytes(range(16))
ROOT_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
ANCHOR = TrustAnchor(CLUSTER_ID, ROOT_KEY.public_key().public_bytes_raw())
CLOUD_NAMES = [get_cloud_name(index) for index in range(3)]
ELECTION_TIMEOUT_S, LINK_TIMEOUT_S = 0.75, 10.0
SCRUB_INTERVAL_S = 20.0


def get_cloud_key(index, generation=0):
    return Ed25519PrivateKey.from_private_bytes(bytes([1 + index, generation]) * 16)


def create_key_set(generations=(0, 0, 0)):
    keys = tuple(get_cloud_key(*node).public_key().public_bytes_raw() for node in enumerate(generations))
    return sign_key_set(ROOT_KEY, CLUSTER_ID, sum(generations), keys)


def encode_topology(enrolled, gateway_count, cloud_generations=(0, 0, 0)):
    clouds = tuple(NodeRecord("", "", generation) for generation in cloud_generations)
    gateways = tuple(NodeRecord("", "", 0, index in enrolled) for index in range(gateway_count))
    return msgspec.msgpack.encode(Topology(clouds, gateways, (), create_key_set(cloud_generations)))


def create_test_genesis(enrolled, gateway_count):
    parts = {"topology": encode_topology(enrolled, gateway_count), "value": b"genesis"}
    return create_genesis(ROOT_KEY, CLUSTER_ID, b"genesis", parts)


class LogNode(QuorumLog):
    def is_authorized(self, identity):
        return True

    def handle_connect(self, identity):
        super().handle_connect(identity.name)


class WitnessNode(Witness):
    def is_authorized(self, identity):
        return True

    def handle_connect(self, identity):
        pass

    def handle_disconnect(self, peer):
        pass


class LogCluster:
    """`committed` maps each index to the hash that any node committed; a second hash fails the test."""

    log_type, witness_type = LogNode, WitnessNode

    def __init__(
        self,
        gateway_count=5,
        enrolled=None,
        seed=0,
        delay_s=(0.001, 0.003),
        retained_count=2048,
        is_bootstrapped=True,
    ):
        self.retained_count = retained_count
        self.scheduler = Scheduler(seed)
        self.backhaul = Backhaul(self.scheduler, LINK_TIMEOUT_S, *delay_s)
        self.genesis = create_test_genesis(enrolled or range(gateway_count), gateway_count)
        self.committed, self.events = {}, []
        self.clouds = [self._create_machine(CLOUD_NAMES[i], partial(self._create_log, i)) for i in range(3)]
        self.gateways = [
            self._create_machine(get_gateway_name(index), self._create_witness)
            for index in range(gateway_count)
        ]
        self.machines = self.clouds + self.gateways
        for machine in self.machines:
            machine.boot()
        self.authority_age_s = 0.0
        self.authority = SimulatedAuthority(ROOT_KEY, CLUSTER_ID)
        if is_bootstrapped:
            self.authority.bootstrap_logs([cloud.node for cloud in self.clouds])

    def _create_machine(self, name, create_node):
        return Machine(self.scheduler, name, create_node, self.backhaul.create_transport, self._record_event)

    def _create_log(self, index, host):
        key = get_cloud_key(index, self.clouds[index].generation)
        log = self.log_type(
            host,
            index,
            ANCHOR,
            key,
            self.genesis,
            ELECTION_TIMEOUT_S,
            lambda: None,
            is_permanent=lambda record: b"permanent" in record,
        )
        log.retained_entry_count = self.retained_count
        start_scrubbing(host, log.repair_row, SCRUB_INTERVAL_S)
        log.start()
        host.transport.set_dial_targets(dict.fromkeys(CLOUD_NAMES[index + 1 :], ""))
        return log

    def _create_witness(self, host):
        host.transport.set_dial_targets(dict.fromkeys(CLOUD_NAMES, ""))
        return self.witness_type(host, ANCHOR)

    def _record_event(self, name, kind, fields):
        self.events.append((name, kind, fields))
        if kind == "log_committed":
            index = fields["index"]
            assert self.committed.setdefault(index, fields["hash"]) == fields["hash"], (
                f"fork at entry {index}"
            )

    def run_for(self, duration_s):
        self.scheduler.run_for(duration_s)

    def wait_until(self, condition, timeout_s=30.0):
        """Return the simulated seconds that passed."""
        start_s = self.scheduler.now_s
        reasons = lambda: [cloud.node and cloud.node.get_wait_reason() for cloud in self.clouds]  # noqa: E731
        if not self.scheduler.run_for(timeout_s, condition):
            raise TimeoutError(f"after timeout_s = {timeout_s}; wait reasons: {reasons()}")
        return self.scheduler.now_s - start_s

    def find_leader(self):
        return next((cloud for cloud in self.clouds if cloud.is_running and cloud.node.can_propose), None)

    def wait_for_leader(self, timeout_s=30.0):
        self.wait_until(lambda: self.find_leader() is not None, timeout_s)
        return self.find_leader()

    def commit(self, record, **parts):
        log = self.wait_for_leader().node
        index = log.propose(record, {"value": record} | parts)
        self.wait_until(lambda: log.commit_index >= index)
        assert log.get_record(index) == record
        return index

    def wait_for_agreement(self):
        """Return the records on which all running cloud nodes agree."""
        logs = [cloud.node for cloud in self.clouds if cloud.is_running]
        leader = self.wait_for_leader().node
        self.wait_until(
            lambda: all(log.is_caught_up and log.commit_index == leader.commit_index for log in logs)
        )
        records = [list(map(log.get_record, log.list_indexes()[1:])) for log in logs]
        assert all(other == records[0] for other in records)
        assert {log.get_part("value") for log in logs} == {leader.get_record(leader.commit_index)}
        return records[0]

    def partition(self, senders, receivers, is_one_way=False):
        """Block the links, and return a function that heals them."""
        links = [(sender.name, receiver.name) for sender in senders for receiver in receivers]
        links += [] if is_one_way else [link[::-1] for link in links]
        self.backhaul.block_links(links)
        return partial(self.backhaul.unblock_links, links)

    def create_backup(self):
        return b"".join(self.wait_for_leader().node.export_snapshot())

    def start_recovery(self, cloud, record, lost=(), backup=None, timeout_s=5.0, lost_cloud=None):
        """Return a list that receives the result. The entry revokes the `lost` gateways."""
        log, results = cloud.node, []

        def build_entry(reader, key_set, has_full_quorum):
            topology = msgspec.msgpack.decode(reader.get_part("topology"), type=Topology)
            gateways = tuple(
                replace(gateway, is_enrolled=gateway.is_enrolled and index not in lost)
                for index, gateway in enumerate(topology.gateways)
            )
            part = msgspec.msgpack.encode(replace(topology, gateways=gateways, key_set=key_set))
            return record, {"value": record, "base": reader.get_part("value"), "topology": part}

        names = frozenset(map(get_gateway_name, lost))
        recovery = Recovery(build_entry, names, backup and decode_snapshot(backup), lost_cloud=lost_cloud)

        def handle_result(result):
            if isinstance(result, IncarnationRequiredError):
                signed = self.authority.issue_incarnation(result.required, self.authority_age_s)
                log.start_recovery(
                    dataclasses.replace(recovery, incarnation=signed), timeout_s, handle_result
                )
            else:
                results.append(result)

        log.start_recovery(recovery, timeout_s, handle_result)
        return results

    def run_recovery(self, *arguments, **options):
        results = self.start_recovery(*arguments, **options)
        self.wait_until(lambda: results)
        return results[0]

    def wipe_clouds(self):
        for cloud in self.clouds:
            cloud.restore_disk({})
        for cloud in self.clouds:
            cloud.boot()
        self.run_for(3)

    def run_only_gateways(self, indexes):
        for index, gateway in enumerate(self.gateways):
            gateway.boot() if index in indexes else gateway.kill()
        self.run_for(1.5)

    def count_ballots(self):
        return sum(kind == "ballot_started" for _, kind, _ in self.events)
