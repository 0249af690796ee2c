"""P1 and P2: the committed log, and the versions that gateways and sensors saw."""

import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from maskvote.protocol.versions import compute_version_hash
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import History, Rows, Source, Violation
from maskvote.simulation.invariants import check_copies, check_increase, check_sequence


def find_commit_times(history: History) -> dict[int, float]:
    """Return, by index, when a node first treated the entry as committed."""
    times_s: dict[int, float] = {}
    commits: list[tuple[Source, records.LogCommitted | records.EntryCommitted]] = [
        *history.iterate_records(records.LogCommitted),
        *history.iterate_records(records.EntryCommitted),
    ]
    for _, record in commits:
        times_s[record.index] = min(record.time_s, times_s.get(record.index, record.time_s))
    return times_s


def check_log(history: History, clock_skew_s: float) -> Iterator[Violation]:
    """P1: one entry per index, none missing, each on two disks before any node committed it."""
    hashes: defaultdict[int, dict[bytes, str]] = defaultdict(dict)
    contents: defaultdict[int, dict[bytes, str]] = defaultdict(dict)
    for source, commit in history.iterate_records(records.LogCommitted):
        hashes[commit.index][commit.hash] = source.name
    for source, entry in history.iterate_records(records.EntryCommitted):
        contents[entry.index][entry.record] = source.name
    accepts = defaultdict(list)
    for source, accept in history.iterate_records(records.EntryAccepted):
        accepts[accept.index].append((source.name, accept))
    for index, time_s in sorted(find_commit_times(history).items()):
        variants = max(hashes[index], contents[index], key=len)
        if len(variants) > 1:
            nodes = " and ".join(variants.values())
            yield Violation("P1", f"the log forked: {nodes} committed different entries at index {index}")
        holders = {
            name
            for name, accept in accepts[index]
            if accept.time_s <= time_s + clock_skew_s and (accept.hash in hashes[index] or not hashes[index])
        }
        yield from check_copies(index, holders)
    yield from check_sequence(history.entries)
    finished = history.find_record(records.RunFinished)
    last_number = max((entry.version_number for entry in history.entries.values()), default=0)
    if finished is not None and finished.version_number > last_number:
        yield Violation(
            "P1", f"the run reached version {finished.version_number}, but the log ends at {last_number}"
        )


def check_versions(history: History, clock_skew_s: float) -> Iterator[Violation]:
    """P2: every version that left the cloud was committed, and no device ever went back to an older one."""
    commit_times_s = find_commit_times(history)
    committed = {
        entry.version.number: (
            compute_version_hash(entry.version),
            commit_times_s.get(index, 0.0) if index else 0.0,
        )
        for index, entry in history.entries.items()
        if entry.version is not None
    }
    latest: dict[str, tuple[Source, int]] = {}
    sightings: list[tuple[Source, records.VersionHeld | records.VersionCertified]] = [
        *history.iterate_records(records.VersionHeld),
        *history.iterate_records(records.VersionCertified),
    ]
    for source, seen in sightings:
        version_hash, time_s = committed.get(seen.version_number, (b"", math.inf))
        if seen.version_hash != version_hash or seen.time_s + clock_skew_s < time_s:
            yield Violation("P2", f"{source.name} had a version {seen.version_number} that was not committed")
        if isinstance(seen, records.VersionHeld):
            previous_source, previous_number = latest.get(source.name, (source, -1))
            yield from check_increase(
                source.name, "version", previous_number, seen.version_number, previous_source != source
            )
            latest[source.name] = source, seen.version_number
    yield from check_accepted_models(
        history.tables["versions"], {number: value[0] for number, value in committed.items()}, "version"
    )


def check_accepted_models(rows: Rows, hashes: dict[int, bytes], kind: str) -> Iterator[Violation]:
    """`rows` are the VERSION_ROWs of one `kind`, and `hashes` the committed ones by number."""
    order = np.argsort(rows["sensor"], kind="stable")
    sensors, versions, prefixes = (rows[name][order] for name in ("sensor", "version", "hash_prefix"))
    numbers, inverse = np.unique(versions, return_inverse=True)
    expected = np.array(
        [int.from_bytes(hashes.get(number, b"")[:8], "little") for number in numbers.tolist()], np.uint64
    )
    for row in np.flatnonzero(prefixes != expected[inverse])[:1]:
        yield Violation(
            "P2", f"sensor {sensors[row]} accepted a {kind} {versions[row]} that was not committed"
        )
    for row in np.flatnonzero((sensors[1:] == sensors[:-1]) & (versions[1:] <= versions[:-1]))[:1]:
        yield Violation(
            "P2", f"sensor {sensors[row]} went from {kind} {versions[row]} to {versions[row + 1]}"
        )
