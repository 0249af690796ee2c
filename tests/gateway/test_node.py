from maskvote.gateway.radio_meter import RadioMeter
from maskvote.protocol.backhaul_messages import MAX_CHANNEL_OCCUPANCY
from tests.simulation.deterministic.scenarios import create_cluster, parametrize_relay_mode


@parametrize_relay_mode
def test_partner_that_withholds_its_votes_delays_serving_only_until_the_merge_timeout(is_relayed):
    cluster = create_cluster(is_relayed=is_relayed)
    transmit = cluster.backhaul.transmit

    def drop_partner_messages(endpoint, item):
        if endpoint.transport.name != "gateway-0" or not type(item).__name__.startswith("Vote"):
            transmit(endpoint, item)

    cluster.backhaul.transmit = drop_partner_messages
    cluster.boot_machines()
    cluster.scheduler.run_for(9)
    assert not cluster.gateways[1].node.is_serving
    cluster.scheduler.run_for(4)
    assert cluster.gateways[1].node.is_serving


def test_occupancy_stays_within_the_range_that_the_cloud_decodes():
    meter = RadioMeter(bits_per_second=1e-9)
    meter.add_bytes(0, 100)
    meter.close_round(1.0)
    assert meter.last_round.channel_occupancy == MAX_CHANNEL_OCCUPANCY
