import csv
import io
import re
from datetime import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.cloud.state.sensor_names import NameIndex
from maskvote.errors import InputError
from maskvote.recordings import tables
from maskvote.recordings.dates import parse_dates
from maskvote.recordings.sensor_ids import find_respelled_sensor
from maskvote.recordings.tables import (
    normalize_identifier,
    read_table,
    sort_naturally,
    unescape_formula,
    write_table,
)

NOTES = st.lists(st.sampled_from(["a", "b ", ", ", "; ", '"', "\n"])).map("".join)
EXPECTED = {"sensor_id": ["s1", "s 2"], "district_id": ["Åby", "d2"]}


def read_bytes(directory, content, required=("sensor_id", "district_id"), **options):
    path = directory / "table.csv"
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return read_table(path, required, **options)


@pytest.mark.parametrize(
    "content",
    [
        "sensor_id,district_id\ns1,Åby\ns 2,d2",
        "\ufeffsensor_id,district_id\r\ns1,Åby\r\ns 2,d2\r\n",
        "sensor_id,district_id\rs1,Åby\rs 2,d2\r",
        "sep=;\nsensor_id;district_id\ns1;Åby\ns 2;d2\n",
        "Sensor ID\tDISTRICT-ID\ns1\tÅby\ns 2\td2\n",
        "SensorId | DistrictId\n s1 | Åby\u00a0\ns 2|d2\n",
        '"Fleet, 2026\r\n,\r\n\r\nsensor_id,district_id\r\n\r\ns1,Åby\r\n,\r\n  \r\ns 2,d2\r\n,,,\r\n',
        'note,district_id,sensor_id,\n"a, b\nc", "Åby",s1,\n,d2,s 2\n',
        "sensor_id,district_id\ns1,Åby,,\nsensor_id,district_id\ns 2,d2\n",
        '\ufeffsensor_id,district_id\r\ns1,Åby\r\n\ufeff"sensor_id","district_id"\r\ns 2,d2\r\n',
        "sensor_id,district_id\ns1,Åby\nSensor ID,District ID,Note\ns 2,d2,x\n",
        "Exported,1 May\nsensor_id,district_id\ns1,Åby\nExported,2 May\nsensor_id,district_id\ns 2,d2\n",
        "s1\nsensor_id,district_id\ns1,Åby\nsensor_id,district_id\ns 2,d2\n",
        "Exported 2031-03-02,Julvik Water\nsensor_id,district_id\ns1,Åby\ns 2,d2\n",
        'sensor_id,district_id,note\ns1,Åby,"Pump house\nStorgatan 5, Julvik, Sweden"\ns 2,d2,\n',
        "sensor_id,district_id\n---------,-----------\ns1,Åby\ns 2,d2\n",
        'sensor_id,district_id,note\ns1,Åby,"Main St 4, Harbor\nDug, clamped, tested"\ns 2,d2,\n',
        'sensor_id,"depth\n(m)",district_id\ns1,2,Åby\ns 2,3,d2\n',
        'sensor_id,district_id,"depth\n(m, at most)"\ns1,Åby,2\ns 2,d2,3\n',
    ],
)
def test_variants_equal_the_clean_file(tmp_path, content):
    assert read_bytes(tmp_path, content).columns == EXPECTED


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "lines are empty"),
        ("title\nsensor_id,area\ns1,d1\n", "line 2: header 'sensor_id,area' has no column 'district_id'"),
        ("sensor_id,district_id\n", "no rows follow the header on line 1"),
        ("sensor_id,district_id,Sensor ID\na,b,c\n", "column 'sensor_id' occurs more than once"),
        ("sensor_id,district_id\n\ns1\n", "line 3: column 'district_id': value '' is empty"),
        ("sensor_id,district_id\ns1,North, upper\n", "line 2: the row has 3 cells.*'upper'"),
        ('sensor_id,district_id,note\ns1,d1,"open\ns2,d2,x\n', "line 2: .*quote"),
        ('sensor_id,district_id,note,x\ns1,d1,"open,\ns2,d2,x,\n', "line 2: .*quote"),
        ('sensor_id,district_id,note,x\ns1,d1,"open,\ns2,d2,"b",\ns3,d3,,\n', "line 2: .*quote"),
        ('sensor_id,district_id,note\ns1,d1,"6 inch\ns2,d2\n', "line 2: .*quote"),
        ('sensor_id,district_id,note\ns1,d1,"main\ns2,d2,6"\n', "line 2: .*whole rows"),
        ('note,sensor_id,district_id\n"main,s1,d1\n6",s2,d2\n', "line 2: .*whole rows"),
        ("s1,d1\nsensor_id,district_id\nt2,d2\n", "the line of 's1' resembles a row"),
        ("A1,Harbor\nB2,North 2\nsensor_id,district_id\nT1,Harbor\n", "resembles a row"),
        ('sensor_id,district_id,note\nS1,Harbor,"6 inch\npump,North 2,8"\n', "line 2: .*whole rows"),
        ('sensor_id,district_id,note\nS1,Harbor,"\nS2, North 2, "\n', "line 2: .*whole rows"),
        (
            "Harbor,May\nsensor_id,district_id\ns1,d1\nOld Town,May\nsensor_id,district_id\ns2,d2\n",
            "line 4: .*may be the title",
        ),
        ("sensor_id,district_id\ns1,d1\ndistrict_id,sensor_id\nd2,s2\n", "line 3: this header has other"),
        ("sensor_id,district_id\ns1,Åby\n".encode("cp1252"), "line 2: byte 0xc5 is not valid UTF-8"),
    ],
)
def test_errors_name_the_file_and_the_cause(tmp_path, content, message):
    with pytest.raises(InputError, match=rf"table\.csv: .*{message}"):
        read_bytes(tmp_path, content)


