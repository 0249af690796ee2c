"""`maskvote start`."""

import fcntl
import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from maskvote.errors import InputError, StalledError

POLL_INTERVAL_S, REPLACEMENT_POLL_INTERVAL_S = 0.1, 1.0


def run_start_command(
    cluster_directory: Annotated[Path, typer.Argument(help="The output directory of `init`.")],
    recordings: Annotated[
        Path | None, typer.Option(help="Also run each sensor that has a directory of clips in here.")
    ] = None,
) -> None:
    """Run every node of a cluster on this machine until Ctrl-C. A node that exits is not restarted."""
    from maskvote.provisioning.incarnations import bootstrap_cluster, is_cluster_new
    from maskvote.provisioning.local_cluster import (
        list_committed_replacements,
        list_node_jobs,
        list_sensor_jobs,
        list_unconfirmed_replacements,
        run_processes,
        start_process,
    )
    from maskvote.runtime.launcher import stop_processes
    from maskvote.sensor.stamp_files import STAMP_SUFFIX

    for directory in (unconfirmed := list_unconfirmed_replacements(cluster_directory)):
        print(
            f"Note: {directory} starts only once the cluster lists it, since its `nodes replace` got no "
            "answer. Repeat that command with its --command-id.",
            file=sys.stderr,
        )
    jobs, run_directory = list_node_jobs(cluster_directory, unconfirmed), cluster_directory / "run"
    if recordings is not None:
        jobs |= list_sensor_jobs(cluster_directory, recordings)
        if not any(recordings.rglob(f"*{STAMP_SUFFIX}")):
            print(
                f"Note: no clip in {recordings} has a stamp file. Clips that are there at a sensor's first "
                "start train the model, but raise no alarm without one (docs/reference/sensor.md).",
                file=sys.stderr,
            )
    try:
        fcntl.flock(os.open(cluster_directory, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError as error:
        raise InputError(f"{cluster_directory}: another `maskvote start` is running this cluster") from error
    needs_bootstrap = is_cluster_new(cluster_directory)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    with suppress(KeyboardInterrupt), run_processes(jobs, run_directory) as processes:
        print(f"Started {len(processes)} processes; their logs and process IDs are in {run_directory}.")
        print(f"Watch with: maskvote status -c {cluster_directory}\nStop with Ctrl-C.", flush=True)
        while processes:
            time.sleep(REPLACEMENT_POLL_INTERVAL_S if unconfirmed else POLL_INTERVAL_S)
            try:
                if needs_bootstrap:
                    bootstrap_cluster(cluster_directory, timeout_s=0)
                needs_bootstrap = False
            except StalledError:  # The cloud nodes are still starting.
                pass
            except InputError as error:
                print(f"Warning: the log is not started: {error}", file=sys.stderr)
                needs_bootstrap = False
            for directory in (
                list_committed_replacements(cluster_directory, unconfirmed) if unconfirmed else ()
            ):
                name = unconfirmed.pop(directory).name
                stop_processes([processes.pop(name)] if name in processes else [])
                job = list_node_jobs(cluster_directory, unconfirmed)[name]
                processes[name] = start_process(name, job, run_directory)
            for name, process in list(processes.items()):
                if (result := process.get_exit()) is not None:
                    del processes[name]
                    (run_directory / f"{name}.pid").unlink(missing_ok=True)
                    print(
                        f"{name} exited with status {result.status}; see {run_directory / name}.log",
                        flush=True,
                    )
        raise StalledError("every process has exited")
