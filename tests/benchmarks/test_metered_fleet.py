"""The metered fleet's checker accepts a correct record, and each check catches a planted violation."""

import json

import pytest

from benchmarks.metered_fleet.checks import CHECKS
from benchmarks.metered_fleet.fleet_record import (
    Airtime,
    FleetRecord,
    Model,
    parse_accepted_model,
    parse_listening,
)

ALL_CHECKS = [check for group in CHECKS.values() for check in group]
STAGED, DEPLOYED = Model(100, "staged_release", 2, 22), Model(500, "release", 2, 22)
PYTHON_TRACE = """\
7 10.000000 close(3</state>) = 0 <0.000020>
7 11.000000 bind(9<UDP:[4]>, {sa_family=AF_INET, sin_addr=inet_addr("127.255.255.255")}, 16) = 0 <0.000010>
7 11.500000 close(9<UDP:[127.255.255.255:5684]>) = 0 <0.000020>
"""
C_TRACE = """\
7 10.000000 poll([{fd=4<UDP:[127.0.0.1:51311->127.0.0.1:42159]>, events=POLLIN}], 1, 2679) = 1 <0.300000>
7 11.000000 poll([{fd=6<UDP:[127.255.255.255:5684]>, events=POLLIN}], 1, 500) = 0 (Timeout) <0.500000>
7 12.000000 poll(NULL, 0, 1000
"""


def create_event(kind, time_s, **fields):
    return {"kind": kind, "time_s": time_s, **fields}


def create_record():
    """S1 is the sample of release 2, and has its third loud night at 1,000 s."""
    events = [
        create_event("started", 0, kinds={"S1": "py", "S2": "c"}),
        *(create_event("line", 600, name=name, line="broadcast_received") for name in ("S1", "S2")),
        create_event("command", 700, status=0),
        create_event("alarms", 990, rows=[]),
        create_event("third_night", 1000, name="S1"),
        create_event("alarms", 1341, rows=[]),
        create_event("alarms", 1342, rows=[["S1", "leak"]]),
        create_event("finished", 3700),
    ]
    version = Model(10, "version", 1, 11)
    return FleetRecord(
        events,
        [version, STAGED, DEPLOYED],
        {"S1": [version, DEPLOYED._replace(time_s=200)], "S2": [DEPLOYED._replace(time_s=771)]},
        {"S1": [Airtime(0, 3), Airtime(3599, 3), Airtime(3601, 3)], "S2": []},
        {5683: [Airtime(time_s, 0.99) for time_s in range(0, 3700, 10)]},
    )


def add_event(*arguments, **fields):
    return lambda record: record.events.insert(-1, create_event(*arguments, **fields))


def remove_events(kind):
    return lambda record: [record.events.remove(event) for event in record.list_events(kind)]


def set_accepted(name, *models):
    return lambda record: record.accepted.update({name: list(models)})


MUTATIONS = [
    ("check_models_are_committed", set_accepted("S2", DEPLOYED._replace(hash_prefix=23))),
    ("check_models_are_committed", set_accepted("S1", DEPLOYED._replace(time_s=99))),
    ("check_numbers_increase", set_accepted("S2", DEPLOYED, DEPLOYED)),
    ("check_radio_budget", lambda record: record.sensor_airtimes["S1"].append(Airtime(1, 0.01))),
    ("check_releases_arrive", set_accepted("S2", DEPLOYED._replace(time_s=773))),
    ("check_releases_arrive", set_accepted("S2")),
    ("check_stages_have_samples", set_accepted("S2", DEPLOYED._replace(time_s=499))),
    ("check_leaks_are_listed", add_event("alarms", 999, rows=[["S1", "leak"]])),
    ("check_leaks_are_listed", add_event("alarms", 2000, rows=[["S1", "uncertain"], ["S2", "leak"]])),
    ("check_leaks_are_listed", remove_events("alarms")),
    ("check_duty_cycles", lambda record: record.gateway_airtimes[5683].append(Airtime(5, 4))),
    ("check_no_process_failed", add_event("exited", 5, status=70)),
    ("check_no_process_failed", add_event("command", 5, status=2)),
    ("check_load_was_complete", remove_events("finished")),
    ("check_load_was_complete", remove_events("line")),
    ("check_load_was_complete", remove_events("third_night")),
    ("check_load_was_complete", lambda record: record.committed.remove(STAGED)),
    ("check_load_was_complete", lambda record: record.gateway_airtimes.update({5683: [Airtime(0, 50)]})),
]


def list_failed_checks(record):
    return [check.__name__ for check in ALL_CHECKS if check(record)]


def test_correct_record_passes():
    assert list_failed_checks(create_record()) == []


@pytest.mark.parametrize(("check_name", "mutate"), MUTATIONS)
def test_planted_violation_is_caught(check_name, mutate):
    record = create_record()
    mutate(record)
    assert check_name in list_failed_checks(record)


def test_every_check_has_a_planted_violation():
    assert {name for name, _ in MUTATIONS} == {check.__name__ for check in ALL_CHECKS}


@pytest.mark.parametrize("trace", [PYTHON_TRACE, C_TRACE], ids=["python", "c"])
def test_only_the_broadcast_socket_counts_as_listening(trace):
    assert parse_listening(trace) == [Airtime(11.0, 0.5)]


def test_both_sensors_log_the_same_model():
    line = json.dumps({"message": "release_accepted", "release_number": 2, "release_hash": "00000016ff"})
    assert parse_accepted_model(500, line) == parse_accepted_model(500, "release_accepted 2 22") == DEPLOYED
    assert parse_accepted_model(500, "teacher_accepted 2 22") is None
