"""Every cloud node compares a staged release with the deployed one, and the leader commits the verdict.

The comparison derives from the reports and the log alone, so a new leader has it already.
"""

from dataclasses import replace as replace_field
from itertools import islice
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.cloud.field.calibration import NoChangeError, RolloutTimer
from maskvote.cloud.field.paired_scores import count_paired_clips, find_label_strata
from maskvote.cloud.field.sensor_nights import date_journal
from maskvote.cloud.field.sensor_rows import SensorRowIndex
from maskvote.cloud.field.tables import POLICY_PART, get_alarm_policy, get_calendar
from maskvote.cloud.reports.records import Record
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.release_state import Releases
from maskvote.cloud.state.stages import count_stages, list_sampled_sensors, widen_stage
from maskvote.cloud.state.version_change import build_version_change
from maskvote.cloud.state.waits import compute_longest_sleep_s
from maskvote.field.stage_comparison import (
    COUNTS_SHAPE,
    Assessment,
    SampleCounts,
    assess_stage,
    compare_releases,
    has_turnout,
)
from maskvote.protocol.stages import FieldComparison, StageVerdict, compute_ranks
from maskvote.runtime.host import Host

STAGE_TIMER_TABLE = "stage_age"
CHECK_INTERVAL_S, STEP_DELAY_S, SENSORS_PER_STEP = 1.0, 0.005, 8
# In longest sleeps. A sensor gets the release in one wake, and reports its scores in the next.
SETTLING_SLEEP_COUNT, TIMEOUT_SLEEP_COUNT = 2, 4
SAMPLE_PARTS = ("releases", "fleet", "next_fleet")

ScalarT = TypeVar("ScalarT", bound=np.generic)


def build_stage_change(state: ClusterState, verdict: StageVerdict, now_s: float) -> Change:
    releases, index = state.releases, state.log.next_index
    staged, deployed = releases.staged, releases.deployed
    assert staged is not None and deployed is not None
    if verdict.decision == "widen":
        return Change({"releases": widen_stage(state, staged)}, stage_verdict=verdict)
    if verdict.decision == "deploy":
        return Change({"releases": releases.deploy_candidate(staged.candidate, index)}, stage_verdict=verdict)
    # The sample accepts only a higher number, so the deployed mask gets that of a new version.
    parts = dict(build_version_change(state, now_s, has_release=True).parts)
    number, note = state.version.number + 1, f"version {verdict.release_number} is stopped: {verdict.reason}"
    parts["releases"] = replace(releases.deploy_candidate(deployed.replace_number(number), index), note=note)
    if (policy := get_alarm_policy(state)).release_number == deployed.release.number:
        parts[POLICY_PART] = replace(policy, release_number=number)  # No alarm waits for a new rule then.
    return Change(parts, stage_verdict=verdict)


def _take_rows(array: NDArray[ScalarT], rows: NDArray[np.intp]) -> NDArray[ScalarT]:
    """Row -1 gives zeros."""
    return np.concatenate([array, np.zeros((1, *array.shape[1:]), array.dtype)])[rows]


