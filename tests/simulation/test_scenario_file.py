from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.errors import InputError
from maskvote.simulation.output_directory import open_run_directory
from maskvote.simulation.scenario import draw_district_sizes
from maskvote.simulation.scenario_file import resolve_scenario
from tests.simulation.scenario_runs import load_scenario

SCENARIO_FILES = sorted((Path(__file__).parents[2] / "scenarios").rglob("*.toml"))
EVERY_FIXED_KEY = """
seed = 1
rounds = 40
round_period_s = 600
[fleet]
sensors = 1000
districts = 20
district_sizes = [120, 80, 55]
[availability]
miss_rate = 0.4
district_miss_rates = [0.1, 0.4, 0.9]
[radio]
bits_per_second = 20000
seconds_per_hour = 30
loss_rate = 0.0
duplicate_rate = 0.0
max_datagram_bytes = 1024
[backhaul]
bits_per_second = 20000
[aggregation]
rule = "robust"
cohort_size = 500
[[attack]]
kind = "adaptive"
districts = [1, 2]
sensors_per_district = [28, 30]
start_round = 1
strength = 1.0
[[fault]]
round = 5
phase = "collect"
target = "gateway:2"
action = "kill"
duration_s = 5.0
"""


def load_text(directory, text):
    (directory / "scenario.toml").write_text(text, encoding="utf-8")
    return load_scenario(directory / "scenario.toml")


def test_every_fixed_key_is_read(tmp_path):
    scenario = load_text(tmp_path, EVERY_FIXED_KEY)
    assert scenario.get_district_sizes() == (120, 80, 55)
    assert scenario.get_miss_rates() == (0.1, 0.4, 0.9)
    assert scenario.count_attackers(scenario.attacks[0]) == {1: 28, 2: 30}
    assert scenario.faults[0].parse_target() == ("gateway", 2)


def test_letter_case_of_choices_and_windows_line_ends_change_nothing(tmp_path):
    text = (
        EVERY_FIXED_KEY.replace("robust", "ROBUST").replace("gateway:2", "Gateway:2 ").replace("\n", "\r\n")
    )
    assert load_text(tmp_path, "\ufeff" + text) == load_text(tmp_path, EVERY_FIXED_KEY)


def test_empty_file_has_the_default_fleet_and_no_attack(tmp_path):
    scenario, built_in = load_text(tmp_path, ""), load_scenario(None)
    assert (scenario.get_district_sizes(), scenario.attacks, scenario.faults) == ((50,) * 20, (), ())
    assert sum(built_in.count_attackers(built_in.attacks[0]).values()) == 100


@pytest.mark.parametrize("path", SCENARIO_FILES, ids=lambda path: path.stem)
def test_shipped_scenario_is_valid(path):
    assert sum(load_scenario(path).get_district_sizes()) > 0


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("round = 3", "round = 3"),
        (".".join(["a"] * 2000) + " = 1", "a"),
        ("rounds = 0", "rounds = 0"),
        ("rounds = 'many'", "rounds = 'many'"),
        ("seed = -1", "seed = -1"),
        ("round_period_s = nan", "round_period_s = nan"),
        ("[radio]\nloss = 0.1", "radio.loss = 0.1"),
        ("[radio]\nloss_rate = 1.5", "radio.loss_rate = 1.5"),
        ("[fleet]\nsensors = 3\ndistricts = 4", "fleet.districts = 4"),
        ("[fleet]\nsensors = 1000000000000", "fleet.sensors = 1000000000000"),
        ("[fleet]\ndistrict_sizes = [3, 0]", "fleet.district_sizes[1] = 0"),
        ("[fleet]\ndistrict_sizes = [2000000, 1]", "the sum is 2000001"),
        ("[fleet]\nmax_district_size = 10", "fleet.max_district_size = 10"),
        ("[availability]\ndistrict_miss_rates = [0.1]", "availability.district_miss_rates = [0.1]"),
        ("[signals]\nfamily = 'other'", "signals.family = 'other'"),
        ("[aggregation]\nrule = 'median'", "aggregation.rule = 'median'"),
        ("[attack]\nkind = 'random'", "write [[attack]], not [attack]"),
        ("[[attack]]\nkind = 'other'", "attack[0].kind = 'other'"),
        ("[[attack]]\ndistricts = [20]", "attack[0].districts = [20]"),
        ("[[attack]]\ndistricts = [1, 1]", "listed twice"),
        (
            "[[attack]]\ndistricts = [1]\nsensors_per_district = [1, 2]",
            "attack[0].sensors_per_district = [1, 2]",
        ),
        (
            "[[attack]]\nsensors_per_district = 30\n" * 2,
            "attack[1].sensors_per_district = 30: district 0 has 50",
        ),
        ("[[fault]]\ntarget = 'gateway:20'", "fault[0].target = 'gateway:20'"),
        ("[[fault]]\ntarget = 'cloud:3'", "fault[0].target = 'cloud:3'"),
        ("[[fault]]\ntarget = 'gateway:leader'", "fault[0].target = 'gateway:leader'"),
        ("[[fault]]\naction = 'explode'", "fault[0].action = 'explode'"),
        ("[[fault]]\nduration_s = -1", "fault[0].duration_s = -1"),
        ("[[fault]]\nafter_votes = 5", "fault[0].after_votes = 5"),
        ("[[fault]]\nround = 3\nend_round = 3", "fault[0].end_round = 3"),
        ("rounds = 4\n[[fault]]\nround = 5", "fault[0].round = 5"),
    ],
)
def test_bad_input_names_the_file_the_field_and_the_value(tmp_path, text, expected):
    with pytest.raises(InputError) as raised:
        load_text(tmp_path, text)
    assert str(raised.value).startswith(f"{tmp_path / 'scenario.toml'}: ")
    assert expected in str(raised.value)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.data())
