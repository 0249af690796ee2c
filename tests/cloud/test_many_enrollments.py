"""A restore after more enrollments than the revocation list describes."""

import pytest

from maskvote.cloud.commands import fleet as fleet_commands
from maskvote.cloud.state import commands
from maskvote.cloud.state.revocation_list import RevocationList, get_secret_ids
from maskvote.protocol.keys import derive_sensor_secret
from maskvote.simulation.deterministic.deployment import FLEET_SECRET
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_restored_revocations import enroll_sensors, wait_for_receipts


def repeat_enrollments(monkeypatch, revoked_name, batches):
    """Return (is_revoked, key generation) of each sensor in `batches`. The list omits "b" and "c"."""
    monkeypatch.setattr(fleet_commands, "MAX_ENROLLMENT_COUNT", 1)
    cluster = Cluster()
    backup = cluster.take_backup()
    for name in "abcd":
        enroll_sensors(cluster, name)
    cluster.run_command(commands.RevokeSensors([revoked_name]))
    for _ in range(2):
        wait_for_receipts(cluster)
        cluster.restore_after_disk_loss(backup)
    for names in batches:
        enroll_sensors(cluster, names)
    fleet = cluster.state.next_fleet
    states = zip(fleet.get_revoked()[3:].tolist(), fleet.get_key_generations()[3:].tolist(), strict=True)
    return dict(zip("".join(batches), states, strict=True))


@pytest.mark.parametrize("batches", [["dcba"], "dcba", "cdab"])
@pytest.mark.parametrize("revoked_name", "abd")
def test_revocation_follows_the_name_and_its_key_is_not_reused(monkeypatch, revoked_name, batches):
    states = repeat_enrollments(monkeypatch, revoked_name, batches)
    assert [name for name, (is_revoked, _) in states.items() if is_revoked] == [revoked_name]
    assert list(states.values())["abcd".index(revoked_name)][1] == 1


def test_sensors_that_are_enrolled_in_the_same_order_keep_their_keys(monkeypatch):
    assert repeat_enrollments(monkeypatch, "b", "abcd") == {name: (name == "b", 0) for name in "abcd"}


def list_secrets(state):
    secret_ids, generations = get_secret_ids(state), state.next_fleet.get_key_generations().tolist()
    return {
        name: derive_sensor_secret(FLEET_SECRET, index, generations[index], secret_ids.get(index, ""))
        for index, name in enumerate(state.sensor_names)
    }


@pytest.mark.parametrize("are_gateways_wiped", [False, True])
def test_swapped_sensors_of_unlisted_enrollments_get_new_keys(monkeypatch, are_gateways_wiped):
    monkeypatch.setattr(fleet_commands, "MAX_ENROLLMENT_COUNT", 1)
    cluster = Cluster()
    backup, initial = cluster.take_backup(), list_secrets(cluster.state)
    for name in "abcd":
        enroll_sensors(cluster, name)
    wait_for_receipts(cluster)
    lost = list_secrets(cluster.state)
    for machine in cluster.servers if are_gateways_wiped else ():
        machine.restore_disk({})
    cluster.restore_after_disk_loss(backup)
    for name in "acbd":
        enroll_sensors(cluster, name)
    secrets = list_secrets(cluster.state)
    assert {secrets.pop("b"), secrets.pop("c")}.isdisjoint(lost.values())
    assert secrets == initial | {name: lost[name] for name in "ad"}


def test_lost_enrollment_of_an_earlier_release_keeps_its_secrets():
    assert RevocationList(key_generations=bytes(10)).start_named_secrets(3).first_named_index == 5
