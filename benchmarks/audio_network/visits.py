"""Scores the visits that a rule has queued against the ground truth."""

from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple

from benchmarks.audio_network.network import get_night
from benchmarks.audio_network.truth import AUDIBLE_SNR_DB, VisitOutcome
from maskvote.recordings.tables import read_table

HORIZON_NIGHT_COUNTS = (3, 7, 14)


class Visit(NamedTuple):
    sensor: int
    night: int  # the last night whose recordings precede the visit


@dataclass(frozen=True)
class VisitScore:
    """The counts of several seeds can be added. A share is None if its denominator is 0."""

    outcomes: list[VisitOutcome]  # in the order of the visits
    new_leak_count: int  # became audible after the cold start, with the longest horizon left in the run
    found_counts: dict[int, int]  # of those, by horizon; the first audible night counts as night 1
    preexisting_leak_count: int  # were audible during the cold start, and still after it
    preexisting_found_count: int  # of those, at any time
    repeat_visit_count: int  # found only leaks that an earlier visit had found
    false_visit_counts: dict[str, int]  # by VisitOutcome.cause
    sensor_night_count: int  # after the cold start

    @property
    def found_shares(self):
        total = self.new_leak_count
        return {horizon: count / total if total else None for horizon, count in self.found_counts.items()}

    @property
    def preexisting_found_share(self):
        return (
            self.preexisting_found_count / self.preexisting_leak_count
            if self.preexisting_leak_count
            else None
        )

    @property
    def false_visits_per_1000(self):
        """Per 1,000 sensors and night."""
        return 1000 * sum(self.false_visit_counts.values()) / self.sensor_night_count

    def summarize_figures(self):
        figures = {name: value for name, value in vars(self).items() if name != "outcomes"}
        names = "found_shares", "preexisting_found_share", "false_visits_per_1000"
        return {"visit_count": len(self.outcomes), **figures, **{name: getattr(self, name) for name in names}}


def score_visits(truth, visits, audible_snr_db=AUDIBLE_SNR_DB):
    """Return the VisitScore of (sensor, night) pairs in any order.

    A leak that is found before it is audible is within every horizon. False visits of the cold start count.
    """
    settings, visits = truth.network.settings, [Visit(*visit) for visit in visits]
    outcomes = [truth.get_visit_outcome(*visit) for visit in visits]
    found_nights, repeat_count = {}, 0
    for visit, outcome in sorted(zip(visits, outcomes, strict=True), key=lambda pair: pair[0].night):
        repeat_count += outcome.is_leak and all(index in found_nights for index in outcome.leak_indexes)
        for index in outcome.leak_indexes:
            found_nights.setdefault(index, int(visit.night))
    first_night, delays, preexisting = settings.cold_start_night_count, [], []
    for index, leak in enumerate(truth.leaks):
        night = leak.find_audible_night(audible_snr_db)
        if night is None or leak.source.end_night <= first_night:
            continue
        if night < first_night:
            preexisting.append(index)
        elif night + max(HORIZON_NIGHT_COUNTS) <= settings.night_count:
            delays.append(found_nights.get(index, float("inf")) - night)
    return VisitScore(
        outcomes=outcomes,
        new_leak_count=len(delays),
        found_counts={horizon: sum(delay < horizon for delay in delays) for horizon in HORIZON_NIGHT_COUNTS},
        preexisting_leak_count=len(preexisting),
        preexisting_found_count=sum(index in found_nights for index in preexisting),
        repeat_visit_count=repeat_count,
        false_visit_counts=dict(Counter(outcome.cause for outcome in outcomes if not outcome.is_leak)),
        sensor_night_count=settings.sensor_count * (settings.night_count - first_night),
    )


def read_visits(path, network):
    """Return the Visits of a CSV file with the columns sensor_id and queued_at (ISO 8601 with an offset)."""
    table = read_table(path, ("sensor_id", "queued_at"), allow_empty=True)
    indexes, visits = {name: index for index, name in enumerate(network.sensor_ids)}, []
    for row, name in enumerate(table.parse_identifiers("sensor_id")):
        if name not in indexes:
            raise table.create_error(row, "sensor_id", "is not a sensor of the network")
        try:
            night = get_night(datetime.fromisoformat(table.columns["queued_at"][row]))
        except (ValueError, TypeError):
            raise table.create_error(row, "queued_at", "is not an ISO 8601 time with an offset") from None
        if not 0 <= night < network.settings.night_count:
            raise table.create_error(row, "queued_at", "is outside the nights of the network")
        visits.append(Visit(indexes[name], night))
    return visits
