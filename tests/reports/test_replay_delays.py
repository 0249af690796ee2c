"""How long leaks wait for a large district's replay after a restore, on the simulated clock."""

import pytest

from maskvote.gateway import report_uploader
from maskvote.protocol.report_backhaul import BASE_UPLOAD_REPORT_COUNT
from tests.reports.report_harness import ReportCluster, create_report
from tests.reports.test_restored_reports import RestoredCluster

LEAKING_SENSORS, REPORT_COUNT = range(0, 450, 3), 10  # Gateway 0 serves every third sensor.
MAX_LISTING_DELAY_S = 10
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


class ReplayingCluster(RestoredCluster):
    """The backup lacks all reports of LEAKING_SENSORS, and the backhaul's round trip is 200 ms."""

    def __init__(self):
        ReportCluster.__init__(self, sensor_count=LEAKING_SENSORS.stop + 1)
        self.save_backup()
        for number in range(REPORT_COUNT):
            for sensor in LEAKING_SENSORS:
                self.submit_report(create_report(number, score_bin=255), sensor)
        self.backhaul.min_delay_s = self.backhaul.max_delay_s = 0.1
        self.lose_cloud_disks()
        self.stage_pages()
        self.commit_restore()
        self.wait_for_restore()

    def list_incomplete_sensors(self):
        return [sensor for sensor in LEAKING_SENSORS if len(self.list_numbers(0, sensor)) < REPORT_COUNT]


def limit_window(monkeypatch):
    """Uploads then stay as small as those on a busy line."""
    monkeypatch.setattr(report_uploader, "MAX_WINDOW_REPORT_COUNT", BASE_UPLOAD_REPORT_COUNT)


def test_a_new_leak_overtakes_the_replay_of_earlier_leaks(monkeypatch):
    limit_window(monkeypatch)
    cluster = ReplayingCluster()
    cluster.scheduler.run_for(2)
    cluster.submit_report(create_report(0, 3, score_bin=255), LEAKING_SENSORS.stop)
    cluster.wait_for_numbers(range(3), LEAKING_SENSORS.stop, MAX_LISTING_DELAY_S)
    assert len(cluster.list_incomplete_sensors()) > len(LEAKING_SENSORS) / 2


def test_a_replay_delivers_a_large_districts_leaks_within_10_s():
    cluster = ReplayingCluster()
    cluster.scheduler.run_for(MAX_LISTING_DELAY_S)
    assert cluster.list_incomplete_sensors() == []


@pytest.mark.parametrize(
    ("restarts_gateway", "is_line_busy"),
    [(False, True), (True, False), pytest.param(True, True, marks=known_issue)],
)
def test_a_new_leak_overtakes_earlier_leaks_that_report_again(monkeypatch, restarts_gateway, is_line_busy):
    if is_line_busy:
        limit_window(monkeypatch)
    cluster = ReplayingCluster()
    cluster.submit_report(create_report(0, 3, score_bin=255), LEAKING_SENSORS.stop)
    for sensor in LEAKING_SENSORS:
        cluster.submit_report(create_report(REPORT_COUNT, score_bin=255), sensor)
    if restarts_gateway:
        cluster.gateways[0].kill()
        cluster.gateways[0].boot()
    cluster.scheduler.run_for(MAX_LISTING_DELAY_S)
    assert list(cluster.list_numbers(0, LEAKING_SENSORS.stop)) == [0, 1, 2]