def test_limits_are_enforced(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "MAX_ROW_COUNT", 2)
    assert len(read_bytes(tmp_path, "a\n1\n2\n", ["a"])) == 2
    with pytest.raises(InputError, match="limit of 2 rows"):
        read_bytes(tmp_path, "a\n1\n2\n3\n", ["a"])
    monkeypatch.setattr(tables, "MAX_FILE_SIZE_BYTES", 3)
    with pytest.raises(InputError, match="limit of 3 bytes"):
        read_bytes(tmp_path, "a\n1\n", ["a"])


def test_choices_ignore_case_and_spacing(tmp_path):
    choices = {"leak": True, "no_leak": False}
    table = read_bytes(tmp_path, "label\nLEAK\nNo Leak\nno-leak\n", ["label"])
    assert table.parse_choices("label", choices) == [True, False, False]
    with pytest.raises(InputError, match="line 4: column 'label': value 'drip' is not one of leak, no_leak"):
        read_bytes(tmp_path, "label\nleak\n\ndrip\n", ["label"]).parse_choices("label", choices)


def test_identifiers_merge_spellings_but_keep_leading_zeros(tmp_path):
    table = read_bytes(tmp_path, "id\nOld Town\nOLD  TOWN\n7\n7.0\n07\nA\u030aby\n", ["id"])
    names = table.parse_identifiers("id")
    assert names == ["Old Town", "Old Town", "7", "7", "07", "\u00c5by"]
    with pytest.raises(InputError, match="line 3: column 'id': value 'OLD  TOWN' repeats line 2"):
        table.require_unique("id", names)


@pytest.mark.parametrize("value", ["1.23E+11", "a\x1b[2J", "x" * 201, "NULL", "#N/A", "Total"])
def test_damaged_identifiers_are_refused(tmp_path, value):
    with pytest.raises(InputError, match="line 2: column 'id'"):
        read_bytes(tmp_path, f"id\n{value}\n", ["id"]).parse_identifiers("id")


def test_natural_order():
    expected = ["2", "10", "d1", "d2", "D10", "d10a", "east", "²"]
    assert sort_naturally(reversed(expected)) == expected


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(st.text(' =+-@\t\r\n",a;'), min_size=2, max_size=4))
def test_written_text_is_never_a_formula(cells):
    output = io.StringIO()
    write_table(output, ["a"], [[*cells, -1.5]])
    _, row = csv.reader(io.StringIO(output.getvalue(), newline=""))
    assert row[-1] == "-1.5"
    for written, original in zip(row[:-1], cells, strict=True):
        inner = re.sub(r"""([;\t\r\n])(?=[" ]*[-=+@])""", r"\1'", original)
        assert written in (inner, "'" + inner)
        assert not written.lstrip().startswith(("=", "+", "-", "@"))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.sampled_from(["", "a,b\n", "a;b\r"]), st.text('ab,;"\r\n \0\t') | st.binary())
