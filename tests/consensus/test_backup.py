import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.errors import InputError
from tests.consensus.log_harness import LogCluster


def create_cluster_with_backup():
    cluster = LogCluster()
    cluster.commit(b"first")
    backup = cluster.find_leader().node.export_backup()
    cluster.commit(b"second")
    cluster.commit(b"third")
    cluster.wait_for_agreement()
    cluster.run_for(1)
    return cluster, backup


def wipe_clouds(cluster, clouds):
    for cloud in cluster.clouds:
        cloud.kill()
    for cloud in clouds:
        cloud.restore_disk({})
        cloud.boot()
    cluster.run_for(5)


@pytest.mark.parametrize("importer", range(3))
def test_restore_continues_above_every_witnessed_index(importer):
    cluster, backup = create_cluster_with_backup()
    wipe_clouds(cluster, cluster.clouds)
    assert cluster.find_leader() is None
    cluster.clouds[importer].node.import_backup(backup)
    log, confirmations = cluster.wait_for_leader().node, []
    log.confirm_leadership(lambda: confirmations.append(log.commit_index))
    cluster.run_for(1)
    assert (log.needs_new_version, log.next_index, log.get_part("value")) == (True, 4, b"first")
    assert cluster.commit(b"restored") == 4
    assert cluster.wait_for_agreement() == [b"first", None, None, b"restored"]
    assert confirmations == [4] and not log.needs_new_version


def test_permission_to_skip_entries_ends_with_the_restore():
    cluster, backup = create_cluster_with_backup()
    wipe_clouds(cluster, cluster.clouds)
    cluster.clouds[2].node.import_backup(backup)
    cluster.commit(b"restored")
    cluster.wait_for_agreement()
    cluster.run_for(1)
    cluster.clouds[2].pause()
    cluster.partition(cluster.clouds[:2], cluster.clouds[2:])
    cluster.commit(b"after")
    cluster.clouds[0].kill()
    cluster.clouds[1].restore_disk({})
    cluster.clouds[1].boot()
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    cluster.clouds[2].resume()
    cluster.run_for(20)
    assert "the witnesses name entry 5" in cluster.clouds[2].node.get_wait_reason()


def test_node_that_survived_a_restore_joins_the_new_chain():
    cluster, backup = create_cluster_with_backup()
    wipe_clouds(cluster, cluster.clouds[1:])
    cluster.clouds[1].node.import_backup(backup)
    cluster.commit(b"restored")
    cluster.clouds[0].boot()
    survivor = cluster.clouds[0].node
    cluster.wait_until(lambda: survivor.is_caught_up)
    assert (survivor.commit_index, survivor.get_part("value")) == (4, b"restored")
    assert survivor.get_record(3) == b"third"


def test_healthy_cluster_refuses_a_restore():
    cluster, backup = create_cluster_with_backup()
    for cloud in cluster.clouds:
        with pytest.raises(InputError, match="no restore is needed"):
            cloud.node.import_backup(backup)


def test_backup_of_another_cluster_is_refused():
    _, backup = create_cluster_with_backup()
    with pytest.raises(InputError, match="this cluster's genesis"):
        LogCluster(4).clouds[0].node.import_backup(backup)


def test_damaged_backup_is_refused_or_has_the_original_content():
    _, backup = create_cluster_with_backup()

    @settings(derandomize=True, deadline=None, max_examples=200)
    @given(st.integers(0, len(backup) - 1), st.integers(1, 255), st.booleans())
    def check_damage(position, mask, is_truncated):
        damaged = backup[:position] + (
            b"" if is_truncated else bytes([backup[position] ^ mask]) + backup[position + 1 :]
        )
        log = LogCluster().clouds[0].node
        with contextlib.suppress(InputError):
            log.import_backup(damaged)
        assert (log.commit_index, log.get_part("value")) in [(0, b"genesis"), (1, b"first")]

    check_damage()
