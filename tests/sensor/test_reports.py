"""Every batch reaches both gateways, an urgent one at once, and within the radio allowance."""

import random

import pytest
from msgspec.structs import replace

from maskvote.protocol.reports import Batch, BatchSource, Receipt, Stamp, encode_receipt
from maskvote.protocol.sensor_messages import FetchRequest, Section
from maskvote.sensor.agent import WakeResult
from tests.sensor.device_harness import Device, record_nights
from tests.sensor.radio_harness import LATENCY_S, RadioNetwork
from tests.sensor.test_restarts import LEAK_NIGHTS, QUIET_NIGHTS, create_field_network

DAY_S = 86400


def age_journal(agent, boot, minutes, batch_count):
    journal = agent.journal
    journal._row.boot, journal.first_number = boot, batch_count
    journal._offset_s += 60 * minutes
    for cursor in agent.reporter._row.cursors.values():
        cursor.next_number = batch_count


def count_batches(network):
    return [len(batches) for batches in network.batches]


@pytest.mark.parametrize("max_datagram_bytes", [64, 70, 80, 1024])
@pytest.mark.parametrize("is_refused", [False, True])
def test_both_gateways_get_a_leaks_batches_in_one_wake(max_datagram_bytes, is_refused):
    network = create_field_network(max_datagram_bytes=max_datagram_bytes)
    if is_refused:  # Both gateways are behind the sensor.
        network.enrollment = replace(network.enrollment, genesis=replace(network.version, number=99))
    result = Device(network, is_restarted=True).run_wake(lambda agent: record_nights(agent, LEAK_NIGHTS))
    assert (result is WakeResult.UNREACHABLE, count_batches(network)) == (is_refused, [4, 4])


