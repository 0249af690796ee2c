"""Revocations and replaced keys after the loss of all cloud disks."""

import hashlib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.commands import fleet as fleet_commands
from maskvote.cloud.commands.apply import get_operations
from maskvote.cloud.gateways import revocations
from maskvote.cloud.restore.revocation_adoption import select_revocations
from maskvote.cloud.state import commands, enrollments
from maskvote.cloud.state.enrollments import ENROLLMENTS_PART
from maskvote.cloud.state.migration import FORMATS_PART, PART_FORMATS, encode_part, upgrade_parts
from maskvote.cloud.state.operators import Operator
from maskvote.cloud.state.pair_keys import get_missing_keys
from maskvote.cloud.state.revocation_codec import encode_revocations
from maskvote.cloud.state.revocation_list import RevocationList
from maskvote.errors import InputError, StalledError
from maskvote.gateway.revocations import REVOCATION_TABLE
from maskvote.model.clips import encode_clips
from maskvote.protocol.revocation_messages import SignedRevocations
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.release.gate import split_trusted_clips
from maskvote.runtime.migrations import FORMAT_COPY_COUNT, FORMAT_TABLE
from maskvote.simulation.deterministic.deployment import create_key_set, create_node_record
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_trusted_clips import create_clips, list_identities
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until

SECOND_OPERATOR = Operator("second", "administrator")


def enroll_gateway(cluster, index, generation):
    record = create_node_record(name := f"gateway-{index}")
    cluster.run_command(commands.EnrollNode(name, generation, record.address, record.client_address))


def wait_for_receipts(cluster):
    wait_until(cluster, lambda: cluster.leader.revocations.is_list_stored(), "the gateways' receipts")


def test_revocations_after_the_backup_survive():
    cluster = Cluster(gateway_count=5, sensor_count=10)
    cluster.run_command(commands.EnrollOperator("second", "administrator", 0))
    cluster.run_command(commands.RevokeSensors(["sensor-7"]))
    backup = cluster.take_backup()
    for command in (
        commands.RevokeSensors(["sensor-8"]),
        commands.ReinstateSensors(["sensor-7"]),
        commands.RotateSensorKeys(["sensor-9"]),
        commands.RevokeOperator("second"),
        commands.RevokeGateways((4,)),
    ):
        cluster.run_command(command)
    enroll_gateway(cluster, 1, 1)
    wait_for_receipts(cluster)
    expected = cluster.state.next_fleet, cluster.state.topology, get_operations(cluster.state).operators
    cluster.restore_after_disk_loss(backup)
    state = cluster.state
    assert replace(state.fleet, epoch=0) == replace(expected[0], epoch=0)
    assert (state.topology, get_operations(state).operators) == expected[1:]
    assert not cluster.leader.get_peer_identity("gateway-1")
    commit_rounds(cluster, 2)


@pytest.mark.parametrize("is_replaced_before_backup", [True, False])
def test_machine_with_a_replaced_key_does_not_count_toward_a_restore(is_replaced_before_backup):
    cluster = Cluster()
    backup, gateways = cluster.take_backup(), cluster.gateways
    enroll_gateway(cluster, 1, 1)
    wait_for_receipts(cluster)
    backup = cluster.take_backup() if is_replaced_before_backup else backup
    gateways[1].kill()
    old_disk, gateways[1].generation = gateways[1].disk.take_snapshot(), 1
    gateways[1].boot()
    commit_rounds(cluster, 1)
    gateways[2].kill()
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    wait_for_receipts(cluster)
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    gateways[0].kill()
    gateways[1].restore_disk(old_disk)
    gateways[1].generation = 0
    gateways[0].boot, boot = lambda: None, gateways[0].boot
    with pytest.raises(StalledError, match="1 of 3 gateways answered"):
        cluster.restore_after_disk_loss(backup)
    gateways[0].boot = boot
    cluster.restore_after_disk_loss(backup)
    assert cluster.state.fleet.get_revoked()[0]


