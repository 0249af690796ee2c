"""Schedules that start without an operator."""

import asyncio

import pytest

from maskvote.cloud.api.queries import list_commands
from maskvote.cloud.api.status import build_status
from maskvote.cloud.commands.retraining import CLUSTER_OPERATOR, DRIFT_BACKOFF_S
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.field.night_calendar import DAY_S
from maskvote.protocol.field_messages import LabelValue
from tests.cloud.test_releases import finish_schedule, gate  # noqa: F401
from tests.field.alarm_harness import AlarmCluster
from tests.provisioning.running_cluster import RunningCluster, wait_until


class IdleCluster(AlarmCluster):
    """Its first schedule has ended on day 0. The sensors vote only within `complete_schedule`."""

    def __init__(self, sensor_count=3):
        super().__init__(3, sensor_count)
        self.run_command(commands.Resume())
        self.complete_schedule()

    def complete_schedule(self):
        self.boot_machines()
        finish_schedule(self)
        self.stop_sensors(range(len(self.sensors)))

    def list_reasons(self):
        """Return those of the unattended schedules, after the time for several checks."""
        self.scheduler.run_for(10)
        rows = asyncio.run(list_commands(self.state, 100))
        return [row.arguments["reason"] for row in rows if row.operator == CLUSTER_OPERATOR]

    def get_note(self):
        return build_status(self.leader).progress.retraining_note


def test_interval_starts_one_schedule_across_failovers_and_never_restarts_it():
    cluster = IdleCluster()
    assert cluster.get_note() == ""
    cluster.run_command(commands.Configure(retrain_interval_days=30))
    cluster.set_time(29)
    assert not cluster.list_reasons() and cluster.get_note().startswith("by the interval of 30 days at ")
    killed = []

    def kill_leader(name, kind, fields):
        if kind == "command_committed" and fields["operator"] == CLUSTER_OPERATOR and not killed:
            killed.append(name)
            cluster.scheduler.call_later(0, cluster.find_leader().kill)

    cluster.event_sinks.append(kill_leader)
    cluster.set_time(31)
    assert len(cluster.list_reasons()) == 1 and killed and cluster.state.version.is_training
    number = cluster.state.version.number
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.set_time(62)
    assert len(cluster.list_reasons()) == 1 and cluster.state.version.number == number
    assert cluster.get_note().endswith("it waits for the running schedule")
    cluster.complete_schedule()
    assert len(cluster.list_reasons()) == 2


def test_operators_retrain_restarts_the_interval_and_a_pause_defers_it():
    cluster = IdleCluster()
    cluster.set_time(20)
    cluster.run_command(commands.Retrain())
    cluster.run_command(commands.Configure(retrain_interval_days=30, stages="never"))
    cluster.complete_schedule()
    cluster.set_time(45)
    assert not cluster.list_reasons()
    cluster.run_command(commands.Pause())
    cluster.set_time(51)
    assert not cluster.list_reasons() and cluster.get_note().endswith("`maskvote resume`")
    cluster.run_command(commands.Resume())
    assert len(cluster.list_reasons()) == 1


def test_one_wrong_clock_starts_no_schedule():
    cluster = IdleCluster()
    cluster.run_command(commands.Configure(retrain_interval_days=30))
    cluster.find_leader().set_clock_offset(100 * DAY_S)
    assert not cluster.list_reasons()


