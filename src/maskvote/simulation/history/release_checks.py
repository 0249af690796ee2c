"""P2 and P10 for releases: they are committed and increasing, and every reachable sensor gets the last."""

from collections.abc import Iterator

import numpy as np

from maskvote.protocol.releases import compute_release_hash
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import History, Violation
from maskvote.simulation.history.log_checks import check_accepted_models, find_commit_times

# The stated time: no sensor sleeps longer, and no gateway defers a sensor's download longer.
MAX_RELEASE_DELAY_S = 24 * 3600.0


def check_releases(history: History, clock_skew_s: float) -> Iterator[Violation]:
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
    for _, rollout in history.iterate_records(records.RolloutEnded):
        yield from _check_rollout(history, rollout)


def _check_rollout(history: History, rollout: records.RolloutEnded) -> Iterator[Violation]:
    """A sensor is reachable if its gateway answers it. One that tries in vain has no claim."""
    releases, contacts, datagrams = (history.tables[name] for name in ("releases", "contacts", "datagrams"))
    holders = releases["sensor"][releases["version"] >= rollout.release_number]
    waiting = contacts[~np.isin(contacts["sensor"], holders)] if rollout.release_number else contacts[:0]
    limit_s, description = rollout.start_s + MAX_RELEASE_DELAY_S, f"release {rollout.release_number}"
    hours = f"{MAX_RELEASE_DELAY_S / 3600:g} h"
    for sensor in waiting["sensor"][waiting["time_s"] > limit_s][:1]:
        yield Violation("P10", f"sensor {sensor} reached its gateway after {hours}, but lacks {description}")
    if rollout.end_s > limit_s:
        for sensor in np.setdiff1d(
            waiting["sensor"], datagrams["sensor"][datagrams["time_s"] >= rollout.start_s]
        )[:1]:
            yield Violation("P10", f"sensor {sensor} did not wake within {hours} of {description}")