def test_any_value_in_any_key_is_accepted_or_an_input_error(tmp_path_factory, data):
    lines = EVERY_FIXED_KEY.splitlines()
    values = st.sampled_from(
        ["0", "-1", "1", "0.5", "inf", "nan", "1e30", "true", "''", "[]", "[0]", "[[1]]", "{}", "2020-01-01"]
    )
    for index in data.draw(st.lists(st.integers(1, len(lines) - 1), max_size=3)):
        lines[index] = data.draw(
            st.just("") | values.map(lambda value, line=lines[index]: f"{line.split(' =')[0]} = {value}")
        )
    try:
        assert min(load_text(tmp_path_factory.getbasetemp(), "\n".join(lines)).get_district_sizes()) >= 1
    except InputError as error:
        assert "scenario.toml" in str(error)


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 300), st.integers(1, 100), st.floats(0, 1), st.floats(0, 4))
def test_district_sizes_have_the_requested_sum_and_bounds(district_count, max_size, fill_share, spread):
    sensor_count = district_count + int(fill_share * district_count * (max_size - 1))
    sizes = draw_district_sizes(1, sensor_count, district_count, spread, max_size)
    assert (len(sizes), sum(sizes)) == (district_count, sensor_count)
    assert 1 <= min(sizes) <= max(sizes) <= max_size


def test_output_directory_replaces_only_an_earlier_run(tmp_path):
    (tmp_path / "notes.txt").write_text("kept")
    with open_run_directory(tmp_path, "simulate") as directory:
        directory.summary_file.write_text("{}")
        with (
            pytest.raises(InputError, match="another run is using it"),
            open_run_directory(tmp_path, "simulate"),
        ):
            pass
    with open_run_directory(tmp_path, "simulate") as directory:
        assert not directory.summary_file.exists()
    assert (tmp_path / "notes.txt").read_text() == "kept"

    (tmp_path / "other" / "cluster").mkdir(parents=True)
    with (
        pytest.raises(InputError, match="it contains cluster"),
        open_run_directory(tmp_path / "other", "simulate"),
    ):
        pass
    assert (tmp_path / "other" / "cluster").exists()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("[[attack]]\nstart_round = 30", None),
        ("[[attack]]\nstart_round = 35", 40),
        ('[[fault]]\nround = 31\nphase = "collect"\ntarget = "cloud:0"\naction = "kill"', 36),
        ("rounds = 10\n[[attack]]\nstart_round = 10", 10),
    ],
)
def test_omitted_rounds_cover_late_faults_and_attacks(tmp_path, text, expected):
    (tmp_path / "late.toml").write_text(text)
    assert resolve_scenario(load_scenario(tmp_path / "late.toml")).rounds == expected


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ("start_round = 11", "start_round = 11: the scenario has 10 rounds"),
        ("districts = [0, 1]\nlying_gateways = 3", "lying_gateways = 3: the attack has 2 districts"),
    ],
)
def test_attack_that_cannot_run_as_written_is_refused(tmp_path, keys, expected):
    (tmp_path / "attack.toml").write_text(f"rounds = 10\n[[attack]]\n{keys}")
    with pytest.raises(InputError, match=rf"attack\[0\].{expected}"):
        load_scenario(tmp_path / "attack.toml")