def test_fuzzed_content_gives_a_table_or_an_input_error(tmp_path_factory, header, body):
    content = header.encode() + (body if isinstance(body, bytes) else body.encode())
    try:
        table = read_bytes(tmp_path_factory.getbasetemp(), content, ["a"], optional=["b"])
    except InputError as error:
        assert "table.csv" in str(error)
    else:
        assert all(len(column) == len(table) for column in table.columns.values())
        assert all(table.columns["a"])


def parse_sensor_ids(directory, cells):
    (directory / "ids.csv").write_text("\n".join(["sensor_id;note", *cells]), encoding="utf-8")
    return read_table(directory / "ids.csv", ["sensor_id"]).parse_identifiers("sensor_id")


@pytest.mark.parametrize(
    "cells",
    [
        ["8.9e+18"],
        ["9E+18"],
        ["8,9E+18"],
        ["8.9e18"],
        ["9007199254740992.0"],
        ["8900000000123450000", "8900000000123460000"],
    ],
)
def test_ids_that_lost_digits_as_floats_are_refused(tmp_path, cells):
    with pytest.raises(InputError, match=r"line 2: .* rounded"):
        parse_sensor_ids(tmp_path, cells)


def test_an_id_has_the_same_spelling_in_a_file_and_as_an_argument(tmp_path):
    cells = ["7.0", "1E10", "A\u030a  1", "x\u00a0y", "8900000000123450000", "8900000000123450001"]
    expected = ["7", "1E10", "\u00c5 1", "x y", *cells[-2:]]
    assert parse_sensor_ids(tmp_path, cells) == list(map(normalize_identifier, cells)) == expected


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.data())
def test_joined_exports_give_all_their_rows(tmp_path_factory, data):
    separator, content, expected = data.draw(st.sampled_from(",;\t")), "", []
    for _ in range(2):
        output = io.StringIO()
        quoting = data.draw(st.sampled_from([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]))
        writer = csv.writer(output, delimiter=separator, quoting=quoting)
        spell = data.draw(st.sampled_from([str, str.upper, lambda name: name.replace("_", " ").title()]))
        writer.writerow(map(spell, ["sensor_id", "district_id", "note"]))
        for note in data.draw(st.lists(NOTES, min_size=1, max_size=3)):
            expected.append(f"s{len(expected)}")
            writer.writerow([expected[-1], "north", note])
        content += data.draw(st.sampled_from(["", "\ufeff"])) + output.getvalue()
    assert read_bytes(tmp_path_factory.getbasetemp(), content).columns["sensor_id"] == expected


def test_identifiers_that_differ_in_a_leading_apostrophe_survive_the_csv_output(tmp_path):
    names, output = ["=A", "'=A", "''=A", "'A"], io.StringIO()
    write_table(output, ["id"], [[name] for name in names])
    assert read_bytes(tmp_path, output.getvalue(), ["id"]).parse_identifiers("id") == names


@pytest.mark.parametrize(
    "content",
    [
        'sensor_id,district_id,address,city,zip\ns1,Åby,"Main St\nFloor 2",Julvik,123\ns 2,d2,,,\n',
        "Fleet export\nsensor_id,district_id\ns1,Åby\nFleet export\nsensor_id,district_id\ns 2,d2\n",
        "sep=;\nsensor_id;district_id\ns1;Åby\nsep=;\nsensor_id;district_id\ns 2;d2\n",
        "Export 2031-03-02,Åby\nsensor_id,district_id\ns1,Åby\ns 2,d2\n",
        "District,Åby\nsensor_id,district_id\ns1,Åby\ns 2,d2\n",
        "sensor_id,district_id,note\ns1,Åby,a,\ns 2,d2,b,\n",
        'sensor_id,district_id\ns1,Åby\ns 2,"d2" ',
    ],
)
def test_notes_titles_and_trailing_separators_change_no_row(tmp_path, content):
    assert read_bytes(tmp_path, content).columns == EXPECTED


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ('"sensor_id","district_id"\n"s1","d12"\n"s2","d1', "line 3: .*unclosed quote"),
        ("sensor_id,address,district_id,note\ns1,Main St, 5,d1,\ns2,x,d1,\n", "line 2: .*more cells"),
        ("A-17,Harbor\nsensor_id,district_id\nT1,Harbor\n", "'A-17' resembles a row"),
        ("alpha,Harbor\nsensor_id,district_id\ntango,Harbor\n", "'alpha' resembles a row"),
    ],
)
def test_cut_shifted_and_misplaced_rows_are_refused(tmp_path, content, message):
    with pytest.raises(InputError, match=message):
        read_bytes(tmp_path, content)


