"""Records each interval in which a node's event loop ran no timer, and the code that ran meanwhile."""

import asyncio
import json
import signal
import sys
import threading
import time
import traceback
from collections import Counter
from pathlib import Path
from types import FrameType
from typing import NamedTuple

TICK_INTERVAL_S, MIN_STALL_S = 0.005, 0.02
TRACE_DEPTH, TRACE_COUNT = 5, 5


class Stall(NamedTuple):
    """`busy_s` is the part of `duration_s` in which the process had a core. `traces` has CPU milliseconds."""

    busy_s: float
    duration_s: float
    end_s: float
    traces: list[tuple[str, int]]


def _describe_frame(frame: FrameType | None) -> str:
    codes = [entry.f_code for entry, _ in traceback.walk_stack(frame)]
    return " < ".join([code.co_name for code in codes if "/maskvote/" in code.co_filename][:TRACE_DEPTH])


def start_recording(path: Path, _: object) -> None:
    """Use it as ShellHooks.on_start."""
    traces: Counter[str] = Counter()
    sampled_cpu_s = time.process_time()

    def sample_stacks(_: int, frame: FrameType | None) -> None:
        nonlocal sampled_cpu_s
        frames = sys._current_frames() | {threading.get_ident(): frame}
        previous_cpu_s, sampled_cpu_s = sampled_cpu_s, time.process_time()
        trace = " | ".join(filter(None, map(_describe_frame, frames.values())))
        traces[trace] += round(1000 * (sampled_cpu_s - previous_cpu_s))

    def handle_tick(start_s: float, start_cpu_s: float) -> None:
        nonlocal traces
        finished, traces = traces, Counter()  # The signal handler can run while `finished` is read.
        if (duration_s := time.monotonic() - start_s - TICK_INTERVAL_S) > MIN_STALL_S:
            busy_s = min(duration_s, time.process_time() - start_cpu_s)
            stall = Stall(busy_s, duration_s, time.monotonic(), finished.most_common(TRACE_COUNT))
            with path.open("a") as file:
                print(json.dumps(stall), file=file)
        loop.call_later(TICK_INTERVAL_S, handle_tick, time.monotonic(), time.process_time())

    loop = asyncio.get_running_loop()
    signal.signal(signal.SIGPROF, sample_stacks)
    signal.setitimer(signal.ITIMER_PROF, TICK_INTERVAL_S, TICK_INTERVAL_S)
    handle_tick(time.monotonic(), time.process_time())


def read_stalls(path: Path, start_s: float) -> list[Stall]:
    """Return the stalls that ended after the monotonic time `start_s`."""
    stalls = [Stall(*json.loads(line)) for line in path.read_text().splitlines()] if path.exists() else []
    return [stall for stall in stalls if stall.end_s > start_s]
