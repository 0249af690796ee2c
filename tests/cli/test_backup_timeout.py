"""`backup` awaits a replay of reports with any `--timeout-s`, on real processes."""

import http.client

from maskvote.cloud.api.backup import REPORT_WAIT_S
from maskvote.cloud.api.barrier import READ_BARRIER_TIMEOUT_S
from tests.provisioning.running_cluster import RunningCluster, wait_until


def test_backup_allows_a_node_its_longest_wait_for_reports(tmp_path, monkeypatch):
    """After that wait the node replies that the reports are pending, which restarts the client's timeout."""
    send_request, socket_timeouts_s = http.client.HTTPConnection.request, []

    def record_timeout(connection, method, url, *arguments):
        if url.startswith("/v1/backup"):
            socket_timeouts_s.append(connection.sock.gettimeout())
        send_request(connection, method, url, *arguments)

    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.run("backup", tmp_path / "first")  # It awaits the nodes' start with a long timeout.
        monkeypatch.setattr(http.client.HTTPConnection, "request", record_timeout)
        # Under load, the short timeout can expire before a node is selected.
        wait_until(lambda: cluster.run("backup", tmp_path / "second", timeout_s=10), "the second backup")
    assert min(socket_timeouts_s) > READ_BARRIER_TIMEOUT_S + REPORT_WAIT_S
