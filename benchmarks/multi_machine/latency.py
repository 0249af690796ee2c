"""The time from a round's first deadline until each live gateway holds its version, by the round's fault."""

from collections import defaultdict

import numpy as np

from benchmarks.multi_machine.deployment import load_deployment
from benchmarks.multi_machine.run_record import load_run_record
from benchmarks.multi_machine.vote_checks import list_counted_sensors

NO_FAULT_LABEL = "no fault"


def measure_latencies(record, first_round, last_round):
    """Return {label: {round: seconds by gateway}}. A gateway that was killed or paused in it is not live."""
    labels, struck = defaultdict(set), defaultdict(set)
    for name, event in record.list_events("", "peak_fault"):
        labels[event["round_number"]].add(event["label"])
        if event["action"] != "reconnect":
            struck[event["round_number"]].add(name)
    held = {
        name: [
            (event["version_number"], event["time_s"]) for event in events if event["kind"] == "version_held"
        ]
        for name, events in record.events.items()
        if name.startswith("gateway")
    }
    latencies, entries = defaultdict(dict), record.get_version_entries()
    for number, entry in entries.items():
        if first_round <= number <= last_round and entry.round is not None:
            deadline_s = entries[number - 1].version.deadline_s
            latencies[" and ".join(sorted(labels[number])) or NO_FAULT_LABEL][number] = [
                next((time_s for version, time_s in pairs if version >= number), np.inf) - deadline_s
                for name, pairs in held.items()
                if name not in struck[number]
            ]
    return latencies


def print_latency(arguments):
    record = load_run_record(load_deployment(arguments.deployment), arguments.records)
    entries = record.get_version_entries()
    print(
        "| Fault | Rounds | Fewest districts | Votes | p50 (s) | p99 (s) | max (s) | Each round's max (s) |"
    )
    print("|---|---|---|---|---|---|---|---|")
    for label, rounds in measure_latencies(record, *arguments.rounds).items():
        p50, p99, maximum = np.percentile(np.concatenate(list(rounds.values())), [50, 99, 100])
        district_count = min(len(entries[number].round.reporters) for number in rounds)
        maxima = " ".join(f"{max(values):.2f}" for values in rounds.values())
        vote_count = round(np.mean([len(list_counted_sensors(entries[number])) for number in rounds]))
        cells = (
            label,
            len(rounds),
            district_count,
            vote_count,
            f"{p50:.2f}",
            f"{p99:.2f}",
            f"{maximum:.2f}",
            maxima,
        )
        print("|", " | ".join(map(str, cells)), "|")
