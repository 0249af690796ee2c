"""The checker can fail: removing any one guard from the production code breaks a promise."""

import re
from functools import partial

import pytest

from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.sweep import check_seed
from tests.simulation.deterministic import mutants, scenarios
from tests.simulation.deterministic.scenarios import (
    parametrize_relay_mode,
    run_repeated_ballot_counter,
    run_waking_leader,
    start_cluster,
)

MAX_SEED_COUNT = 300


@pytest.mark.parametrize(
    ("remove_guard", "promise"),
    [
        (mutants.remove_gateway_fsync, "P3"),
        (mutants.remove_cloud_fsync, "P1"),
        (mutants.remove_deduplication, "P3"),
        (mutants.count_reports_twice, "P3"),
        (mutants.count_vote_twice, "P3"),
        (mutants.remove_witness_promise, "Paxos"),
        (mutants.remove_witness_headers, "P1"),
        (mutants.remove_second_copy, "P1"),
        (mutants.remove_60_percent_rule, "P4"),
        (mutants.remove_sensor_certificate_check, "P2"),
        (mutants.remove_gateway_certificate_check, "P2"),
        (mutants.remove_airtime_ledger, "P6"),
        (mutants.remove_session_randomness, "nonce"),
        (mutants.remove_read_barrier, "P11"),
        (mutants.compact_permanent_entries, "P1"),
        (mutants.remove_command_deduplication, "P8"),
        (mutants.reuse_version_after_restore, "P1"),
        (mutants.remove_incarnation_range, "P1"),
        (mutants.remove_release_computation, "liveness: .* P10"),
        (mutants.remove_label_distribution, "liveness: .* has the labels"),
        (mutants.confirm_unforwarded_reports, "reports"),
        (mutants.remove_report_backlog, "liveness: .* reports"),
        (mutants.complete_copy_without_peers, "U1"),
        (mutants.remove_alarm_derivation, "liveness: .* P12"),
        (mutants.remove_version_archive, "P1: .* has lost version"),
        (mutants.remove_pending_change_adoption, "liveness: .* invited sensors answered"),
    ],
)
def test_random_schedules_catch_a_removed_guard(monkeypatch, remove_guard, promise):
    with monkeypatch.context() as patches:
        remove_guard(patches)
        results = map(check_seed, range(MAX_SEED_COUNT))
        pattern = re.compile(rf"ViolationError: {promise}\b")
        caught = next((result for result in results if pattern.match(result.failure or "")), None)
    assert caught is not None
    assert check_seed(caught.seed).failure is None


@pytest.mark.parametrize(
    ("remove_guard", "run_scenario", "message"),
    [
        (mutants.remove_boot_id, run_repeated_ballot_counter, "Paxos: .* proposed two entries for slot 1"),
        (mutants.remove_leadership_confirmation, run_waking_leader, "P2: gateway-0 went from version"),
        (mutants.remove_witness_quorum, partial(run_waking_leader, has_old_gateway_disk=True), "P[12]: "),
        (mutants.remove_witness_quorum_and_admission, run_waking_leader, "P[12]: "),
        (mutants.remove_sensor_certificate_check, scenarios.run_forgeries, "P2: sensor-. has a version"),
        (mutants.remove_gateway_certificate_check, scenarios.run_forgeries, "P2: gateway-. has a version"),
        (mutants.remove_sensor_release_check, scenarios.run_forgeries, "P2: sensor-. has a release"),
        (mutants.remove_gateway_release_check, scenarios.run_forgeries, "P2: gateway-. has a release"),
        (mutants.remove_airtime_ledger, scenarios.run_reboot_loop, "P6: "),
        (mutants.remove_read_index, scenarios.run_read_at_lagging_follower, "P11: "),
        (
            mutants.remove_entry_verification,
            scenarios.run_read_of_altered_entry,
            "P9: .* served another record",
        ),
        (mutants.remove_repair, scenarios.run_read_of_altered_entry, "P9 is broken: .* not repaired entry 1"),
        (mutants.remove_scrubbing, scenarios.run_read_of_altered_entry, "P9 is broken: .* damaged rows"),
        (
            mutants.remove_unknown_outcome,
            scenarios.run_vote_of_compacted_round,
            "P3: .* counted and uncounted",
        ),
        (mutants.remove_turnout_rule, scenarios.run_round_with_absent_sensors, "P4: .* 4 of 13 invited"),
        (
            mutants.remove_catch_up_from_follower,
            partial(scenarios.run_chain_partition, is_committed=True),
            "liveness: .* no reachable cloud node holds",
        ),
        (
            mutants.remove_proposer_replacement,
            partial(scenarios.run_chain_partition, is_committed=False),
            "liveness: .* no reachable cloud node holds",
        ),
        (
            mutants.remove_partial_read_contact,
            partial(scenarios.run_large_entry_on_slow_link, size_bytes=2_000_000),
            "liveness: .* the large entry",
        ),
        (
            mutants.repeat_fetch_requests,
            partial(scenarios.run_large_entry_on_slow_link, size_bytes=9_000_000),
            "liveness: .* the large entry",
        ),
        (mutants.remove_handover_check, scenarios.run_pause_across_deadline, "P3: .* saved in a pause"),
        (
            mutants.remove_pending_change_adoption,
            scenarios.run_revocation_before_deadline,
            "liveness: .*4 of 13 invited",
        ),
    ],
)
@parametrize_relay_mode
def test_directed_scenario_catches_a_removed_guard(
    monkeypatch, remove_guard, run_scenario, message, is_relayed
):
    run_scenario(is_relayed)
    remove_guard(monkeypatch)
    with pytest.raises(ViolationError, match=message):
        run_scenario(is_relayed)


def add_conflicting_votes(is_copy):
    """Give a gateway two votes of one sensor before one sync. The sensor itself has not voted yet."""
    cluster = start_cluster()
    gateway = cluster.gateways[0].node
    vote_log, sensor_index = gateway.intake.vote_log, len(cluster.sensors)
    vote_log.add_vote(sensor_index, b"first", is_copy)
    vote_log.add_vote(sensor_index, b"second", is_copy)
    gateway.host.flush()


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize(
    ("remove_guard", "message"),
    [
        (mutants.remove_deduplication, "P3: gateway-0 did not keep only the first vote"),
        (mutants.overwrite_unwritten_vote, "P3: gateway-0 stored a second vote"),
    ],
)
def test_vote_replaced_within_one_unwritten_batch_is_caught(monkeypatch, remove_guard, message, is_copy):
    add_conflicting_votes(is_copy)
    remove_guard(monkeypatch)
    with pytest.raises(ViolationError, match=message):
        add_conflicting_votes(is_copy)
