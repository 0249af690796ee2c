import contextlib

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from maskvote.errors import InputError
from maskvote.protocol.registry import District
from maskvote.provisioning.addresses import NodeAddresses
from maskvote.provisioning.deployment import build_districts
from maskvote.provisioning.fleet_files import read_fleet_file, read_nodes_file, read_sensor_names
from maskvote.recordings.tables import write_table

HEADER = "sensor_id,district_id,primary_gateway,standby_gateway\n"
NODES = "node,address,client_address,bind_address\n" + "".join(
    f"cloud-{index},c{index}.example:7400,c{index}.example:7443,\n" for index in range(3)
)


def write_file(directory, text):
    (directory / "file.csv").write_bytes(text.encode())
    return directory / "file.csv"


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "a,d10,0,1\nb,d2,1,\nc,d10,0,1\n",
        HEADER + "a,d10,gateway-0,Gateway 1\nb,d2,1.0,\nc,D10 ,,\n",
        "\ufeffFleet export\r\n\r\nSensor ID;District ID;Note;Primary Gateway;Standby Gateway\r\n"
        "a;d10;x;0;1,0\r\n;;;;\r\nb;d2;;1;\r\nc;d10;;00;1\r\n",
    ],
)
def test_saved_forms_give_the_same_fleet(tmp_path, text):
    fleet = read_fleet_file(write_file(tmp_path, text))
    assert (fleet.sensors, fleet.districts) == (["a", "b", "c"], ["d10", "d2", "d10"])
    assert build_districts(fleet) == (District("d2", 1, None), District("d10", 0, 1))


def test_districts_form_a_ring_without_gateway_columns(tmp_path):
    fleet = read_fleet_file(write_file(tmp_path, "sensor_id,district_id\na,d10\nb,d2\n"))
    assert build_districts(fleet) == (District("d2", 0, 1), District("d10", 1, 0))


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("a,d,0,\nA,d,0,\n", "line 3: column 'sensor_id': value 'A' repeats line 2"),
        ("a,d,0,\nb,d,1,\n", "line 3: column 'primary_gateway': value '1' differs from gateway 0"),
        ("a,d,north,\n", "value 'north' is not a gateway number"),
        ("a,d,1.000,\n", "value '1.000' is not a gateway number"),
        ("a,d,99999,\n", "value '99999' is not a gateway number"),
        ("a,d,0,0\n", "both primary_gateway and standby_gateway"),
        ("a,d,0,\nb,e,,0\n", "line 3: column 'district_id': value 'e' has no primary_gateway"),
        ("a,d,1,2\nb,e,2,1\n", "gateway 0 is no district's primary"),
    ],
)
def test_fleet_errors_name_the_cause(tmp_path, rows, message):
    with pytest.raises(InputError, match=rf"file\.csv: .*{message}"):
        build_districts(read_fleet_file(write_file(tmp_path, HEADER + rows)))


def test_existing_district_needs_no_gateways(tmp_path):
    fleet = read_fleet_file(write_file(tmp_path, HEADER + "a,new,0,1\nb,old,,\n"), ["Old"])
    assert fleet.gateways == {"new": (0, 1)}
    with pytest.raises(InputError, match="'old' has no primary_gateway"):
        read_fleet_file(write_file(tmp_path, HEADER + "b,old,,1\n"), ["Old"])


def test_exported_sensor_ids_are_read_back_unchanged(tmp_path):
    names = ["+4670", "=1+1", "'quoted", "a,b"]
    with (tmp_path / "file.csv").open("w", newline="") as file:
        write_table(file, ["sensor_id", "distrust"], [(name, 0.9) for name in names])
    assert read_sensor_names(tmp_path / "file.csv") == names


