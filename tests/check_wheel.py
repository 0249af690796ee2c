"""Exercises an installed wheel. `make test-wheel` runs it without the development dependencies."""

import importlib
import importlib.util
import pkgutil
import subprocess
import sys
import tempfile
import zoneinfo
from contextlib import chdir
from pathlib import Path

import maskvote

EXECUTABLE = Path(sys.executable).absolute().with_name("maskvote")


def run_command(arguments):
    print(f"maskvote {arguments}", flush=True)
    return subprocess.check_output([EXECUTABLE, *arguments.split()], text=True, timeout=600)


def import_all_modules():
    for module in pkgutil.walk_packages(maskvote.__path__, "maskvote."):
        if not module.name.endswith("__main__"):
            importlib.import_module(module.name)


def check_cluster():
    run_command("example example --sensors 2 --districts 2")
    run_command("init example/fleet.csv example/trusted/labels.csv -o cluster --width 16")
    Path("orders.csv").write_text("sensor_id,start,end,label\nS0001,2025-07-02,2025-07-03,leak\n")
    with subprocess.Popen([EXECUTABLE, "start", "cluster"], stdout=subprocess.DEVNULL) as nodes:
        try:
            run_command("labels import orders.csv --time-zone Europe/Oslo -c cluster --timeout-s 120")
            assert "2025-07-01 22:00:00Z" in run_command("labels list --csv -c cluster --timeout-s 120")
        finally:
            nodes.terminate()


def check_simulation():
    """The report needs the package's templates, and the export its C sources."""
    Path("small.toml").write_text("rounds = 2\n[fleet]\nsensors = 8\ndistricts = 2\n[model]\nwidth = 16\n")
    run_command("simulate small.toml -o run")
    assert "<html" in Path("run/report.html").read_text()
    assert ",leak," in run_command("predict run/model.maskvote example/trusted/labels.csv")
    run_command("export run/model.maskvote -o exported")
    assert {".c", ".h", ".onnx"} <= {path.suffix for path in Path("exported").rglob("*")}


if __name__ == "__main__":
    assert Path(maskvote.__file__).is_relative_to(sys.prefix), "maskvote is not installed from a wheel"
    assert importlib.util.find_spec("pytest") is None, "the development dependencies are installed"
    assert not zoneinfo.TZPATH, "PYTHONTZPATH is not empty"
    import_all_modules()
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        check_cluster()
        check_simulation()
