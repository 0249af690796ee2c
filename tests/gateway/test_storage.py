import msgspec
import pytest
from msgspec.structs import replace

from maskvote.errors import StorageError
from maskvote.gateway import storage
from maskvote.gateway.held_version import RETAINED_VERSION_COUNT, HeldVersion
from maskvote.gateway.vote_log import VoteLog, get_vote_key
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.runtime.host import SCRUB_INTERVAL_S, Host
from maskvote.runtime.store import find_damaged_rows
from maskvote.sensor.agent import WakeResult
from maskvote.simulation.deterministic.disk import SimulatedDisk
from tests.runtime.fakes import ManualClock, RecordingTransport
from tests.sensor.radio_harness import ANCHOR, RadioNetwork, certify_version

TABLES = [value for name, value in vars(storage).items() if name.endswith("_TABLE")]
LATE_VOTE = UncountedVote(2, 1, Outcome.LATE)


def create_host(disk):
    clock = ManualClock()
    return Host(disk, RecordingTransport(), clock, clock, lambda *_: None)


def start_network():
    """Gateway 0 has a row in every table, and is alone in holding an outcome that the log lacks."""
    network, disk = RadioNetwork(period_s=3600), SimulatedDisk()
    network.kill_gateway(0)
    network.start_gateway(0, disk)
    network.commit_round()
    network.kill_gateway(1)
    network.run_wake(network.boot_sensor(1))
    network.commit_delay_s = 1e9
    network.commit_round(counted=[])
    network.start_gateway(1)
    network.publish_release()
    assert network.run_wake(network.boot_sensor(0)) is WakeResult.VOTE_SAVED
    network.gateways[0].node.intake.vote_log.add_abstentions([2])
    network.gateways[0].host.flush()
    network.commit_delay_s = 0.0
    return network, disk


def damage_table(disk, table):
    assert disk.durable[table]
    for key in disk.durable[table]:
        disk.damage_row(table, key)


def restart_and_check_state(network, disk):
    payloads = dict(network.gateways[0].node.intake.vote_log.payloads)
    network.kill_gateway(0)
    network.start_gateway(0, disk)
    network.clock.advance_time(1.0)
    assert network.gateways[0].node.intake.vote_log.payloads == payloads
    assert network.logged_votes == [LATE_VOTE]
    assert not find_damaged_rows(disk)
    network.run_wake(network.agents[1])
    assert (network.agents[1].version, network.agents[1].release) == (network.version, network.release)
    assert network.events["vote_acknowledged"][-1]["gateway_index"] == 0


@pytest.mark.parametrize("table", TABLES)
def test_rows_that_are_damaged_at_start_come_back_from_the_cloud_and_the_partner(table):
    network, disk = start_network()
    damage_table(disk, table)
    restart_and_check_state(network, disk)
    assert table in network.list_event_values("row_damaged", "table")


@pytest.mark.parametrize("table", TABLES)
def test_scrubbing_repairs_rows_without_a_peer(table):
    network, disk = start_network()
    network.kill_gateway(1)
    expected_rows = set(disk.durable[table].values())
    damage_table(disk, table)
    network.clock.advance_time(SCRUB_INTERVAL_S + 1)
    assert not find_damaged_rows(disk)
    assert table == storage.LEVELS_TABLE or set(disk.durable[table].values()) == expected_rows
    restart_and_check_state(network, disk)


def test_votes_survive_a_damaged_version_row_without_the_partner():
    network, disk = start_network()
    network.kill_gateway(1)
    damage_table(disk, storage.ROUND_TABLE)
    restart_and_check_state(network, disk)


@pytest.mark.parametrize("missing_table", [storage.CLUSTER_TABLE, storage.ROUND_TABLE])
def test_another_clusters_state_is_refused(missing_table):
    _, disk = start_network()
    del disk.durable[missing_table]
    with pytest.raises(StorageError, match="state_directory belongs to another cluster"):
        storage.prepare_store(create_host(disk), TrustAnchor(b"x" * 16, ANCHOR.root_public_key))


def test_rows_of_format_1_are_migrated_once():
    network, host = RadioNetwork(), create_host(SimulatedDisk())
    certified = certify_version(network.version, network.key_set)
    old_update = [52, 7, None, certified, 3, b"digest", None, {0: bytes(12)}, {}, [51, 1, 0, 5.0, False]]
    host.store.put(storage.ROUND_TABLE, 0, msgspec.msgpack.encode(old_update))
    host.store.put(storage.VOTE_TABLE, get_vote_key(1, 0), msgspec.msgpack.encode({0: b"old"}))
    storage.prepare_store(host, ANCHOR)
    VoteLog(host, 1).add_vote(0, b"new", is_copy=False)
    host.flush()
    storage.prepare_store(host, ANCHOR)
    assert HeldVersion(host, ANCHOR).round == storage.HeldRound(7, certified, b"digest")
    assert VoteLog(host, 1).payloads == {0: b"new"}


def test_sensor_whose_version_is_no_longer_retained_gets_a_delta_from_version_0():
    network = RadioNetwork()
    build_assignment, genesis_levels = network._build_assignment, network.version.publication.levels
    network._build_assignment = lambda index: replace(build_assignment(index), genesis_levels=genesis_levels)
    network.commit_round()
    agent = network.boot_sensor()
    network.run_wake(agent)
    network.run_rounds(RETAINED_VERSION_COUNT + 2, changed_share=0.001)
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    assert agent.version == network.version and not agent.host.counters["rejected_certificate"]


def test_each_release_replaces_the_stored_one():
    network = RadioNetwork()
    for _ in range(3):
        network.commit_round()
        network.publish_release()
        ((_, row),) = network.gateways[0].store.scan(storage.RELEASE_TABLE)
        assert msgspec.msgpack.decode(row, type=CertifiedRelease).release == network.release
