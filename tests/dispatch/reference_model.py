"""A reference model of alarms, closures, groups and labels, by docs/field.md and docs/dispatch.md.

It has no nodes, cursors or reports, and imports nothing from the product. Times are hours since the midnight
that starts day 0, and night n lasts from 24n - 12 to 24n + 12. Scores and thresholds are bins above the
release's per-clip threshold.
"""

from copy import deepcopy
from dataclasses import dataclass, field, replace
from itertools import count, pairwise
from typing import NamedTuple

NEVER = 10**9  # a night, an hour or a tick
CONTACT_TIMEOUT_H, SCORE_TIMEOUT_H, CLOSURE_LIFETIME_H, MAX_GAP_H = 48, 72, 30 * 24, 15 * 24
GROUP_RADIUS_M = 200

_ticks = count()  # one for each report and command; the events that it causes are simultaneous


class RefusedError(Exception):
    """The command has changed nothing."""


@dataclass(frozen=True)
class Night:
    number: int
    score: int
    is_uncertain: bool
    first_clip_h: int
    last_clip_h: int
    release: int = 0
    previous: "Night | None" = None  # before the last rescoring

    def list_versions(self):
        return [*(self.previous.list_versions() if self.previous else []), self]

    def get_version(self, release):
        """Return the night as the highest release up to `release` has scored it, or else as the first has.

        Only the first scores and the last three are retained. Any others count as uncertain.
        """
        first, *later = self.list_versions()
        version = next((night for night in reversed(later) if night.release <= release), first)
        return replace(version, is_uncertain=True) if version in later[:-3] else version


class LabelRange(NamedTuple):
    start_h: int
    end_h: int
    label: str


class Repair(NamedTuple):
    """The two differ if only the date is known."""

    earliest_h: int
    latest_h: int


@dataclass
class Visit:
    """Only a verdict changes `labels`. `first_tick` is that of the closure before any correction."""

    outcome: str
    repair: Repair | None
    closed_h: int
    tick: int
    first_tick: int
    was_leak: bool
    labels: list[LabelRange] = field(default_factory=list)
    verdict: str | None = None


@dataclass
class Alarm:
    """`raised_state` is its last state other than `clear`, which `raised_night` has caused.

    The quiet nights from `end_night` to `clear_night` have ended it, which was listed at `ended_h`.
    """

    number: int
    first_night: Night
    opened_tick: int
    state: str = "clear"
    raised_state: str = "clear"
    raised_night: int = 0
    has_been_leak: bool = False
    end_night: int = NEVER
    clear_night: int = NEVER
    ended_h: int = NEVER
    ended_tick: int = NEVER
    status: str = "open"
    visits: list[Visit] = field(default_factory=list)
    actions: list[str] = field(default_factory=list)


def get_night_start_h(number):
    return 24 * number - 12


