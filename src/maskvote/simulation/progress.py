"""Shows a run's progress: one line per round, and on a terminal also a bar."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import EntryRecord


def _describe_accuracy(summary: Mapping[str, Any]) -> dict[str, str]:
    """With recordings, the first line counts only the sensors that did not train."""
    overall = (
        "{balanced_accuracy:.1f}% balanced, {leak_recall:.1f}% of leaks found, "
        "{false_positive_rate:.1f}% false positives (version 0: {initial_balanced_accuracy:.1f}%)"
    ).format_map(summary)
    if (held_out := summary.get("held_out")) is None:
        return {"Test accuracy": overall}
    lines = {
        "Test accuracy": "unknown: it needs test clips with both labels from sensors that did not train; "
        "remove the manifest's split column to split by sensor"
    }
    if held_out["intervals"]:
        figures = {
            name: f"{held_out[name]:.1f}% ({low:.1f} to {high:.1f})"
            for name, (low, high) in held_out["intervals"].items()
        }
        lines["Test accuracy"] = (
            "{balanced_accuracy} balanced, {leak_recall} of leaks found, "
            "{false_positive_rate} false positives"
        ).format_map(figures)
        unnamed_count = held_out["unnamed_clip_count"]
        sources = {
            f"of {held_out['sensor_count']:,} sensors that did not train": held_out["clip_count"]
            - unnamed_count,
            "without a sensor_id, each assumed to be from a new sensor": unnamed_count,
        }
        parts = [f"{count:,} test clips {source}" for source, count in sources.items() if count]
        lines["Measured on"] = f"{' and '.join(parts)}; with 95% confidence intervals"
    if count := held_out["excluded_clip_count"]:
        overall += f"; optimistic, since {count:,} clips are from sensors that trained"
    return lines | {"All test clips": overall}


def _describe_attacks(summary: Mapping[str, Any]) -> str:
    parts = [
        f"{row['kind']} by {row['sensors']:,} of {summary['sensors']:,} sensors"
        + f" and {row['lying_gateways']:,} gateways" * bool(row["lying_gateways"])
        for row in summary["attacks"]
    ]
    return f"{', '.join(parts)}; a scenario file without [[attack]] adds no attackers"


class ProgressDisplay:
    """It starts no thread, so the process can still fork."""

    def __init__(self, is_quiet: bool = False) -> None:
        self._console = Console(quiet=is_quiet, markup=False, highlight=False, emoji=False, soft_wrap=True)
        self._bar = Progress(
            TextColumn("{task.description}"),
            BarColumn(),
            MofNCompleteColumn(),
            TimeElapsedColumn(),
            console=self._console,
            auto_refresh=False,
            transient=True,
            redirect_stdout=False,
            redirect_stderr=False,
            disable=not self._console.is_terminal,
        )

    def print_message(self, message: str) -> None:
        self._console.print(message)

    @contextmanager
    def show_bar(self, round_count: int) -> Iterator[None]:
        with self._bar:
            self._bar.add_task("rounds", total=round_count)
            yield

    def print_round(self, entry: EntryRecord, accuracy: float | None) -> None:
        assert entry.round is not None
        vote_count, diagnostics = len(decode_bitmap(entry.round.counted)), entry.round.diagnostics
        district_count = len(entry.round.reporters)
        line = (
            f"round {entry.version_number:>3}: {vote_count:>6,} votes from {district_count:>3} "
            f"districts, {diagnostics.distrusted_vote_count:>4,} distrusted"
        )
        line += "" if accuracy is None else f", test accuracy {accuracy:.1f}%"
        line += "" if entry.round.teacher_number is None else " (review)"
        self.print_message(line + (" (delayed)" if entry.round.was_delayed else ""))
        self._bar.update(self._bar.task_ids[0], completed=entry.version_number, refresh=True)

    def print_summary(self, summary: Mapping[str, Any]) -> None:
        latency = summary["commit_latency_s"]
        lines = {"Rounds": f"{summary['committed_rounds']} committed, {summary['delayed_rounds']} delayed"}
        if summary.get("balanced_accuracy") is not None:
            lines |= _describe_accuracy(summary)
        if summary["attacks"]:
            lines["Simulated attack"] = _describe_attacks(summary)
        if summary["release_note"]:
            kept = f"release {summary['release_number']}" if summary["release_number"] else "version 0"
            lines["Not released"] = f"{summary['release_note']}; the results are of {kept}"
        if reason := summary.get("approval_reason"):
            lines["Approval"] = f"`simulate` approved the release, which a real cluster would hold: {reason}"
        lines["Radio per sensor"] = (
            "{radio_seconds_mean:.1f} s on average, {radio_seconds_max:.1f} s at most, "
            "{radio_seconds_worst_hour:.1f} s in the worst hour"
        ).format_map(summary)
        if (month_s := summary["radio_seconds_per_month"]) is not None:
            lines["Radio per month"] = f"{month_s:.1f} s on average, with nightly reports and this schedule"
        lines["Busiest channel"] = f"{summary['channel_occupancy_max']:.0%} occupied in its worst period"
        lines["Busiest gateway"] = f"transmits for {summary['gateway_duty_cycle_max']:.1%} of its worst hour"
        if (duration_s := summary["training_duration_s"]) is not None:
            lines["Simulated time"] = f"{duration_s / 3600:.1f} h until 99% of the sensors have the result"
        lines["Votes"] = (
            "{votes_acknowledged:,} acknowledged, {votes_counted:,} counted, "
            "{votes_reported_uncounted:,} reported as uncounted, {votes_unaccounted:,} unaccounted"
        ).format_map(summary)
        if latency["max"] is not None:
            lines["Commit latency"] = "{p50:.3f} s median, {p99:.3f} s p99, {max:.3f} s at most".format_map(
                latency
            )
        lines["Violations"] = "; ".join(summary["violations"]) or "none"
        if summary["stall_reason"] is not None:
            lines["Stalled"] = summary["stall_reason"]
        lines["Wall time"] = f"{summary['wall_seconds']:.1f} s"
        self.print_message("".join(f"\n{label:<18}{text}" for label, text in lines.items()))