def test_new_labels_start_one_schedule_and_the_next_waits_for_the_stage():
    cluster = IdleCluster()
    cluster.run_command(commands.Configure(retrain_labelled_sensors=2, stages="always"))
    cluster.import_labels((0, -9, -5, LabelValue.LEAK), (0, -4, -1, LabelValue.NO_LEAK))
    assert not cluster.list_reasons() and cluster.get_note() == "for new labels at 2 sensors (1 so far)"
    cluster.import_labels((1, -9, -1, LabelValue.NO_LEAK))
    assert cluster.list_reasons() == ["for new labels at 2 sensors (2 so far)"]
    cluster.complete_schedule()
    assert cluster.get_note() == "for new labels at 2 sensors (0 so far)"
    cluster.import_labels((1, -20, -15, LabelValue.LEAK), (2, -9, -1, LabelValue.NO_LEAK))
    assert len(cluster.list_reasons()) == 1 and cluster.get_note().endswith("waits for the staged release")
    cluster.run_command(commands.ApproveRelease(cluster.state.releases.staged_release.number))
    assert len(cluster.list_reasons()) == 2


@pytest.mark.parametrize("is_configured_first", [False, True])
def test_a_later_release_resets_no_trigger_before_the_first_retrain(is_configured_first):
    """An upgraded cluster has stored no `retrain` either, and its running schedule ends with a release."""
    cluster, configure = AlarmCluster(3, 3), commands.Configure(retrain_labelled_sensors=2)
    for command in [configure] * is_configured_first + [commands.RollBack(0)]:
        cluster.run_command(command)
    cluster.wait_for(lambda: cluster.state.release is not None)
    if not is_configured_first:
        cluster.run_command(configure)
    cluster.import_labels((0, -9, -5, LabelValue.LEAK))
    number = cluster.state.release.number
    cluster.run_command(commands.RollBack(0))
    cluster.wait_for(lambda: cluster.state.release.number > number)
    assert build_status(cluster.leader).progress.retraining_note == "for new labels at 2 sensors (1 so far)"


def test_drift_of_the_fleet_starts_a_schedule_and_no_second_one_within_the_backoff(gate):  # noqa: F811
    cluster = IdleCluster(20)
    cluster.run_command(commands.Configure(retrains_on_drift=True))

    def report_fleet(loud_count, day):
        for sensor in range(20):
            cluster.scripts[sensor].release = cluster.state.release.number
            cluster.report_nights(sensor, "L" if sensor < loud_count else "Q", day)

    report_fleet(2, -1)
    assert not cluster.list_reasons() and cluster.get_note() == "on drift: none so far"
    report_fleet(20, 0)
    (reason,) = cluster.list_reasons()
    assert reason.startswith("on drift: ") and reason.endswith("of the sensors had a leak or uncertain night")
    gate.note = "trusted accuracy fell"
    cluster.complete_schedule()
    assert cluster.evaluate_fleet().drift and len(cluster.list_reasons()) == 1
    cluster.set_time(day := DRIFT_BACKOFF_S // DAY_S + 1)
    report_fleet(20, day)
    assert len(cluster.list_reasons()) == 2


def test_commands_configure_and_show_it_on_real_processes(tmp_path):
    with RunningCluster(tmp_path / "cluster", districts=("d0",), round_count=1) as cluster:
        assert "Retraining: only by `maskvote retrain`" in cluster.run("configure")
        with pytest.raises(InputError, match="--retrain-interval-days nan"):
            cluster.run("configure", "--retrain-interval-days", "nan")
        cluster.run(
            "configure", "--retrain-interval-days", 30, "--retrain-labelled-sensors", 1, "--retrain-on-drift"
        )
        assert "every 30 days, or once 1 sensors have new labels, or on drift" in cluster.run("configure")
        sensors = cluster.start_sensors()
        cluster.wait_for_status(lambda status: status.progress.phase == "finished")
        cluster.stop_nodes(sensors)
        assert "Retrain   by the interval of 30 days at " in cluster.run("status")
        (tmp_path / "labels.csv").write_text("sensor_id,start,end,label\ns0-0,2026-01-01,2026-01-20,leak\n")
        cluster.run("labels", "import", tmp_path / "labels.csv")
        wait_until(lambda: cluster.run_json("audit")[-1]["operator"] == CLUSTER_OPERATOR, "the schedule")
        assert cluster.list_versions()[-1]["source"] == "retrain"