@pytest.mark.parametrize(
    "value",
    [
        "#DIV/0!",
        "#NUM!",
        "#SAKNAS!",
        "#NAME?",
        "(null)",
        "(blank)",
        "<Null>",
        "#N/A",
        "#NV",
        "#N/D",
        "Err:502",
    ],
)
def test_formula_errors_and_null_markers_are_not_identifiers(tmp_path, value):
    with pytest.raises(InputError, match="missing value"):
        parse_sensor_ids(tmp_path, [value])


@st.composite
def generate_manifests(draw):
    """Return the header and rows of a manifest with empty `sensor_id` cells and empty other columns."""
    extra_names = [f"note{index}" for index in range(draw(st.integers(1, 3)))]
    header = draw(st.permutations(["path", "sensor_id", "split", *extra_names]))
    rows = [
        {"path": f"clips/{index}.wav", "sensor_id": draw(st.sampled_from(["", "s1"])), "split": "test"}
        | {name: draw(st.sampled_from(["", "ok"])) for name in extra_names}
        for index in range(draw(st.integers(2, 5)))
    ]
    return header, rows


def read_manifest_paths(directory, content):
    return read_bytes(directory, content, ["path", "sensor_id", "split"], nullable=["sensor_id"]).columns[
        "path"
    ]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(generate_manifests(), st.data())
def test_stray_quotes_never_drop_a_row(tmp_path_factory, manifest, data):
    header, rows = manifest
    indexes = data.draw(st.lists(st.integers(0, len(rows) - 1), min_size=2, max_size=2, unique=True))
    for index, text in zip(sorted(indexes), ['"loud', 'pipe 6"'], strict=True):
        rows[index][data.draw(st.sampled_from([name for name in header if "note" in name]))] = text
    content = "\n".join(map(",".join, [header, *([row[name] for name in header] for row in rows)]))
    with pytest.raises(InputError, match="quote"):
        read_manifest_paths(tmp_path_factory.getbasetemp(), content)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(generate_manifests(), st.sampled_from(["Main St\nFloor 2", "dug\n\nfixed", '6" pipe\n']))
def test_a_line_break_is_allowed_in_any_column(tmp_path_factory, manifest, note):
    (header, rows), output = manifest, io.StringIO()
    writer = csv.DictWriter(output, header)
    writer.writeheader()
    writer.writerows(row | {"note0": note} for row in rows)
    paths = read_manifest_paths(tmp_path_factory.getbasetemp(), output.getvalue())
    assert paths == [row["path"] for row in rows]
    assert read_bytes(tmp_path_factory.getbasetemp(), output.getvalue(), ["path"]).columns["path"] == paths


@pytest.mark.parametrize(
    "content",
    [
        "2031-03-02,Åby\nsensor_id,district_id\ns1,Åby\ns 2,d2\n",
        "02.03.2031,Åby\nsensor_id,district_id\ns1,Åby\ns 2,d2\n",
        "sensor_id,note,district_id,x\ns1,a,Åby,b,\nsensor_id,note,district_id,x\ns 2,a,d2,b\n",
    ],
)
def test_dated_titles_and_exports_with_and_without_trailing_separators(tmp_path, content):
    assert read_bytes(tmp_path, content).columns == EXPECTED


def test_a_row_may_be_appended_without_the_trailing_separator_of_the_others(tmp_path):
    content = "sensor_id,district_id,note\ns1,d1,a,\ns2,d1,b,\ns3,d2,c\n"
    assert read_bytes(tmp_path, content).columns["district_id"] == ["d1", "d1", "d2"]


@pytest.mark.parametrize(
    "content",
    [
        "sensor_id,address,district_id,note\ns1,Main St, 5,d1,\ns2,Main St, 6,d1,\ns3,x,d1,\n",
        "sensor_id,district_id,note\ns1,North, upper,\ns2,d1,\nsensor_id,district_id,note\ns3,d1,a,\n",
    ],
)
def test_shifted_majority_and_shifted_row_of_a_first_export_are_refused(tmp_path, content):
    with pytest.raises(InputError, match=r"line 2: .*more cells"):
        read_bytes(tmp_path, content)


