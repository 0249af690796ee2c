"""A Cluster at the start of a schedule, in which only some sensors have labels."""

from unittest.mock import patch

from maskvote.cloud.state import commands
from maskvote.protocol.votes import append_statistic
from maskvote.sensor.schedule import WakeScheduler
from maskvote.simulation.deterministic import cluster as cluster_module
from tests.cloud.cluster_harness import Cluster


class ReviewCluster(Cluster):
    """`used_teachers` has the teacher of each vote, or None, by (round, sensor)."""

    def __init__(self, labelled, rounds, sensor_count=9, cohort_size=None, without_clips=(), statistic=-3.0):
        self.labelled, self._without_clips, self._statistic = set(labelled), without_clips, statistic
        self.used_teachers = {}
        super().__init__(3, sensor_count, round_count=0)
        command = commands.Configure(2.0, rounds, cohort_size or sensor_count, is_fitted=rounds is None)
        self.run_command(command, is_immediate=True)
        super().boot_machines()

    def boot_machines(self):
        for machine in self.servers:
            machine.boot()

    def import_labels(self, sensor_indexes, is_immediate=False):
        names, count = [f"sensor-{index}" for index in sensor_indexes], len(sensor_indexes)
        ranges = commands.LabelRanges([1000] * count, [2000] * count, [1] * count)
        self.run_command(commands.ImportLabels(names, ranges), is_immediate)
        self.labelled.update(sensor_indexes)
        for index in sensor_indexes:
            self.sensors[index].node.is_abstaining = False

    def list_kinds(self):
        return ["labelled" if record.teacher_number is None else "review" for record in self.list_rounds()]

    def finish_schedule(self):
        def find_blocker():
            return (
                "the schedule goes on" if self.state.version.is_training or self.state.release_job else None
            )

        self.wait_until(find_blocker, 600)

    def _create_sensor(self, position, host):
        with patch.object(cluster_module, "WakeScheduler", self._create_scheduler):
            return super()._create_sensor(position, host)

    def _create_scheduler(self, agent, *_):
        index = agent.sensor_index
        agent.is_abstaining, agent.review.has_clips = (
            index not in self.labelled,
            index not in self._without_clips,
        )

        def compute_vote(version):
            teachers = agent.review.get_teachers()
            if index in self._without_clips or not (teachers or index in self.labelled):
                return None
            self.used_teachers[version.number + 1, index] = teachers and teachers.teacher
            statistic = self._statistic if agent.review.kind.needs_statistic else None
            return append_statistic(self.random.randbytes(agent.settings.vote_size_bytes), statistic)

        return WakeScheduler(agent, compute_vote)
