"""`backup` awaits a replay of reports with any `--timeout-s`, and fails if it lacks any."""

import http.client
from types import SimpleNamespace

import pytest

from maskvote.cli.backup import run_backup_command
from maskvote.cloud.api import backup_download
from maskvote.cloud.api.backup import REPORT_WAIT_S
from maskvote.cloud.api.barrier import READ_BARRIER_TIMEOUT_S
from maskvote.errors import StalledError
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


@pytest.mark.parametrize(
    ("lost_indexes", "gateways", "message"),
    [([4], [], r"lacks the old log entries \[4\]"), ([], ["gateway-2"], "have yet to replay: gateway-2")],
)
def test_an_incomplete_backup_fails_and_is_kept(
    tmp_path, monkeypatch, capsys, lost_indexes, gateways, message
):
    def download_backup(_, file, path):
        return backup_download.Download(7, file.write(b"data"), lost_indexes, gateways)

    monkeypatch.setattr(backup_download, "download_backup", download_backup)
    session = SimpleNamespace(client=None, is_json=False)
    with pytest.raises(StalledError, match=message):
        run_backup_command(session, tmp_path / "first")
    assert (tmp_path / "first").read_bytes() == b"data"
    run_backup_command(session, tmp_path / "second", allows_incomplete=True)
    assert "second is incomplete" in capsys.readouterr().err