def test_administrator_who_was_revoked_after_the_backup_cannot_restore_it():
    cluster = Cluster()
    backup = cluster.take_backup()
    cluster.run_command(commands.EnrollOperator("second", "administrator", 0))
    cluster.run_command(commands.RevokeOperator(FIRST_OPERATOR.name), operator=SECOND_OPERATOR)
    wait_for_receipts(cluster)
    with pytest.raises(InputError, match="'admin' is revoked"):
        cluster.restore_after_disk_loss(backup)
    cluster.restore_after_disk_loss(backup, operator=SECOND_OPERATOR)
    assert get_operations(cluster.state).is_revoked(FIRST_OPERATOR)


def test_one_gateway_with_the_latest_list_suffices_also_after_a_second_loss():
    cluster = Cluster()
    backup = cluster.take_backup()
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    wait_for_receipts(cluster)
    cluster.gateways[0].kill()
    cluster.run_command(commands.RevokeSensors(["sensor-1"]))
    wait_for_receipts(cluster)
    cluster.gateways[1].restore_disk({})
    for _ in range(2):
        cluster.restore_after_disk_loss(backup)
        assert cluster.state.fleet.get_revoked().tolist() == [True, True, False]


def test_gateway_with_an_empty_disk_gets_the_list_again():
    cluster = Cluster()
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    wait_for_receipts(cluster)
    cluster.gateways[0].restore_disk({})
    cluster.boot_machines()
    wait_until(cluster, lambda: cluster.gateways[0].node.host.store.get(REVOCATION_TABLE, 0), "the list")


def test_list_is_not_stored_while_a_quorum_lacks_it(monkeypatch):
    cluster = Cluster()
    for gateway in cluster.gateways[1:]:
        monkeypatch.setattr(gateway.node._revocations, "store_list", lambda *_: None)
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    cluster.scheduler.run_for(1)
    assert not cluster.leader.revocations.is_list_stored()


@pytest.mark.parametrize("lost_count", [2, 3])
def test_list_is_not_stored_because_the_gateways_that_lack_it_have_disconnected(monkeypatch, lost_count):
    cluster = Cluster()
    leader, lost = cluster.leader, cluster.gateways[:lost_count]
    for gateway in lost:
        monkeypatch.setattr(gateway.node._revocations, "store_list", lambda *_: None)
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    for gateway in lost:
        gateway.kill()
    cluster.scheduler.run_for(1)
    assert not leader.revocations.is_list_stored()
    cluster.boot_machines()
    wait_for_receipts(cluster)


def test_list_of_a_replaced_cloud_key_counts_only_if_most_gateways_hold_it():
    old_keys, new_keys = create_key_set((0, 0, 0)), create_key_set((1, 0, 0))
    data = encode_revocations(RevocationList(), ())
    replaced, current = SignedRevocations(9, data, old_keys, 0), SignedRevocations(5, data, old_keys, 1)
    assert select_revocations(new_keys, [replaced, current, current], 3, ())[0] == current.index
    assert select_revocations(new_keys, [replaced, replaced, current], 3, ())[0] == replaced.index


def test_override_restores_although_the_backup_lacks_the_lost_gateways():
    cluster = Cluster()
    backup = cluster.take_backup()
    for index in (3, 4):
        cluster.add_gateway().boot()
        enroll_gateway(cluster, index, 0)
    wait_for_receipts(cluster)
    for gateway in cluster.gateways[2:]:
        gateway.kill()
    with pytest.raises(InputError, match="gateway-9 is not enrolled"):
        cluster.restore_after_disk_loss(backup, lost_gateways=(2, 3, 4, 9))
    cluster.restore_after_disk_loss(backup, lost_gateways=(2, 3, 4))
    assert [record.is_enrolled for record in cluster.state.topology.gateways] == [True] * 2 + [False] * 3
    commit_rounds(cluster, 1)


def enroll_sensors(cluster, names):
    cluster.run_command(commands.EnrollSensors(list(names), ["district-0"] * len(names)))


