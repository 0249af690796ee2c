import shutil

import pytest

from maskvote.errors import InputError
from maskvote.simulation.output_directory import SCENARIO_HEADER, open_run_directory


def write_run(path):
    with open_run_directory(path, "simulate") as directory:
        directory.scenario_file.write_text(SCENARIO_HEADER)
        for file in (directory.summary_file, directory.cluster / "state", directory.logs / "node.log"):
            file.parent.mkdir(exist_ok=True)
            assert not file.exists()
            file.write_text("of a run")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_second_run_replaces_the_first_and_keeps_other_files(tmp_path):
    write_run(tmp_path)
    (tmp_path / "notes.txt").write_text("kept")
    write_run(tmp_path)
    assert (tmp_path / "notes.txt").read_text() == "kept"


@pytest.mark.parametrize(
    "name", ["cluster/authority/root.key", "logs/notes.txt", "history/a", "model.maskvote"]
)
def test_copied_scenario_does_not_permit_a_deletion(tmp_path, name):
    (tmp_path / "resolved-scenario.toml").write_text(SCENARIO_HEADER)
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / name).write_text("irreplaceable")
    expected = read_files(tmp_path)
    with pytest.raises(InputError, match=f"it contains {name.partition('/')[0]}"):
        write_run(tmp_path)
    assert read_files(tmp_path) == expected


def test_real_cluster_in_an_earlier_runs_directory_is_kept(tmp_path):
    write_run(tmp_path)
    shutil.rmtree(tmp_path / "cluster")
    (tmp_path / "cluster/authority").mkdir(parents=True)
    (tmp_path / "cluster/authority/root.key").write_text("irreplaceable")
    expected = read_files(tmp_path)
    with pytest.raises(InputError, match="it contains cluster"):
        write_run(tmp_path)
    assert read_files(tmp_path) == expected
