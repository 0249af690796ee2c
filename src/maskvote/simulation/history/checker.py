"""Checks a recorded history against the promises."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from maskvote.errors import InputError
from maskvote.simulation.history.arithmetic import compute_arithmetic_fingerprint
from maskvote.simulation.history.durability_checks import check_durability
from maskvote.simulation.history.files import measure_file_sizes
from maskvote.simulation.history.loading import History, Violation, load_history
from maskvote.simulation.history.log_checks import check_log, check_versions
from maskvote.simulation.history.radio_checks import (
    Airtime,
    check_budget,
    check_duty_cycles,
    check_nonces,
    measure_airtime,
    measure_duty_cycles,
)
from maskvote.simulation.history.recomputation import recompute_rounds
from maskvote.simulation.history.records import DiskContents, HistoryClosed, RunStarted
from maskvote.simulation.history.release_checks import check_releases
from maskvote.simulation.history.round_checks import (
    CommittedRound,
    check_quorums,
    list_committed_rounds,
)
from maskvote.simulation.history.vote_checks import VoteAccount, check_votes

MAX_VIOLATIONS_PER_PROMISE = 20
PROMISES = {
    "P1": "a committed round is on 2 of 3 cloud nodes and is never lost",
    "P2": "sensors and gateways see only committed, increasing versions and releases",
    "P3": "a vote counts at most once, and none is dropped silently",
    "P4": "no round commits with fewer than 60% of the gateways",
    "P6": "no sensor exceeds its radio budget in any hour",
    "P10": "every reachable sensor gets the last release within 12 hours",
    "P13": "no gateway exceeds its duty cycle in any hour",
    "nonce": "no sensor or gateway repeats a nonce",
    "files": "no history file is missing or truncated",
}


@dataclass(frozen=True)
class Verdict:
    """`uncompared_rounds` lack a later checkpoint, so their versions were recomputed but not their state.

    With `other_arithmetics`, of nodes that round unlike this process, rounds were compared up to rounding.
    """

    history: History
    rounds: list[CommittedRound]
    votes: VoteAccount
    airtime: Airtime
    violations: list[Violation]
    uncompared_rounds: list[int]
    other_arithmetics: list[str]
    max_duty_cycle: float


def _check_files(history: History) -> Iterator[Violation]:
    """The other checks find nothing in records that are absent, and the remaining nodes can mask the gap."""
    sizes_bytes = measure_file_sizes(history.directory)
    for _, closed in history.iterate_records(HistoryClosed):
        for name, expected_bytes in closed.file_sizes_bytes.items():
            if (size_bytes := sizes_bytes.get(name, 0)) < expected_bytes:
                yield Violation("files", f"{name} has {size_bytes} of its {expected_bytes} bytes")


def check_history(directory: Path, clock_skew_s: float = 0.0) -> Verdict:
    """`clock_skew_s` bounds the difference between the clocks of the machines that wrote the files."""
    history = load_history(directory)
    run = history.find_record(RunStarted)
    if run is None:
        raise InputError(f"{directory}: no file has the run_started record, which gives the radio budget")
    rounds = list_committed_rounds(history)
    votes, vote_violations = check_votes(history, rounds)
    airtime = measure_airtime(history, run.bits_per_second, run.sensor_count, run.slow_sensors)
    duty_cycles = measure_duty_cycles(history.tables["transmissions"], run.bits_per_second)
    arithmetics = {
        record.arithmetic for _, record in history.iterate_records(DiskContents) if record.arithmetic
    }
    other_arithmetics = sorted(arithmetics - {compute_arithmetic_fingerprint()})
    uncompared_rounds, round_violations = recompute_rounds(history, rounds, not other_arithmetics)
    period_s = max((committed.registry.parameters.round_period_s for committed in rounds), default=0.0)
    violations = [
        *_check_files(history),
        *check_log(history, clock_skew_s),
        *check_versions(history, clock_skew_s),
        *check_releases(history, clock_skew_s, period_s),
        *check_durability(history, clock_skew_s),
        *vote_violations,
        *round_violations,
        *check_quorums(history, rounds),
        *check_budget(run, airtime),
        *check_duty_cycles(run.gateway_duty_cycle, duty_cycles),
        *check_nonces(history),
    ]
    counts: Counter[str] = Counter()
    listed = []
    for violation in dict.fromkeys(violations):
        counts[violation.promise] += 1
        if counts[violation.promise] <= MAX_VIOLATIONS_PER_PROMISE:
            listed.append(violation)
    return Verdict(
        history,
        rounds,
        votes,
        airtime,
        listed,
        uncompared_rounds,
        other_arithmetics,
        float(duty_cycles.max()),
    )
