"""A restore after more enrollments than the revocation list describes."""

from itertools import compress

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


CHANGES = {"-": commands.RevokeSensors, "+": commands.ReinstateSensors, "*": commands.RotateSensorKeys}


@pytest.mark.parametrize("order", ["abcd", "acbd"])
@pytest.mark.parametrize(
    ("earlier", "later"),
    [
        ("", "-b"),
        ("", "*b"),
        ("-b", ""),
        ("-b", "+b"),
        ("-b", "+b -c"),
        ("-b -c", "+b"),
        ("*b", "*c"),
        ("*b -b", ""),
        ("*b", "*b"),
        ("-c", "*b -b"),
    ],
)
def test_newer_backup_gets_the_changes_of_swapped_sensors_by_name(monkeypatch, earlier, later, order):
    """An older backup is restored first, and the enrollments that the list omits are repeated in `order`."""
    monkeypatch.setattr(fleet_commands, "MAX_ENROLLMENT_COUNT", 1)
    cluster = Cluster(round_count=0)
    backup, revoked_names, issued, replaced = cluster.take_backup(), set(), set(), set()
    for names, changes in (("abcd", earlier), (order, later)):
        for name in names:
            enroll_sensors(cluster, name)
        for symbol, name in changes.split():
            issued |= set(list_secrets(cluster.state).items())
            cluster.run_command(CHANGES[symbol]([name]))
            replaced |= {item for item in issued if item[0] == name and symbol == "*"}
            revoked_names = {"-": revoked_names | {name}, "+": revoked_names - {name}}.get(
                symbol, revoked_names
            )
        wait_for_receipts(cluster)
        secrets, restored, backup = list_secrets(cluster.state), backup, cluster.take_backup()
        issued |= set(secrets.items())
        cluster.restore_after_disk_loss(restored)
    state = cluster.state
    assert set(compress(state.sensor_names, state.next_fleet.get_revoked())) == revoked_names
    assert replaced.isdisjoint(current := list_secrets(state).items())
    assert len(dict(map(reversed, issued | set(current)))) == len(issued | set(current))
    assert order != "abcd" or list_secrets(state) == secrets


def test_rotation_replaces_the_bundle_of_an_index_that_the_sensor_gets_again(monkeypatch):
    monkeypatch.setattr(fleet_commands, "MAX_ENROLLMENT_COUNT", 1)
    cluster = Cluster(round_count=0)
    backup, secrets = cluster.take_backup(), []
    for order in ("abcd", "acbd", "abcd", "abcd"):
        for name in order:
            enroll_sensors(cluster, name)
        secrets.append(list_secrets(cluster.state)["b"])
        if order == "acbd":
            cluster.run_command(commands.RotateSensorKeys(["b"]))
        wait_for_receipts(cluster)
        cluster.restore_after_disk_loss(backup)
    assert secrets[2] not in secrets[:2] and secrets[3] == secrets[2]
