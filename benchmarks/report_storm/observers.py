"""Records when each sensor's leak is first listed, and first delivered to a webhook."""

import http.server
import json
import mmap
import time
from contextlib import suppress

import numpy as np

from benchmarks.report_storm.cluster import FIRST_PORT, fork_process, wait_until
from maskvote.cloud.dispatch.views import EventPage
from maskvote.errors import StalledError

POLL_INTERVAL_S, PAGE_EVENT_COUNT, MAX_DELAY_S = 0.5, 20_000, 10


def create_shared_array(length, dtype=np.float64):
    """Return zeros that the forked processes share."""
    return np.frombuffer(mmap.mmap(-1, length * np.dtype(dtype).itemsize), dtype)


def start_event_reader(cluster):
    """Read all earlier events. Return the time of the first reply that has each sensor's leak, or 0."""
    times_s, has_history = create_shared_array(cluster.fleet.sensor_count), create_shared_array(1, np.bool_)

    def read_events():
        client, cursor = cluster.create_client(), None
        while True:
            with suppress(StalledError):
                page = client.get_view("events", EventPage, {"after": cursor, "limit": PAGE_EVENT_COUNT})
                for event in page.events:
                    _record_leak(times_s, event.type, event.sensor_id)
                cursor = page.cursor
                has_history[0] |= not page.has_more
                time.sleep(0 if page.has_more else POLL_INTERVAL_S)

    fork_process(read_events)
    wait_until(has_history.any, 900, "the earlier events", interval_s=0.1)
    return times_s


def start_forwarder(cluster):
    """Return the time at which the webhook got each sensor's leak, or 0."""
    times_s, address = create_shared_array(cluster.fleet.sensor_count), (cluster.host, FIRST_PORT - 1)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]
            _record_leak(times_s, event["type"], event["sensor_id"])
            self.send_response(http.HTTPStatus.NO_CONTENT)
            self.end_headers()

        def log_message(self, *_):
            pass

    with http.server.HTTPServer(address, Handler) as server:
        fork_process(server.serve_forever)
    url = "http://{}:{}/".format(*address)
    cluster.start_process(
        "forwarder", "alarms", "forward", url, "--state-file", "forwarder.sqlite", "--types", "leak"
    )
    return times_s


def compute_delays_s(receipt_times_s, times_s, sensors):
    """Return the median, the 99th percentile and the maximum. A missing time counts as now."""
    sensors = sensors[receipt_times_s[sensors] > 0]
    delays_s = np.where(times_s[sensors], times_s[sensors], time.monotonic()) - receipt_times_s[sensors]
    return np.percentile(delays_s, [50, 99, 100]).round(1).tolist() if len(sensors) else [0, 0, 0]


def _record_leak(times_s, event_type, sensor_id):
    if event_type == "leak":
        times_s[int(sensor_id[1:])] = times_s[int(sensor_id[1:])] or time.monotonic()
