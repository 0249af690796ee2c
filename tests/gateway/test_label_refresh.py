from tests.simulation.deterministic.scenarios import commit_rounds, start_cluster


def test_unknown_label_cursor_is_reset_although_the_leader_fails_before_the_refresh():
    cluster = start_cluster()
    field = cluster.gateways[0].node.intake.field
    cluster.find_leader().cut_power()
    assert field._select_labels(0, 7, 0) is None
    commit_rounds(cluster, 2)
    assert field._select_labels(0, 7, 0).is_reset
