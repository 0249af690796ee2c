"""What the closures of one alarm rest on: its events, and its sensor's reported nights.

Invariant: a closure's labels and verdicts depend only on what the dispatcher entered and on these facts, and
never on when a cloud node logged an event.
"""

from typing import NamedTuple

from maskvote.cloud.dispatch.alarm_keys import select_alarm_events
from maskvote.cloud.field.alarm_events import AlarmEvent, Cause
from maskvote.cloud.field.release_origins import UndeployedReleases
from maskvote.cloud.field.sensor_nights import SensorNights
from maskvote.field.nights import THRESHOLD_BIN, AlarmRule, AlarmState, Night
from maskvote.protocol.field_messages import MAX_TIME_S


class AlarmFacts(NamedTuple):
    """`events` are the alarm's. `nights` are its sensor's, and its next alarm starts at `next_start_s`.

    The first `settled_count` nights cannot change between loud, quiet and uncertain with their usual clips.
    A certain night is quiet up to `quiet_bin`, and loud above it. It is never quiet by the scores of one of
    `undeployed_releases`, which may miss leaks.
    """

    events: list[AlarmEvent]
    nights: list[Night]
    settled_count: int
    next_start_s: int
    quiet_bin: int
    undeployed_releases: UndeployedReleases

    @property
    def start_s(self) -> int:
        """The first clip of the alarm's first night."""
        return _get_start_s(self.events)

    @property
    def end(self) -> AlarmEvent | None:
        """The event that has ended the alarm. A revocation only suspends it, so it counts as none.

        A later night shows that 0.4.0 has reinstated the sensor without its alarm, which has thus ended.
        """
        if (last := self.events[-1]).state is not AlarmState.CLEAR:
            return None
        has_later_night = bool(self.nights) and self.nights[-1].time_s > last.start_s
        return last if last.cause is not Cause.REVOCATION or has_later_night else None

    @property
    def end_s(self) -> int:
        """The first clip of the quiet nights that have ended the alarm, or MAX_TIME_S."""
        return MAX_TIME_S if (end := self.end) is None else end.start_s

    def get_raising_event(self, max_step: int | None = None) -> AlarmEvent:
        """Return the last event up to `max_step` whose state is not CLEAR, or else the first event."""
        events = (event for event in reversed(self.events) if max_step is None or event.step <= max_step)
        return next((event for event in events if event.state), self.events[0])

    def drop_unsettled_nights(self) -> "AlarmFacts":
        return self._replace(nights=self.nights[: self.settled_count])

    def list_nights(self, start_s: int, stop_s: int = MAX_TIME_S) -> list[Night]:
        """Return the nights that have a clip from `start_s` on, and their first one before `stop_s`."""
        return [n for n in self.nights if start_s <= get_last_clip_s(n) and n.time_s < stop_s]

    def is_quiet(self, night: Night) -> bool:
        is_trusted = not night.is_uncertain and not self.undeployed_releases.has_number(night.release)
        return is_trusted and night.score_bin <= self.quiet_bin

    def is_loud(self, night: Night) -> bool:
        """An uncertain night says nothing about a leak, so it counts only for an uncertain alarm."""
        if night.is_uncertain:
            return all(event.state is not AlarmState.LEAK for event in self.events)
        return night.score_bin > self.quiet_bin


def collect_facts(
    key: int,
    sensor_events: list[AlarmEvent],
    history: SensorNights,
    rule: AlarmRule,
    undeployed_releases: UndeployedReleases,
) -> AlarmFacts:
    """Every night that could be part of a run that starts an alarm under `rule` is loud."""
    later_events = select_alarm_events(sensor_events, key + 1)
    facts = AlarmFacts(
        select_alarm_events(sensor_events, key),
        history.nights + history.pending,
        len(history.nights),
        _get_start_s(later_events) if later_events else MAX_TIME_S,
        min(rule.threshold_bin, THRESHOLD_BIN),
        undeployed_releases.narrow_to_sensor(history.nights),
    )
    candidates = history.nights[-1:] + history.extremes
    outcomes = {(facts.is_quiet(night), facts.is_loud(night)) for night in candidates}
    return facts._replace(settled_count=len(history.nights) - (len(outcomes) > 1))


def get_last_clip_s(night: Night) -> int:
    return max(night.time_s, night.last_clip_s)


def _get_start_s(events: list[AlarmEvent]) -> int:
    event = next((event for event in events if event.state), events[-1])
    return event.start_s or event.logged_s