@dataclass
class SensorModel:
    position_m: int
    now_h: int = 0
    contact_h: int = 0
    threshold: int = 0
    rollout_threshold: int | None = None  # replaces `threshold` for the start of alarms, and ends none
    is_revoked: bool = False
    is_silence_closed: bool = False
    nights: list[Night] = field(default_factory=list)
    alarms: list[Alarm] = field(default_factory=list)
    history: list[tuple[int, str]] = field(default_factory=list)  # without revocations and silences
    writes: list[list[LabelRange]] = field(default_factory=list)  # of imports and visits, oldest first
    event_night: Night = Night(-NEVER, 0, False, 0, 0)  # has caused the last event, with its scores then
    final_count: int = 0  # of the first nights, which are never evaluated again

    def report_nights(self, nights):
        self.contact_h, self.is_silence_closed = self.now_h, False
        self.nights += nights
        self._evaluate_nights(next(_ticks))

    def rescore_nights(self, scores, release):
        """A new release scores the last nights."""
        for index, score in enumerate(scores, len(self.nights) - len(scores)):
            night = self.nights[index]
            self.nights[index] = replace(
                night, score=score, is_uncertain=False, release=release, previous=night
            )
        self.contact_h = self.now_h
        self._evaluate_nights(next(_ticks))

    def set_threshold(self, threshold, rollout_threshold, tick):
        self.threshold, self.rollout_threshold = threshold, rollout_threshold
        self._evaluate_nights(tick)

    def set_revoked(self, is_revoked):
        """A revocation shows an open alarm as ended, until the reinstatement."""
        self.is_revoked = is_revoked
        for alarm in self.alarms[-1:]:
            if alarm.state != "clear":
                alarm.ended_h, alarm.ended_tick = (self.now_h, next(_ticks)) if is_revoked else (NEVER, NEVER)
        self._evaluate_nights(next(_ticks))

    def import_labels(self, first_day, last_day, label):
        self.writes.append([LabelRange(24 * first_day, 24 * last_day + 24, label)])

    def acknowledge_alarm(self, alarm):
        if alarm.status == "closed":
            raise RefusedError(f"alarm {alarm.number} has the status closed")
        alarm.status = "acknowledged"
        alarm.actions.append("acknowledged")

    def close_alarm(self, alarm, outcome, repair, tick):
        corrected = self._undo_visit(alarm) if alarm.status == "closed" else None
        first_tick = corrected.first_tick if corrected else tick
        settled_h = [
            visit.repair.latest_h if visit.repair else visit.closed_h
            for visit in alarm.visits
            if visit.outcome != "unknown"
        ]
        if repair and repair.latest_h <= max([alarm.first_night.first_clip_h, *settled_h]):
            raise RefusedError(f"{repair} precedes alarm {alarm.number} or its previous visit")
        if corrected and outcome == "leak":
            repair = repair or corrected.repair
        visit = Visit(outcome, repair, self.now_h, tick, first_tick, alarm.raised_state == "leak")
        visit.labels += self._plan_labels(alarm, visit, max(settled_h, default=-NEVER))
        alarm.visits.append(visit)
        self.writes.append(visit.labels)
        alarm.status = "closed"
        alarm.actions.append("closed")
        self._update_verdicts()

    def reopen_alarm(self, alarm):
        if not alarm.visits:
            raise RefusedError(f"alarm {alarm.number} has no closure")
        self._undo_visit(alarm)
        alarm.status = "acknowledged"
        alarm.actions.append("reopened")

    def get_listed_state(self, alarm):
        """Return None if the list omits the alarm."""
        state = "clear" if self.is_revoked else alarm.state
        return None if alarm.status == "closed" or (state, alarm.status) == ("clear", "open") else state

    def is_silent(self):
        """It depends on no other alarm."""
        deadlines_h = [24 * (night.number + 1) + SCORE_TIMEOUT_H for night in self.nights[-1:]]
        return not self.is_revoked and self.now_h >= min([self.contact_h + CONTACT_TIMEOUT_H, *deadlines_h])

    def get_label(self, clip_h):
        """The last write wins. A verdict's labels count as written with their closure."""
        ranges = (label_range for write in reversed(self.writes) for label_range in write)
        return next((label for start_h, end_h, label in ranges if start_h <= clip_h < end_h), "unknown")

    def _undo_visit(self, alarm):
        visit = alarm.visits.pop()
        visit.labels.clear()
        return visit

    def _evaluate_nights(self, tick):
        """Nights are evaluated in order. Only the latest one, and those of a rollout, are evaluated again."""
        if not self.is_revoked:
            for stop in range(self.final_count + 1, len(self.nights) + 1):
                if self.nights[stop - 1].number >= self.event_night.number:
                    self._evaluate_last_night(self.nights[:stop], tick)
            if self.rollout_threshold is None:
                self.final_count = max(0, len(self.nights) - 1)
        self._update_verdicts()

    def _evaluate_last_night(self, nights, tick):
        """Nights that have ended an alarm start none, and no night ends its own, until they are rescored."""
        alarm, latest = self.alarms[-1] if self.alarms else None, nights[-1]
        state, is_rescored = alarm.state if alarm else "clear", latest.release > self.event_night.release
        if state == "clear" and not is_rescored:
            nights = [night for night in nights if night.number > self.event_night.number]
        nights = nights[-16:]
        runs = [nights[start:] for start in range(len(nights))]  # longest first
        leak_run = next((run for run in runs if len(run) >= 3 and self._is_leak_run(run)), None)
        suspect_run = next((run for run in runs if not any(map(self._is_below_threshold, run))), [])
        quiet_run = next((run for run in runs if all(map(self._is_below_threshold, run))), [])
        is_new = latest.number > self.event_night.number or is_rescored
        can_end = len(quiet_run) >= 2 and is_new and self.rollout_threshold is None
        if next_night := next((night for night in self.nights if night.number > latest.number), None):
            # New scores that came after a later night end no alarm unless those at its arrival do.
            earlier = [night.get_version(next_night.get_version(0).release) for night in nights[-2:]]
            can_end &= all(map(self._is_below_threshold, earlier)) and (
                state != "leak" or earlier[-1].score <= 0
            )
        if state != "leak" and leak_run:
            self._raise_alarm("leak", leak_run[0], latest, tick)
        elif state == "clear" and len(suspect_run) >= 3:
            self._raise_alarm("uncertain", suspect_run[0], latest, tick)
        elif can_end and (state == "uncertain" or (state == "leak" and latest.score <= 0)):
            alarm.state, alarm.end_night, alarm.clear_night = "clear", quiet_run[0].number, latest.number
            alarm.ended_h, alarm.ended_tick, self.event_night = self.now_h, tick, latest
            self.history.append((alarm.number, "clear"))

    def _get_start_threshold(self):
        return (
            self.threshold if self.rollout_threshold is None else max(self.threshold, self.rollout_threshold)
        )

    def _is_below_threshold(self, night):
        return not night.is_uncertain and night.score <= self._get_start_threshold()

    def _is_leak_run(self, run):
        threshold = self._get_start_threshold()
        limit = threshold - max(threshold, 0) * (min(len(run), 14) - 3) ** 2 // 11**2
        return all(not night.is_uncertain and night.score > limit for night in run)

    def _raise_alarm(self, state, first_night, last_night, tick):
        """A run that includes the night that has ended the last alarm reopens it."""
        if not self.alarms or first_night.number > self.alarms[-1].clear_night:
            self.alarms.append(Alarm(len(self.alarms) + 1, first_night, tick))
        alarm = self.alarms[-1]
        alarm.state = alarm.raised_state = state
        alarm.raised_night, self.event_night = last_night.number, last_night
        alarm.has_been_leak |= state == "leak"
        alarm.end_night = alarm.clear_night = alarm.ended_h = alarm.ended_tick = NEVER
        self.history.append((alarm.number, state))

    def _get_next_start(self, alarm):
        """Return the first night of the sensor's next alarm."""
        later = self.alarms[alarm.number :]
        return later[0].first_night if later else Night(NEVER, 0, False, NEVER, NEVER)

    def _list_nights(self, start_h, stop_night=NEVER):
        """A night counts from `start_h` on if any of its clips does."""
        return [night for night in self.nights if night.last_clip_h >= start_h and night.number < stop_night]

    def _is_loud(self, alarm, night):
        """An uncertain night counts only for an alarm that has never been `leak`."""
        return not alarm.has_been_leak if night.is_uncertain else not self._is_quiet(night)

    def _is_quiet(self, night):
        return not night.is_uncertain and night.score <= min(self.threshold, 0)

    def _plan_labels(self, alarm, visit, settled_h):
        next_night = self._get_next_start(alarm).number
        stop_h = min(self.now_h, get_night_start_h(next_night))
        nights = self._list_nights(alarm.first_night.first_clip_h, min(alarm.end_night, next_night))
        found_h = visit.repair.earliest_h if visit.repair else NEVER
        loud = [night for night in nights if self._is_loud(alarm, night) and night.first_clip_h < found_h]
        gap_ends = [b for a, b in pairwise(loud) if b.first_clip_h - a.first_clip_h > MAX_GAP_H]
        start_h = max(get_night_start_h([alarm.first_night, *gap_ends][-1].number), settled_h)
        if visit.repair:
            later = self._list_nights(visit.repair.latest_h, next_night)
            has_loud_night = any(self._is_loud(alarm, night) for night in later)
            quiet = [] if has_loud_night else list(filter(self._is_quiet, later))
            return [LabelRange(start_h, min(found_h, stop_h), "leak"), *self._infer_labels(visit, quiet)]
        if visit.outcome == "leak":
            last_loud = max([alarm.raised_night, *(night.number for night in loud)])
            end_h = get_night_start_h(min(last_loud + 1, alarm.end_night))
        else:
            end_h = get_night_start_h(alarm.clear_night + 1)
        return [] if visit.outcome == "unknown" else [LabelRange(start_h, min(end_h, stop_h), visit.outcome)]

    def _infer_labels(self, visit, quiet_nights):
        starts_h = [get_night_start_h(night.number) for night in quiet_nights]
        return [LabelRange(max(h, visit.repair.latest_h), h + 24, "no_leak") for h in starts_h]

    def _update_verdicts(self):
        for alarm in self.alarms:
            if alarm.status == "closed":
                visit = alarm.visits[-1]
                (self._judge_repair if visit.repair else self._judge_sound)(alarm, visit)

    def _judge_repair(self, alarm, visit):
        """Whichever comes first: two loud nights, or two quiet ones from the alarm's end on."""
        repaired_h, next_start = visit.repair.latest_h, self._get_next_start(alarm)
        if next_start.first_clip_h < repaired_h or (visit.verdict and alarm.state == "clear"):
            return
        loud, quiet = [], []
        for night in self._list_nights(repaired_h):
            if len(loud) < 2 and len(quiet) < 2:
                loud += [night] * self._is_loud(alarm, night)
                quiet += [night] * (self._is_quiet(night) and night.number >= alarm.end_night)
        if len(loud) == 2:
            visit.labels[:] = [label_range for label_range in visit.labels if label_range.label == "leak"]
            self._add_verdict(alarm, "repair_failed", "reopened")
        elif len(quiet) == 2:
            visit.labels += self._infer_labels(visit, [n for n in quiet if n.number < next_start.number])
            self._add_verdict(alarm, "repair_confirmed", "closed")

    def _judge_sound(self, alarm, visit):
        loud = [night for night in self._list_nights(visit.closed_h) if self._is_loud(alarm, night)]
        if not loud or alarm.state == "clear" or self.is_revoked:
            return
        if alarm.state == "leak" and not visit.was_leak and visit.outcome != "leak":
            self._add_verdict(alarm, "escalated", "open")
        elif loud[-1].last_clip_h >= visit.closed_h + CLOSURE_LIFETIME_H:
            self._add_verdict(alarm, "closure_expired", "open")

    def _add_verdict(self, alarm, verdict, status):
        alarm.visits[-1].verdict, alarm.status = verdict, status
        alarm.actions.append(verdict)


