"""A log starts only under a certificate of the root key, and each certificate starts at most one."""

import pytest
from hypothesis import example, given
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.recovery import Recovery
from maskvote.consensus.storage import BOOTSTRAP_KEY, STATE_TABLE
from maskvote.errors import InputError, StalledError
from maskvote.protocol.incarnations import (
    Incarnation,
    IncarnationRequiredError,
    sign_incarnation,
    verify_incarnation,
)
from tests.consensus.log_harness import ANCHOR, CLUSTER_ID, ROOT_KEY, LogCluster, get_cloud_key
from tests.consensus.test_restore import (
    SECOND_INDEX,
    THIRD_INDEX,
    create_cluster_with_backup,
    lose_all_disks,
    read_records,
    start_second_log,
)


def check_no_log(cluster):
    assert not cluster.scheduler.run_for(20, cluster.find_leader)
    for cloud in cluster.clouds:
        assert "maskvote bootstrap" in cloud.node.get_wait_reason() and not cloud.node.is_caught_up


def get_required_incarnation(log):
    with pytest.raises(IncarnationRequiredError) as raised:
        log.bootstrap(None)
    return raised.value.required


def run_restore(cluster, backup, incarnation):
    results = []
    recovery = Recovery(lambda *_: (b"restored", {}), backup=decode_snapshot(backup), incarnation=incarnation)
    cluster.clouds[0].node.start_recovery(recovery, 5, results.append)
    cluster.wait_until(lambda: results)
    return results[0]


@pytest.mark.parametrize("node_index", range(3))
def test_empty_nodes_wait_until_any_of_them_gets_the_certificate(node_index):
    cluster = LogCluster(is_bootstrapped=False)
    check_no_log(cluster)
    assert cluster.count_ballots() == 1
    log = cluster.clouds[node_index].node
    assert log.bootstrap(cluster.authority.issue_incarnation(get_required_incarnation(log)))
    assert cluster.commit(b"first") == 1
    assert not any(cloud.node.bootstrap(None) for cloud in cluster.clouds)


def test_bootstrap_needs_all_three_cloud_nodes_and_the_root_key():
    cluster = LogCluster(is_bootstrapped=False)
    cluster.run_for(1)
    log = cluster.clouds[0].node
    with pytest.raises(InputError, match="not signed by this cluster's root key"):
        log.bootstrap(sign_incarnation(get_cloud_key(0), CLUSTER_ID, get_required_incarnation(log), None, 0))
    check_no_log(cluster)
    cluster.clouds[2].kill()
    cluster.run_for(1)
    with pytest.raises(StalledError, match="2 of 3 cloud nodes answered"):
        log.bootstrap(None)


def test_bootstrap_before_the_gateways_start_survives_a_power_cut():
    cluster = LogCluster(is_bootstrapped=False)
    cluster.run_only_gateways(())
    log = cluster.clouds[1].node
    log.bootstrap(cluster.authority.issue_incarnation(get_required_incarnation(log)))
    for machine in cluster.machines:
        machine.cut_power()
        machine.boot()
    assert cluster.commit(b"first") == 1


def test_running_log_of_an_earlier_release_without_an_entry_needs_no_bootstrap():
    cluster = LogCluster()
    cluster.run_for(1)
    for cloud in cluster.clouds:
        cloud.kill()
        del cloud.disk.durable[STATE_TABLE][BOOTSTRAP_KEY]
    for cloud in cluster.clouds:
        cloud.boot()
    assert cluster.commit(b"first") == 1


def test_override_starts_no_log():
    cluster = LogCluster(is_bootstrapped=False)
    cluster.run_only_gateways({0, 1})
    assert "maskvote bootstrap" in str(cluster.run_recovery(cluster.clouds[0], b"override", lost={2, 3, 4}))


def test_no_new_log_starts_after_the_loss_of_all_disks_so_the_backup_of_the_genesis_restores():
    cluster = LogCluster()
    backup = cluster.create_backup()
    cluster.commit(b"lost")
    lose_all_disks(cluster)
    for cloud in cluster.clouds:
        with pytest.raises(IncarnationRequiredError):
            cloud.node.bootstrap(cluster.authority.last)
    check_no_log(cluster)
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == SECOND_INDEX


