"""Only the failure that a test expects counts as its expected failure."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.provisioning import running_cluster

TESTS = """
import pytest

@pytest.fixture
def broken():
    assert False

@pytest.mark.xfail(strict=True)
def test_expected():
    assert False

@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_fixture(broken):
    assert False

@pytest.mark.xfail(strict=True)
def test_timeout():
    raise TimeoutError

@pytest.mark.xfail(strict=False)
def test_lenient():
    pass
"""


def test_a_failed_set_up_and_an_unexpected_pass_fail(tmp_path):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_cases.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:schemathesis"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.returncode == 1 and "2 failed, 1 xfailed, 1 error" in result.stdout, result.stdout


def test_a_timeout_is_no_assertion_error(monkeypatch):
    monkeypatch.setattr(running_cluster, "WAIT_TIMEOUT_S", 0)
    with pytest.raises(TimeoutError):
        running_cluster.wait_until(lambda: False, "nothing")