def test_nodes_file_separates_advertised_and_bind_addresses(tmp_path):
    path = write_file(tmp_path, NODES + "Gateway 0,[::1]:7400,G0.example:5683,0.0.0.0:7400\n")
    clouds, gateways = read_nodes_file(path, 1)
    assert clouds[2] == NodeAddresses("c2.example:7400", "c2.example:7443")
    assert gateways == [NodeAddresses("[::1]:7400", "g0.example:5683", "0.0.0.0:7400")]


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("", "no row for gateway-0"),
        ("gateway-1,g:1,g:2,", "value 'gateway-1' is not one of"),
        ("cloud-1,g:1,g:2,", "repeats line 3"),
        ("gateway-0,c0.example:7400,g:2,", "column 'address'.* repeats line 2"),
        ("gateway-0,g,g:2,", "value 'g' is not HOST:PORT"),
        ("gateway-0,g:1,g:70000,", "value 'g:70000' is not HOST:PORT"),
        ("gateway-0,0.0.0.0:1,g:2,", "is a wildcard"),
    ],
)
def test_nodes_errors_name_the_cause(tmp_path, row, message):
    with pytest.raises(InputError, match=message):
        read_nodes_file(write_file(tmp_path, NODES + row), 1)


@settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(st.lists(st.lists(st.text('01a:.-"\u0663 ', max_size=3), min_size=4, max_size=4), max_size=3))
def test_arbitrary_cells_give_a_consistent_fleet_or_an_input_error(tmp_path, rows):
    text = "".join(",".join(row) + "\n" for row in rows)
    with contextlib.suppress(InputError):
        fleet = read_fleet_file(write_file(tmp_path, HEADER + text))
        assert {district.name for district in build_districts(fleet)} == set(fleet.districts)
    with pytest.raises(InputError):
        read_nodes_file(write_file(tmp_path, NODES + text), 1)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("Harbor", "Harbor."),
        ("Harbor", "\uff28arbor"),
        ("Harbor", "Har\u200bbor"),
        ("Old Town", "old_town"),
        ("7", "007"),
    ],
)
def test_two_spellings_of_a_district_are_refused(tmp_path, first, second):
    path = tmp_path / "fleet.csv"
    for earlier, existing in ((first, []), ("other", [first])):
        path.write_text(f"sensor_id,district_id\na,{earlier}\nb,{second}\n", encoding="utf-8")
        with pytest.raises(InputError, match=f"line 3: .* differs from district '{first}'"):
            read_fleet_file(path, existing)
    assert read_fleet_file(path, [first, second]).districts[1] == second


def test_similar_district_codes_stay_distinct(tmp_path):
    names, path = ["1.11", "11.1", "111", "1.1", "1.01", "A", "A+", "\u00c5"], tmp_path / "fleet.csv"
    rows = "".join(f"s{index},{name}\n" for index, name in enumerate(names))
    path.write_text(f"sensor_id,district_id\n{rows}", encoding="utf-8")
    assert read_fleet_file(path).districts == names


@pytest.mark.parametrize("names", [("Zone 7", "Zone 07"), ("D-1", "D-01")])
def test_districts_that_differ_in_a_numbers_leading_zeros_are_refused(tmp_path, names):
    text = "sensor_id,district_id\ns1,{}\ns2,{}\n"
    with pytest.raises(InputError, match="leading zeros"):
        read_fleet_file(write_file(tmp_path, text.format(*names)))
    assert len(read_fleet_file(write_file(tmp_path, text.format("D1.01", "D1.1"))).list_districts()) == 2


@pytest.mark.parametrize("title", ["Primary", "standby", "primary_gatway", "Standby gateways"])
def test_misspelled_gateway_column_is_not_ignored(tmp_path, title):
    with pytest.raises(InputError, match=f"column '{title}' resembles"):
        read_fleet_file(write_file(tmp_path, f"sensor_id,district_id,{title}\ns1,d1,0\n"))


def read_fleet_with_line(directory, line, index=6, existing_districts=()):
    lines = ["sensor_id,district_id", *(f"S{number},Harbor" for number in range(5))]
    lines.insert(index, line)
    (directory / "fleet.csv").write_text("\n".join(lines))
    return read_fleet_file(directory / "fleet.csv", existing_districts)


@pytest.mark.parametrize(
    ("line", "index", "message"),
    [
        ("Count,5", 6, "line 7: .*footer"),
        ("Total sensors:,5", 6, "line 7: .*footer"),
        ("Page 1 of 2,Julvik Water", 6, "line 7: .*footer"),
        ("# removed S9, broken", 2, "line 3: .*comment"),
        ("#S9,Harbor", 6, "line 7: .*comment"),
        ("S9,-", 2, "line 3: .*missing value"),
    ],
)
def test_footers_comments_and_placeholders_are_not_enrolled(tmp_path, line, index, message):
    with pytest.raises(InputError, match=message):
        read_fleet_with_line(tmp_path, line, index)


