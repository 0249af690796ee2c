"""The location columns of a fleet file, and their table in the log."""

from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.state import sites
from maskvote.cloud.state.commands import SiteColumns
from maskvote.errors import InputError
from maskvote.provisioning.fleet_files import read_fleet_file
from maskvote.provisioning.site_files import read_site_file
from maskvote.recordings.coordinates import parse_positions
from maskvote.recordings.tables import Table


def write_file(directory, *rows, header="sensor_id;district_id;Latitude;Longitude;address"):
    (directory / "fleet.csv").write_text("\n".join([header, *rows]))
    return directory / "fleet.csv"


def update_table(table, sensors, columns):
    parts = table.build_parts(np.array(sensors), columns)
    return sites.SiteTable(parts[sites.ROWS_PART], parts[sites.TEXTS_PART]) if parts else table


@pytest.mark.parametrize(
    "cells",
    [
        "-33.5;70.25",
        "-33,5;+70,25",
        "33.5 S;E 70.25°",
        "\u221233.5;7.025e1",
        "S33 30.000;E070 15.000",
        "S 33° 30;E 70° 15",
        "33 30 0 S;70 15\u2019 0\u2019\u2019E",
        "33-30.0S;070-15.00E",
        "33:30:00S;70d15' 0.00\"E",
        "33°30'S;70° 15' 0.0\" e",
        "'-33.5;70.25",
    ],
)
def test_the_usual_spellings_of_a_position_are_read(tmp_path, cells):
    path = write_file(tmp_path, f'a;d;{cells};"Sjøgata 1\n0150 Oslo"', "b;d;;;NULL", "c;d;0;1;'=1+1")
    expected = SiteColumns([-33.5, None, 0], [70.25, None, 1], ["Sjøgata 1 0150 Oslo", "", "=1+1"])
    assert read_fleet_file(path).sites == read_site_file(path).sites == expected


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ("91.0;10", "'latitude': value '91.0' is not from -90 to 90"),
        ("60;597000", "'longitude': value '597000' is not from -180 to 180"),
        ("60;", "'longitude': value '' is missing, but the latitude is given"),
        ("0;0.0", "'latitude': value '0' and the longitude 0 stand for a missing position"),
        ("#REF!;#REF!", "'latitude': value '#REF!' is a spreadsheet's error"),
        ("60;10;#N/A", "'address': value '#N/A' is a spreadsheet's error"),
        ("inf;10", "'latitude': value 'inf' is not a latitude"),
        ("10 E;60 N", "'latitude': value '10 E' is not a latitude"),
        ("-60 S;10", "'latitude': value '-60 S' is not a latitude"),
        ("60 30;10", "'latitude': value '60 30' is not a latitude"),
        ("60;10 15.5 30 E", "'longitude': value .* is not a longitude"),
        ("60;10°61'", "'longitude': value .* is not a longitude"),
        ("59.913.868;10", "'latitude': value '59.913.868' is not a latitude"),
        ("60;10;a\x1b[2J", "'address': value .* contains a control character"),
        ("60;10;" + "a" * 501, "'address': value .* has 501 characters"),
    ],
)
def test_an_impossible_location_is_refused_with_its_line_and_value(tmp_path, cells, message):
    with pytest.raises(InputError, match=f"fleet.csv: line 3: column {message}"):
        read_fleet_file(write_file(tmp_path, "a;d;60;10;x", f"b;d;{cells}"))


def test_an_unquoted_comma_does_not_move_part_of_an_address_into_an_empty_material(tmp_path):
    path = write_file(tmp_path, "a,Storgata 1,PE", "b,Storgata 2, Oslo,", header="sensor_id,address,material")
    with pytest.raises(InputError, match="line 3: the row has more cells"):
        read_site_file(path)


def test_the_header_needs_both_coordinates_and_may_have_similar_columns(tmp_path):
    with pytest.raises(InputError, match="no column 'longitude'"):
        read_site_file(write_file(tmp_path, "a;60", header="sensor_id;latitude"))
    path = write_file(tmp_path, "a;d;12;::1", header="sensor_id;district_id;altitude;ip_address")
    assert read_fleet_file(path).sites is None
    with pytest.raises(InputError, match="none of the columns latitude"):
        read_site_file(path)


@given(st.text("0123456789.,+-eENSW°'\" _\u0663"), st.text(max_size=9) | st.just("10"))
def test_any_cell_gives_a_valid_position_or_an_input_error(latitude, longitude):
    with suppress(InputError):
        (first,), (second,) = parse_positions(
            Table(None, {"latitude": [latitude], "longitude": [longitude]}, [2])
        )
        assert first is second is None or (abs(first) <= 90 and abs(second) <= 180)


POSITIONS = st.just((None, None)) | st.tuples(st.integers(1, 90), st.integers(-180, 180))
TEXTS = st.sampled_from(["", "PE"]) | st.text("aø=, ", max_size=9)


@given(
    st.lists(
        st.tuples(st.dictionaries(st.integers(0, 5), st.tuples(POSITIONS, TEXTS), min_size=1), st.booleans())
    )
)
def test_updates_and_compactions_equal_a_dictionary(updates):
    table, expected = sites.SiteTable(), [[None, None, "", ""] for _ in range(7)]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sites, "MIN_COMPACTED_SIZE_BYTES", 0)
        for rows, is_material in updates:
            positions, texts = map(list, zip(*rows.values(), strict=True))
            columns = SiteColumns(*map(list, zip(*positions, strict=True)), texts)
            table = update_table(table, list(rows), SiteColumns(materials=texts) if is_material else columns)
            for sensor, (position, text) in rows.items():
                held = expected[sensor]
                expected[sensor] = [*held[:3], text] if is_material else [*position, text, held[3]]
    assert list(map(list, zip(*table.list_columns(np.arange(7)), strict=True))) == expected


def test_an_update_changes_only_its_own_bytes():
    columns = SiteColumns([60] * 1000, [10] * 1000, [f"Storgata {number}" for number in range(1000)])
    table = update_table(sites.SiteTable(), range(1000), columns)
    assert table.build_parts(np.arange(1000), columns) == {}
    updated = update_table(table, [500], SiteColumns([61], [11], ["Parkveien 1"]))
    assert updated.texts == table.texts + b"Parkveien 1"
    assert sum(map(int.__ne__, updated.data, table.data)) <= sites.SITE_ROW.itemsize


@pytest.mark.parametrize(
    ("sensors", "columns", "message"),
    [
        ([0], SiteColumns([91], [0]), "latitude of position 0"),
        ([0], SiteColumns([1]), "only one of"),
        ([0], SiteColumns(addresses=["a", "b"]), "has 2 elements, but sensors has 1"),
        ([0], SiteColumns(materials=["a\0"]), "control character"),
        ([3, 1, 3], SiteColumns(addresses=list("abc")), r"sensors\[2\] repeats sensors\[0\]"),
    ],
)
def test_the_api_refuses_invalid_columns(sensors, columns, message):
    with pytest.raises(InputError, match=message):
        update_table(sites.SiteTable(), sensors, columns)
