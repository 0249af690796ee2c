"""Runs the rehearsal's commands, as docs/deployment.md has them."""

import csv
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

GUIDE = Path(__file__).parents[2] / "docs/deployment.md"
SCHEDULE_TIMEOUT_S = 700


def list_commands(block_index):
    """Omit the dashboard, which runs until Ctrl-C."""
    block = re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.DOTALL)[block_index]
    commands = (line.split("#")[0].strip() for line in block.replace("\\\n", " ").splitlines())
    return [text for text in commands if text.startswith("maskvote ") and text != "maskvote dashboard"]


def read_sensor_ids(path):
    with path.open() as file:
        return {row["sensor_id"] for row in csv.DictReader(file)}


def test_the_rehearsal_succeeds_and_revokes_only_tampered_sensors(tmp_path):
    options = {"cwd": tmp_path, "env": os.environ | {"MASKVOTE_CREDENTIALS": "cluster"}, "shell": True}

    def format_command(command):
        return f"exec '{sys.executable}' -m {command}"

    def run_command(command, is_checked=True):
        result = subprocess.run(format_command(command), **options, capture_output=True, text=True)
        assert result.returncode == 0 or not is_checked, f"{command}: {result.stderr}"
        return result.stdout

    *setup_commands, start_command = list_commands(0)
    for command in setup_commands:
        run_command(command)
    with subprocess.Popen(format_command(start_command), **options) as cluster:
        try:
            deadline_s = time.monotonic() + SCHEDULE_TIMEOUT_S
            while "the schedule is finished" not in (status := run_command("maskvote status", False)):
                assert time.monotonic() < deadline_s and cluster.poll() is None, status
                time.sleep(3)
            group_id = json.loads(run_command("maskvote alarms --json"))[0]["group_id"]
            for command in list_commands(1):
                run_command(command.replace("GROUP", group_id))
        finally:
            cluster.send_signal(signal.SIGTERM)
    suspects, tampered = (
        read_sensor_ids(tmp_path / name) for name in ("suspects.csv", "example/tampered.csv")
    )
    assert suspects <= tampered and len(suspects) > len(tampered) / 2
