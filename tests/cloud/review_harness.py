"""A Cluster at the start of a schedule, in which only some sensors have labels."""

from maskvote.cloud.state import commands
from maskvote.protocol.votes import append_statistic
from tests.cloud.cluster_harness import Cluster


class ReviewCluster(Cluster):
    """`used_teachers` has the teacher of each vote, or None, by (round, sensor)."""

    def __init__(self, labelled, rounds, sensor_count=9, cohort_size=None, without_clips=(), statistic=-3.0):
        self._without_clips, self._statistic, self.used_teachers = without_clips, statistic, {}
        super().__init__(3, sensor_count, round_count=0)
        self.unlabelled_sensors = set(range(sensor_count)) - set(labelled)
        command = commands.Configure(2.0, rounds, cohort_size or sensor_count, is_fitted=rounds is None)
        self.run_command(command, is_immediate=True)
        super().boot_machines()

    def boot_machines(self):
        for machine in self.servers:
            machine.boot()

    def import_labels(self, sensor_indexes, is_immediate=False):
        names, count = [f"sensor-{index}" for index in sensor_indexes], len(sensor_indexes)
        ranges = commands.LabelRanges([1_700_000_000] * count, [1_700_086_400] * count, [2] * count)
        self.run_command(commands.ImportLabels(names, ranges), is_immediate)
        self.unlabelled_sensors -= set(sensor_indexes)
        for index in sensor_indexes:
            self.sensors[index].node.is_abstaining = False

    def list_kinds(self):
        return ["labelled" if record.teacher_number is None else "review" for record in self.list_rounds()]

    def finish_schedule(self):
        def find_blocker():
            is_running = self.state.version.is_training or self.state.release_job
            return "the schedule goes on" if is_running else None

        self.wait_until(find_blocker, 600)

    def _draw_vote(self, agent):
        if agent.sensor_index in self._without_clips or (payload := super()._draw_vote(agent)) is None:
            return None
        teachers = agent.review.get_teachers()
        self.used_teachers[agent.version.number + 1, agent.sensor_index] = teachers and teachers.teacher
        statistic = self._statistic if agent.review.kind.needs_statistic else None
        return append_statistic(payload[: agent.settings.vote_size_bytes], statistic)

    def _create_sensor(self, position, host):
        agent = super()._create_sensor(position, host)
        agent.review.has_clips = agent.sensor_index not in self._without_clips
        return agent
