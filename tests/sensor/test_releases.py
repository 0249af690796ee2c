"""What a sensor downloads, and that its stored version and release survive damage and upgrades."""

import msgspec
import pytest
from msgspec.structs import replace

from maskvote.errors import DamagedRowError
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.reports import Batch, BatchSource
from maskvote.sensor import state
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.fetching import Fetcher
from maskvote.sensor.migration import migrate_state
from maskvote.sensor.schedule import WakeScheduler
from maskvote.training.plan_radio import RadioSettings
from tests.sensor.radio_harness import CLOUD, LATENCY_S, SETTINGS, MemoryStore, RadioNetwork, certify_release


def test_a_release_outlasts_later_versions_and_a_reboot_and_is_downloaded_once():
    network = RadioNetwork()
    agent = network.boot_sensor()
    network.run_rounds(2)
    network.publish_release()
    assert agent.release is None
    for _ in range(2):
        network.run_rounds(1)
        network.run_wake(agent)
    assert (agent.version.number, agent.release.number) == (4, 2)
    assert network.boot_sensor().release == network.release
    assert network.list_event_values("release_accepted", "release_number") == [2]


def test_an_abstaining_sensor_gets_the_release_and_no_version():
    network = RadioNetwork()
    agent = network.boot_sensor()
    agent.is_abstaining = True
    network.run_rounds(2)
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    assert max(len(item.data) for item in network.transmissions) < 50
    network.publish_release()
    network.run_wake(agent)
    assert (agent.version.number, agent.release) == (0, network.release)


def test_a_sensor_that_cannot_compute_a_vote_declares_that_in_the_same_wake():
    network, results = RadioNetwork(), []
    WakeScheduler(agent := network.boot_sensor(), lambda _: None, results.append).start()
    network.run_rounds(5)
    assert agent.is_abstaining and agent.version.number == 0
    assert set(results) == {WakeResult.NOT_INVITED} and not network.events["vote_sent"]


@pytest.mark.parametrize("starts_with_query", [False, True])
def test_a_sensor_with_another_specification_is_refused_with_the_reason(starts_with_query, monkeypatch):
    network, build_request = RadioNetwork(), Fetcher._build_request
    monkeypatch.setattr(
        Fetcher,
        "_build_request",
        lambda *arguments: replace(build_request(*arguments), specification=b"othr"),
    )
    agent = network.boot_sensor()
    if starts_with_query:  # It opens a session without the specification.
        now = agent.journal.get_stamp()
        agent.journal.add_batch(Batch(BatchSource.STAMPS, now, now, 1, 0, 0, 20), 0)
        agent.send_reports(lambda: None)
        network.clock.advance_time(1)
        assert network.events["report_acknowledged"]
    assert network.run_wake(agent) is network.run_wake(agent) is WakeResult.UNREACHABLE
    assert "specification differs" in network.list_event_values("gateway_incompatible", "reason")[0]


@pytest.mark.parametrize(("forgery", "counter"), [("threshold", "certificate"), ("number", "old_version")])
def test_a_lying_gateway_cannot_make_a_sensor_accept_a_release(forgery, counter, monkeypatch):
    network = RadioNetwork()
    agent, releases = network.boot_sensor(), []
    for number in (1, 2, 3):
        network.run_rounds(1)
        network.publish_release()
        releases.append(certify_release(network.release, network.key_set))
        if number == 2:
            network.run_wake(agent)
    deaf = replace(network.release, publication=replace(network.release.publication, threshold=99.0))
    network.gateways[0].node._held.release = (
        releases[0] if forgery == "number" else replace(releases[2], release=deaf)
    )
    cache = network.gateways[0].service._updates
    build_reply = cache.build_fetch_reply
    monkeypatch.setattr(
        cache,
        "build_fetch_reply",
        lambda index, request: build_reply(index, replace(request, held_release=0)),
    )
    network.run_wake(agent)
    assert agent.host.counters[f"rejected_{counter}"] == 1
    assert agent.release == network.release
    assert network.list_event_values("release_accepted", "release_number") == [2, 3]


class DamagedStore(MemoryStore):
    def get(self, table, key=0):
        if (value := super().get(table, key)) == b"damaged":
            raise DamagedRowError(table, key)
        return value


@pytest.mark.parametrize(
    "table", [state.VERSION_TABLE, state.RELEASE_TABLE, state.VOTE_TABLE, state.WAKE_TABLE]
)
def test_a_damaged_row_is_reported_not_used_and_replaced(table):
    network = RadioNetwork()
    network.run_rounds(2)
    network.publish_release()
    network.run_wake(agent := network.boot_sensor())
    agent = network.boot_sensor(store=DamagedStore(agent.host.store.rows | {(table, 0): b"damaged"}))
    assert (agent.release is None) == (table == state.RELEASE_TABLE)
    network.run_rounds(1)
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    assert (agent.version, agent.release) == (network.version, network.release)
    assert network.list_event_values("row_damaged", "table") == [table]


def encode_flagged_version(version, is_released):
    return msgspec.to_builtins(version, builtin_types=[bytes]) | {"is_released": is_released}


