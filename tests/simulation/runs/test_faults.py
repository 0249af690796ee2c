"""The promises under faults, on real processes, sockets and disks."""

import json
import sqlite3
import sys
from contextlib import closing
from functools import partial
from itertools import product

import numpy as np
import pytest

from maskvote.errors import StalledError
from maskvote.gateway.held_version import RETAINED_VERSION_COUNT
from maskvote.protocol.config import read_toml
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.runtime.store import STORE_FILE_NAME
from maskvote.simulation.history import records
from maskvote.simulation.history.checker import check_history
from maskvote.simulation.history.loading import load_history
from tests.simulation import scenario_runs
from tests.simulation.scenario_runs import (
    FAULT_SCENARIO_DIRECTORY,
    create_fault,
    list_version_hashes,
    read_summary,
)

# The default one-bit mask. The default width would add half a minute of distillation to each run.
run_scenario_keys = partial(scenario_runs.run_scenario_keys, model={"width": 6})

FLEET = {"sensors": 60, "districts": 5}
ACTIONS = ("kill", "pause", "partition", "wipe_disk", "restore_old_disk")
PHASES = ("collect", "report", "commit")
LARGE_DISTRICT = {
    "rounds": 3,
    "fleet": {"district_sizes": [500, 4, 4, 4, 4]},
    "availability": {"miss_rate": 0.0},
    "radio": {"channel_count": 16},
    "aggregation": {"cohort_size": 516},
}

# Without the large district, the others must still be a third of the invited sensors (P4).
DISPENSABLE_DISTRICT = LARGE_DISTRICT | {
    "fleet": {"district_sizes": [500, 66, 66, 66, 66]},
    "aggregation": {"cohort_size": 764},
}


@pytest.fixture(scope="module")
def fault_free(tmp_path_factory):
    return run_scenario_keys(tmp_path_factory.mktemp("fault_free"), rounds=8, fleet=FLEET)


def run_named_scenario(name, directory, **keys):
    return run_scenario_keys(directory, **read_toml(FAULT_SCENARIO_DIRECTORY / f"{name}.toml") | keys)


def get_last_commit_indexes(history):
    return {source.name: record.index for source, record in history.iterate_records(records.EntryCommitted)}


def find_fault_time(history, node, change):
    changes = history.iterate_records(records.FaultChanged)
    return next(record.time_s for _, record in changes if (record.node, record.change) == (node, change))


def list_elections(run_directory):
    """Return (time, winner) in order. A loaded machine can replace the first leader without a fault."""
    return sorted(
        (json.loads(line)["time_s"], path.stem)
        for path in (run_directory / "logs").glob("cloud-*.log")
        for line in path.read_text().splitlines()
        if '"leader_ready"' in line
    )


def count_saved_votes(history, round_number, sensor_count):
    rows = history.tables["acknowledgments"]
    is_saved = (rows["round"] == round_number) & (rows["status"] == VoteStatus.SAVED)
    return len(np.unique(rows["sensor"][is_saved & (rows["sensor"] < sensor_count)]))


@pytest.mark.parametrize(("target", "action"), list(product(("gateway:2", "cloud:leader"), ACTIONS)))
def test_one_failed_node_changes_no_mask(tmp_path, fault_free, target, action):
    faults = [
        create_fault(number, phase, target, action, end_round=number + 1)
        for number, phase in zip((3, 5, 7), PHASES, strict=True)
    ]
    summary = run_scenario_keys(tmp_path, rounds=8, fleet=FLEET, fault=faults)
    assert [fault["change"] for fault in summary["faults"]] == ["started", "ended"] * 3
    assert list_version_hashes(summary) == list_version_hashes(fault_free)
    assert summary["votes_counted"] == summary["votes_acknowledged"] == fault_free["votes_counted"]
    assert summary["sensors_with_final_version"] == 60
    if target == "gateway:2":
        assert summary["rounds"][2]["reporting_gateways"] == 4
    else:
        history = load_history(tmp_path / "run")
        assert len({source.name for source, _ in history.iterate_records(records.VersionCertified)}) == 3
        # The fault's record follows the kill, and the successor can be elected in between.
        struck, elections = summary["faults"][0]["node"], list_elections(tmp_path / "run")
        held = (record for _, record in history.iterate_records(records.VersionHeld))
        opened_s = min(record.time_s for record in held if record.version_number == 2)
        leaders = [node for time_s, node in elections if time_s < opened_s][-1:]
        leaders += [node for time_s, node in elections if time_s >= opened_s]
        fault_s = find_fault_time(history, struck, "started")
        assert struck in leaders[: 1 + sum(opened_s <= time_s < fault_s for time_s, _ in elections)]
        assert set(leaders[leaders.index(struck) :]) > {struck}


