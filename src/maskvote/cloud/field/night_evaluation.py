"""Evaluates a sensor's nights in order, and omits the ends that rest on doubtful scores."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from maskvote.cloud.field import alarm_changes
from maskvote.cloud.field.alarm_events import AlarmEvent, get_latest_event
from maskvote.cloud.field.earlier_scores import EarlierScores
from maskvote.cloud.field.release_origins import UndeployedReleases
from maskvote.cloud.field.sensor_nights import PartialNight
from maskvote.field.nights import QUIET_NIGHT_COUNT, AlarmRule, AlarmState, Night


class NightEvaluation(NamedTuple):
    """It covers the `nights` from `first_number` on.

    `read_previous` decodes the record again, which only an end before the latest night needs.
    """

    nights: list[Night]
    partial_nights: Sequence[PartialNight]
    first_number: int
    rule: AlarmRule
    undeployed: UndeployedReleases
    read_previous: Callable[[], EarlierScores]
    now_s: int

    def append_events(self, events: list[AlarmEvent]) -> None:
        """Invariant: a release that was only staged may miss leaks, so it leaves no sensor without its alarm.

        Its scores do end an alarm if later nights start the next one, which a closure would otherwise hide.
        """
        staged_numbers = set(filter(self.undeployed.has_number, {night.release for night in self.nights}))
        if staged_numbers:
            self._evaluate_nights(candidates := events.copy(), set())
            while len(candidates) > len(events) and candidates[-1].state is AlarmState.CLEAR:
                candidates.pop()
            events[:] = candidates
        self._evaluate_nights(events, staged_numbers)

    def _evaluate_nights(self, events: list[AlarmEvent], staged_numbers: set[int]) -> None:
        """A night ends no alarm if a release of `staged_numbers` has scored it or the one before."""
        for stop, night in enumerate(self.nights, 1):
            if night.number < self.first_number:
                continue
            nights, is_latest, event_count = self.nights[:stop], stop == len(self.nights), len(events)
            is_staged = any(other.release in staged_numbers for other in nights[-QUIET_NIGHT_COUNT:])
            rule = replace(self.rule, is_provisional=True) if is_staged else self.rule
            alarm_changes.evaluate_night(events, nights, rule, self.now_s, is_latest, self.partial_nights)
            if not is_latest and len(events) > event_count and events[-1].state is AlarmState.CLEAR:
                state = get_latest_event(events[:-1]).state
                earlier_nights = self.read_previous().find_nights_before(
                    self.nights[stop].number, self.undeployed
                )
                if alarm_changes.is_end_retroactive(state, nights, earlier_nights, rule):
                    events.pop()
