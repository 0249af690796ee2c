"""Compares every node of the deterministic cluster with the reference model after each random operation.

The model ignores faults and the transport of reports, so each comparison also shows that they change nothing.

    python -m tests.dispatch.model_check --first-seed 4001 --seed-count 2000 --jobs 8
"""

import argparse
import random
import sys
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from maskvote.cloud.dispatch.actions import Status
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.field.nights import THRESHOLD_BIN
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource
from tests.dispatch.dispatch_harness import format_day
from tests.dispatch.model_cluster import ROLLOUT_THRESHOLD, ModelCluster, patch_cloud_nodes
from tests.dispatch.model_mutations import MUTATIONS
from tests.dispatch.reference_model import AlarmName, FleetModel, Night, RefusedError, Repair
from tests.field.alarm_harness import get_time_s

OPERATION_COUNT = 45
OPERATION_WEIGHTS = {
    "night": 28,
    "pause_recordings": 1,
    "rescore": 5,
    "threshold": 4,
    "rollout": 2,
    "revocation": 2,
    "import": 3,
    "acknowledge": 2,
    "close": 12,
    "reopen": 2,
    "stale_command": 2,
    "close_silence": 1,
    "rotation": 1,
    "fault": 7,
}
NEUTRAL_OPERATIONS = ("fault", "rotation")
SCORES = {"L": 24, "F": 4, "N": -8, "Q": -24, "?": 24}  # loud, faint, nearly loud, quiet, uncertain
THRESHOLDS = (-16, 0, 0, 8)
CLIP_SCHEDULES_H = ((2,), (-1,), (-1, 2, 3))  # from the midnight within the night
FAULTS = ("own", "empty", "empty", "old", "pause", "isolation", "clock", "restart", "upgrade", "restore")
COMMAND_TYPES = {
    "acknowledge": commands.AcknowledgeAlarms,
    "close": commands.CloseAlarms,
    "reopen": commands.ReopenAlarms,
}


class ModelMismatchError(AssertionError):
    """The message starts with the name of what differs."""


@dataclass
class Recorder:
    """`unsent` has (night number, letter). `first_batches` has the first batch number of each sent night."""

    clips_h: tuple[int, ...]
    letter: str
    unsent: list[tuple[int, str]]
    first_batches: list[int] = field(default_factory=list)


def create_batch(letter, night_number, clips_h):
    times_s = get_time_s(night_number, clips_h[0]), get_time_s(night_number, clips_h[-1])
    scores = THRESHOLD_BIN + SCORES[letter], len(clips_h) * (SCORES[letter] > 0), letter == "?"
    return Batch(
        BatchSource.IMPORT_WITH_ALARMS, UNKNOWN_STAMP, UNKNOWN_STAMP, len(clips_h), *times_s, *scores
    )


def require_equal(name, expected, actual):
    if expected != actual:
        raise ModelMismatchError(f"{name}: expected {expected}, got {actual}")


