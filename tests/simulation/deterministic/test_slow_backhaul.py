"""One round with a large district behind throttled backhauls, with the default timeouts."""

import pytest

from maskvote.cloud.rounds.collection import Collection
from maskvote.protocol.backhaul_messages import VoteInventory
from maskvote.protocol.votes import VoteStatus
from tests.simulation.deterministic import throttled_cluster
from tests.simulation.deterministic.throttled_cluster import ROUND_PERIOD_S, create_throttled_cluster

DISTRICT_SIZES = (200, 8, 8, 8, 8)
SLOW_BIT_RATE, FAST_BIT_RATE = 20e3, 100e6
LARGEST_SUMMARY_S = 19.7  # 200 votes with their ranks and the segments' headers, at SLOW_BIT_RATE


@pytest.fixture(autouse=True, params=[1, 2])
def set_pass_count(request, monkeypatch):
    """These rounds reveal every vote and need one pass. A round above the rule's sample_size needs two."""
    if request.param == 2:
        monkeypatch.setattr(Collection, "_tally_summaries", Collection._request_tallies)


def run_until_deadline(monkeypatch, bit_rates, burst_lead_s, district_sizes=DISTRICT_SIZES):
    """Every sensor votes `burst_lead_s` before the deadline."""
    cluster = create_throttled_cluster(monkeypatch, district_sizes, bit_rates)
    for machine in cluster.servers:
        machine.boot()
    cluster.scheduler.run_for(ROUND_PERIOD_S / 4)
    cluster.scheduler.run_for(
        cluster.find_leader().node._coordinator.get_schedule().remaining_s - burst_lead_s
    )
    cluster.boot_machines()
    cluster.scheduler.run_for(burst_lead_s - 0.001)
    assert len(cluster.checker.acknowledged) == sum(district_sizes)
    return cluster


def measure_commit_s(cluster):
    start_s = cluster.scheduler.now_s
    assert cluster.scheduler.run_for(ROUND_PERIOD_S, lambda: cluster.log.version_number == 1)
    return cluster.scheduler.now_s - start_s


def test_large_district_is_counted_and_its_report_overtakes_its_copies(monkeypatch):
    cluster = run_until_deadline(monkeypatch, [SLOW_BIT_RATE] * 5, burst_lead_s=2.0)
    for sensor in cluster.sensors:
        sensor.kill()
    primary, standby = (gateway.node.intake.vote_log for gateway in cluster.gateways[:2])
    cluster.scheduler.run_for(LARGEST_SUMMARY_S)
    assert len(standby.payloads) < len(primary.payloads) / 2
    measure_commit_s(cluster)
    assert cluster.log.counted == cluster.checker.acknowledged.keys()


def test_resent_votes_are_saved_without_their_copies(monkeypatch):
    cluster = run_until_deadline(monkeypatch, [SLOW_BIT_RATE] * 5, burst_lead_s=12.0)
    assert set(cluster.checker.acknowledged.values()) == {VoteStatus.SAVED}


def test_standby_reports_for_a_large_district_whose_primary_stops_at_the_deadline(monkeypatch):
    cluster = run_until_deadline(monkeypatch, [SLOW_BIT_RATE] * 5, burst_lead_s=60.0)
    cluster.gateways[0].pause()
    measure_commit_s(cluster)
    assert cluster.log.counted == cluster.checker.acknowledged.keys()


def test_slow_gateways_do_not_hold_up_a_fleet_with_a_fast_backhaul(monkeypatch):
    cluster = run_until_deadline(
        monkeypatch, [SLOW_BIT_RATE] * 2 + [FAST_BIT_RATE] * 3, 60.0, (200, 8, 40, 40, 40)
    )
    assert measure_commit_s(cluster) < 3.0


def test_slow_district_is_awaited_if_the_turnout_needs_its_votes(monkeypatch):
    cluster = run_until_deadline(monkeypatch, [SLOW_BIT_RATE] * 2 + [FAST_BIT_RATE] * 3, burst_lead_s=60.0)
    measure_commit_s(cluster)
    assert cluster.log.counted == cluster.checker.acknowledged.keys()


def test_wiped_gateway_gets_no_inventory_until_it_has_its_assignment(monkeypatch):
    cluster = run_until_deadline(monkeypatch, [SLOW_BIT_RATE] * 5, burst_lead_s=60.0)
    dialer, wiped = cluster.gateways[:2]
    wiped.restore_disk({})
    wiped.boot()
    sent = []
    cluster.backhaul.on_send = lambda name, message: sent.append((name, type(message)))
    assert cluster.scheduler.run_for(60, lambda: wiped.node.intake.districts.replicators)
    assert (dialer.name, VoteInventory) not in sent
    assert cluster.scheduler.run_for(5, lambda: (dialer.name, VoteInventory) in sent)


def test_district_whose_report_needs_most_of_the_period_is_counted(monkeypatch):
    monkeypatch.setattr(throttled_cluster, "ROUND_PERIOD_S", 40.0)
    cluster = create_throttled_cluster(monkeypatch, (120, *[5] * 14), [SLOW_BIT_RATE] * 15)
    cluster.boot_machines()
    assert cluster.scheduler.run_for(ROUND_PERIOD_S, lambda: cluster.log.count_rounds() == 3)
    rounds = [record.round for record in cluster.log.records.values() if record.round]
    assert [len(record.reporters) for record in rounds[1:]] == [15, 15]  # Round 1 includes the start-up.


@pytest.mark.parametrize(
    ("slow_bit_rate", "other_bit_rate", "seed"),
    [
        (SLOW_BIT_RATE, FAST_BIT_RATE, 1),
        (SLOW_BIT_RATE / 5, FAST_BIT_RATE, 1),
        (SLOW_BIT_RATE / 8, 2 * SLOW_BIT_RATE, 1),
        (SLOW_BIT_RATE / 8, 2 * SLOW_BIT_RATE, 2),
        (SLOW_BIT_RATE / 8, 2 * SLOW_BIT_RATE, 12),
    ],
)
def test_district_with_two_lines_slower_than_all_others_is_omitted_at_most_once(
    monkeypatch, slow_bit_rate, other_bit_rate, seed
):
    cluster = create_throttled_cluster(
        monkeypatch, (30, 4, 8, 8, 8, 8, 8, 8), [slow_bit_rate] * 2 + [other_bit_rate] * 6, seed
    )
    cluster.boot_machines()
    assert cluster.scheduler.run_for(5 * ROUND_PERIOD_S, lambda: cluster.log.count_rounds() == 4)
    rounds = [record.round for record in cluster.log.records.values() if record.round]
    assert sum(0 not in record.reporters for record in rounds) <= 1
