"""No input of one gateway, sensor or operator ends a node, neither at once nor at a restart."""

import zoneinfo
from importlib.resources import files

import msgspec
import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.field import sensor_nights
from maskvote.cloud.field.alarm_history import EVENT_TABLE
from maskvote.cloud.field.tables import POLICY_PART, AlarmPolicy, get_calendar
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.errors import InputError, StorageError
from maskvote.field.night_calendar import NightCalendar, parse_time_zone
from maskvote.protocol.backhaul_messages import DECODERS, UncountedVotes
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.runtime.row_errors import RowErrors
from tests.field.alarm_harness import AlarmCluster
from tests.reports.report_harness import restart_machines


@pytest.mark.parametrize("sensor_index", [-1, -(2**63), 2**32, 2**64 - 1])
def test_an_uncounted_vote_of_an_impossible_sensor_does_not_decode(sensor_index):
    encoded = msgspec.msgpack.encode(UncountedVotes([UncountedVote(1, sensor_index, Outcome.LOST)]))
    with pytest.raises(msgspec.ValidationError):
        DECODERS["gateway", "cloud"].decode(encoded)


def test_an_error_in_one_sensors_data_is_shown_and_stops_nothing_else(monkeypatch):
    date_journal = sensor_nights.date_journal

    def fail_for_one_journal(journal, *arguments):
        if journal.journal_id == b"bad":
            raise OverflowError
        return date_journal(journal, *arguments)

    monkeypatch.setattr(sensor_nights, "date_journal", fail_for_one_journal)
    cluster = AlarmCluster()
    cluster.scripts[0].journal_id = b"bad"
    cluster.report_nights(0, "LLL")
    restart_machines(*cluster.clouds)
    cluster.wait_for(lambda: cluster.leader.field.monitor.is_ready)
    cluster.report_nights(1, "LLL")
    assert (cluster.list_history(0), cluster.list_history(1)) == ([], ["1 leak"])
    for cloud in cluster.clouds:
        assert "cannot be processed: sensor-0" in build_status(cloud.node).reason
        assert cloud.host.counters["row_errors"]
    monkeypatch.undo()
    cluster.wait_for(lambda: cluster.list_history(0) == ["1 leak"])
    assert "cannot be processed" not in build_status(cluster.leader).reason


def test_an_undecodable_row_of_events_ends_no_node_at_its_start():
    cluster = AlarmCluster()
    for cloud in cluster.clouds:
        cloud.host.store.put(EVENT_TABLE, 0, b"\x01")
        cloud.host.store.sync()
    restart_machines(*cluster.clouds)
    cluster.wait_for(lambda: cluster.leader.field.monitor.is_ready)
    cluster.report_nights(1, "LLL")
    assert cluster.list_history(1) == ["1 leak"]
    assert "cannot be processed: sensor-0" in build_status(cluster.leader).reason


def test_a_failing_disk_still_stops_the_node():
    with pytest.raises(StorageError), RowErrors({}).isolate_sensor("alarms", 0):
        raise StorageError


@pytest.fixture
def local_zone(tmp_path):
    """The name of a zone file that only this machine has."""
    (tmp_path / "localtime").write_bytes(files("tzdata.zoneinfo").joinpath("Japan").read_bytes())
    zoneinfo.reset_tzpath([str(tmp_path)])
    zoneinfo.ZoneInfo.clear_cache()
    yield "localtime"
    zoneinfo.reset_tzpath()
    zoneinfo.ZoneInfo.clear_cache()


def test_only_names_that_every_machine_has_enter_the_log(local_zone):
    assert parse_time_zone("posix/Europe/Oslo") == parse_time_zone("Europe/Oslo") == "Europe/Oslo"
    for name in (local_zone, "", "Europe", "../zones", "right/Europe/Oslo", "tzdata.zi", "__init__.py"):
        with pytest.raises(InputError, match="expected an IANA name"):
            parse_time_zone(name)


def test_a_name_that_an_earlier_release_logged_keeps_its_nights(local_zone):
    for name in (local_zone, "posix/Asia/Tokyo"):
        assert NightCalendar(name).get_time_s(1, 9) == NightCalendar("UTC").get_time_s(1, 0)


def test_a_logged_zone_that_a_node_lacks_is_shown_and_can_be_corrected():
    cluster = AlarmCluster()
    cluster.leader.submit_change(lambda _: Change({POLICY_PART: AlarmPolicy(time_zone="Mars/Jezero")}), print)
    cluster.scheduler.run_for(10)
    restart_machines(*cluster.clouds)
    cluster.wait_for(lambda: "lacks the time zone 'Mars/Jezero'" in build_status(cluster.leader).reason)
    cluster.run_command(commands.Configure(time_zone="Europe/Oslo"))
    assert get_calendar(cluster.leader.state).zone.key == "Europe/Oslo"
    assert "time zone" not in build_status(cluster.leader).reason
