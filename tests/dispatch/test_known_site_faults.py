"""Cells of a fleet file that are misread (README.md#known-issues)."""

import pytest

from maskvote.errors import InputError
from maskvote.provisioning.site_files import read_site_file
from tests.dispatch.test_sites import write_file

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


def read_sites(directory, cells):
    """Return None if the row is refused."""
    try:
        return read_site_file(write_file(directory, f"a;d;{cells}")).sites
    except InputError:
        return None


@known_issue
def test_a_lowercase_s_for_seconds_is_not_read_as_south(tmp_path):
    sites = read_sites(tmp_path, "60d30'15s;10.5;Storgata 1")
    assert sites is None or sites.latitudes[0] > 0


@known_issue
@pytest.mark.parametrize("cell", ["#¡REF!", "#N/D!", "########"])
def test_a_localized_spreadsheet_error_is_not_stored_as_an_address(tmp_path, cell):
    assert read_sites(tmp_path, f"60.5;10.5;{cell}") is None