def test_stray_quote_that_closes_in_an_earlier_column_drops_no_hexadecimal_id(tmp_path):
    content = 'sensor_id,district_id,depth,note\n41971b34,d1,2,"loud\nd93f7a3e,d1,6",\n00aa11bb,d2\n'
    with pytest.raises(InputError, match=r"line 2: .*whole rows"):
        read_bytes(tmp_path, content)


def test_a_number_after_a_cell_with_a_line_break_is_not_a_joined_row(tmp_path):
    content = 'id,sensor_id,district_id,address,diameter,material\n1,100231,d1,"Main St 5\nJulvik",150,PVC\n'
    assert read_bytes(tmp_path, content).columns == {"sensor_id": ["100231"], "district_id": ["d1"]}


def create_export(last_lines):
    rows = "".join(f"S{index:04},d1,150,,PVC\n" for index in range(10))
    return f"sensor_id,district_id,diameter,note,material\n{rows}{last_lines}\n"


@pytest.mark.parametrize("note", ["Valve pit\nDN150, cast iron", "Replaced\nCost $1,200\nWO4711,closed"])
def test_a_note_in_a_rectangular_export_may_resemble_a_short_row(tmp_path, note):
    table = read_bytes(tmp_path, create_export(f'S0010,d1,150,"{note}",PVC'))
    assert table.columns["sensor_id"] == [f"S{index:04}" for index in range(11)]


@pytest.mark.parametrize(
    "last_lines",
    [
        'S0010,d1,150,"loud,PVC\nT7,d1,150,pipe 6",PVC',
        'S0010,d1,150,"loud\nS0011,d1,150,pipe 6",PVC',
        'S0010,d1,150,"loud\nT7,d1,150,pipe 6"',
        'S0010,d1,150,"loud\nT7,d1,150,pipe 6",PVC\nT8,d1',
    ],
)
def test_stray_quotes_in_rows_that_are_appended_to_an_export_are_refused(tmp_path, last_lines):
    with pytest.raises(InputError, match=r"line 12: .*whole rows"):
        read_bytes(tmp_path, create_export(last_lines))


@pytest.mark.parametrize("keys", [("S99", "S100"), ("SN8260626", "SN1035333"), ("7ed4d57b", "c2ce6f44")])
def test_stray_quotes_in_an_export_drop_no_id_with_another_prefix(tmp_path, keys):
    with pytest.raises(InputError, match=r"line 12: .*whole rows"):
        read_bytes(tmp_path, create_export('{},d1,150,"loud\n{},d1,150,pipe 6",PVC'.format(*keys)))


@pytest.mark.parametrize(
    "keys", [("HBEHXKBC", "XK796ZJG"), ("Main St 10", "Kai 11b"), ("a/78bdadce.wav", "a/e2336448.wav")]
)
def test_stray_quotes_in_an_export_drop_no_id_with_another_shape(tmp_path, keys):
    with pytest.raises(InputError, match=r"line 12: .*whole rows"):
        read_bytes(tmp_path, create_export('{},d1,150,"loud\n{},d1,150,pipe 6",PVC'.format(*keys)))


def test_a_date_in_a_note_is_not_a_hexadecimal_id(tmp_path):
    content = 'sensor_id,district_id,diameter,note\n4670123401,d1,150,"Log:\n2026-05-02,battery"\n'
    assert read_bytes(tmp_path, content).columns["sensor_id"] == ["4670123401"]


def test_stray_quote_that_ends_a_short_row_drops_no_hexadecimal_id(tmp_path):
    content = 'sensor_id,district_id,depth,note\n41971b34,d1,2,"loud\nd93f7a3e,d1,6"\n'
    with pytest.raises(InputError, match=r"line 2: .*whole rows"):
        read_bytes(tmp_path, content)


def test_a_note_in_a_small_table_may_resemble_a_row(tmp_path):
    content = 'sensor_id,district_id,diameter,note\nS1,d1,150,"Valve pit\nDN150, cast iron"\n'
    assert read_bytes(tmp_path, content).columns["sensor_id"] == ["S1"]