class ModelCheck:
    """Sensors 0 and 1 are neighbors. `transport_seed` decides only how reports are split and repeated."""

    def __init__(self, seed, transport_seed=None):
        self.random, self.transport = random.Random(seed), random.Random(f"{transport_seed or seed}")
        self.cluster, self.model = ModelCluster((0, 100)), FleetModel((0, 100))
        self.day, self.trace = 0, []
        self.revisions = defaultdict(dict)  # of the listed rows: by alarm, and by its number of actions then
        self.recorders = [
            Recorder(self.random.choice(CLIP_SCHEDULES_H), letters[-1], list(enumerate(letters, -2)))
            for letters in (
                self.random.choice(("LLL", "LLL", "L?L")),
                self.random.choice(("QQQ", "QQL", "LLL")),
            )
        ]
        self.run_night(wake_probability=1)

    def set_time(self, hour):
        """The hour differs from that of two days ago, so that no silence starts within an operation."""
        hour += self.day // 2 % 2
        self.cluster.set_time(self.day, hour)
        self.model.set_time(24 * self.day + hour)

    def set_afternoon(self):
        self.set_time(15)

    def run_night(self, wake_probability=0.75):
        """A sensor that misses its wake reports those nights with the next one."""
        self.day += 1
        self.set_time(8)
        descriptions = []
        for sensor, recorder in enumerate(self.recorders):
            if self.random.random() < 0.35:
                recorder.letter = self.random.choice("LLLLQQQQFN?")
            recorder.unsent.append((self.day, recorder.letter))
            if self.random.random() < wake_probability and not self.model.sensors[sensor].is_revoked:
                self.report_nights(sensor)
            descriptions.append(recorder.letter + "(unsent)" * bool(recorder.unsent))
        self.set_afternoon()
        return descriptions

    def report_nights(self, sensor):
        recorder, script, nights = self.recorders[sensor], self.cluster.scripts[sensor], []
        clips_h, first_number = recorder.clips_h, len(script.batches)
        for number, letter in recorder.unsent:
            recorder.first_batches.append(len(script.batches))
            split = self.transport.randrange(len(clips_h))
            script.batches += [
                create_batch(letter, number, h) for h in (clips_h[:split], clips_h[split:]) if h
            ]
            times_h = 24 * number + clips_h[0], 24 * number + clips_h[-1]
            nights.append(Night(number, SCORES[letter], letter == "?", *times_h, script.release))
        if len(nights) == 1 and len(script.batches) == first_number + 2 and self.transport.random() < 0.5:
            last_batch = script.batches.pop()
            self.cluster.run_fetch(sensor, first_number)
            script.batches.append(last_batch)
        self.send_batches(sensor, first_number)
        self.model.sensors[sensor].report_nights(nights)
        recorder.unsent = []

    def send_batches(self, sensor, first_number):
        """Either gateway, or both, may get the report, which may repeat earlier batches."""
        first_number = max(0, first_number - self.transport.choice((0, 0, 2)))
        for gateway in self.transport.choice(((0,), (0,), (1,), (0, 1))):
            self.cluster.run_fetch(sensor, first_number, sensor + gateway)

    def run_pause_recordings(self):
        """Closures expire, and labels skip a gap, only after weeks."""
        day_count = self.random.choice((2, 15, 30)) if self.day < 30 else 2
        self.day += day_count
        return day_count, *self.run_night()

    def run_rescore(self):
        sensor = self.random.randrange(2)
        if self.model.sensors[sensor].is_revoked or self.recorders[sensor].unsent:
            return "skipped"
        letters = "".join(self.random.choices("LLQQN", k=self.random.choice((3, 4))))
        self.rescore_nights(sensor, letters)
        return sensor, letters

    def rescore_nights(self, sensor, letters):
        recorder, script = self.recorders[sensor], self.cluster.scripts[sensor]
        self.cluster.deploy_release()
        self.cluster.scheduler.run_for(3)  # During a rollout, the nodes score the trusted clips.
        script.release = self.cluster.take_snapshot().release_number
        first_numbers = recorder.first_batches[-len(letters) :]
        stop_numbers = [*first_numbers[1:], len(script.batches)]
        for letter, *bounds in zip(letters, first_numbers, stop_numbers, strict=True):
            for number in range(*bounds):
                batch, scored = script.batches[number], create_batch(letter, 0, (0,))
                positive_count = batch.clip_count * scored.positive_count
                script.batches[number] = replace(
                    batch, score_bin=scored.score_bin, positive_count=positive_count, is_uncertain=False
                )
        self.cluster.run_fetch(sensor, first_numbers[0])
        self.model.sensors[sensor].rescore_nights([SCORES[letter] for letter in letters], script.release)

    def run_rollout(self):
        self.cluster.start_rollout()
        self.model.set_threshold(self.model.sensors[0].threshold, ROLLOUT_THRESHOLD)

    def run_threshold(self):
        """A derived rule ends a rollout."""
        self.cluster.set_threshold(threshold := self.random.choice(THRESHOLDS))
        self.model.set_threshold(threshold)
        return threshold

    def run_revocation(self):
        """Reinstate the revoked sensor, or else revoke one."""
        revoked = [sensor for sensor, model in enumerate(self.model.sensors) if model.is_revoked]
        sensor = revoked[0] if revoked else self.random.randrange(2)
        self.set_revoked(sensor, not revoked)
        if not revoked and self.random.random() < 0.6:
            self.compare_nodes()
            self.set_revoked(sensor, False)
        return sensor, self.model.sensors[sensor].is_revoked

    def set_revoked(self, sensor, is_revoked):
        self.cluster.set_revoked(sensor, is_revoked)
        self.model.sensors[sensor].set_revoked(is_revoked)

    def run_import(self):
        first_day, label = self.day - self.random.randrange(5), self.random.choice(list(LabelValue))
        self.import_labels(sensor := self.random.randrange(2), first_day, label)
        return sensor, first_day, label.name

    def import_labels(self, sensor, first_day, label):
        self.cluster.import_labels((sensor, first_day, self.day, label))
        self.model.sensors[sensor].import_labels(first_day, self.day, label.name.lower())

    def run_acknowledge(self):
        return self.run_command("acknowledge", *self.draw_target())

    def run_reopen(self):
        return self.run_command("reopen", *self.draw_target())

    def run_close(self):
        return self.run_command("close", *self.draw_target(), *self.draw_outcome())

    def run_stale_command(self):
        """Use the row that the list showed some operations ago, or now."""
        name = self.draw_target()[0]
        if not (seen := self.revisions[name]):
            return "skipped"
        action_count, revision = self.random.choice(list(seen.items())[-3:])
        verb = self.random.choice(list(COMMAND_TYPES))
        outcome = self.draw_outcome() if verb == "close" else ()
        return self.run_command(verb, name, False, *outcome, seen=(action_count, revision))

    def draw_target(self):
        """Return an alarm's name, usually a sensor's latest, and whether the command names its group."""
        sensor = self.random.choice((0, 0, 1))
        number = max(1, len(self.model.sensors[sensor].alarms) - (self.random.random() < 0.2))
        return AlarmName(sensor, number), self.random.random() < 0.4

    def draw_outcome(self):
        """Return the outcome, and the repair's day and hour. Either may be None."""
        outcome = self.random.choice(("leak", "leak", "leak", "leak", "no_leak", "unknown"))
        if outcome != "leak" or self.random.random() < 0.25:
            return outcome, None, None
        return outcome, self.day - self.random.choice((0, 0, 1, 1, 3)), self.random.choice((14, 14, 1, None))

    def run_command(self, verb, name, is_group, outcome=None, repair_day=None, repair_hour=None, seen=None):
        """`seen` has the number of the alarm's actions and its revision when the dispatcher saw it."""
        fields, repair = {"outcome": outcome} if outcome else {}, None
        if repair_day is not None:
            fields["repaired"] = format_day(repair_day, repair_hour)
            hours = (0, 24) if repair_hour is None else (repair_hour, repair_hour)
            repair = Repair(*(24 * repair_day + hour for hour in hours))
        if seen is not None:
            fields["expected_revisions"] = {self.cluster.prefix + self.cluster.find_id(name): seen[1]}
        expected = actual = "accepted"
        try:
            self.model.run_command(verb, name, is_group, outcome, repair, seen and seen[0])
        except RefusedError:
            expected = "refused"
        try:
            self.cluster.run_action(COMMAND_TYPES[verb], self.cluster.find_id(name, is_group), **fields)
        except InputError:
            actual = "refused"
        description = f"{name.sensor}-{'g' * is_group}{name.number}", outcome, repair_day, repair_hour
        require_equal(f"refusal of {verb} {description}", expected, actual)
        return *description, actual

    def run_close_silence(self):
        rows = [row for row in self.cluster.list_alarms().alarms if row.state == "silent"][:1]
        for row in rows:
            self.cluster.close_alarms(row.alarm_id.removeprefix(self.cluster.prefix), outcome="unknown")
            self.model.sensors[self.cluster.sensor_indexes[row.sensor_id]].is_silence_closed = True
        return [row.alarm_id for row in rows]

    def run_rotation(self):
        if any(model.is_revoked for model in self.model.sensors):
            return "skipped"
        self.cluster.rotate_key(sensor := self.random.randrange(2))
        return sensor

    def run_fault(self):
        if self.cluster.has_fault:
            self.cluster.end_fault()
            return "end"
        return self.start_fault(self.random.choice(FAULTS))

    def start_fault(self, kind):
        cluster, index = self.cluster, self.random.randrange(3)
        if kind == "clock":
            cluster.shift_clock(
                self.random.randrange(len(cluster.servers)), self.random.choice((-40, -2, 2, 40))
            )
        elif kind == "isolation":
            cluster.isolate_cloud(index)
        elif kind == "pause":
            cluster.pause_cloud(index)
        elif kind in ("own", "empty", "old"):
            cluster.stop_cloud(index, kind)
        else:
            functions = {"restart": cluster.restart_servers, "upgrade": cluster.upgrade_clouds}
            functions.get(kind, cluster.restore_current_backup)()
        return kind, index

    def run_operations(self, operation_count=OPERATION_COUNT):
        """Raise ModelMismatchError at the first difference."""
        weights = OPERATION_WEIGHTS
        for name in self.random.choices(list(weights), list(weights.values()), k=operation_count):
            self.trace.append(name)
            previous = self.cluster.read_state() if name in NEUTRAL_OPERATIONS else None
            self.trace[-1] += f" {getattr(self, f'run_{name}')()} @{self.day}"
            self.compare_nodes(is_settled=name == "night")
            if previous is not None:
                require_equal(f"state after {name}", previous, self.cluster.read_state())
        self.trace.append("end of the fault")
        self.cluster.end_fault()
        self.compare_nodes(is_settled=True)

    def compare_nodes(self, is_settled=False):
        if not is_settled:
            self.cluster.wait_until_settled()
        first, *others = clouds = self.cluster.list_running()
        for cloud in clouds:
            self.compare_nights(cloud)
        self.compare_histories(first)
        self.compare_list(first)
        self.compare_labels(first)
        expected = self.cluster.read_state(first)
        for cloud in others:
            require_equal(f"state of cloud node {cloud}", expected, self.cluster.read_state(cloud))

    def compare_nights(self, cloud):
        for sensor, (recorder, model) in enumerate(zip(self.recorders, self.model.sensors, strict=True)):
            expected = [(n.number, n.score, n.is_uncertain, len(recorder.clips_h)) for n in model.nights]
            require_equal("nights", expected, self.cluster.read_nights(cloud, sensor))

    def compare_histories(self, cloud):
        model, (states, actions, groups) = self.model, self.cluster.read_histories(cloud)
        names = model.list_names()
        histories = {
            n: [s for number, s in model.sensors[n.sensor].history if number == n.number] for n in names
        }
        require_equal("history", histories, states)
        expected_actions = {name: model.get_alarm(name).actions for name in names}
        require_equal("actions", expected_actions, {name: actions.get(name, []) for name in names})
        require_equal("groups", {name: model.list_group(name)[0] for name in names}, groups)

    def compare_list(self, cloud):
        cluster, model = self.cluster, self.model
        rows = [(cluster.parse_name(row.alarm_id), row) for row in cluster.list_alarms(cloud).alarms]
        expected = {
            name: (state, model.get_alarm(name).status)
            for name in model.list_names()
            if (state := model.sensors[name.sensor].get_listed_state(model.get_alarm(name)))
        }
        for row in cluster.list_alarms(cloud, statuses=tuple(Status)).alarms:
            if name := cluster.parse_name(row.alarm_id):
                self.revisions[name][len(model.get_alarm(name).actions)] = row.revision
        require_equal("list", expected, {name: (row.state, row.status) for name, row in rows if name})
        require_equal(
            "silences",
            [index for index, s in enumerate(model.sensors) if s.is_silent() and not s.is_silence_closed],
            sorted(cluster.sensor_indexes[row.sensor_id] for name, row in rows if name is None),
        )

    def compare_labels(self, cloud):
        """Clips that are not reported yet count too."""
        for sensor, (recorder, model) in enumerate(zip(self.recorders, self.model.sensors, strict=True)):
            clips_h = [24 * day + hour for day in range(-3, self.day + 2) for hour in recorder.clips_h]
            pairs = zip(clips_h, self.cluster.read_labels(cloud, sensor, clips_h), strict=True)
            differing = {
                divmod(clip_h, 24): label for clip_h, label in pairs if label != model.get_label(clip_h)
            }
            expected = {(day, hour): model.get_label(24 * day + hour) for day, hour in differing}
            require_equal(f"labels of sensor {sensor} by (day, hour)", expected, differing)


def check_seed(seed, mutation=None):
    """Return the description of the first difference, or None."""
    with patch_cloud_nodes(), MUTATIONS[mutation]() if mutation else nullcontext():
        check = ModelCheck(seed)
        try:
            check.run_operations()
        except ModelMismatchError as error:
            return f"{error}\n    {'; '.join(check.trace)}"
        except Exception:
            return f"error: {traceback.format_exc(-3)}    {'; '.join(check.trace)}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=4001)
    parser.add_argument("--seed-count", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=None)
    parser.add_argument("--mutation", choices=MUTATIONS, help="put this cause of earlier bugs back")
    arguments, counts = parser.parse_args(), Counter()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        differences = pool.map(partial(check_seed, mutation=arguments.mutation), seeds)
        for seed, difference in zip(seeds, differences, strict=True):
            counts[difference.split()[0].rstrip(":") if difference else "equal"] += 1
            if difference or counts.total() % 50 == 0:
                print(f"seed {seed}: {difference or dict(counts)}", flush=True)
    print(dict(counts))
    return int(counts["equal"] < len(seeds))


if __name__ == "__main__":
    sys.exit(main())