def test_bootstrap_is_refused_if_a_gateway_has_witnessed_an_entry():
    cluster, _ = create_cluster_with_backup()
    cluster.wipe_clouds()
    with pytest.raises(InputError, match="witnessed entry 3"):
        cluster.clouds[cluster.clouds[0].node.leader_index].node.bootstrap(None)


def test_certificate_permits_only_its_backup_on_its_processes():
    cluster, backup = create_cluster_with_backup()
    other_backup = cluster.create_backup()
    lose_all_disks(cluster)
    signed = cluster.authority.issue_incarnation(run_restore(cluster, backup, None).required)
    assert isinstance(run_restore(cluster, other_backup, signed), IncarnationRequiredError)
    check_no_log(cluster)
    assert run_restore(cluster, backup, signed) == SECOND_INDEX
    lose_all_disks(cluster)
    assert isinstance(run_restore(cluster, backup, signed), IncarnationRequiredError)


def test_restore_that_lacks_gateways_uses_no_number():
    cluster, backup = create_cluster_with_backup()
    cluster.wipe_clouds()
    cluster.run_only_gateways({0, 1})
    assert isinstance(cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup), StalledError)
    assert cluster.authority.last.number == 1


def test_gateways_raise_the_number_of_an_old_authority():
    cluster, backup = create_cluster_with_backup()
    for expected in (SECOND_INDEX, THIRD_INDEX):
        cluster.authority.last = None
        cluster.wipe_clouds()
        assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == expected


@pytest.mark.parametrize("entry_count", [1, 3, 5])
def test_restore_discards_a_contradicting_log_only_once_its_disks_are_emptied(entry_count):
    cluster, _ = create_cluster_with_backup()
    backup = cluster.create_backup()
    start_second_log(cluster, entry_count)
    result = cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup)
    assert "another entry 1 than the backup" in str(result)
    assert read_records(cluster) == [b"forked"] * entry_count
    lose_all_disks(cluster)
    assert cluster.run_recovery(cluster.clouds[0], b"restored", backup=backup) == SECOND_INDEX
    assert read_records(cluster) == [b"first", b"second", b"third", b"restored"]


def sign_restore(last, boot_count, age_s, min_index=0):
    required = Incarnation(2, bytes(32), (boot_count.to_bytes(8),), min_index)
    return verify_incarnation(ANCHOR, sign_incarnation(ROOT_KEY, CLUSTER_ID, required, last, age_s), required)


@given(st.lists(st.tuples(st.integers(0, 2**31), st.integers(-(2**33), 2**33)), min_size=1, max_size=20))
@example([(0, 1_040_187_393), (0, 0), (0, 1_065_353_217), (0, 0), (0, 2**33)])
def test_each_certificate_starts_above_every_earlier_range_and_known_index(restores):
    last = None
    for boot_count, (min_index, age_s) in enumerate(restores):
        try:
            signed = sign_restore(last, boot_count, age_s, min_index)
        except InputError as error:  # The numbers have taken one half of the indexes, and the age the other.
            assert "32 bits" in str(error) and last.number >= 128
            continue
        assert signed.first_index >= min_index
        assert last is None or signed.first_index >= last.first_index + 2**24
        for name in ("number", "first_index"):
            with pytest.raises(InputError, match="not signed"):
                verify_incarnation(ANCHOR, replace(signed, **{name: getattr(signed, name) + 1}), signed)
        last = signed


@given(st.lists(st.integers(0, 30 * 365 * 86400), min_size=2, max_size=20, unique=True).map(sorted))
def test_copy_of_the_authority_that_lacks_one_restore_skips_two_indexes_per_second(ages_s):
    copied = lost = None
    for boot_count, age_s in enumerate(ages_s[:-1]):
        copied, lost = lost, sign_restore(lost, boot_count, age_s)
    signed = sign_restore(copied, len(ages_s), ages_s[-1])
    assert signed.first_index == lost.first_index + 2 * (ages_s[-1] - ages_s[-2])


def test_no_certificate_exceeds_32_bit_version_numbers():
    last = sign_restore(None, 0, 0, 2**32 - 2**24)
    assert (last.number, last.first_index) == (256, 2**32 - 2**24)
    with pytest.raises(InputError, match="version numbers have 32 bits"):
        sign_restore(last, 1, 0)