@pytest.mark.parametrize(
    "name", ["leader_and_gateway_killed", "two_clouds_killed", "power_loss", "paused_leader"]
)
def test_commits_resume_without_an_operator(tmp_path, fault_free, name):
    summary = run_named_scenario(name, tmp_path)
    assert summary["committed_rounds"] == 8
    assert list_version_hashes(summary)[:2] == list_version_hashes(fault_free)[:2]
    assert summary["rounds"][2]["votes_counted"] >= fault_free["rounds"][2]["votes_counted"]
    indexes = get_last_commit_indexes(load_history(tmp_path / "run"))
    survivors = ["cloud-1", "cloud-2"] + (["cloud-0"] if "leader" in name else [])
    assert {indexes[node] for node in survivors} == {max(indexes.values())}


@pytest.mark.parametrize("name", ["old_cloud_disk", "empty_cloud_disk"])
def test_two_stale_cloud_nodes_commit_nothing_until_the_third_returns(tmp_path, fault_free, name):
    summary = run_named_scenario(name, tmp_path)
    assert list_version_hashes(summary)[:5] == list_version_hashes(fault_free)[:5]
    history = load_history(tmp_path / "run")
    boot_indexes = {}
    for source, record in history.iterate_records(records.EntryCommitted):
        boot_indexes.setdefault(source.path.stem, record.index)
    assert boot_indexes["cloud-1.1"] <= 3
    assert boot_indexes["cloud-2.1"] <= 1
    commit_times_s = [
        record.time_s for _, record in history.iterate_records(records.LogCommitted) if record.index > 5
    ]
    assert min(commit_times_s) > find_fault_time(history, "cloud-0", "ended")
    assert summary["committed_rounds"] == 8
    assert len(set(get_last_commit_indexes(history).values())) == 1


@pytest.mark.parametrize(
    ("action", "keys"), [("kill", {"duration_s": 0.0}), ("kill", {}), ("wipe_disk", {"duration_s": 0.0})]
)
def test_500_saved_votes_count_once_after_their_gateway_is_killed(tmp_path, action, keys):
    faults = [create_fault(2, "report", "gateway:0", action, **keys)]
    summary = run_scenario_keys(tmp_path, **LARGE_DISTRICT, fault=faults)
    assert count_saved_votes(load_history(tmp_path / "run"), 2, 500) == 500
    assert summary["rounds"][1]["votes_counted"] == 516


def test_default_network_commits_the_same_masks_under_faults(tmp_path):
    keys = {"rounds": 4, "fleet": FLEET, "model": {}}
    faults = [
        create_fault(2, "report", "cloud:leader", "pause", end_round=3),
        create_fault(3, "collect", "gateway:2", "wipe_disk", end_round=4),
        create_fault(4, "commit", "cloud:leader", "kill", duration_s=0.0),
    ]
    summary = run_scenario_keys(tmp_path / "faults", **keys, fault=faults)
    assert [fault["change"] for fault in summary["faults"]].count("started") == 3
    assert list_version_hashes(summary) == list_version_hashes(run_scenario_keys(tmp_path / "none", **keys))
    assert summary["votes_counted"] == summary["votes_acknowledged"]


