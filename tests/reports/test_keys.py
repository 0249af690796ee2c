"""Only a sensor can write its record, through every change of keys."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.api.status import build_status
from maskvote.cloud.reports.records import Record
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, ReportKeyTable, get_report_key_table
from maskvote.protocol.clock_proofs import verify_clock_proof
from maskvote.protocol.report_backhaul import ForwardedReport
from maskvote.protocol.reports import Stamp
from maskvote.protocol.sealed_keys import CLOUD_RECIPIENT, SealedKeys
from maskvote.simulation.deterministic.deployment import create_key_set
from tests.reports.report_harness import ReportCluster, create_report, derive_report_key


def seal_missing_keys(cluster):
    cluster.reconfigure_sensors()
    cluster.scheduler.run_for(3)


def test_a_gateway_can_neither_forge_a_batch_nor_displace_the_true_one():
    cluster = ReportCluster()
    cluster.submit_report(create_report(0, 2, score_bin=1, release=9), key=derive_report_key(2))
    cluster.scheduler.run_for(2)
    cluster.submit_report(create_report(0, score_bin=200), gateway=1)
    cluster.wait_for_numbers([0])
    assert cluster.read_journals(0)[0].batches[0].batch.score_bin == 200
    assert [cloud.host.counters["rejected_report"] for cloud in cluster.clouds] == [1, 1, 1]
    assert derive_report_key(0) not in cluster.state.log.get_part(REPORT_KEYS_PART)


def test_a_report_of_an_unknown_sensor_holds_up_no_other():
    cluster = ReportCluster()
    cluster.get_relay(0).queue.add_report(ForwardedReport(99, 0, 0, b""), create_report(0), 0)
    cluster.submit_report(create_report(0))
    cluster.wait_for_numbers([0], timeout_s=1)
    assert not cluster.submit_report(create_report(1)).is_saved
    cluster.scheduler.run_for(5)
    assert cluster.submit_report(create_report(2)).is_saved


def test_the_previous_key_counts_until_the_sensor_has_used_the_new_one():
    cluster, old_key = ReportCluster(), derive_report_key(0)
    cluster.run_command(commands.RotateSensorKeys(["sensor-0"]), is_immediate=True)
    seal_missing_keys(cluster)
    cluster.get_relay(1)._get_key_generation = lambda _: 0  # as if it were cut off
    cluster.submit_report(create_report(0), gateway=1, key=old_key)
    cluster.wait_for_numbers([0])
    cluster.submit_report(create_report(1), key=derive_report_key(0, 1))
    cluster.wait_for_numbers([0, 1])
    cluster.submit_report(create_report(2), gateway=1, key=old_key)
    cluster.scheduler.run_for(5)
    cluster.wait_for_numbers([0, 1])


def test_a_replaced_cloud_node_verifies_reports_once_the_keys_are_sealed_to_it():
    cluster = ReportCluster()
    cloud, record = cluster.clouds[2], cluster.state.topology.clouds[2]
    old_secrets = get_report_key_table(cluster.state).keys.sealed_secret
    cloud.restore_disk({})
    key_set = create_key_set((0, 0, 1))
    cluster.run_command(commands.EnrollNode(cloud.name, 1, record.address, record.client_address, key_set))
    cloud.generation = 1
    cloud.boot()
    cluster.submit_report(create_report(0))
    cluster.submit_report(create_report(1), key=bytes(16))
    cluster.scheduler.run_for(10)
    assert "sensors bundle" in build_status(cluster.leader).reason
    seal_missing_keys(cluster)
    assert "sensors bundle" not in build_status(cluster.leader).reason
    assert (cloud.host.counters["stored_reports"], cluster.list_numbers(2)) == (1, [0])
    assert old_secrets[-80:] not in get_report_key_table(cluster.state).keys.sealed_secret


def test_a_cluster_without_report_keys_takes_only_the_true_reports_once_it_has_the_keys():
    cluster, table = ReportCluster(), ReportKeyTable(SealedKeys(CLOUD_RECIPIENT, 0, b""), True)
    cluster.leader.submit_change(lambda _: Change({REPORT_KEYS_PART: table}), lambda _: None)
    cluster.scheduler.run_for(1)
    assert "sensors bundle" in build_status(cluster.leader).reason
    cluster.submit_report(create_report(0))
    cluster.submit_report(replace(create_report(500), stamp=Stamp(1000, 1000)), gateway=1, key=bytes(16))
    cluster.scheduler.run_for(10)
    assert not any(map(cluster.list_numbers, range(3)))
    seal_missing_keys(cluster)
    cluster.submit_report(create_report(1))
    cluster.wait_for_numbers([0, 1])
    assert [anchor.stamp for anchor in cluster.read_journals(0)[0].arrivals] == [(1, 2), (1, 3)]


def test_a_verified_report_hides_the_forged_stamps_that_an_earlier_release_has_stored():
    record = Record()
    for report in (create_report(0), replace(create_report(500), stamp=Stamp(1000, 1000))):
        record.add_report(report, 10**9, None, is_verified=False)
    record = Record(record.encode())
    assert [stored.number for stored in record.list_journals()[0].batches] == [0, 500]
    record.add_report(create_report(1), 10**9, None)
    assert [stored.number for stored in record.list_journals()[0].batches] == [0, 1]


def test_the_leader_proves_its_clock_to_one_sensor_and_nonce():
    cluster, proofs, nonce, key = ReportCluster(), [], b"12345678", derive_report_key(0)
    for _ in range(2):
        cluster.get_relay(0).request_clock_proof(0, nonce, proofs.append)
        cluster.scheduler.run_for(10)
    first, second = (verify_clock_proof(proof, key, nonce) for proof in proofs)
    assert first.clock_id == second.clock_id and abs(second.time_s - first.time_s - 10) <= 1
    for arguments in [
        (proofs[0], derive_report_key(1), nonce),
        (proofs[0], key, bytes(8)),
        (proofs[0][1:], key, nonce),
        (b"", key, nonce),
    ]:
        with pytest.raises(ValueError, match="MAC"):
            verify_clock_proof(*arguments)
    cluster.get_relay(0)._get_key_generation = lambda _: 9
    for request_nonce in (nonce, b"short"):
        cluster.get_relay(0).request_clock_proof(0, request_nonce, proofs.append)
        cluster.scheduler.run_for(1)
    assert proofs[2:] == [b"", b""]


def test_reports_that_a_gateway_holds_through_several_rotations_are_stored():
    cluster = ReportCluster(gateway_count=5, sensor_count=5)
    cluster.submit_report(create_report(0, 5))
    cluster.gateways[0].kill()
    for _ in range(3):
        cluster.run_command(commands.RotateSensorKeys(["sensor-0"]), is_immediate=True)
        seal_missing_keys(cluster)
    cluster.gateways[0].boot()
    cluster.wait_for_numbers(range(5))


@pytest.mark.parametrize("later_rotation_count", [1, 3])
def test_a_restore_stores_the_reports_of_a_key_that_its_backup_and_its_fleet_lack(later_rotation_count):
    cluster = ReportCluster(gateway_count=5, sensor_count=5)
    backup = cluster.take_backup()
    for index in range(1 + later_rotation_count):
        cluster.run_command(commands.RotateSensorKeys(["sensor-0"]), is_immediate=True)
        seal_missing_keys(cluster)
        if index == 0:
            cluster.submit_report(create_report(0, 5), key=derive_report_key(0, 1))
            cluster.wait_for_numbers(range(5))
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(20)
    seal_missing_keys(cluster)
    cluster.wait_for_numbers(range(5), timeout_s=60)


def test_an_earlier_keys_report_that_arrives_late_fills_a_gap_and_changes_nothing_else():
    cluster, old_key = ReportCluster(gateway_count=5, sensor_count=5), derive_report_key(0)
    cluster.submit_report(create_report(0, 2))
    cluster.gateways[0].kill()
    cluster.run_command(commands.RotateSensorKeys(["sensor-0"]), is_immediate=True)
    seal_missing_keys(cluster)
    cluster.submit_report(create_report(2), gateway=1, key=derive_report_key(0, 1))
    cluster.wait_for_numbers([2])
    cluster.gateways[0].boot()
    cluster.wait_for_numbers(range(3))
    cluster.get_relay(1)._get_key_generation = lambda _: 0
    forged = replace(create_report(0, 3, score_bin=255, release=9), stamp=Stamp(1, 3))
    cluster.submit_report(forged, gateway=1, key=old_key)
    cluster.scheduler.run_for(5)
    assert [stored.batch.score_bin for stored in cluster.read_journals(0)[0].batches] == [100] * 3
