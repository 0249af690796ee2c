"""Cells of a fleet file that resemble a value, and must not be stored as one."""

import pytest

from maskvote.errors import InputError
from maskvote.provisioning.site_files import read_site_file
from tests.dispatch.test_sites import write_file


def read_sites(directory, cells):
    return read_site_file(write_file(directory, f"a;d;{cells}")).sites


@pytest.mark.parametrize("cell", ["60d30'15s", "60°30'15.5s", "60 30 15 s", "60:30:15s"])
def test_a_lowercase_s_for_seconds_is_not_read_as_south(tmp_path, cell):
    with pytest.raises(InputError, match="seconds or south"):
        read_sites(tmp_path, f"{cell};10.5;Storgata 1")


@pytest.mark.parametrize("cell", ["0042.5E", "00042.5", "00130.25 W", "10E01", "10.E01", "1e1"])
def test_joined_degrees_and_minutes_are_not_read_as_one_number(tmp_path, cell):
    with pytest.raises(InputError, match="join degrees and minutes"):
        read_sites(tmp_path, f"60.5;{cell};Storgata 1")


@pytest.mark.parametrize(("cell", "expected"), [("010.5E", 10.5), ("1.05E+01", 10.5), ("5E-04", 0.0005)])
def test_padded_and_scientific_longitudes_are_read(tmp_path, cell, expected):
    assert read_sites(tmp_path, f"60.5;{cell};Storgata 1").longitudes[0] == pytest.approx(expected)


@pytest.mark.parametrize("cell", ["60d30'00S", "60°30'00''s", "60.5s", "60°30's", "s 60 30 00"])
def test_an_unambiguous_s_is_south(tmp_path, cell):
    assert read_sites(tmp_path, f"{cell};10.5;Storgata 1").latitudes[0] < 0


@pytest.mark.parametrize(
    "cell",
    [
        "#¡REF!",
        "#¿NOMBRE?",
        "#¡DIV/0!",
        "#N/D!",
        "#NON_DISPONIBILE!",
        "#SAKNAS",
        "#NENÍ_K_DISPOZICI",
        "Fehler:502",
        "########",
    ],
)
def test_a_localized_spreadsheet_error_is_not_stored_as_an_address(tmp_path, cell):
    with pytest.raises(InputError, match="address"):
        read_sites(tmp_path, f"60.5;10.5;{cell}")


@pytest.mark.parametrize("cell", ["#12", "#4 Storgata", "#B", "Storgata #3!", "Apt:502"])
def test_an_address_may_have_a_number_sign(tmp_path, cell):
    read_sites(tmp_path, f"60.5;10.5;{cell}")