@pytest.mark.parametrize("broadcast", [True, False])
def test_gateway_wiped_with_votes_in_flight_loses_none(tmp_path, broadcast):
    faults = [create_fault(2, "collect", "gateway:0", "wipe_disk", after_votes=300)]
    radio = LARGE_DISTRICT["radio"] | {"broadcast": broadcast}
    summary = run_scenario_keys(tmp_path, **LARGE_DISTRICT | {"radio": radio}, fault=faults)
    stored = load_history(tmp_path / "run").stored_votes["gateway-0"]
    assert np.count_nonzero((stored["round"] == 2) & (stored["sensor"] < 500)) in range(297, 302)
    assert [row["votes_counted"] for row in summary["rounds"]] == [516] * 3


def test_destroying_both_copies_reports_each_vote_as_lost(tmp_path):
    faults = [create_fault(2, "report", f"gateway:{index}", "wipe_disk", end_round=3) for index in (0, 1)]
    summary = run_scenario_keys(tmp_path, **DISPENSABLE_DISTRICT, fault=faults)
    assert summary["rounds"][1]["votes_counted"] == 264
    history = load_history(tmp_path / "run")
    lost = {
        (vote.round_number, vote.sensor_index)
        for entry in history.entries.values()
        for vote in entry.uncounted
        if vote.outcome == Outcome.LOST
    }
    assert lost >= {(2, sensor) for sensor in range(500)}
    assert summary["votes_reported_uncounted"] == len(lost)


def test_district_whose_gateways_stay_dead_is_reported_by_its_missing_report(tmp_path):
    faults = [create_fault(2, "report", f"gateway:{index}", "kill") for index in (0, 1)]
    summary = run_scenario_keys(tmp_path, **DISPENSABLE_DISTRICT, fault=faults)
    assert summary["votes_reported_uncounted"] == 500
    assert 0 not in check_history(tmp_path / "run").rounds[1].record.reporters


