import shutil

import pytest

from maskvote.errors import InputError
from maskvote.simulation.history.checker import check_history
from tests.simulation.scenario_runs import run_scenario_keys


def test_two_runs_are_not_checked_as_one(tmp_path):
    run_scenario_keys(tmp_path, rounds=1, fleet={"sensors": 4, "districts": 2})
    shutil.copytree(tmp_path / "run/history", tmp_path / "second/history")
    with pytest.raises(InputError, match="it holds 2 runs"):
        check_history(tmp_path)