@pytest.mark.parametrize(
    ("line", "index"), [("Reservoir,Harbor", 6), ("Reservoir,Hill", 5), ("S9,Hill", 6), ("#17,Hill", 6)]
)
def test_a_sensor_with_an_unusual_id_or_its_own_district_is_enrolled(tmp_path, line, index):
    assert read_fleet_with_line(tmp_path, line, index).sensors[index - 1] == line.partition(",")[0]
    assert len(read_fleet_with_line(tmp_path, "Reservoir,Hill", existing_districts=["hill"]).sensors) == 6


def test_row_that_lacks_a_cell_before_its_district_is_refused(tmp_path):
    text = "sensor_id,address,district_id,note\nS1,Main St,Harbor,\n"
    with pytest.raises(InputError, match=r"line 3: .*'new' .*too few cells"):
        read_fleet_file(write_file(tmp_path, text + "S2,Harbor,new\n"))
    fleet = read_fleet_file(
        write_file(tmp_path, text + "S2,Mill Rd,Dam\nS3,Harbor,Harbor\nS4,Harbor,Hill,\n")
    )
    assert fleet.districts == ["Harbor", "Dam", "Harbor", "Hill"]


@pytest.mark.parametrize("names", [["S1", "S2"], ["Mill", "Dam", "Pier", "Park", "Ford"]])
def test_footer_with_the_sensor_count_is_refused_in_any_fleet(tmp_path, names):
    def read_fleet(district):
        rows = ["sensor_id,district_id", *(f"{name},{district}" for name in names), f"Count,{len(names)}"]
        return read_fleet_file(write_file(tmp_path, "\n".join(rows)))

    with pytest.raises(InputError, match="footer"):
        read_fleet("Harbor")
    assert read_fleet("1").sensors == [*names, "Count"]


@pytest.mark.parametrize("line", ["Count,5", "Summa,5", "Hill Count,2"])
def test_a_count_in_the_sensor_column_is_not_enrolled(tmp_path, line):
    text = "district_id,sensor_id\nHarbor,S1\nHarbor,S2\nHarbor,S3\nHill,S4\nHill,S5\n"
    with pytest.raises(InputError, match=r"line 7: .*may count the rows"):
        read_fleet_file(write_file(tmp_path, text + line))
    for sensor_line in ("Hill,5", "Dam,17", "Dam,5\nDam,6"):
        assert read_fleet_file(write_file(tmp_path, text + sensor_line)).sensors[5].isdigit()


def test_numbered_sensors_may_each_have_their_own_district(tmp_path):
    text = "sensor_id,district_id\n" + "".join(f"{index},d{index}\n" for index in range(5))
    assert read_fleet_file(write_file(tmp_path, text)).sensors == list("01234")


@pytest.mark.parametrize("names", [("00101", "101"), ("S101", "s0101"), ("d1-007", "d1-7"), ("0", "00")])
def test_sensors_that_differ_in_leading_zeros_are_refused(tmp_path, names):
    with pytest.raises(InputError, match=rf"line 3: .*'{names[1]}' differs from .* leading zeros"):
        read_fleet_file(write_file(tmp_path, "sensor_id,district_id\n{},d\n{},d\n".format(*names)))


def test_similar_sensor_ids_stay_distinct(tmp_path):
    names = ["1", "10", "100", "0a01", "a001", "1a01", "1a1", "1.01", "1.1", "S1", "T01"]
    text = "sensor_id,district_id\n" + "".join(f"{name},d\n" for name in names)
    assert read_fleet_file(write_file(tmp_path, text)).sensors == names


def test_revocations_are_read_and_other_columns_are_named(tmp_path):
    text = "sensor_id,district_id,Is Revoked,state\na,d,TRUE,scrapped\nb,d,{},\n"
    fleet = read_fleet_file(write_file(tmp_path, text.format("")))
    assert fleet.revoked == b"\1\0" and "'state'" in fleet.notes[1]
    for value, message in (("maybe", "line 3: column 'is_revoked'"), ("1", "true in every row")):
        with pytest.raises(InputError, match=message):
            read_fleet_file(write_file(tmp_path, text.format(value)))
