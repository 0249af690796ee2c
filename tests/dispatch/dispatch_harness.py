"""An AlarmCluster whose sensors have positions, and that runs the dispatchers' commands."""

import time
from functools import partial

from maskvote.cloud.commands.apply import build_command_change
from maskvote.cloud.state import commands
from maskvote.field.labels import resolve_labels
from maskvote.protocol.field_messages import LabelValue
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.simulation.deterministic.deployment import ANCHOR
from maskvote.simulation.deterministic.operator_client import prepare_dispatch
from tests.field.alarm_harness import MIDNIGHT_S, AlarmCluster, get_time_s

METERS_PER_DEGREE = 111_195


def format_day(day, hour=None):
    form = "%Y-%m-%d" if hour is None else "%Y-%m-%d %H:%M"
    return time.strftime(form, time.gmtime(get_time_s(day, hour or 0)))


class DispatchCluster(AlarmCluster):
    """Sensor i is `positions_m[i]` north of a fixed point. IDs omit the prefix of the sensors' names."""

    def __init__(self, positions_m=(0, 1000, 2000)):
        super().__init__(3, len(positions_m))
        names = [sensor.name for sensor in self.sensors]
        self.prefix = names[0].removesuffix("0")
        latitudes = [60 + position_m / METERS_PER_DEGREE for position_m in positions_m]
        self.run_command(commands.UpdateSensors(names, commands.SiteColumns(latitudes, [10.0] * len(names))))

    def run_action(self, command_type, *ids, **fields):
        command = command_type(alarm_ids=[self.prefix + text for text in ids], **fields)
        leader, results = self.leader, []
        request = commands.CommandRequest(f"action-{leader.log.next_index:08}", command)
        prepared, now_s = prepare_dispatch(leader, request), leader.reports.clock.get_time_s()
        options = {"anchor": ANCHOR, "operator": FIRST_OPERATOR, "now_s": now_s}
        build = partial(build_command_change, request=request, prepared=prepared, **options)
        leader.submit_change(build, results.append)
        self._wait_for_result(results)
        self.scheduler.run_for(1)

    def close_alarms(self, *ids, outcome="leak", repaired=None):
        self.run_action(commands.CloseAlarms, *ids, outcome=outcome, repaired=repaired)

    def add_night(self, day, letters):
        """Move to that morning, and report letter i for sensor i."""
        self.set_time(day)
        for sensor, letter in enumerate(letters):
            self.report_nights(sensor, letter, day)
        self.scheduler.run_for(3)

    def list_cells(self, *names, cloud=None, **filters):
        """Return a string of each row's alarm ID and named fields. Silences are omitted."""
        rows = (row for row in self.list_alarms(cloud, **filters).alarms if row.state != "silent")
        cells = ([str(getattr(row, name)) for name in ("alarm_id", *names)] for row in rows)
        return [" ".join(cell.removeprefix(self.prefix) for cell in row) for row in cells]

    def list_ranges(self, sensor=0):
        """Return the labels in force as (label, start, end), in whole hours since day 0 began."""
        return [
            (LabelValue(value).name.lower(), *((time_s - MIDNIGHT_S) // 3600 for time_s in times_s))
            for _, index, *times_s, value in resolve_labels(self.take_snapshot().labels).tolist()
            if index == sensor
        ]
