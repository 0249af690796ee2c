"""Reports that can start or end an alarm overtake a backlog, such as that after the loss of a cloud disk."""

import random

import pytest

from maskvote.cloud.reports.segment_blocks import Lane
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.report_backhaul import ReportUpload
from tests.reports.report_harness import ReportCluster, create_report, restart_machines

ONE_WAY_DELAY_S, TIMEOUT_S = 0.15, 15
BACKLOG_COUNT, BACKLOG_TIMEOUT_S = 300, 200
QUIET_BIN, LOUD_BIN = 100, 255


def create_backlog(score_bin=QUIET_BIN):
    """Sensor 2 has the backlog, on a line that needs about a minute for it."""
    cluster = ReportCluster()
    cluster.backhaul.extra_delays_s[get_gateway_name(0)] = ONE_WAY_DELAY_S
    for number in range(BACKLOG_COUNT):
        cluster.submit_report(create_report(number, score_bin=score_bin), sensor=2)
    return cluster


def submit_nights(cluster, score_bins):
    for number, score_bin in enumerate(score_bins):
        cluster.submit_report(create_report(number, score_bin=score_bin))


@pytest.mark.parametrize("backlog_bin", [QUIET_BIN, LOUD_BIN])
@pytest.mark.parametrize("quiet_count", [0, 2])
def test_leak_and_its_end_overtake_a_backlog_with_the_earlier_nights(backlog_bin, quiet_count):
    cluster = create_backlog(backlog_bin)
    submit_nights(cluster, [QUIET_BIN, *[LOUD_BIN] * 3, *[QUIET_BIN] * quiet_count])
    cluster.wait_for_numbers(range(4 + quiet_count), timeout_s=TIMEOUT_S)
    assert len(cluster.list_numbers(0, sensor=2)) < BACKLOG_COUNT
    cluster.wait_for_numbers(range(BACKLOG_COUNT), sensor=2, timeout_s=BACKLOG_TIMEOUT_S)


def test_leak_overtakes_a_backlog_after_a_restart_of_its_gateway():
    cluster = create_backlog()
    submit_nights(cluster, [LOUD_BIN] * 3)
    restart_machines(cluster.gateways[0])
    cluster.wait_for_numbers(range(3), timeout_s=TIMEOUT_S)


def test_two_loud_nights_wait_for_the_backlog():
    cluster = create_backlog()
    submit_nights(cluster, [LOUD_BIN] * 2)
    cluster.scheduler.run_for(TIMEOUT_S)
    assert cluster.list_numbers(0) == []


def test_cloud_node_that_returns_gets_a_forwarded_leak_before_the_backlog():
    cluster = create_backlog()
    cluster.clouds[2].kill()
    submit_nights(cluster, [LOUD_BIN] * 3)
    cluster.wait_for_numbers(range(3), timeout_s=TIMEOUT_S)
    for cloud in cluster.clouds[:2]:
        cloud.kill()
    cluster.clouds[2].boot()
    cluster.wait_for_numbers(range(3), timeout_s=TIMEOUT_S)


def delay_upload_steps(cluster, delay_s):
    """Each cloud node then serves a regular upload only `delay_s` after it came, as among many gateways."""
    for cloud in cluster.clouds:
        lanes, clock = cloud.node.reports._uploads._lanes, cloud.host.clock

        def add_upload(gateway, upload, lanes=lanes, clock=clock, add=lanes.add_upload):
            def add_late_upload():
                add(gateway, upload)
                lanes._lanes[Lane(gateway)][-1].received_s -= delay_s

            return add(gateway, upload) if upload.is_urgent else clock.call_later(delay_s, add_late_upload)

        lanes.add_upload = add_upload


def test_a_busy_cloud_node_does_not_make_its_line_seem_slow():
    cluster = ReportCluster()
    delay_upload_steps(cluster, 0.5)
    for number in range(BACKLOG_COUNT):
        cluster.submit_report(create_report(number), sensor=2)
    cluster.wait_for_numbers(range(BACKLOG_COUNT), sensor=2, timeout_s=10)


def test_one_stall_of_a_cloud_node_does_not_make_its_line_seem_slow():
    cluster = ReportCluster()
    for number in range(BACKLOG_COUNT):
        cluster.submit_report(create_report(number), sensor=2)
    cluster.wait_until(
        lambda: None if len(cluster.list_numbers(0, sensor=2)) > 64 else "it uploads", 5, 0.0001
    )
    cluster.clouds[0].pause()
    cluster.scheduler.run_for(0.5)
    cluster.clouds[0].resume()
    cluster.scheduler.run_for(1)
    assert cluster.get_relay(0).queue.get_confirmed_sequence(cluster.clouds[0].name) == BACKLOG_COUNT


def test_a_new_leak_waits_for_no_regular_upload():
    cluster = ReportCluster()
    delay_upload_steps(cluster, 30)
    cluster.submit_report(create_report(0), sensor=2)
    cluster.scheduler.run_for(1)
    submit_nights(cluster, [LOUD_BIN] * 3)
    cluster.wait_for_numbers(range(3), timeout_s=2)
    assert cluster.list_numbers(0, sensor=2) == []


@pytest.mark.parametrize("seed", range(3))
def test_a_backlog_loses_no_acknowledged_batch_through_power_cuts_and_lost_cloud_disks(seed):
    cluster, rng, counts = ReportCluster(), random.Random(seed), [0] * 3
    cluster.backhaul.extra_delays_s[get_gateway_name(0)] = rng.choice([0.01, ONE_WAY_DELAY_S])
    for _ in range(8):
        for sensor in rng.choices([0, 2], k=20):
            report = create_report(counts[sensor], score_bin=rng.choice([QUIET_BIN, LOUD_BIN]))
            counts[sensor] += cluster.submit_report(report, sensor) is not None
        cluster.scheduler.run_for(rng.uniform(0.4, 2))
        machine = rng.choice([cluster.gateways[0], *cluster.clouds])
        if machine is cluster.clouds[2]:
            machine.restore_disk({})
        machine.cut_power()
        machine.boot()
    for sensor in (0, 2):
        cluster.wait_for_numbers(range(counts[sensor]), sensor, BACKLOG_TIMEOUT_S)


def test_a_new_leak_precedes_the_urgent_reports_of_a_sensor_that_floods():
    cluster, uploads = ReportCluster(), []
    delay_upload_steps(cluster, 30)
    observe_message = cluster.backhaul.on_send
    cluster.backhaul.on_send = lambda name, message: (observe_message(name, message), uploads.append(message))
    for number in range(0, 192, 64):
        cluster.submit_report(create_report(number, 64, score_bin=LOUD_BIN), sensor=2)
    submit_nights(cluster, [LOUD_BIN] * 3)
    cluster.scheduler.run_for(2)
    upload = next(message for message in uploads if isinstance(message, ReportUpload) and message.is_urgent)
    assert [report.sensor for report in upload.reports[:4]] == [0, 0, 0, 2]
