"""Traces a full-size load test, and prints when each step runs between the deadline and the new version.

    python -m benchmarks.round_trace --rounds 6

A row is one step in one role: the first start and the last end in ms after the deadline, and the call count,
wall time and CPU time summed over the role's processes. Each value is the median over the rounds but the
first. A step includes the steps that it calls.
"""

import argparse
import functools
import json
import mmap
import os
import pkgutil
import struct
import tempfile
import time
import tomllib
from pathlib import Path

import numpy as np
import tomli_w

from maskvote.simulation import execution, run
from maskvote.simulation.cluster import node_process

SPAN = struct.Struct("<40sddd")
SPAN_DTYPE = np.dtype([("name", "S40"), ("start_s", "<f8"), ("end_s", "<f8"), ("cpu_s", "<f8")])
MAX_SPAN_COUNT = 2**18  # per process
# By traced function: the prefix of the step's name, and the index of a message whose type completes it.
STEPS = {
    "maskvote.runtime.links:Links.send": ("send", 2),
    "maskvote.runtime.links:Links.deliver_message": ("handle", 3),
    "maskvote.runtime.store:SqliteStore.sync": ("sync", None),
    "maskvote.aggregation.robust:RobustRule.fit_probes": ("fit_probes", None),
    "maskvote.aggregation.robust:RobustRule.combine_tallies": ("combine_tallies", None),
    "maskvote.cloud.rounds.proposer:encode_change": ("encode_change", None),
    "maskvote.cloud.rounds.collection:Collection.build_change": ("build_change", None),
    "maskvote.consensus.log:QuorumLog.propose": ("propose", None),
    "maskvote.cloud.gateways.publisher:Publisher.publish_state": ("publish_state", None),
}
MIN_WALL_MS = 0.5
MILESTONES = ("send SummaryRequest", "fit_probes", "build_change", "send WitnessAccept", "send RoundUpdate")


class SpanFile:
    """A memory-mapped file per process, because the simulator ends its processes with SIGKILL."""

    buffer, count = None, 0

    def open_file(self, path):
        with path.open("w+b") as file:
            file.truncate(MAX_SPAN_COUNT * SPAN.size)
            self.buffer = mmap.mmap(file.fileno(), 0)

    def trace_function(self, target, prefix, message_index):
        owner_name, _, attribute = target.replace(":", ".").rpartition(".")
        owner = pkgutil.resolve_name(owner_name)
        function = getattr(owner, attribute)

        @functools.wraps(function)
        def call_traced(*arguments, **keywords):
            start_s, start_cpu_s = time.monotonic(), time.thread_time()
            result = function(*arguments, **keywords)
            if self.buffer is not None and self.count < MAX_SPAN_COUNT:
                suffix = "" if message_index is None else " " + type(arguments[message_index]).__name__
                span = (prefix + suffix).encode(), start_s, time.monotonic(), time.thread_time() - start_cpu_s
                SPAN.pack_into(self.buffer, self.count * SPAN.size, *span)
                self.count += 1
            return result

        setattr(owner, attribute, call_traced)


def run_traced(directory, scenario_text, targets):
    """Return the summary, and each round's deadline and last delivery in time.monotonic()."""
    spans, windows_s = SpanFile(), []
    for target, step in targets.items():
        spans.trace_function(target, *step)
    create_agent, build_summary = node_process.NodeAgent.__init__, execution.summaries.build_summary

    def create_traced_agent(agent, launch, *arguments):
        spans.open_file(directory / f"{launch.name}.{os.getpid()}.spans")
        create_agent(agent, launch, *arguments)

    def record_windows(plan, verdict, measurements):
        for number, timing in measurements.timings.items():
            windows_s.append((timing.deadline_s, max(measurements.observed.held_times_s[number])))
        return build_summary(plan, verdict, measurements)

    node_process.NodeAgent.__init__, execution.summaries.build_summary = create_traced_agent, record_windows
    (directory / "scenario.toml").write_text(scenario_text)
    result = run.run_scenario(
        directory / "scenario.toml", output_directory=directory / "run", is_load_test=True, is_quiet=True
    )
    return result.summary, windows_s


def read_spans(directory, pattern):
    tables = (np.memmap(path, SPAN_DTYPE, "r") for path in directory.glob(pattern + "spans"))
    return np.concatenate([table[: np.argmin(table["end_s"] > 0)] for table in tables])


def print_steps(directory, windows_s):
    rows = []
    for role, pattern in (("L", "cloud-0.*"), ("F", "cloud-[12].*"), ("G", "gateway-*")):
        spans = read_spans(directory, pattern)
        rounds = [spans[(spans["start_s"] >= start) & (spans["start_s"] <= end)] for start, end in windows_s]
        for name in np.unique(np.concatenate(rounds)["name"]):
            values = []
            for (deadline_s, _), round_spans in zip(windows_s, rounds, strict=True):
                if len(step := round_spans[round_spans["name"] == name]):
                    starts, ends = (1e3 * (step[key] - deadline_s) for key in ("start_s", "end_s"))
                    wall_ms, cpu_ms = (ends - starts).sum(), 1e3 * step["cpu_s"].sum()
                    values.append((starts.min(), ends.max(), len(step), wall_ms, cpu_ms))
            medians = np.median(values, axis=0)
            if 2 * len(values) > len(windows_s) and medians[3] >= MIN_WALL_MS:
                rows.append((*medians, role, name.decode()))
    print("start end calls wall cpu (L leader, F followers, G gateways)")
    for *values, role, name in sorted(rows):
        print(*(f"{value:.0f}" for value in values), role, name)


def print_rounds(directory, windows_s):
    """Print when the leader's long steps start and end in each round, to show what a slow round waits for."""
    spans = read_spans(directory, "cloud-0.*")
    print("by round:", ", ".join(MILESTONES), "and the end")
    for deadline_s, end_s in windows_s:
        in_round = spans[(spans["start_s"] >= deadline_s) & (spans["start_s"] <= end_s)]
        steps = (in_round[in_round["name"] == name.encode()] for name in MILESTONES)
        times_ms = [
            1e3 * (np.array([step["start_s"].min(), step["end_s"].max()]) - deadline_s)
            for step in steps
            if len(step)
        ]
        print(*(f"{start:.0f}-{end:.0f}" for start, end in times_ms), round(1e3 * (end_s - deadline_s)))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/load/full_size.toml"))
    parser.add_argument("--trace", nargs="*", default=[], metavar="MODULE:FUNCTION", help="more steps")
    options = parser.parse_args()
    text = tomli_w.dumps(tomllib.loads(options.scenario.read_text()) | {"rounds": options.rounds})
    targets = STEPS | {target: (target.split(":")[1][-40:], None) for target in options.trace}
    with tempfile.TemporaryDirectory() as directory:
        summary, windows_s = run_traced(Path(directory), text, targets)
        print_steps(Path(directory), windows_s[1:])
        print_rounds(Path(directory), windows_s)
    print(json.dumps({"latency_s": summary["commit_latency_s"], "violations": len(summary["violations"])}))


if __name__ == "__main__":
    main()
