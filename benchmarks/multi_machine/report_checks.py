"""Checks of the reports and of P12: what the sensors' receipts promise, and what the operator then reads.

A batch is named by (sensor, journal ID, number). The record has those of the field sensors.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.multi_machine.delivery_checks import LINK_TIMEOUT_S
from benchmarks.multi_machine.log_model import LABEL_DAY_COUNT, NIGHTS_PER_EVENT, parse_index
from benchmarks.multi_machine.progress_checks import MAX_SAMPLE_GAP_S
from benchmarks.multi_machine.run_record import has_overlap
from benchmarks.multi_machine.vote_checks import CLOCK_MARGIN_S

REPORT_TABLES = ("reports", "report_queue", "sensor_records")
MAX_RECEIPT_DELAY_S = 2.0  # A disk may be lost while its receipt is on the way.
# From a receipt, or from the start of its gateway's session with the cloud node. After a slow round trip,
# each upload pauses for up to 5 s.
MAX_LISTING_DELAY_S = 10.0


def list_batches(rows):
    return {(sensor, journal_id, number) for sensor, journal_id, numbers in rows for number in numbers}


def list_receipts(record):
    """Return (gateway's name, batches, event) for each receipt of an honest gateway."""
    liars, receipts = record.list_liars(), []
    for _, event in record.list_events("sensors", "report_acknowledged"):
        numbers = range(event["first_number"], event["first_number"] + event["batch_count"])
        if event["gateway_index"] not in liars:
            batches = list_batches([(event["sensor_index"], event["journal_id"], numbers)])
            receipts.append((f"gateway-{event['gateway_index']}", batches, event))
    return receipts


def list_disk_losses_s(record):
    """Return, by node, the (start, end) of the times in which an earlier receipt's batches may be lost."""
    spans_s = defaultdict(list)
    for _, fault in record.list_events("supervisor", "fault"):
        if fault["action"].endswith("_disk") and fault.get("table") in (None, *REPORT_TABLES):
            spans_s[fault["node"]].append((fault["time_s"], fault["time_s"] + MAX_RECEIPT_DELAY_S))
    return spans_s


def check_batches_survive_restarts(record):
    """At each start, an intact disk has each batch that its gateway acknowledged or cloud node synced."""
    stored, losses_s, violations = defaultdict(list), list_disk_losses_s(record), []
    for name, batches, event in list_receipts(record):
        stored[name].append((event["time_s"], batches))
    for name, event in record.list_events("cloud", "batches_synced"):
        stored[name].append((event["time_s"], list_batches(event["rows"])))
    for name, start in record.list_events("", "batches_loaded"):
        start_s = start["time_s"]
        expected = [
            batches
            for time_s, batches in stored[name]
            if time_s < start_s - CLOCK_MARGIN_S and not has_overlap(losses_s[name], time_s, start_s)
        ]
        if missing := set().union(*expected) - list_batches(start["rows"]):
            violations.append(f"{name} had lost {len(missing)} batches at {start_s:.1f}: {min(missing)}")
    return violations


def check_saved_batches_were_in_cloud(record):
    """Before a receipt says "saved", a cloud node has synced the earlier batches that this gateway took."""
    synced_s, acknowledged, violations = {}, defaultdict(set), []
    for kind in ("batches_synced", "batches_loaded"):  # A kill can follow a sync before its event.
        for _, event in record.list_events("cloud", kind):
            for batch in list_batches(event["rows"]):
                synced_s[batch] = min(synced_s.get(batch, np.inf), event["time_s"])
    for name, batches, event in list_receipts(record):
        earlier = acknowledged[name, event["sensor_index"], event["journal_id"]]
        violations += [
            f"{name} confirmed batch {batch} as saved at {event['time_s']:.1f}, before a cloud node had it"
            for batch in sorted(earlier)
            if event["is_saved"]
            and batch[2] < event["first_number"]
            and synced_s.get(batch, np.inf) > event["time_s"] + CLOCK_MARGIN_S
        ]
        earlier |= batches
    return violations


def check_cloud_has_acknowledged_batches(record):
    """In the end, each cloud node has each batch that another one or an intact gateway has, once, as sent."""
    sent = {
        (event["sensor_index"], event["journal_id"], number, score_bin)
        for _, event in record.list_events("sensors", "batches_added")
        for number, score_bin in enumerate(event["score_bins"])
    }
    finals = dict(record.list_events("cloud", "batches_stored"))
    expected = {tuple(row[:3]) for event in finals.values() for row in event["rows"]}
    losses_s, enrolled, violations = list_disk_losses_s(record), record.states[-1].gateways, []
    for name, batches, event in list_receipts(record):
        if parse_index(name) in enrolled and not has_overlap(losses_s[name], event["time_s"], np.inf):
            expected |= batches
    for name, event in finals.items():
        rows = Counter(map(tuple, event["rows"]))
        violations += [f"{name} has the extra batch {row}" for row in rows - Counter(sent)]
        missing = expected - {row[:3] for row in rows}
        violations += [f"{name} lacks the acknowledged batch {batch}" for batch in sorted(missing)]
    return violations


class SampleIndex:
    """The cloud nodes' connectivity samples."""

    def __init__(self, record):
        self._samples, self._times_s = defaultdict(list), defaultdict(list)
        for name, sample in record.list_events("cloud", "connectivity"):
            self._samples[name].append(sample)
            self._times_s[name].append(sample["time_s"])
        self._downtimes_s = list_downtimes_s(record)

    def select_steady_samples(self, read, lead_s):
        """Return those from `lead_s` before `read` to its end, if its node ran all that time."""
        name, start_s, end_s = read["node"], read["start_s"] - lead_s, read["time_s"]
        times_s = self._times_s[name]
        samples = self._samples[name][bisect_left(times_s, start_s) : bisect_right(times_s, end_s)]
        gaps_s = np.diff([start_s, *(sample["time_s"] for sample in samples), end_s])
        is_running = gaps_s.max() <= MAX_SAMPLE_GAP_S and not self.is_down(name, start_s, end_s)
        return samples if is_running else []

    def is_down(self, name, start_s, end_s):
        return has_overlap(self._downtimes_s[name], start_s - CLOCK_MARGIN_S, end_s + CLOCK_MARGIN_S)


def list_downtimes_s(record):
    """Return, by node, its pauses, and the times from the last event of each process to the next start."""
    spans_s = record.list_pauses_s()
    for name, events in record.events.items():
        for previous, event in pairwise([*events, {"kind": "process_started", "time_s": np.inf}]):
            if event["kind"] == "process_started":
                spans_s[name].append((previous["time_s"], event["time_s"]))
    return spans_s


def list_alarm_reads(record, kind="node_read"):
    return [read for _, read in record.list_events("operator", kind) if read["view"] == "alarms"]


def list_leaks(record):
    """Return (sensor, gateway's name, time of its receipt, end) for each leak and honest gateway with it."""
    receipts, leaks = defaultdict(list), []
    for name, batches, event in list_receipts(record):
        receipts[event["sensor_index"]].append((name, {batch[2] for batch in batches}, event["time_s"]))
    for sensor, changes in record.group_sensor_events("alarm_changed").items():
        for change, next_change in pairwise([*changes, {"time_s": np.inf}]):
            stop = LABEL_DAY_COUNT + NIGHTS_PER_EVENT * change["sequence"]
            missing = defaultdict(lambda stop=stop: set(range(stop - NIGHTS_PER_EVENT, stop)))
            for name, numbers, time_s in receipts[sensor] if change["state"] else ():
                if missing[name] and not missing[name] - numbers:
                    leaks.append((sensor, name, time_s, next_change["time_s"]))
                missing[name] -= numbers
    return leaks


def list_due_leaks(record):
    """Return (read, sensor) for each continuing leak whose gateway had reached the read's node in time."""
    index, leaks, due = SampleIndex(record), list_leaks(record), {}
    losses_s, revocations_s = list_disk_losses_s(record), record.list_revocations_s()
    for read_index, read in enumerate(list_alarm_reads(record)):
        samples = index.select_steady_samples(read, MAX_LISTING_DELAY_S)
        if not samples:
            continue
        start_s, end_s = read["start_s"] - MAX_LISTING_DELAY_S, read["time_s"]
        reached = {f"gateway-{i}" for i in set.intersection(*(set(item["gateways"]) for item in samples))}
        reached = {name for name in reached if not index.is_down(name, start_s, end_s)}
        # A node that lags may still have a revocation that has ended.
        revoked_since_s = start_s if read["value"]["is_current"] else -np.inf
        for sensor, name, receipt_s, leak_end_s in leaks:
            if (
                name in reached
                and receipt_s < start_s
                and end_s < leak_end_s
                and not has_overlap(losses_s[name], receipt_s, end_s)
                and not has_overlap(revocations_s[sensor], revoked_since_s, end_s)
            ):
                due[read_index, sensor] = read, sensor
    return list(due.values())


def check_leaks_are_listed(record):
    """Each cloud node lists a leak that one honest gateway can give it, and none that no sensor has heard."""
    changes = record.group_sensor_events("alarm_changed")
    violations = [
        f"{read['node']} listed {alarm_id} at {read['time_s']:.1f}, before its sensor heard a leak"
        for read in list_alarm_reads(record)
        for sensor, alarm_id, _ in read["value"]["rows"]
        if not any(change["time_s"] < read["time_s"] for change in changes[sensor])
    ]
    return violations + [
        f"{read['node']} did not list the leak of sensor {sensor} at {read['start_s']:.1f}"
        for read, sensor in list_due_leaks(record)
        if all(row[0] != sensor for row in read["value"]["rows"])
    ]


def check_lone_nodes_answer_alarm_reads(record):
    """A running node that has caught up answers `alarms`, with or without a quorum.

    After its start it copies its peers' reports first, for which a silent peer's session must time out.
    """
    index = SampleIndex(record)
    return [
        f"{read['node']} did not answer `alarms` at {read['start_s']:.1f}: {read['reason']}"
        for read in list_alarm_reads(record, "node_read_failed")
        if (samples := index.select_steady_samples(read, MAX_SAMPLE_GAP_S))
        and samples[0]["is_caught_up"]
        and not index.is_down(read["node"], samples[0]["time_s"] - LINK_TIMEOUT_S, read["time_s"])
    ]