def test_a_note_may_start_a_line_with_another_id(tmp_path):
    assert len(read_bytes(tmp_path, create_export('S0010,d1,150,"Replaces\nS0077, stolen",PVC'))) == 11


def test_a_note_may_end_like_a_complete_row(tmp_path):
    assert len(read_bytes(tmp_path, create_export('S0010,d1,150,"Depths\n1,2,3,4",PVC'))) == 11


@pytest.mark.parametrize(
    ("header", "row", "note"),
    [
        ("path,note,diameter", '{path},"{note}",150', "Replaced\nCost $1,200"),
        ("note,path,diameter", '"{note}",{path},150', "59.91,10.75\nunder the lid"),
    ],
)
def test_a_number_with_a_comma_in_a_manifests_note_is_not_a_path(tmp_path, header, row, note):
    paths = [f"clips/{index}.wav" for index in range(10)]
    rows = [row.format(path=path, note=note if index == 7 else "ok") for index, path in enumerate(paths)]
    assert read_bytes(tmp_path, "\n".join([header, *rows]), ["path"]).columns["path"] == paths


def test_stray_quotes_drop_no_path_with_another_suffix(tmp_path):
    with pytest.raises(InputError, match=r"line 12: .*whole rows"):
        read_bytes(tmp_path, create_export('a/7b.wav,d1,150,"loud\nb/e23.opus,d1,150,pipe 6",PVC'))


@pytest.mark.parametrize(
    ("content", "required"),
    [
        (
            'sensor_id, district_id, note\ndc6c950f, Dam, "loud\n28fd7f8e, Hill, 6"\n',
            ["sensor_id", "district_id"],
        ),
        ('path,note,remark\n3XB.wav,,"loud\nA0C7.wav,pipe 6"\n', ["path"]),
    ],
)
def test_stray_quotes_drop_no_row_with_spaces_or_omitted_cells(tmp_path, content, required):
    with pytest.raises(InputError, match=r"line 2: .*whole rows"):
        read_bytes(tmp_path, content, required)


@given(st.text("a1;\t\n\r=+-@'\" ,", max_size=8))
def test_no_cell_is_a_formula_at_any_separator(text):
    write_table(file := io.StringIO(), ["id", "comment"], [["a", text]])
    for separator in ",;\t":
        rows = csv.reader(io.StringIO(file.getvalue(), newline=""), delimiter=separator)
        assert not any(cell.lstrip(" ").startswith(tuple("=+-@")) for row in rows for cell in row)
    if not text.lstrip("'").startswith(" "):
        assert unescape_formula(list(csv.reader(io.StringIO(file.getvalue(), newline="")))[1][1]) == text


@pytest.mark.parametrize(
    "cell", ["1204.000000000000000", "1204.00", '"1204,0"', '="1204"', '"=""1204"""', '="1204.0"']
)
def test_the_spellings_of_exporters_are_one_id(tmp_path, cell):
    table = read_bytes(tmp_path, f'sensor_id,district_id\n{cell},="007"\n12.01,d\n7.000,d\n')
    assert table.parse_identifiers("sensor_id") == ["1204", "12.01", "7.000"]
    assert table.columns["district_id"][0] == "007"


@pytest.mark.parametrize("names", [("7", "7.000"), ("7000", "7,000")])
def test_three_decimal_zeros_are_refused_beside_either_reading(names):
    for existing, added in (names, names[::-1]):
        assert "another number format" in find_respelled_sensor({existing}, [added], {len(existing)})[1]


def test_an_id_that_an_earlier_release_stored_is_found_by_its_normalized_spelling():
    index = NameIndex(['="007"', "5.00", "5", "9.00", "9.0000"])
    index.add_names()
    assert [index.indexes.get(key) for key in ("007", "5", "5.00", "9", "9.00")] == [0, 2, 1, None, 3]


def test_only_midnight_may_have_the_hour_24(tmp_path):
    table = read_bytes(tmp_path, "end\n31.12.2030 24:00:00\n2031-03-02T24:00\n", ["end"])
    assert parse_dates(table, ["end"], None) == [[datetime(2031, 1, 1), datetime(2031, 3, 3)]]
    with pytest.raises(InputError, match="line 3"):
        parse_dates(read_bytes(tmp_path, "end\n2031-03-02 24:00\n2031-03-02 24:30\n", ["end"]), ["end"], None)
