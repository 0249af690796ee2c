"""Tests of the C code need toolchains. `.ci/run` installs them, so with CI=true a missing one is an error."""

import os
import shutil

import pytest


def require_toolchain(is_available, description):
    """Unless `is_available`, fail the current test with CI=true, and skip it otherwise."""
    if is_available:
        return
    if os.environ.get("CI") == "true":
        pytest.fail(f"needs {description}, which is required with CI=true")
    pytest.skip(f"needs {description}")


def require_programs(*names):
    for name in names:
        require_toolchain(shutil.which(name), f"{name} on PATH")


@pytest.fixture(scope="module")
def cortex_m_toolchain():
    require_programs("arm-none-eabi-gcc", "qemu-system-arm")