@pytest.mark.parametrize(
    ("batches", "revoked", "generations"),
    [
        (["ab", "c"], [False, True, False], [0, 0, 1]),
        (["abcd"], [False, True, False, False], [0, 0, 1, 0]),
        (["ba", "c"], [True, False, False], [1, 1, 1]),
        (["a", "b", "c"], [False, True, False], [1, 1, 1]),
        (["xca", "B"], [False, False, False, True], [1, 1, 2, 0]),
        (["x", "yz"], [False, False, False], [1, 1, 2]),
    ],
)
def test_only_a_repeated_enrollment_gets_the_keys_of_a_lost_one(batches, revoked, generations):
    cluster = Cluster()
    backup = cluster.take_backup()
    for names in ("ab", "c"):
        enroll_sensors(cluster, names)
    for command in (commands.RevokeSensors(["b"]), commands.RotateSensorKeys(["c"])):
        cluster.run_command(command)
    for _ in range(2):
        wait_for_receipts(cluster)
        cluster.restore_after_disk_loss(backup)
    for names in batches:
        enroll_sensors(cluster, names)
    fleet = cluster.state.next_fleet
    assert (fleet.get_revoked()[3:].tolist(), fleet.get_key_generations()[3:].tolist()) == (
        revoked,
        generations,
    )


def test_revocation_without_a_name_hash_stays_at_its_index(monkeypatch):
    monkeypatch.setattr(revocations, "MAX_REVOKED_NAME_COUNT", 1)
    cluster = Cluster()
    backup = cluster.take_backup()
    enroll_sensors(cluster, "abcd")
    cluster.run_command(commands.RevokeSensors(["b", "c"]))
    for _ in range(2):
        wait_for_receipts(cluster)
        cluster.restore_after_disk_loss(backup)
    for names in ("a", "b", "dc"):
        enroll_sensors(cluster, names)
    assert cluster.state.next_fleet.get_revoked()[3:].tolist() == [False, True, False, True]


def test_reinstatement_after_a_repeated_enrollment_survives_the_next_restore():
    cluster = Cluster()
    backup = cluster.take_backup()
    for command in (commands.RevokeSensors(["a"]), commands.ReinstateSensors(["a"])):
        enroll_sensors(cluster, "a")
        cluster.run_command(command)
        wait_for_receipts(cluster)
        cluster.restore_after_disk_loss(backup)
    enroll_sensors(cluster, "a")
    assert not cluster.state.next_fleet.get_revoked().any()


def test_backup_with_part_of_a_merged_enrollment_keeps_its_later_revocation():
    cluster = Cluster()
    older = cluster.take_backup()
    enroll_sensors(cluster, "a")
    newer = cluster.take_backup()
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(older)
    enroll_sensors(cluster, "ab")
    cluster.run_command(commands.RevokeSensors(["a"]))
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(newer)
    assert cluster.state.next_fleet.get_revoked()[3:].tolist() == [True]


def test_only_a_repeated_enrollment_may_name_a_gateway_that_was_revoked_since():
    cluster = Cluster()
    backup, district = cluster.take_backup(), commands.DistrictAssignment("harbor", 0, 2)
    cluster.run_command(enrollment := commands.EnrollSensors(["a"], ["harbor"], (district,)))
    cluster.run_command(commands.RevokeGateways((2,)))
    wait_for_receipts(cluster)
    expected = cluster.state.topology
    cluster.restore_after_disk_loss(backup)
    with pytest.raises(InputError, match="gateway-2 is not enrolled"):
        cluster.run_command(replace(enrollment, sensors=["b"]))
    cluster.run_command(enrollment)
    assert cluster.state.topology == expected


