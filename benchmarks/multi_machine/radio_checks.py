"""Checks of P6 and P13: the sensors' airtime and the gateways' duty cycle, metered at their sockets."""

import numpy as np

from benchmarks.multi_machine.run_record import LEDGER_KINDS

HEADER_BYTES, HOUR_S = 48, 3600
MIN_SILENCE_S = 7200


def compute_airtimes_s(record, sizes_bytes):
    return 8 * (np.asarray(sizes_bytes, np.int64) + HEADER_BYTES) / record.radio.bits_per_second


def sum_last_hours_s(times_s, airtimes_s):
    """Return, for each of the ascending `times_s`, the airtime of the hour that ends with it."""
    totals_s = np.cumsum(airtimes_s)
    return totals_s - np.concatenate([[0], totals_s])[np.searchsorted(times_s, times_s - HOUR_S)]


def compute_worst_hours_s(record):
    """Return each sensor's highest airtime in any hour, with its listening to broadcasts."""
    datagrams, listening = record.tables["datagrams"], record.tables["listening"]
    sensors, times_s = (np.concatenate([datagrams[name], listening[name]]) for name in ("sensor", "time_s"))
    airtimes_s = np.concatenate(
        [compute_airtimes_s(record, datagrams["size_bytes"]), listening["duration_s"]]
    )
    worst_s = np.zeros(len(record.sensor_districts))
    if len(sensors):
        times_s -= times_s.min()
        positions = sensors * (times_s.max() + 2 * HOUR_S) + times_s  # No window spans two sensors.
        order = np.argsort(positions)
        np.maximum.at(worst_s, sensors[order], sum_last_hours_s(positions[order], airtimes_s[order]))
    return worst_s


def check_radio_budget(record):
    worst_s, violations = compute_worst_hours_s(record), []
    rows = record.tables["datagrams"]
    largest_bytes = np.zeros(len(worst_s), rows["size_bytes"].dtype)
    np.maximum.at(largest_bytes, rows["sensor"], rows["size_bytes"])
    for name, worker in record.list_events("sensors", "worker_started"):
        if (airtime_s := worst_s[worker["first"] : worker["stop"]].max()) > worker["budget_s"]:
            violations.append(f"a sensor of {name} used {airtime_s:.1f} s of {worker['budget_s']} in an hour")
        size_bytes = largest_bytes[worker["first"] : worker["stop"]].max()
        if size_bytes > worker["max_datagram_bytes"]:
            violations.append(f"a datagram of {name} has {size_bytes} bytes")
    return violations


def check_sensor_disk_faults(record):
    """A sensor whose disk lost a charge is silent for MIN_SILENCE_S. An intact disk is never suspected."""
    rows, violations = record.tables["datagrams"], []
    for name, events in record.events.items():
        copied_s, is_intact = -np.inf, True
        for event in events if name.startswith("sensors") else ():
            if event["kind"] == "worker_started":
                worker = event
            elif event["kind"] == "state_copied":
                copied_s = event["time_s"]
            elif event["kind"] in LEDGER_KINDS and is_intact:
                violations.append(f"a sensor of {name} logged {event['kind']} with an intact disk")
            elif event["kind"] == "fault":
                is_intact, fault_s = False, event["time_s"]
                own_rows = rows[(rows["sensor"] >= worker["first"]) & (rows["sensor"] < worker["stop"])]
                sensors, times_s = own_rows["sensor"], own_rows["time_s"]
                lost_since_s = copied_s if event["action"] == "restore_old_disk" else -np.inf
                charged = sensors[(lost_since_s < times_s) & (times_s < fault_s)]
                active = sensors[(fault_s < times_s) & (times_s < fault_s + MIN_SILENCE_S)]
                for sensor in np.intersect1d(charged, active):
                    violations.append(f"sensor {sensor} transmitted although its ledger had lost charges")
    return violations


def measure_duty_cycles(record):
    """Return, by gateway, the highest share of the time in which it transmitted.

    That is of any hour, and of any time from a start of its process, since the previous hour may be full.
    """
    shares = {}
    for name, events in record.events.items():
        rows, start_s, total_s = [], -np.inf, 0.0
        for event in events if name.startswith("gateway") else ():
            if event["kind"] == "process_started":
                start_s, total_s = event["time_s"], 0.0
            elif event["kind"] == "transmitted":
                total_s += (airtime_s := compute_airtimes_s(record, event["size_bytes"]))
                rows.append((event["time_s"], airtime_s, total_s / (event["time_s"] - start_s)))
        if rows:
            times_s, airtimes_s, boot_shares = np.array(rows).T
            shares[name] = max(boot_shares.max(), sum_last_hours_s(times_s, airtimes_s).max() / HOUR_S)
    return shares


def check_duty_cycles(record):
    return [
        f"{name} transmitted for {share:.2%} of the time, expected at most {limit:.2%}"
        for name, share in measure_duty_cycles(record).items()
        if share > (limit := record.radio.gateway_duty_cycle)
    ]
