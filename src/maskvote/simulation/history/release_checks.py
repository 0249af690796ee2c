"""P2 and P10 for releases: they are committed and increasing, and every reachable sensor gets the last."""

from collections.abc import Iterator

import numpy as np

from maskvote.protocol.releases import compute_release_hash
from maskvote.protocol.review_messages import compute_teacher_hash
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import History, Rows, Violation
from maskvote.simulation.history.log_checks import check_accepted_models, find_commit_times

MAX_RELEASE_DELAY_S = 12 * 3600.0
# A sensor that is answered after this many times the bound must get the release, whatever it has missed.
UNDELIVERED_CONTACT_FACTOR = 2


def check_releases(history: History, clock_skew_s: float, round_period_s: float) -> Iterator[Violation]:
    commit_times_s, release_times_s, hashes = (
        find_commit_times(history),
        dict[int, float](),
        dict[int, bytes](),
    )
    for index, entry in history.entries.items():
        if (release := entry.release) is not None:
            hashes[release.number] = compute_release_hash(release)
            release_times_s[release.number] = commit_times_s.get(index, 0.0) if index else 0.0
    for source, held in history.iterate_records(records.ReleaseHeld):
        if held.time_s + clock_skew_s < release_times_s.get(held.release_number, np.inf):
            yield Violation("P2", f"{source.name} had a release {held.release_number} that was not committed")
    yield from check_accepted_models(history.tables["releases"], hashes, "release")
    yield from _check_teachers(history)
    rollouts = [rollout for _, rollout in history.iterate_records(records.RolloutEnded)]
    wakes = history.tables["rollout_wakes"]
    rollout_indexes = np.searchsorted([rollout.start_s for rollout in rollouts[1:]], wakes["time_s"], "right")
    for index, rollout in enumerate(rollouts):
        yield from _check_rollout(history, rollout, wakes[rollout_indexes == index], round_period_s)


def _check_teachers(history: History) -> Iterator[Violation]:
    """A sensor may download a teacher again, but only a committed one."""
    teachers = filter(None, (entry.teacher for entry in history.entries.values()))
    hashes = {teacher.number: compute_teacher_hash(teacher) for teacher in teachers}
    yield from check_accepted_models(np.unique(history.tables["teachers"]), hashes, "teacher")


def _check_rollout(
    history: History, rollout: records.RolloutEnded, wakes: Rows, round_period_s: float
) -> Iterator[Violation]:
    """A sensor's wait does not include the time from a wake at which it was unreachable to its next one.

    That holds only if the next wake is on time: within the longest sleep, or one period after a wake that
    the simulator skipped. The time after an OVER_BUDGET wake counts, since the sensor chose not to send.
    """
    if not rollout.release_number:
        return
    hours = f"{MAX_RELEASE_DELAY_S / 3600:g} h"
    wakes = wakes[np.argsort(wakes["sensor"], kind="stable")]
    sensors, rows = np.unique(wakes["sensor"], return_inverse=True)
    next_times_s = np.where(np.diff(rows, append=-1) == 0, np.roll(wakes["time_s"], -1), rollout.end_s)
    limits_s = np.array([max(MAX_RELEASE_DELAY_S, round_period_s), 0, np.inf, 0])  # by RolloutResult
    gaps_s = next_times_s - wakes["time_s"]
    is_excused = gaps_s <= limits_s.take(wakes["result"], mode="clip")
    excused_s = np.bincount(rows, gaps_s * is_excused, len(sensors))
    waits_s = rollout.end_s - rollout.start_s - excused_s
    if waits_s.max(initial=0) > MAX_RELEASE_DELAY_S:
        late_count = np.count_nonzero(waits_s > MAX_RELEASE_DELAY_S)
        yield Violation(
            "P10",
            f"{late_count} reachable sensors waited over {hours} for release {rollout.release_number}; "
            f"sensor {sensors[waits_s.argmax()]} waited {waits_s.max() / 3600:.1f} h",
        )
    releases = history.tables["releases"]
    holders = releases["sensor"][releases["version"] >= rollout.release_number]
    for sensor in np.setdiff1d(wakes["sensor"][wakes["result"] == records.RolloutResult.DELIVERED], holders)[
        :1
    ]:
        yield Violation("P10", f"sensor {sensor} ended its wait without release {rollout.release_number}")
    contacts = history.tables["contacts"]
    is_late = contacts["time_s"] > rollout.start_s + UNDELIVERED_CONTACT_FACTOR * MAX_RELEASE_DELAY_S
    for sensor in np.setdiff1d(contacts["sensor"][is_late], holders)[:1]:
        delay_h = UNDELIVERED_CONTACT_FACTOR * MAX_RELEASE_DELAY_S / 3600
        contact = f"sensor {sensor} reached its gateway after {delay_h:g} h"
        yield Violation("P10", f"{contact}, but lacks release {rollout.release_number}")
    if rollout.end_s - rollout.start_s > MAX_RELEASE_DELAY_S:
        for sensor in np.setdiff1d(contacts["sensor"], np.union1d(sensors, holders))[:1]:
            description = f"release {rollout.release_number}"
            yield Violation("P10", f"sensor {sensor} did not wake within {hours} of {description}")
