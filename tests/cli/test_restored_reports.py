"""The reports of a backup in a restore after disk loss, on real processes."""

import http.client
import shutil
import ssl
from functools import partial
from urllib.parse import urlencode

import msgspec
import pytest

from maskvote.cloud.api import page_uploads, restore_client
from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.cloud.api.client import Request, UnavailableError
from maskvote.cloud.api.recovery_client import RestoreOptions, run_recovery
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import Page, decode_page
from maskvote.cloud.reports.records import Record
from maskvote.cloud.state.operators import CLOUD_SERVER_NAME
from maskvote.errors import InputError, StalledError
from maskvote.protocol.config import split_address
from maskvote.provisioning.authority import load_authority
from maskvote.provisioning.incarnations import issue_incarnation
from tests.cli.test_cloud_replacement import lose_cloud_disks
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.reports.report_harness import create_report

RESTORE = ("restore", "--after-disk-loss")


@pytest.fixture
def cluster(tmp_path):
    with RunningCluster(tmp_path / "cluster") as running:
        running.run("pause")
        running.run("backup", tmp_path / "original")
        yield running


def encode_record():
    record = Record()
    record.add_report(create_report(0), 1_700_000_000, None)
    return record.encode()


def write_backup(directory, name, pages):
    backup = BACKUP_FORMAT.load_body(directory / "original")
    reports = [msgspec.msgpack.encode(page) for page in pages]
    (directory / name).write_bytes(
        BACKUP_FORMAT.encode_body(msgspec.structs.replace(backup, reports=reports))
    )
    return directory / name


def list_saved_sensors(cluster, path):
    cluster.run("backup", path)
    pages = map(decode_page, BACKUP_FORMAT.load_body(path).reports)
    return [key for page in pages if page.table == RECORD_TABLE for key in page.rows]


def test_restore_continues_its_upload_joins_its_merge_and_refuses_without_changes(
    cluster, tmp_path, monkeypatch
):
    record = encode_record()
    large_page_count = page_uploads.MAX_THREAD_ROW_COUNT // 256 + 1
    unknown_pages = [Page(RECORD_TABLE, dict.fromkeys(range(100, 356), record))] * large_page_count
    malformed = write_backup(tmp_path, "malformed", [*unknown_pages, Page(RECORD_TABLE, {1: record[:-2]})])
    backup = write_backup(tmp_path, "backup", [Page(RECORD_TABLE, {sensor: record}) for sensor in range(3)])
    lose_cloud_disks(cluster)
    wait_until(lambda: all(map(cluster.client.get_node_status, cluster.client.addresses)), "the cloud nodes")
    with pytest.raises(InputError, match="row 1 of table 'sensor_records' is invalid"):
        cluster.run(*RESTORE, malformed)

    # The first command is interrupted after one page, and the second commits without the others.
    monkeypatch.setattr(restore_client, "BATCH_PAGE_COUNT", 1)
    with restore_client.open_backup(backup) as file:
        options = RestoreOptions(pages_hash=file.pages_hash)

        def interrupt_upload(_):
            raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt):
            restore_client.upload_pages(cluster.client, options, file, interrupt_upload)
        sign = partial(issue_incarnation, load_authority(cluster.directory / "authority"))
        committed = run_recovery(cluster.client, options, sign, file.encode_without_pages())
    assert committed.are_reports_pending
    cluster.wait_for_status(lambda status: "restore FILE --after-disk-loss" in status.advice)

    assert restore_client.find_unfinished_restore(cluster.client, bytes(32), options.pages_hash) is None

    paths, send_to_node = [], restore_client.ApiClient.send_to_node

    def record_request(client, address, request, timeout_s):
        paths.append(request.path)
        return send_to_node(client, address, request, timeout_s)

    monkeypatch.setattr(restore_client.ApiClient, "send_to_node", record_request)
    result = cluster.run_json(*RESTORE, backup)
    assert paths.count("/v1/recovery-pages") == 2
    assert (result["entry_index"], result["are_reports_pending"]) == (committed.entry_index, False)

    receiver = min(cluster.client.get_status().clouds, key=lambda row: row.client_address).node
    cluster.kill_nodes(receiver)
    shutil.rmtree(cluster.directory / "nodes" / receiver / "state")
    cluster.start_node(receiver)
    cluster.wait_for_nodes()
    other = write_backup(tmp_path, "other", [Page(RECORD_TABLE, {4: record})])
    request = Request("POST", "/v1/recovery", {"options": '{"head_hash": "AAAA"}'}, other.read_bytes())
    with pytest.raises(InputError, match="no restore is needed"):
        cluster.client.send_request(request)
    assert list_saved_sensors(cluster, tmp_path / "later") == [0, 1, 2]


def test_administrator_who_is_revoked_before_the_body_arrives_stages_no_page(cluster, tmp_path):
    cluster.run("operators", "issue", "former", "--role", "administrator", "-o", tmp_path / "former")
    body = write_backup(tmp_path, "edited", [Page(RECORD_TABLE, {0: encode_record()})]).read_bytes()

    connection = open_connection(tmp_path / "former", cluster.client.addresses[0])
    connection.putrequest("POST", "/v1/recovery?" + urlencode({"options": '{"head_hash": "AAAA"}'}))
    connection.putheader("Content-Length", len(body))
    connection.endheaders()
    cluster.run("operators", "revoke", "former")
    cluster.wait_for_nodes()
    connection.send(body)
    assert connection.getresponse().status == 403
    connection.close()
    answers = restore_client._fetch_progress(cluster.client, {}).values()
    assert [answer.staged_page_count for answer in answers] == [0, 0, 0]
    assert list_saved_sensors(cluster, tmp_path / "later") == []


def open_connection(bundle, address):
    context = ssl.create_default_context(cafile=bundle / "root.crt")
    context.load_cert_chain(bundle / "operator.crt", bundle / "operator.key")
    connection = http.client.HTTPConnection(*split_address(address), timeout=30)
    connection.connect()
    connection.sock = context.wrap_socket(connection.sock, server_hostname=CLOUD_SERVER_NAME)
    return connection


def test_backup_names_a_gateway_that_has_not_replayed(cluster, tmp_path, capsys):
    assert "Warning" not in capsys.readouterr().err
    cluster.kill_nodes("gateway-2")
    lose_cloud_disks(cluster)
    cluster.run(*RESTORE, tmp_path / "original")
    with pytest.raises(StalledError, match=r"have yet to replay: gateway-2\."):
        cluster.run("backup", tmp_path / "early")
    cluster.run("backup", tmp_path / "accepted", "--allow-incomplete")
    assert "have yet to replay: gateway-2." in capsys.readouterr().err
    cluster.start_node("gateway-2")
    cluster.wait_for_nodes()
    cluster.run("backup", tmp_path / "complete")
    assert "Warning" not in capsys.readouterr().err


def test_a_lone_node_takes_no_pages_from_an_administrator(cluster):
    cluster.kill_nodes("cloud-1", "cloud-2")
    address = wait_until(cluster.client.select_node, "cloud-0")
    wait_until(lambda: cluster.client.get_node_status(address).health == "stalled", "a stalled log")
    page = msgspec.msgpack.encode(Page(RECORD_TABLE, {0: encode_record()}))
    request = Request("POST", "/v1/recovery-pages", body=msgspec.msgpack.encode([page]))
    with pytest.raises(UnavailableError):
        cluster.client.send_to_node(address, request, 10)
    progress = cluster.client.send_to_node(address, Request("GET", "/v1/recovery-progress"), 10)
    assert msgspec.json.decode(progress)["staged_page_count"] == 0
