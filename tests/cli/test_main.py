"""The `maskvote` process: its version, mistaken bundles, and a locale without UTF-8."""

import os
import re
import resource
import subprocess
import sys
from importlib.metadata import version
from pathlib import Path

import pytest

from maskvote.cli import main
from maskvote.cli.nodes import run_cloud_command, run_gateway_command
from maskvote.errors import InputError
from tests.provisioning.running_cluster import RunningCluster, provision

ASCII_LOCALE = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}


def run_maskvote(*arguments, **options):
    command = [sys.executable, "-m", "maskvote", *arguments]
    return subprocess.run(
        command, capture_output=True, env=os.environ | ASCII_LOCALE, timeout=120, check=False, **options
    )


def test_version_is_printed():
    assert run_maskvote("--version").stdout.decode() == f"maskvote {version('maskvote')}\n"


def test_missing_argument_is_a_usage_error():
    result = run_maskvote("init")
    assert result.returncode == 2 and b"Missing argument" in result.stderr


def test_unexpected_error_is_not_reported_as_a_broken_promise(monkeypatch, capsys):
    monkeypatch.setattr(main, "create_app", lambda *_: 1 / 0)
    with pytest.raises(SystemExit) as exit_info:
        main.run_cli()
    assert exit_info.value.code == 70 and "ZeroDivisionError" in capsys.readouterr().err


def test_scenario_beyond_the_descriptor_limit_is_refused(tmp_path):
    (tmp_path / "s.toml").write_text("[fleet]\nsensors = 20\n[backhaul]\nround_trip_ms = 1")
    arguments = ("load-test", tmp_path / "s.toml", "-o", tmp_path / "run")
    result = run_maskvote(
        *arguments, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
    )
    assert result.returncode == 2 and b"`ulimit -Hn` allows 256" in result.stderr


@pytest.mark.parametrize(
    ("run_command", "node"), [(run_cloud_command, "gateway-0"), (run_gateway_command, "cloud-0")]
)
def test_bundle_of_the_other_role_names_the_right_command(tmp_path, monkeypatch, run_command, node):
    monkeypatch.setattr("maskvote.cli.nodes.configure_logging", lambda: None)
    provision(tmp_path, ["d0"])
    with pytest.raises(InputError, match=rf"`maskvote {node[:-2]} .*{node}/node\.toml`"):
        run_command(tmp_path / "nodes" / node)


def test_ascii_locale_keeps_csv_in_utf8_and_names_an_undecodable_argument(tmp_path):
    with RunningCluster(tmp_path, ["Süd"]):
        assert "0,Süd,".encode() in run_maskvote("districts", "list", "--csv", "-c", tmp_path).stdout
        result = run_maskvote("sensors", "revoke", "Ä1", "-c", tmp_path)
    assert result.returncode == 2 and b"set PYTHONUTF8=1" in result.stderr


def test_closed_output_pipe_is_not_reported_as_a_broken_promise():
    reader, writer = os.pipe()
    os.close(reader)
    with os.fdopen(writer, "wb") as output:
        assert subprocess.run([sys.executable, "-m", "maskvote", "--help"], stdout=output).returncode == 141


@pytest.mark.skipif(not Path("/dev/full").exists(), reason="needs /dev/full")
@pytest.mark.parametrize(
    ("arguments", "stream", "expected"), [(["--version"], "stdout", 4), (["verify", "absent"], "stderr", 2)]
)
def test_full_disk_gives_its_exit_status_without_a_traceback(arguments, stream, expected):
    with Path("/dev/full").open("wb") as full:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, stream: full}
        result = subprocess.run([sys.executable, "-m", "maskvote", *arguments], **streams)
    assert result.returncode == expected and b"Traceback" not in (result.stderr or b"")


@pytest.mark.parametrize("option", ["--rounds", "--cohort-size"])
def test_init_and_configure_accept_the_same_range(option):
    init_range, configure_range = (
        re.search(rf"{option} .*?(\d+<=x<=\d+)", run_maskvote(command, "--help").stdout.decode(), re.DOTALL)[
            1
        ]
        for command in ("init", "configure")
    )
    assert init_range == configure_range


def run_patched_cli(code):
    """`code` must replace `create_app`."""
    program = f"import os, signal, tempfile, time\nfrom maskvote.cli import main\n{code}\nmain.run_cli()"
    return subprocess.run(
        [sys.executable, "-c", program], capture_output=True, text=True, check=False, timeout=60
    )


def test_sigterm_ends_a_containers_first_process():
    result = run_patched_cli(
        "os.getpid = lambda: 1; signal.signal(signal.SIGTERM, signal.SIG_IGN)\n"
        "main.create_app = lambda: lambda **_: signal.raise_signal(signal.SIGTERM)"
    )
    assert result.returncode == 143


def test_a_missing_temporary_directory_is_named():
    result = run_patched_cli(
        "tempfile._candidate_tempdir_list = lambda: []; tempfile.tempdir = None\n"
        "main.create_app = lambda: lambda **_: tempfile.gettempdir()"
    )
    assert result.returncode == 4 and "set TMPDIR" in result.stderr
