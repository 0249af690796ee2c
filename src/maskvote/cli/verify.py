"""`maskvote verify`."""

from pathlib import Path
from typing import Annotated

import typer

from maskvote.cli.simulate import VIOLATION_EXIT_STATUS


def run_verify_command(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="A run's output directory.")],
    clock_skew_s: Annotated[
        float,
        typer.Option(min=0, help="How far the clocks of the recording machines may differ, in seconds."),
    ] = 0.0,
) -> None:
    """Check a run's recorded history against the promises P1 to P4, P6, P10 and P13."""
    from maskvote.simulation.history.checker import PROMISES, check_history
    from maskvote.simulation.history.recomputation import MAX_RESOLVED_VOTE_COUNT
    from maskvote.simulation.history.records import HistoryClosed

    verdict = check_history(directory, clock_skew_s)
    votes = verdict.votes
    print(
        f"{len(verdict.rounds):,} rounds; {votes.acknowledged:,} votes acknowledged, "
        f"{votes.counted:,} counted, {votes.reported_uncounted:,} reported as uncounted, "
        f"{votes.pending:,} pending; {len(verdict.airtime.by_datagram):,} datagrams"
    )
    is_closed = verdict.history.find_record(HistoryClosed) is not None
    for promise, statement in PROMISES.items():
        if promise == "files" and not is_closed:
            print("The history has no closing record, so missing files cannot be detected.")
            continue
        violations = [violation for violation in verdict.violations if violation.promise == promise]
        print(f"{promise:<6}{'BROKEN' if violations else 'kept':<7}{statement}")
        for violation in violations:
            print(f"{'':<13}{violation.description}")
    if verdict.uncompared_rounds:
        numbers = ", ".join(map(str, verdict.uncompared_rounds))
        print(f"No checkpoint follows rounds {numbers}: their versions were compared, but not their state.")
    if verdict.other_arithmetics:
        print(
            f"The run's nodes round differently from this machine ({'; '.join(verdict.other_arithmetics)}). "
            "Rounds were compared up to rounding, which can hide one miscounted vote in a round of over "
            f"{MAX_RESOLVED_VOTE_COUNT:,}. For the exact comparison, verify on a machine like theirs."
        )
    if clock_skew_s:
        print(f"A commit or a version that came up to {clock_skew_s:g} s too early passes P1 and P2.")
    print("P5 and P7 compare the accuracy of two runs, so one history cannot decide them.")
    if verdict.violations:
        raise typer.Exit(VIOLATION_EXIT_STATUS)
