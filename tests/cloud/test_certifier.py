from msgspec.structs import replace

from maskvote.cloud.gateways.certifier import Certifier
from maskvote.consensus.chain import create_entry
from maskvote.protocol.backhaul_messages import VersionSignature
from maskvote.protocol.entries import EntryRecord, encode_record
from maskvote.protocol.log_messages import NULL_BALLOT, Accept
from tests.simulation.deterministic.scenarios import commit_rounds, start_cluster

CLOUD_ROUND_TRIP_S = 0.1


def measure_certification_delay_s():
    """Return the simulated time from the leader's commit of a round to its certificate."""
    cluster, times_s = start_cluster(is_relayed=False), {}
    leader = cluster.find_leader()
    followers = [cloud.name for cloud in cluster.clouds if cloud is not leader]
    cluster.backhaul.extra_delays_s = dict.fromkeys(followers, CLOUD_ROUND_TRIP_S / 2)
    cluster.event_sinks.append(lambda name, kind, _: times_s.update({(name, kind): cluster.scheduler.now_s}))
    commit_rounds(cluster, 1)
    cluster.scheduler.run_for(CLOUD_ROUND_TRIP_S)
    return times_s[leader.name, "version_certified"] - times_s[leader.name, "log_committed"]


def test_certificate_needs_no_round_trip_after_the_commit(monkeypatch):
    assert 0 <= measure_certification_delay_s() < CLOUD_ROUND_TRIP_S / 10
    monkeypatch.setattr(Certifier, "sign_proposal", lambda *arguments: None)
    assert measure_certification_delay_s() > CLOUD_ROUND_TRIP_S


def test_follower_signs_no_proposal_that_it_has_not_stored():
    cluster, sent = start_cluster(), []
    leader = cluster.find_leader()
    follower = next(cloud.node for cloud in cluster.clouds if cloud is not leader)
    version, committed = replace(follower.state.version, number=999), follower.log._storage.committed
    entry, _ = create_entry(committed, committed.index + 1, encode_record(EntryRecord(0, 999, version)), {})
    follower.host.send = lambda _, message: sent.append(message)
    follower.handle_message(leader.name, Accept(replace(NULL_BALLOT, node=leader.node.index), entry, {}))
    assert not [message for message in sent if isinstance(message, VersionSignature)]
