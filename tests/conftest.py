"""Tests use one BLAS thread, as the command line does: more would change the last bits of float32 sums."""

import os

import pytest

os.environ["OPENBLAS_NUM_THREADS"] = "1"


@pytest.fixture
def no_min_restored_index(monkeypatch):
    """MIN_RESTORED_INDEX would hide a restore that ignores the witnessed index. Forked nodes inherit this."""
    monkeypatch.setattr("maskvote.cloud.restore.recovery.MIN_RESTORED_INDEX", 0)


@pytest.fixture(params=["min_index", "no_min_index"])
def optional_min_restored_index(request):
    """Run a test with MIN_RESTORED_INDEX, and without it."""
    if request.param == "no_min_index":
        request.getfixturevalue("no_min_restored_index")