@pytest.mark.parametrize("max_count", [1, 2, 3, enrollments.MAX_ENROLLMENT_COUNT])
def test_upgrade_derives_the_enrollments_from_the_records(monkeypatch, max_count):
    for module in (enrollments, fleet_commands):
        monkeypatch.setattr(module, "MAX_ENROLLMENT_COUNT", max_count)
    cluster = Cluster()
    for names in ("ab", "c", "def"):
        enroll_sensors(cluster, names)
        cluster.run_command(commands.RevokeSensors([names[0]]))
    parts, records = dict(cluster.leader.log.get_part_view().parts), cluster.take_backup().entries[::-1]
    expected = parts.pop(ENROLLMENTS_PART)
    parts[FORMATS_PART] = encode_part({name: PART_FORMATS[name] for name in PART_FORMATS if name in parts})
    assert upgrade_parts(parts, lambda: (entry.record for entry in records))[ENROLLMENTS_PART] == expected


def test_clip_that_was_shared_in_a_lost_entry_never_becomes_secret():
    cluster = Cluster()
    backup, clips = cluster.take_backup(), create_clips(cluster, 80)
    cluster.run_command(commands.AddTrusted(encode_clips(clips), True))
    shared = list_identities(split_trusted_clips(cluster.state.trusted)[0])
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(backup)
    clips.features[..., :128] += 1 + 1e-3 * np.random.default_rng(0).normal(size=128)  # another gain
    cluster.run_command(commands.AddTrusted(encode_clips(clips.select_rows(slice(None, None, -1))), True))
    assert list_identities(split_trusted_clips(cluster.state.trusted)[0]) == shared


def test_addition_that_costs_the_quorum_is_acknowledged_and_ends_with_the_new_gateways_start():
    cluster = Cluster()
    leader = cluster.leader
    cluster.gateways[0].kill()
    added = cluster.add_gateway()
    enroll_gateway(cluster, 3, 0)
    cluster.scheduler.run_for(5)
    assert cluster.find_leader() is None and leader.revocations.is_list_stored()
    added.boot()
    cluster.run_command(commands.Pause())


def test_override_that_restores_accepts_no_other_operator():
    cluster = Cluster()
    cluster.run_command(commands.EnrollOperator("second", "administrator", 0))
    backup = cluster.take_backup()
    cluster.gateways[2].kill()
    cluster.run_command(commands.RevokeOperator("second"))
    for gateway in cluster.gateways:
        gateway.kill()
    cluster.restore_after_disk_loss(backup, lost_gateways=(0, 1))
    operations = get_operations(cluster.state)
    assert operations.is_revoked(SECOND_OPERATOR) and operations.is_authorized(FIRST_OPERATOR)


def test_added_gateway_stays_enrolled_and_gets_its_wrapping_key():
    cluster = Cluster()
    backup, record = cluster.take_backup(), create_node_record("gateway-3")
    cluster.run_command(
        commands.EnrollNode("gateway-3", 0, record.address, record.client_address, None, bytes(32))
    )
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(backup)
    state = cluster.clouds[0].node.state
    assert state.topology.list_enrolled_gateways() == [0, 1, 2, 3]
    assert [request.gateway for request in get_missing_keys(state)] == [3]


def test_lost_enrollment_of_an_earlier_release_keeps_its_keys_and_revocations():
    inherited = RevocationList(revoked_sensors=bytes([0b0010_0000]), key_generations=bytes(6))
    assert [array.tolist() for array in inherited.build_sensor_keys(1, "abc")] == [
        [False, True, False],
        [0] * 3,
    ]


def test_newer_backup_shares_no_key_with_a_sensor_that_took_its_index_meanwhile():
    cluster = Cluster()
    older = cluster.take_backup()
    enroll_sensors(cluster, "a")
    cluster.run_command(commands.RevokeSensors(["a"]))
    newer = cluster.take_backup()
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(older)
    enroll_sensors(cluster, "b")
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(newer)
    assert (cluster.state.fleet.get_revoked()[3], cluster.state.fleet.get_key_generations()[3]) == (True, 2)


