"""The history checker follows an operator who changes the plan of a running simulation."""

import re
import subprocess

from tests.provisioning.running_cluster import wait_until
from tests.simulation.scenario_runs import COMMAND, read_summary, run_command, write_scenario


def test_rounds_that_adopt_a_shorter_schedule_are_recomputed(tmp_path):
    """The first command changes the learning rate of the later rounds, and the second ends the schedule."""
    scenario = write_scenario(tmp_path, rounds=5000, fleet={"sensors": 12, "districts": 3})
    output_directory, log_path = tmp_path / "run", tmp_path / "simulate.log"

    def count_rounds():
        return len(re.findall(r"^round +\d+:", log_path.read_text(), re.MULTILINE))

    command = [*COMMAND, "simulate", scenario, "-o", output_directory]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            for round_count in (200, 2):
                awaited_count = count_rounds() + 3
                wait_until(lambda count=awaited_count: count_rounds() >= count, "three more rounds")
                result = run_command("configure", "--rounds", round_count, "-c", output_directory / "cluster")
                assert result.returncode == 0, result.stderr
            process.wait(300)
        finally:
            process.terminate()
    summary = read_summary(output_directory)
    assert (summary["violations"], summary["uncompared_rounds"], process.returncode) == ([], [], 0)
