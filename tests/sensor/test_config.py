from pathlib import Path

import pytest
from msgspec.structs import replace

from maskvote.errors import InputError
from maskvote.protocol.config import load_config
from maskvote.sensor.config import (
    GatewayAddress,
    SensorConfig,
    load_enrollment,
    write_enrollment,
)
from tests.sensor.radio_harness import MemoryStore, RadioNetwork, format_sensor_config

SECRET = "ab" * 32
CONFIG = SensorConfig(
    sensor_index=5,
    secret=SECRET,
    gateways=(GatewayAddress(0, "[::1]:5683"), GatewayAddress(1, "north.example:5683", 2)),
    state_directory=Path('a "b"'),
)


def test_config_round_trips(tmp_path):
    (path := tmp_path / "sensor.toml").write_text(format_sensor_config(CONFIG))
    paths = {
        "enrollment_file": "enrollment.bin",
        "state_directory": 'a "b"',
        "start_marker_directory": "started",
        "recordings_directory": "recordings",
    }
    assert load_config(path, SensorConfig) == replace(
        CONFIG, **{key: tmp_path / name for key, name in paths.items()}
    )


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("format = 1", "format = 2", "format = 2"),
        ("seconds_per_hour = 30.0", "seconds_per_hour = 0", "seconds_per_hour = 0"),
        ("bits_per_second = 20000.0", "bits_per_second = inf", "bits_per_second = inf"),
        ("max_datagram_bytes = 1024", "max_datagram_bytes = 10", "max_datagram_bytes = 10"),
        ("format = 1", "secrets = 1", "secrets"),
        ("index = 1", "index = 0", "gateways lists index 0 twice"),
        (SECRET, SECRET[:-1], "secret has 63 characters"),
        (SECRET, SECRET[:20] + "x" + SECRET[21:], "expected 64 hexadecimal digits"),
    ],
)
def test_bad_config_names_the_field_but_never_the_secret(tmp_path, old, new, expected):
    (path := tmp_path / "sensor.toml").write_text(format_sensor_config(CONFIG).replace(old, new))
    with pytest.raises(InputError, match=f"sensor.toml: .*{expected}") as error:
        load_config(path, SensorConfig)
    assert SECRET[:16] not in str(error.value)


def test_enrollment_round_trips_and_damage_is_detected(tmp_path):
    enrollment, path = RadioNetwork().enrollment, tmp_path / "enrollment.bin"
    with pytest.raises(InputError, match="cannot read the enrollment file"):
        load_enrollment(path)
    write_enrollment(path, enrollment)
    assert load_enrollment(path) == enrollment
    data = path.read_bytes()
    for damaged in (data[:8], data[:-1], data[:200] + bytes([data[200] ^ 1]) + data[201:]):
        path.write_bytes(damaged)
        with pytest.raises(InputError, match="damaged"):
            load_enrollment(path)
    path.write_bytes(b"")
    with pytest.raises(InputError, match="not a maskvote enrollment"):
        load_enrollment(path)


@pytest.mark.parametrize("row", [b"\x02", b"\x01\xc1"])
def test_a_damaged_ledger_silences_the_sensor_instead_of_resetting_its_budget(row):
    network = RadioNetwork()
    assert (
        network.run_wake(network.boot_sensor(store=MemoryStore({("ledger", 0): row}))).name == "OVER_BUDGET"
    )
    assert network.run_wake(network.boot_sensor()).name == "OVER_BUDGET" and not network.transmissions