@pytest.mark.parametrize("has_survivor_copy", [True, False])
def test_revocation_that_only_lost_gateways_stored_is_reported_as_a_risk(has_survivor_copy):
    """fault-model.md has this limit: one surviving copy suffices, and otherwise none exists."""
    cluster = Cluster()
    backup = cluster.take_backup()
    if not has_survivor_copy:
        cluster.gateways[2].kill()
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    cluster.scheduler.run_for(1)
    for gateway in cluster.gateways:
        gateway.kill()
    index = cluster.restore_after_disk_loss(backup, lost_gateways=(0, 1))
    assert cluster.state.fleet.get_revoked()[0] == has_survivor_copy
    assert cluster.state.get_record(index).command.arguments["is_quorum_partial"]


def test_restore_says_that_wiped_gateways_may_have_held_the_last_list():
    cluster = Cluster()
    cluster.run_command(commands.EnrollOperator("second", "administrator", 0))
    backup = cluster.take_backup()
    cluster.gateways[0].kill()
    cluster.run_command(commands.RevokeOperator("second"))
    wait_for_receipts(cluster)
    for gateway in cluster.gateways[1:]:
        gateway.restore_disk({})
    index = cluster.restore_after_disk_loss(backup)
    assert cluster.state.get_record(index).command.arguments["is_quorum_partial"]
    assert not get_operations(cluster.state).is_authorized(SECOND_OPERATOR)


def test_override_restores_the_backup_of_the_last_attempt():
    cluster = Cluster()
    older = cluster.take_backup()
    enroll_sensors(cluster, "a")
    newer, results = cluster.take_backup(), []
    for machine in (*cluster.clouds, *cluster.gateways[1:]):
        machine.restore_disk({})
    for cloud in cluster.clouds:
        cloud.boot()
    recovery, override = commands.RecordRecovery(0), commands.RevokeGateways((1, 2), True)
    for step, (index, command, backup) in enumerate(
        [(0, recovery, older), (1, recovery, newer), (0, override, None), (1, override, None)]
    ):
        cluster.scheduler.run_for(2)
        request = commands.CommandRequest(f"recovery-{step}", command)
        answers = cluster.start_recovery(request, backup, cloud_index=index, timeout_s=5)
        cluster.scheduler.run_for(6)
        results += answers
        if step < 3:  # Cloud node 0 has dropped the older backup, so the client goes on to the next node.
            assert isinstance(results[step], StalledError) and cluster.clouds[0].node.log.commit_index == 0
    assert cluster.state.get_record(results[3]).command.command_id == "recovery-3"
    assert "a" in cluster.state.sensor_names


def test_list_that_descends_from_an_older_backup_undoes_no_revocation_of_a_newer_one():
    cluster = Cluster()
    older = cluster.take_backup()
    cluster.gateways[2].kill()
    for command in (commands.RevokeSensors(["sensor-0"]), commands.RotateSensorKeys(["sensor-1"])):
        cluster.run_command(command)
    newer = cluster.take_backup()
    for gateway in cluster.gateways[:2]:
        gateway.restore_disk({})
    cluster.restore_after_disk_loss(older)
    cluster.run_command(commands.RevokeSensors(["sensor-2"]))
    wait_for_receipts(cluster)
    index = cluster.restore_after_disk_loss(newer)
    fleet = cluster.state.next_fleet
    assert fleet.get_revoked().tolist() == [True, False, True] and fleet.get_key_generations()[1] == 1
    assert cluster.state.get_record(index).command.arguments["is_quorum_partial"]


@pytest.mark.parametrize("is_old_machine_first", [True, False])
def test_header_of_a_replacement_excludes_the_old_machine_although_no_list_names_it(is_old_machine_first):
    cluster = Cluster()
    backup, gateways = cluster.take_backup(), cluster.gateways
    gateways[0].kill()
    enroll_gateway(cluster, 1, 1)
    gateways[1].kill()
    old_disk, gateways[1].generation = gateways[1].disk.take_snapshot(), 1
    gateways[1].boot()
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    wait_for_receipts(cluster)
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    gateways[1].restore_disk(old_disk)
    gateways[1].generation = 0
    gateways[2].kill()
    late = gateways[0 if is_old_machine_first else 1]
    cluster.scheduler.call_later(5, late.boot)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(StalledError):
        for machine in (late, gateways[2]):
            patch.setattr(machine, "boot", lambda: None)
        cluster.restore_after_disk_loss(backup)
    cluster.restore_after_disk_loss(backup)
    assert cluster.state.fleet.get_revoked()[0] and cluster.state.topology.gateways[1].generation == 1