@pytest.mark.parametrize("action", ["kill", "wipe_disk"])
def test_round_waits_for_a_district_that_its_turnout_needs(tmp_path, action):
    faults = [create_fault(2, "report", f"gateway:{index}", action, duration_s=3.0) for index in (0, 1)]
    summary = run_scenario_keys(tmp_path, **LARGE_DISTRICT, fault=faults)
    assert summary["delayed_rounds"] == 1
    lost_count = summary["votes_reported_uncounted"]
    assert [row["votes_counted"] for row in summary["rounds"]] == [516, 516 - lost_count, 516]
    assert lost_count <= (0 if action == "kill" else 516 * 2 // 3)


def test_twelfth_gateway_ends_the_delay_and_the_round_keeps_its_votes(tmp_path):
    summary = run_named_scenario("gateway_quorum", tmp_path)
    assert [row["reporting_gateways"] for row in summary["rounds"]] == [20, 12, 12]
    assert summary["delayed_rounds"] == 1
    assert summary["rounds"][1]["votes_counted"] == 40
    history = load_history(tmp_path / "run")
    assert count_saved_votes(history, 2, 40) == 40
    commit_times_s = [
        record.time_s for _, record in history.iterate_records(records.LogCommitted) if record.index > 1
    ]
    assert min(commit_times_s) > find_fault_time(history, "gateway-0", "ended")


def test_11_of_20_gateways_commit_nothing_and_the_cloud_says_why(tmp_path):
    keys = read_toml(FAULT_SCENARIO_DIRECTORY / "gateway_quorum.toml")
    del keys["fault"][0]["duration_s"]
    with pytest.raises(
        StalledError, match=r"round 2 .* cloud-\d reports: 11 of 20 gateways .* 12 are required"
    ):
        run_scenario_keys(tmp_path, **keys)
    summary = read_summary(tmp_path / "run")
    assert (summary["committed_rounds"], summary["delayed_rounds"], summary["votes_pending"]) == (1, 1, 40)
    assert summary["violations"] == []


def test_silent_gateway_and_silent_district_do_not_hold_up_rounds(tmp_path):
    summary = run_scenario_keys(
        tmp_path,
        rounds=4,
        fleet=FLEET,
        availability={"district_miss_rates": [0.0, 0.0, 0.0, 0.0, 1.0]},
        fault=[create_fault(1, "report", "gateway:1", "pause", report_pass=2)],
    )
    assert [row["votes_counted"] for row in summary["rounds"]] == [48] * 4


def test_rounds_without_any_vote_publish_nothing(tmp_path):
    with pytest.raises(StalledError, match=r"still delayed .* 0 of 5 gateways reported votes"):
        run_scenario_keys(tmp_path, rounds=2, fleet=FLEET, availability={"miss_rate": 1.0})
    assert read_summary(tmp_path / "run")["committed_rounds"] == 0


def test_budget_holds_with_loss_duplicates_reordering_and_reboots(tmp_path):
    summary = run_named_scenario("lossy_radio", tmp_path, model={"mask_bits_per_weight": 3})
    counters = summary["counters"]
    assert (
        min(counters["sensor"][name] for name in ("over_budget", "reboots", "retries", "rejected_reply")) > 0
    )
    assert counters["gateway"]["rejected_replay"] > 0
    assert 3 < summary["radio_seconds_worst_hour"] <= 12
    assert summary["committed_rounds"] == 8


def test_votes_that_race_the_deadline_are_counted_or_reported(tmp_path):
    summary = run_scenario_keys(
        tmp_path, **LARGE_DISTRICT | {"availability": {"miss_rate": 0.0, "late_share": 0.8}}
    )
    assert summary["committed_rounds"] == 3
    assert summary["votes_acknowledged"] <= summary["votes_counted"] + summary["votes_reported_uncounted"]


def test_throttled_backhaul_slows_the_round_but_changes_no_mask(tmp_path):
    keys = {"rounds": 1, "fleet": {"sensors": 12, "districts": 2}}
    summary = run_scenario_keys(
        tmp_path / "slow", **keys, backhaul={"bits_per_second": 400_000, "round_trip_ms": 50}
    )
    assert list_version_hashes(summary) == list_version_hashes(run_scenario_keys(tmp_path / "fast", **keys))
    assert summary["commit_latency_s"]["p50"] > 3 * 0.05  # Two passes and the witnesses, one round trip each.


def test_slow_backhaul_needs_no_second_pass_and_its_idle_time_is_skipped(tmp_path):
    keys = {"rounds": 3, "fleet": {"sensors": 60, "districts": 2}, "availability": {"miss_rate": 0.0}}
    bit_rate = 5000
    summary = run_scenario_keys(tmp_path / "slow", **keys, backhaul={"bits_per_second": bit_rate})
    assert list_version_hashes(summary) == list_version_hashes(run_scenario_keys(tmp_path / "fast", **keys))
    requests = load_history(tmp_path / "slow/run").iterate_records(records.ReportRequested)
    assert {request.pass_number for _, request in requests} == {1}
    transfer_times_s = [
        row["votes_counted"] / 2 * summary["vote_bit_count"] / bit_rate for row in summary["rounds"]
    ]
    for row, transfer_s in zip(summary["rounds"], transfer_times_s, strict=True):
        assert row["commit_latency_s"] > transfer_s > 1
    assert (summary["skipped_seconds"] > sum(transfer_times_s)) == (sys.platform == "linux")


def test_no_gateway_table_grows_with_the_rounds(tmp_path):
    def count_rows(round_count):
        fleet = {"sensors": 4, "districts": 2}
        run_scenario_keys(tmp_path, rounds=round_count, fleet=fleet, availability={"miss_rate": 0.0})
        path = tmp_path / "run/cluster/nodes/gateway-0/state" / STORE_FILE_NAME
        with closing(sqlite3.connect(path)) as database:
            tables = database.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").fetchall()
            return {
                name: database.execute(f'SELECT count(*) FROM "{name}"').fetchone()[0] for (name,) in tables
            }

    row_counts = count_rows(40)
    assert max(row_counts.values()) == RETAINED_VERSION_COUNT + 1
    later_counts = count_rows(60)
    assert max(row_counts.pop("release"), later_counts.pop("release")) <= 1  # The gate can withhold it.
    assert later_counts == row_counts
