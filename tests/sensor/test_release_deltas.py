"""Production gateways code a later release against the one that a sensor holds."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.gateway.release_bases import MAX_DELTA_OFFER_COUNT, RETAINED_RELEASE_COUNT, ReleaseBases
from maskvote.gateway.sensor_updates import UpdateCache
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.settings import create_settings
from maskvote.protocol import updates
from maskvote.protocol.broadcasts import Beacon, decode_frame
from maskvote.protocol.releases import Release
from maskvote.protocol.sensor_messages import FetchRequest, Section, decode_fetch_reply
from maskvote.sensor.fetching import Fetcher
from tests.sensor.broadcast_harness import PERIOD_S, BroadcastNetwork
from tests.sensor.radio_harness import FEATURES, certify_release, create_key_set
from tests.sensor.test_broadcasts import ATTACKS

SETTINGS = create_settings(LabelledClips(FEATURES, np.arange(16) < 8), 1, mask_bits_per_weight=3, width=24)


def create_network(**options):
    """Return a network whose gateways hold a first release."""
    network = BroadcastNetwork(settings=SETTINGS, **options)
    network.end_schedule()
    network.publish_release()
    return network


def start_holders(network, count):
    """Return sensors that hold the network's release, and wait for their next poll."""
    agents = [network.start_listener(position) for position in range(count)]
    network.clock.advance_time(12 * PERIOD_S)
    assert [agent.release for agent in agents] == [network.release] * count
    for agent in agents:
        agent.listener.receiver.intervals.clear()
    network.frames.clear()
    return agents


def disable_deltas(monkeypatch, sensor_index):
    """Make that sensor send the requests of 0.4.0."""
    build_request = Fetcher._build_request

    def build_old_request(fetcher, *arguments):
        is_old = fetcher.store.sensor_index == sensor_index
        return replace(build_request(fetcher, *arguments), supports_release_base=not is_old)

    monkeypatch.setattr(Fetcher, "_build_request", build_old_request)


def list_object_sizes(network):
    beacons = [frame for _, data in network.frames if isinstance(frame := decode_frame(data), Beacon)]
    return sorted({beacon.content.layout.size_bytes for beacon in beacons if beacon.content})


def count_downlink_bytes(network, agent):
    own = [item for item in network.transmissions if item.sensor_index == agent.sensor_index]
    return sum(len(item.data) for item in own if not item.is_uplink)


def fetch_release(cache, sensor_index, **fields):
    payload, update = cache.build_fetch_reply(sensor_index, FetchRequest(0, supports_sections=True, **fields))
    return decode_fetch_reply(payload).sections[Section.RELEASE], update


def test_a_download_is_coded_against_the_held_release():
    network = create_network(broadcast_address="")
    agent = network.start_listener()
    first_bytes = count_downlink_bytes(network, agent)
    network.transmissions.clear()
    network.publish_similar_release()
    network.run_operation(agent.fetch)
    assert agent.release == network.release
    assert count_downlink_bytes(network, agent) < first_bytes / 2


@pytest.mark.parametrize(
    ("held_release", "supports_base", "is_delta"),
    [(1, True, True), (2, True, True), (0, True, False), (2, False, False)],
)
def test_only_a_sensor_with_a_known_base_gets_a_delta(held_release, supports_base, is_delta):
    network = create_network(broadcast_address="")
    network.publish_similar_release()
    network.publish_similar_release()
    cache = UpdateCache(network.gateways[0].node.intake)
    data, _ = fetch_release(cache, 0, held_release=held_release, supports_release_base=supports_base)
    assert updates.is_release_delta(data) == is_delta


def test_a_restarted_gateway_codes_only_against_its_stored_release():
    network = create_network(broadcast_address="")
    network.publish_similar_release()
    network.start_gateway(0, network.kill_gateway(0))
    network.publish_similar_release()
    cache = UpdateCache(network.gateways[0].node.intake)
    sections = [fetch_release(cache, n, held_release=n, supports_release_base=True)[0] for n in (1, 2)]
    assert list(map(updates.is_release_delta, sections)) == [False, True]


@pytest.mark.parametrize("supports_base", [False, True])
def test_the_partner_resumes_either_coding_in_a_session_without_the_flag(supports_base):
    network = create_network(broadcast_address="")
    network.publish_similar_release()
    primary, standby = (UpdateCache(gateway.node.intake) for gateway in network.gateways.values())
    _, update = fetch_release(primary, 0, held_release=1, supports_release_base=supports_base)
    sections = primary.build_model_sections(
        FetchRequest(0, held_release=1, supports_release_base=supports_base), False, True
    )
    assert updates.is_release_delta(sections[Section.RELEASE]) == supports_base
    assert standby.find_update(0, FetchRequest(0, held_release=1), update.etag) == update