def test_backup_from_before_a_full_and_a_partial_restore_reuses_none_of_their_versions():
    cluster = Cluster()
    backup, last_version = cluster.take_backup(), cluster.state.version.number
    for wiped_gateways in ([], [], cluster.gateways[1:], cluster.gateways, cluster.gateways):
        for gateway in wiped_gateways:
            gateway.restore_disk({})
        assert cluster.restore_after_disk_loss(backup) > last_version
        cluster.scheduler.run_for(10)
        last_version = cluster.state.version.number


def test_reinstatement_survives_although_the_backup_has_the_sensor_at_another_index():
    cluster = Cluster()
    older = cluster.take_backup()
    enroll_sensors(cluster, "abc")
    cluster.run_command(commands.RevokeSensors(["a", "b", "c"]))
    newer = cluster.take_backup()
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(older)
    enroll_sensors(cluster, "xcba")
    for command in (commands.ReinstateSensors(["a", "b"]), commands.RevokeSensors(["b"])):
        cluster.run_command(command)
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(newer)
    assert cluster.state.next_fleet.get_revoked()[3:].tolist() == [False, True, True]


def test_reinstatement_survives_two_partial_restores():
    cluster = Cluster()
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    for _ in range(2):
        backup = cluster.take_backup()
        for gateway in cluster.gateways[1:]:
            gateway.restore_disk({})
        cluster.restore_after_disk_loss(backup)
    cluster.run_command(commands.ReinstateSensors(["sensor-0"]))
    wait_for_receipts(cluster)
    cluster.restore_after_disk_loss(backup)
    assert not cluster.state.next_fleet.get_revoked().any()


def test_wiped_majority_starts_no_log_and_the_restore_applies_the_last_gateways_list():
    cluster = Cluster()
    backup = cluster.take_backup()
    cluster.run_command(commands.RevokeSensors(["sensor-1"]))
    cluster.scheduler.run_for(1)
    cluster.gateways[2].kill()
    for machine in cluster.servers[:-1]:
        machine.restore_disk({})
    for machine in cluster.servers[:-1]:
        machine.boot()
    assert not cluster.scheduler.run_for(20, cluster.find_leader)
    cluster.gateways[2].boot()
    cluster.run_recovery(backup)
    assert cluster.state.fleet.get_revoked().tolist() == [False, True, False]


def test_sensors_vote_in_the_last_incarnation():
    cluster = Cluster()
    cluster.authority.last = replace(cluster.authority.last, number=255)
    assert cluster.restore_after_disk_loss(cluster.take_backup()) == 2**32 - 2**24
    commit_rounds(cluster, 3)


def test_gateway_of_release_0_3_0_keeps_the_list_of_the_log_that_it_witnessed():
    cluster = Cluster()
    backup, gateway = cluster.take_backup(), cluster.gateways[0]
    cluster.run_command(commands.RevokeSensors(["sensor-1"]))
    cluster.scheduler.run_for(1)
    held = gateway.node._revocations._held
    gateway.kill()
    first_key = int.from_bytes(hashlib.sha256(REVOCATION_TABLE.encode()).digest()[:7]) * FORMAT_COPY_COUNT
    gateway.disk.delete(FORMAT_TABLE, first_key, first_key + FORMAT_COPY_COUNT)
    lists = [held, replace(held, index=held.index + 9, legacy_tag=b"abandons")]
    for key, value in enumerate([lists, held.legacy_tag]):
        gateway.disk.put(REVOCATION_TABLE, key, msgspec.msgpack.encode(value))
    gateway.disk.sync()
    for other in cluster.gateways[1:]:
        other.restore_disk({})
    cluster.restore_after_disk_loss(backup)
    assert cluster.state.fleet.get_revoked().tolist() == [False, True, False]