@pytest.mark.parametrize("is_latest_released", [True, False])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_the_state_of_release_0_1_is_migrated_and_its_undetected_damage_repaired(
    is_latest_released, is_damaged
):
    network = RadioNetwork()
    network.run_rounds(1)
    network.publish_release()
    earlier = network.version
    network.run_rounds(1)
    if is_latest_released:
        network.publish_release()
    levels = network.version.publication.levels
    publication = replace(network.version.publication, levels=bytes([levels[0] ^ is_damaged]) + levels[1:])
    held = encode_flagged_version(replace(network.version, publication=publication), is_latest_released)
    rows = {
        state.VERSION_TABLE: [network.enrollment.cluster_id, held, network.key_set],
        state.RELEASE_TABLE: encode_flagged_version(earlier, True),
        state.VOTE_TABLE: [messages.Vote(3, b"ab", 0, b"old size"), 2, 3, []],
        state.LEDGER_TABLE: [100.0, {62: 1000}, 7],
    }
    store = MemoryStore({(table, 0): state.encode_row(row) for table, row in rows.items()})
    for _ in range(2):
        migrate_state(store, None, network.enrollment)
    agent = network.boot_sensor(store=store)
    assert (agent.version.number, agent.release.number) == (2, network.release.number)
    assert agent.budget.get_available_bytes() == 75_000 - 1000
    network.run_rounds(is_damaged)
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    assert (agent.version, agent.release) == (network.version, network.release)


def disconnect_cloud(network, gateway_indexes):
    for index in gateway_indexes:
        network.gateways[index].node.handle_disconnect(CLOUD)
    network.clock.advance_time(2 * network.parameters.round_period_s)


@pytest.mark.parametrize("max_datagram_bytes", [64, 1024])
def test_gateways_without_a_leader_deliver_their_release_and_nothing_else(max_datagram_bytes):
    network = RadioNetwork(max_datagram_bytes=max_datagram_bytes)
    network.run_rounds(1)
    network.publish_release()
    disconnect_cloud(network, [0, 1])
    agent = network.boot_sensor()
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    assert (agent.release, agent.version.number) == (network.release, 0)
    assert network.run_wake(agent) is WakeResult.UNREACHABLE


def test_the_release_of_a_gateway_without_a_leader_is_soon_replaced_by_its_partners():
    network = RadioNetwork()
    network.run_rounds(1, is_training=False)
    network.publish_release()
    disconnect_cloud(network, [0])
    isolated = network.gateways.pop(0)
    network.commit_round()
    network.publish_release()
    network.gateways[0] = isolated
    network.start_scheduler(network.boot_sensor())
    network.clock.advance_time(network.parameters.round_period_s / 4)
    assert network.list_event_values("release_accepted", "release_number") == [1, 2]


@pytest.mark.parametrize("has_partial_download", [False, True])
@pytest.mark.parametrize("are_partners_connected", [False, True])
def test_a_gateway_without_a_leader_serves_no_release_that_its_partner_may_have_replaced(
    are_partners_connected, has_partial_download
):
    network = RadioNetwork(max_datagram_bytes=128)
    network.run_rounds(1, is_training=False)
    network.publish_release()
    agent = network.boot_sensor()
    if has_partial_download:
        network.get_delays = lambda _: [LATENCY_S] * (len(network.transmissions) < 5)
        assert network.run_wake(agent) is WakeResult.UNREACHABLE and agent._link.downloads[0]
        network.set_impairments()
    if not are_partners_connected:
        network.disconnect_partners()
    disconnect_cloud(network, [0])
    network.gateways[0].node._handle_update = lambda *_: None
    network.commit_round()
    network.publish_release()
    network.clock.advance_time(4 * network.parameters.round_period_s)
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    assert network.list_event_values("release_accepted", "release_number") == [2]


@pytest.mark.parametrize("max_datagram_bytes", [128, 1024])
@pytest.mark.parametrize("dead_gateway", [None, 0, 1])
def test_gateways_without_any_backhaul_deliver_their_release(dead_gateway, max_datagram_bytes):
    network = RadioNetwork(max_datagram_bytes=max_datagram_bytes)
    network.run_rounds(1)
    network.publish_release()
    network.disconnect_partners()
    disconnect_cloud(network, [0, 1])
    if dead_gateway is not None:
        network.kill_gateway(dead_gateway)
    agent = network.boot_sensor()
    for _ in range(3):
        network.run_wake(agent)
    assert agent.release == network.release


@pytest.mark.parametrize(
    "schedule_count",
    [
        3,
        pytest.param(
            4, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
        ),
    ],
)
def test_repeated_schedules_leave_a_budget_for_their_releases(schedule_count):
    radio = RadioSettings(poll_interval_s=240, seconds_per_hour=8)
    network = RadioNetwork(1, period_s=60, settings=replace(SETTINGS, round_count=4), radio=radio)
    network.start_scheduler(agent := network.boot_sensor(seconds_per_hour=radio.seconds_per_hour))
    for _ in range(schedule_count):
        network.run_rounds(3)
        network.run_rounds(1, is_training=False)
        network.publish_release()
        network.clock.advance_time(network.version.max_sleep_s)
        assert agent.release == network.release
        network.commit_round(is_training=True)