@pytest.mark.parametrize("broadcast_address", ["", None])
def test_a_sensor_with_another_mask_under_the_base_number_gets_the_release(broadcast_address):
    network = create_network(broadcast_address=broadcast_address)
    (agent,) = start_holders(network, 1)
    agent.models.release = replace(
        agent.release,
        publication=replace(agent.release.publication, levels=agent.release.publication.levels[::-1]),
    )
    network.publish_similar_release()
    network.clock.advance_time(2 * network.version.max_sleep_s)
    assert agent.release == network.release
    counters = agent.host.counters
    refusal_count = counters["rejected_certificate"] + counters["rejected_malformed_update"]
    assert 0 < refusal_count <= 2 * MAX_DELTA_OFFER_COUNT


@pytest.mark.parametrize("interval_s", [None, 20])
def test_each_audience_of_a_mixed_fleet_gets_an_object_that_it_can_decode(monkeypatch, interval_s):
    network = create_network(broadcast_interval_s=interval_s)
    disable_deltas(monkeypatch, network.idle_sensors[1])
    start_holders(network, 2)
    network.publish_similar_release()
    agents = [network.start_listener(position) for position in range(3)]  # The first two keep their disks.
    network.clock.advance_time(network.version.max_sleep_s)
    assert [agent.release for agent in agents] == [network.release] * 3
    assert [agent.host.counters["broadcasts_received"] for agent in agents] == [1, 1, 1]
    delta_s, old_s, new_s = (agent.listener.receiver.sum_listening_s() for agent in agents)
    assert old_s == pytest.approx(new_s, rel=0.1)
    if interval_s is None:  # A shorter interval has no room for two grids.
        assert delta_s < 0.6 * old_s and len(list_object_sizes(network)) == 2


@pytest.mark.parametrize("delay_periods", [0, 14])
def test_announced_windows_carry_the_delta_also_after_a_postponement(delay_periods):
    network = create_network()
    start_holders(network, 1)
    network.commit_round(is_training=True)
    agent = network.start_listener()
    datagram_count = len(network.transmissions)
    network.clock.advance_time((1 + delay_periods) * PERIOD_S)
    network.publish_similar_release()
    network.clock.advance_time(6 * PERIOD_S)
    assert (agent.release, len(network.transmissions)) == (network.release, datagram_count)
    assert max(list_object_sizes(network)) < SETTINGS.weight_count / 16


@pytest.mark.parametrize("attack", ATTACKS)
def test_injected_frames_spoil_no_delta(attack):
    network = create_network()
    (agent,) = start_holders(network, 1)
    network.alter_frame = ATTACKS[attack]
    network.publish_similar_release()
    network.clock.advance_time(network.version.max_sleep_s)
    assert agent.release == network.release
    assert agent.host.counters["broadcast_fallbacks"] == (attack == "jamming")
    assert agent.listener.receiver.sum_listening_s() < 5


@settings(derandomize=True, deadline=None, max_examples=12)
@given(st.lists(st.tuples(st.sampled_from(["release", "restart", "join"]), st.integers(0, 400)), max_size=7))
def test_every_sensor_gets_the_last_release_within_the_longest_sleep(steps):
    network = create_network(radio={"poll_interval_s": 3000})
    agents = start_holders(network, 3)
    for action, delay in [*steps, ("release", 0)]:
        network.clock.advance_time(10 * delay)
        if action == "release":
            network.publish_similar_release()
        elif action == "restart":
            network.start_gateway(0, network.kill_gateway(0))
        else:
            agents.append(network.start_listener(len(agents)))
    network.clock.advance_time(network.version.max_sleep_s)
    assert [agent.release for agent in agents] == [network.release] * len(agents)


def test_a_gateway_retains_the_deployed_release_through_any_number_of_stopped_stages():
    def create_release(number):
        return certify_release(Release(number, Publication(bytes([number]), 1, 0.5)), create_key_set(0))

    bases = ReleaseBases(deployed := create_release(1))
    for number in range(2, 10):
        bases.record_releases(deployed, create_release(number))
    bases.record_releases(create_release(10), create_release(9))
    retained = [number for number in range(11) if bases.get_levels(number)]
    assert retained == [1, 8, 9, 10] and len(retained) == RETAINED_RELEASE_COUNT
    assert (bases.previous_number, bases.deployed_number) == (1, 10)
