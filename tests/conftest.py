"""Tests use one BLAS thread, as the command line does: more would change the last bits of float32 sums."""

import os
from itertools import islice

import pytest
from hypothesis import settings

os.environ["OPENBLAS_NUM_THREADS"] = "1"
settings.register_profile("seeded", derandomize=True, deadline=None)
settings.load_profile("seeded")

SLOW_TEST_FILES = (
    "tests/benchmarks/test_attack_grid.py",
    "tests/benchmarks/test_disputed_sounds.py",
    "tests/model/test_known_limits.py",
)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """An expected failure is strict, and counts only in the test's body, by default as an AssertionError.

    The helpers that wait raise other types, so a timeout in the set-up fails the test.
    """
    report = yield
    marker = item.get_closest_marker("xfail")
    if marker is None or not hasattr(report, "wasxfail"):
        return report
    if call.excinfo is None:
        report.longrepr = f"the expected failure has passed: {report.wasxfail}"
    elif call.when == "call" and isinstance(call.excinfo.value, marker.kwargs.get("raises", AssertionError)):
        return report
    report.outcome = "failed"
    del report.wasxfail
    return report


def pytest_collection_modifyitems(items):
    """Start the tests that take minutes first. Each xdist worker gets one contiguous share of `items`.

    Adjacent slow tests go to the same worker, because they share cached training runs.
    """
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    slow = [item for item in items if item.nodeid.startswith(SLOW_TEST_FILES)]
    others = (item for item in list(items) if not item.nodeid.startswith(SLOW_TEST_FILES))
    ordered = []
    for index in range(worker_count):
        share_size = (len(items) - len(ordered)) // (worker_count - index)
        first = slow[len(slow) * index // worker_count : len(slow) * (index + 1) // worker_count]
        ordered += [*first, *islice(others, max(share_size - len(first), 0))]
    items[:] = [*ordered, *others]