def test_a_batch_fits_the_smallest_datagram_beside_the_numbers_of_ten_years():
    network = create_field_network(max_datagram_bytes=64)
    network.run_wake(agent := network.boot_sensor())
    age_journal(agent, 80_000, 5_300_000, 15_000)
    agent.reporter.has_recorder = True
    stamps = Stamp(79_998, 5_299_440), Stamp(79_999, 5_299_500)  # of hourly boots
    batch = Batch(BatchSource.FILE_TIMES, *stamps, 1, 2**31, 2**31, 150, 1, clock_minutes=2**31 // 60 + 60)
    for _ in range(3):
        agent.journal.add_batch(batch, 30_000_000)
        network.run_operation(agent.fetch)
    assert network.batches == (dict.fromkeys(range(15_000, 15_003), batch),) * 2


def test_a_batch_that_no_longer_fits_starts_a_new_journal():
    network = create_field_network(max_datagram_bytes=64)
    age_journal(agent := network.boot_sensor(), 2**30, 2**30, 2**29)
    agent.journal.add_batch(
        Batch(BatchSource.FILE_TIMES, Stamp(1, 1), Stamp(2**30, 2**30), 2000, 0, 20_000), 2**31
    )
    network.run_wake(agent)
    assert (len(network.events["journal_replaced"]), agent.journal.get_stamp().boot) == (1, 1)


def test_batches_reach_the_standby_after_its_outage_despite_forged_receipts():
    network = create_field_network()
    network.commit_round(is_training=False)
    (device := Device(network, is_restarted=True)).run_wake()
    network.gateways[0].node.intake.reports.handle_fetch = lambda *_: {
        Section.RECEIPT: encode_receipt(Receipt(0, True))
    }
    network.get_delays = lambda item: [] if item.gateway_index else [LATENCY_S]
    device.run_wake(lambda agent: record_nights(agent, LEAK_NIGHTS))
    device.run_wake()
    network.set_impairments()
    end_s = network.clock.time_s + DAY_S + network.version.max_sleep_s
    while network.clock.time_s + device.sleep_s < end_s:
        device.run_wake()
    assert count_batches(network) == [0, 4]


def test_a_gateway_that_has_lost_its_disk_gets_the_earlier_batches_again():
    network = create_field_network()
    record_nights(agent := network.boot_sensor(), QUIET_NIGHTS)
    network.run_wake(agent)
    network.kill_gateway(0)
    network.start_gateway(0)
    network.batches[0].clear()
    record_nights(agent, [-3])
    network.run_wake(agent)
    assert sorted(network.batches[0]) == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("receipt", [Receipt(10**6), Receipt(is_conflict=True)])
def test_a_gateway_that_always_claims_a_gap_or_conflict_is_believed_once(receipt):
    network = create_field_network()
    network.gateways[0].node.intake.reports.handle_fetch = lambda *_: {
        Section.RECEIPT: encode_receipt(receipt)
    }
    agent = network.boot_sensor()
    for _ in range(6):
        record_nights(agent, [3])
        network.run_wake(agent)
    assert len(network.events["journal_replaced"]) == receipt.is_conflict
    assert network.list_event_values("report_acknowledged", "gateway_index").count(0) <= 7
    assert len(network.batches[1]) == agent.journal.next_number >= 5


@pytest.mark.parametrize("seed", range(8))
def test_both_gateways_get_all_batches_despite_losses_and_power_cuts(seed):
    rng = random.Random(seed)
    network = create_field_network(max_datagram_bytes=rng.choice([64, 100, 1024]), seed=seed)
    network.set_impairments(0.3, 0.2, 5)
    for _ in range(12):
        record_nights(
            agent := network.boot_sensor(seconds_per_hour=3000), rng.choices([-3, 3], k=rng.randrange(4))
        )
        agent.fetch(lambda _: None)
        network.clock.advance_time(rng.uniform(0.1, 60))
    network.set_impairments()
    record_nights(agent := network.boot_sensor(seconds_per_hour=3000), LEAK_NIGHTS)
    network.run_wake(agent)
    assert network.batches == (dict(enumerate(entry.batch for entry in agent.journal.entries)),) * 2


def measure_daily_bytes(is_restarted, source, clip_count, period_s):
    """Return the radio bytes per day of a sensor in its second year. Without `source`, it has no recorder."""
    network = create_field_network(period_s=period_s)
    network.commit_round(is_training=False)
    device, start_s, first_bytes = Device(network, is_restarted), network.clock.time_s, 0
    device.run_wake(lambda agent: age_journal(agent, 8000 * is_restarted + 9, 365 * 1440, 365))
    if source is not None:
        device.run_wake(
            lambda agent: (
                age_journal(agent, agent.journal.get_stamp().boot, 0, 365),
                record_nights(agent, [-3]),
            )
        )

    def scan_clips(agent):
        journal, agent.reporter.has_recorder = agent.journal, source is not None
        now, time_s = journal.get_stamp(), 2**31 * bool(source)
        if source is not None and journal.next_number - 365 <= (network.clock.time_s - start_s) // DAY_S:
            span_s = 3600 * (clip_count - 1) * bool(source)
            clock_minutes = ((time_s + span_s) // 60 + now.minutes - journal.last_scan.minutes) * bool(source)
            journal.add_batch(
                Batch(
                    source,
                    journal.last_scan,
                    now,
                    clip_count,
                    time_s,
                    time_s + span_s,
                    100,
                    clock_minutes=clock_minutes,
                ),
                agent.release.number,
            )
        journal.record_scan(now)

    while network.clock.time_s + device.sleep_s < start_s + 31.4 * DAY_S:
        device.run_wake(scan_clips)
        if network.clock.time_s < start_s + 3.4 * DAY_S:
            first_bytes, first_count = network.get_total_bytes(), len(network.transmissions)
    return (
        network.get_total_bytes() - first_bytes + 37.5 / 2 * (len(network.transmissions) - first_count)
    ) / 28


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("source", [BatchSource.STAMPS, BatchSource.FILE_TIMES])
def test_reports_cost_a_nightly_recorder_at_most_30_ms_a_day(is_restarted, source):
    with_reports, without = (measure_daily_bytes(is_restarted, value, 3, 600) for value in (source, None))
    assert 0.01 < (with_reports - without) * 8 / 20000 <= 0.03


@pytest.mark.parametrize(("path_bytes", "is_uplink"), [(256, False), (100, False), (100, True), (64, None)])
def test_a_link_that_drops_large_datagrams_still_carries_the_release_and_a_vote(path_bytes, is_uplink):
    network = create_field_network()
    network.get_delays = lambda item: (
        [LATENCY_S] * (len(item.data) <= path_bytes or is_uplink is (not item.is_uplink))
    )
    device = Device(network, is_restarted=True)
    results = [device.run_wake() for _ in range(60)]
    assert results[-3:] == [WakeResult.VOTE_SAVED] * 3 and device.agent.release
    assert path_bytes / 2 < network.list_event_values("datagram_limit_lowered", "max_datagram_bytes")[-1]


def test_an_outage_does_not_lower_the_datagram_size():
    network = RadioNetwork(1)
    network.start_scheduler(network.boot_sensor())
    for loss_rate in (0, 1, 0, 1, 0):
        network.set_impairments(loss_rate)
        network.run_rounds(10)
    assert not network.events["datagram_limit_lowered"]


def test_a_batch_that_is_revised_while_its_report_is_in_flight_is_sent_again():
    network = create_field_network()
    network.run_wake(agent := network.boot_sensor())
    record_nights(agent, [-3])
    _, report = agent.reporter.extend_request(0, FetchRequest(0), 900)
    revised = replace(report.batches[0], score_bin=200, positive_count=1, revision=1)
    agent.journal.rescore_batch(0, revised, report.release)
    agent.reporter.resend_batches(0)
    assert agent.reporter.apply_reply(0, report, {Section.RECEIPT: encode_receipt(Receipt())})
    network.run_wake(agent)
    assert network.batches[0] == {0: revised}
