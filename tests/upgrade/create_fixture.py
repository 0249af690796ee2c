"""Writes the fixture of an installed release: a cluster that was killed in mid-schedule, and its outputs.

Usage, in the repository: RELEASE_VENV/bin/python -m tests.upgrade.create_fixture
The keys in the archive protect nothing.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import chdir, contextmanager, suppress
from importlib.metadata import version
from pathlib import Path

from tests.upgrade import clips

# The log holds the addresses, so they are fixed, below the ports that `init` allocates. Releases before 0.4.0
# share those from 9731. Give each later one its own, so that its tests can run beside theirs.
FIRST_PORT = 9771
# The other columns of `sensors list` change with each contact.
SENSOR_COLUMNS = ("sensor_id", "district_id", "index", "is_revoked", "key_generation")
NODE_NAMES = [f"{role}-{index}" for role in ("cloud", "gateway") for index in range(3)]
# The release's command line, issuing certificates that are valid from 30 years ago for 1,000 years.
LAUNCHER = """
import datetime, os
os.environ["OPENBLAS_NUM_THREADS"] = "1"
from maskvote.cli.main import run_cli
from maskvote.provisioning import authority
authority.ROOT_VALIDITY_DAYS = authority.CERTIFICATE_VALIDITY_DAYS = 365_000
authority.CLOCK_SKEW = datetime.timedelta(days=30 * 365)
run_cli()
"""


def run_command(arguments):
    command = [sys.executable, "-c", LAUNCHER, *arguments.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def wait_for_rounds(round_count):
    while (
        sum(row["source"] == "round" for row in json.loads(run_command("rounds --json --limit 99")))
        < round_count
    ):
        time.sleep(0.2)


@contextmanager
def run_cluster(stop_signal):
    with subprocess.Popen(
        [sys.executable, "-c", LAUNCHER, "start", "cluster", "--recordings", "clips"]
    ) as process:
        try:
            yield
        finally:
            for process_id in [int(path.read_text()) for path in Path("cluster/run").glob("*.pid")]:
                with suppress(ProcessLookupError):
                    os.kill(process_id, stop_signal)
            process.terminate()


def create_files():
    clips.write_sensor_clips(Path("clips"))
    clips.write_leak_nights(Path("clips"))
    Path("orders.csv").write_text(
        "sensor_id,start,end,label\nS0,2026-02-20,2026-03-02,leak\nS0,2026-03-03,2026-03-09 06:00,no_leak\n"
        "S5,2026-04-01,2026-04-30,leak\nS5,2026-04-10,2026-04-12,unknown\n"
    )
    rows = [f"{name},D{index // 3}\n" for index, name in enumerate(clips.SENSOR_NAMES)]
    Path("fleet.csv").write_text("sensor_id,district_id\n" + "".join(rows))
    rows = [
        ",".join([name, *(f"127.0.0.1:{FIRST_PORT + 3 * index + offset}" for offset in range(3))])
        for index, name in enumerate(NODE_NAMES)
    ]
    Path("nodes.csv").write_text("\n".join(["node,address,client_address,metrics_bind_address", *rows]))
    run_command(
        f"init fleet.csv {clips.write_trusted_clips(Path('trusted'))} --nodes nodes.csv -o cluster "
        "--rounds 100 --round-period-s 1 --radio-bits-per-second 40000000"
    )
    os.environ["MASKVOTE_CREDENTIALS"] = "cluster"
    with run_cluster(signal.SIGTERM):
        wait_for_rounds(3)
        run_command("pause")
        run_command("labels import orders.csv")
        run_command("rollback 3")
        while not any(row["is_released"] for row in json.loads(run_command("rounds --json --limit 99"))):
            time.sleep(1)
        while not json.loads(run_command("alarms --state leak --json")):
            time.sleep(1)
        run_command("alarms close S8-1 --outcome no_leak")
        run_command("alarms reopen S8-1")
        run_command("alarms assign S8-1 --to North --work-order 4711")
        run_command("alarms close S8-1 --outcome leak --comment clamp")
        run_command("sensors revoke S1 --reason tampered")
        run_command("sensors rotate S4 -o rotated")
        run_command("operators issue viewer -o cluster/operators/viewer")
        run_command("operators issue former -o cluster/operators/former --role administrator")
        run_command("operators revoke former")
        run_command("nodes replace gateway-1")
        run_command("nodes replace cloud-2")
    shutil.copy("rotated/S4.toml", "cluster/sensors")
    with run_cluster(signal.SIGKILL):
        run_command("resume")
        wait_for_rounds(6)
        run_command("backup cluster.backup")
        run_command("download model.maskvote")
        views = (
            "rounds --limit 99",
            "audit",
            "sensors list",
            "operators list",
            "labels list",
            "alarms --history",
        )
        expected = {view.split()[0]: json.loads(run_command(f"{view} --json")) for view in views}
        expected["sensors"] = [{name: row[name] for name in SENSOR_COLUMNS} for row in expected["sensors"]]
        expected["closures"] = json.loads(run_command("alarms --status closed --json"))
    Path("expected.json").write_text(json.dumps(expected))
    Path("scores.csv").write_text(
        run_command(f"predict model.maskvote {clips.write_scored_clips(Path('scored'))}")
    )
    shutil.rmtree("cluster/run")


def main():
    archive_file = Path(__file__).resolve().with_name(f"release-{version('maskvote')}.tar.xz")
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        create_files()
        with tarfile.open(archive_file, "w:xz") as archive:
            for name in ("cluster", "cluster.backup", "model.maskvote", "expected.json", "scores.csv"):
                archive.add(name)


if __name__ == "__main__":
    main()
