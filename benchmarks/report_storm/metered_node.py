"""Runs an unchanged cloud node, and writes its progress: metered_node.py CONFIG METER_FILE NIGHT ROUND_TRIP_S

Its messages to the gateways wait for ROUND_TRIP_S. A sensor counts as evaluated once its summary has NIGHT.
"""

import json
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np

from maskvote.cloud.field.summaries import OUTDATED
from maskvote.cloud.main import run_cloud
from maskvote.field.nights import DEFERRING_RULE
from maskvote.protocol.config import CloudConfig, load_config
from maskvote.runtime.logs import configure_logging
from maskvote.runtime.shell import ShellHooks

METER_INTERVAL_S = 0.25


def delay_gateway_messages(host, round_trip_s):
    send = host.transport.send

    def send_late(peers, message):
        send([peer for peer in peers if peer.startswith("cloud")], message)
        if gateways := [peer for peer in peers if not peer.startswith("cloud")]:
            host.clock.call_later(round_trip_s, partial(send, gateways, message))

    host.transport.send = send_late


def start_meter(path, night, round_trip_s, node):
    def write_line(due_s):
        rows, now_s = node.field.deriver.summaries.get_rows(), time.monotonic()
        is_evaluated[(rows["night"] >= night) & (rows["due_s"] != OUTDATED)] = True
        line = {
            "time_s": now_s,
            "lag_s": now_s - due_s,
            "cpu_s": time.process_time(),
            "has_rule": node.field.deriver.get_policy().rule != DEFERRING_RULE,
            "stored": node.host.counters["stored_reports"],
            "evaluated": int(is_evaluated.sum()),
        }
        with path.open("a") as file:
            print(json.dumps(line), file=file)
        node.host.clock.call_later(METER_INTERVAL_S, partial(write_line, time.monotonic() + METER_INTERVAL_S))

    is_evaluated = np.zeros(node.state.fleet.sensor_count, np.bool_)
    delay_gateway_messages(node.host, round_trip_s)
    write_line(time.monotonic())


if __name__ == "__main__":
    configure_logging()
    hooks = ShellHooks(on_start=partial(start_meter, Path(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])))
    run_cloud(load_config(Path(sys.argv[1]), CloudConfig), hooks)