class AlarmName(NamedTuple):
    sensor: int
    number: int


class FleetModel:
    """The sensors lie on a line."""

    def __init__(self, positions_m):
        self.sensors = [SensorModel(position_m) for position_m in positions_m]

    def set_time(self, now_h):
        for sensor in self.sensors:
            sensor.now_h = now_h

    def set_threshold(self, threshold, rollout_threshold=None):
        tick = next(_ticks)
        for sensor in self.sensors:
            sensor.set_threshold(threshold, rollout_threshold, tick)

    def list_names(self):
        pairs = enumerate(self.sensors)
        return [AlarmName(index, alarm.number) for index, sensor in pairs for alarm in sensor.alarms]

    def get_alarm(self, name):
        if name not in self.list_names():
            raise RefusedError(f"{name} does not exist")
        return self.sensors[name.sensor].alarms[name.number - 1]

    def list_group(self, name):
        """Return the members of the alarm's group, in the order of their starts."""
        members = [name]
        for member in members:
            members += [n for n in self.list_names() if n not in members and self._is_linked(member, n)]
        return sorted(members, key=lambda member: (self.get_alarm(member).opened_tick, member))

    def run_command(self, verb, name, is_group, outcome=None, repair=None, seen_action_count=None):
        """`verb` is acknowledge, close or reopen. The command changes all of its alarms, or none."""
        if seen_action_count not in (len(self.get_alarm(name).actions), None):
            raise RefusedError(f"{name} has changed since the dispatcher saw it")
        targets = self.select_members(verb, name, repair) if is_group else [name]
        previous, tick = deepcopy(self.sensors), next(_ticks)
        try:
            for target in targets:
                method = getattr(self.sensors[target.sensor], f"{verb}_alarm")
                method(self.get_alarm(target), *((outcome, repair, tick) if verb == "close" else ()))
        except RefusedError:
            self.sensors = previous
            raise

    def select_members(self, verb, name, repair):
        """Return the members that a command with the group's ID changes."""
        alarms = {member: self.get_alarm(member) for member in self.list_group(name)}

        def select_latest_visit(members):
            ticks = {member: alarms[member].visits[-1].tick for member in members}
            return {member for member, tick in ticks.items() if tick == max(ticks.values())}

        if verb == "reopen" and (visited := [member for member in alarms if alarms[member].visits]):
            return sorted(select_latest_visit(visited))
        closed = {member for member, alarm in alarms.items() if alarm.status == "closed"}
        unclosed = {member: alarm for member, alarm in alarms.items() if member not in closed}
        active = {m for m, alarm in unclosed.items() if alarm.status != "open" or alarm.ended_h == NEVER}
        selected = set(active)
        if repair:
            selected |= {member for member, alarm in unclosed.items() if alarm.ended_h >= repair.earliest_h}
            visits = {member: alarms[member].visits[-1] for member in closed}
            selected |= {m for m, visit in visits.items() if visit.outcome == "leak" and not visit.repair}
        if not active:
            selected |= select_latest_visit(closed)
        return sorted(selected or alarms)

    def _is_linked(self, *names):
        """Two sensors' alarms must be near each other, and open and unclosed at the same time."""
        first, second = (self.sensors[name.sensor] for name in names)
        alarms = list(map(self.get_alarm, names))
        stop_ticks = [alarm.ended_tick for alarm in alarms]
        stop_ticks += [alarm.visits[-1].first_tick for alarm in alarms if alarm.status == "closed"]
        is_near = first is not second and abs(first.position_m - second.position_m) <= GROUP_RADIUS_M
        return is_near and max(alarm.opened_tick for alarm in alarms) <= min(stop_ticks)