class StageMonitor:
    def __init__(
        self,
        host: Host,
        state: ClusterState,
        proposer: Proposer,
        reports: ReportService,
        labels: SensorRowIndex,
    ) -> None:
        self._host, self._state, self._proposer = host, state, proposer
        self._reports, self._labels = reports, labels
        self.timer = RolloutTimer(host, STAGE_TIMER_TABLE)
        self._part_hashes: tuple[bytes, ...] = ()
        self._numbers: tuple[int, int] | None = None  # of the deployed and the staged release
        self._rows: dict[int, int] = {}  # of the next arrays, by sensor
        self._sensors = np.zeros(0, np.intp)
        self._label_entries = np.zeros(0, np.uint32)  # that the counts include
        self._sample = SampleCounts(
            np.zeros((0, *COUNTS_SHAPE), np.int64),
            np.zeros(0, np.int64),
            np.zeros(0, np.bool_),
            np.zeros((0, 2), np.uint8),
        )
        self._queue: dict[int, None] = {}  # an ordered set of sensors
        self._comparison: FieldComparison | None = None
        self._turnout_start: tuple[int, float] | None = None  # a stage's entry, and when it had MIN_TURNOUT
        self._is_proposing = False
        reports.records.add_listener(self._queue_sensor)

    def get_comparison(self) -> FieldComparison | None:
        """Return None without a stage. The result may lack the last seconds' reports."""
        self._update_sample()
        if self._comparison is None and self._numbers is not None:
            self._comparison = compare_releases(self._sample)
        return self._comparison

    def is_overdue(self) -> bool:
        """Whether the operator should decide, because the reports cannot or have not come in time.

        The stage goes on, so later reports and labels can still end it.
        """
        assessment = self._assess_stage()
        return self._has_lasted(TIMEOUT_SLEEP_COUNT) or (assessment is not None and assessment.needs_approval)

    def describe_stage(self) -> str:
        """Return what the stage waits for, or nothing without a stage."""
        staged, deployed = self._state.releases.staged, self._state.release
        if staged is None or deployed is None or (assessment := self._assess_stage()) is None:
            return ""
        number, stage_count = (
            staged.stage.release_number,
            max(staged.stage_number, count_stages(self._state.fleet)),
        )
        state = "has no verdict after the timeout of" if self.is_overdue() else "is in"
        if assessment.needs_approval:
            state = "waits for approval in"
        return (
            f"version {number} {state} stage {staged.stage_number} of {stage_count}: {assessment.reason}; "
            f"`maskvote approve {number}` deploys it, and `maskvote rollback {deployed.number}` stops it"
            + "".join(f"; version {job.version_number} waits for it" for job in self._state.release_jobs)
        )

    def add_comparison(self, change: Change) -> Change:
        """Record the figures so far in a command's entry, if that ends the stage."""
        staged, releases = self._state.releases.staged, change.parts.get("releases")
        if staged is None or not isinstance(releases, Releases) or releases.staged == staged:
            return change
        comparison = self.get_comparison()
        assert comparison is not None
        return replace_field(
            change, stage_verdict=StageVerdict(staged.stage.release_number, None, "", comparison)
        )

    def run_check(self) -> None:
        """Count the new reports and propose a due verdict, now and from then on."""
        delay_s, staged = CHECK_INTERVAL_S, self._state.releases.staged
        if staged is not None:  # Every node times the stage from its start, since any may lead later.
            self.timer.update_age_s(staged.entry_index, 0.0)
        if self._reports.is_synchronized and staged is not None:
            self._update_sample()
            self._queue_relabelled_sensors()
            for sensor in list(islice(self._queue, SENSORS_PER_STEP)):
                with self._host.row_errors.isolate_sensor("stage", sensor):
                    self._count_clips(sensor)
                del self._queue[sensor]
            if self._queue:
                delay_s = STEP_DELAY_S
            else:
                self._propose_verdict()
        self._host.background.call_later(delay_s, self.run_check)

    def _has_lasted(self, sleep_count: int) -> bool:
        if (staged := self._state.releases.staged) is None:
            return False
        age_s = self.timer.update_age_s(staged.entry_index, 0.0)
        start_s = self._host.schedule_clock.get_time_s() - age_s
        return age_s >= sleep_count * compute_longest_sleep_s(self._state, start_s)

    def _update_sample(self) -> None:
        """Keep the counts of the sensors that stay, as when the stage widens or a sensor is revoked."""
        state = self._state
        if (hashes := state.get_part_hashes(SAMPLE_PARTS)) == self._part_hashes:
            return
        staged, deployed, previous_numbers = state.releases.staged, state.release, self._numbers
        self._part_hashes, self._comparison = hashes, None
        if staged is None or deployed is None:
            self._numbers, self._rows, self._queue = None, {}, {}
            return
        self._numbers, stage = (deployed.number, staged.stage.release_number), staged.stage
        sensors = list_sampled_sensors(state.fleet, stage)
        sensors = sensors[~state.next_fleet.get_revoked()[sensors]]
        sensors = sensors[np.argsort(compute_ranks(stage.seed + 1, sensors))]
        held_rows = self._rows if self._numbers == previous_numbers else {}
        sources = np.array([held_rows.get(sensor, -1) for sensor in sensors.tolist()], np.intp)
        counts, strata = (
            _take_rows(self._sample.counts, sources),
            _take_rows(self._sample.label_strata, sources),
        )
        self._sample = SampleCounts(
            counts, state.sensor_districts[sensors], stage.select_uniform_sensors(sensors), strata
        )
        self._sensors, self._label_entries = sensors, _take_rows(self._label_entries, sources)
        self._rows = {sensor: row for row, sensor in enumerate(sensors.tolist())}
        self._queue = {
            sensor: None for sensor in self._rows if sensor in self._queue or sensor not in held_rows
        }

    def _queue_sensor(self, sensor: int) -> None:
        if sensor in self._rows:
            self._queue[sensor] = None

    def _queue_relabelled_sensors(self) -> None:
        entries = self._labels.get_latest_entries()[self._sensors]
        self._queue |= dict.fromkeys(self._sensors[entries != self._label_entries].tolist())
        self._label_entries = entries

    def _count_clips(self, sensor: int) -> None:
        assert self._numbers is not None
        calendar, now_s = get_calendar(self._state), self._reports.clock.get_time_s()
        record = Record(self._reports.records.get_row(sensor))
        journals = [date_journal(journal, calendar, now_s) for journal in record.list_journals()]
        deployed = record.find_previous_scores(self._numbers[0])
        labels, row = self._labels.read_rows(sensor), self._rows[sensor]
        self._sample.counts[row] = count_paired_clips(journals, labels, deployed, self._numbers[1])
        self._sample.label_strata[row], self._comparison = find_label_strata(labels, now_s), None

    def _assess_stage(self) -> Assessment | None:
        staged, comparison = self._state.releases.staged, self.get_comparison()
        if staged is None or comparison is None:
            return None
        is_last = staged.stage_number >= count_stages(self._state.fleet)
        return assess_stage(comparison, is_last, self._has_settled(staged.entry_index, comparison))

    def _has_settled(self, entry_index: int, comparison: FieldComparison) -> bool:
        """The stage's age alone would not do, since it may have passed in an outage."""
        now_s = self._host.duration_clock.get_time_s()
        if not has_turnout(comparison):
            self._turnout_start = None
            return False
        if self._turnout_start is None or self._turnout_start[0] != entry_index:
            self._turnout_start = entry_index, now_s
        has_slept = now_s - self._turnout_start[1] >= self._state.cohort.plan.max_sleep_s
        return has_slept and self._has_lasted(SETTLING_SLEEP_COUNT)

    def _propose_verdict(self) -> None:
        assessment, comparison, log = self._assess_stage(), self.get_comparison(), self._state.log
        if assessment is None or assessment.decision is None or comparison is None or self._numbers is None:
            return
        verdict = StageVerdict(self._numbers[1], assessment.decision, assessment.reason, comparison)
        hashes = self._part_hashes

        def build_change(state: ClusterState) -> Change:
            if state.get_part_hashes(SAMPLE_PARTS) != hashes:
                raise NoChangeError
            return build_stage_change(state, verdict, self._host.schedule_clock.get_time_s())

        def handle_outcome(_: int | Exception) -> None:
            self._is_proposing = False

        if log.is_leader and not self._is_proposing and log.get_wait_reason() is None:
            self._is_proposing = True
            self._proposer.submit_change(build_change, handle_outcome)
