"""Writes a cloud node's backup to a file, and verifies it on the way."""

import shutil
import tempfile
from collections.abc import Iterator
from http.client import HTTPMessage
from pathlib import Path
from typing import BinaryIO, NamedTuple

from maskvote.cloud.api.backup import REPLY_TIMEOUT_S, UNREAD_GATEWAYS_HEADER
from maskvote.cloud.api.backup_reader import BackupReader
from maskvote.cloud.api.client import ApiClient, Request
from maskvote.consensus.backup import decode_snapshot
from maskvote.errors import InputError


class Download(NamedTuple):
    """`lost_indexes` are the log entries that were damaged on every reachable cloud node.

    `unread_gateways` have not finished sending the reports that they hold, and were not awaited any longer.
    """

    version: int
    size_bytes: int
    lost_indexes: list[int]
    unread_gateways: list[str]

    def describe_omissions(self) -> str:
        """Return nothing for a complete backup."""
        entries = (
            f"It lacks the old log entries {self.lost_indexes}, which are damaged on every reachable "
            "cloud node."
        )
        reports = (
            f"It may lack reports that these gateways have yet to replay: {', '.join(self.unread_gateways)}. "
            "Take another once they are up or revoked."
        )
        return " ".join([entries] * bool(self.lost_indexes) + [reports] * bool(self.unread_gateways))


def download_backup(client: ApiClient, file: BinaryIO, path: Path) -> Download:
    """Each attempt starts again, so a pipe or device gets the backup through a temporary file."""
    if path.exists() and not path.is_file():
        with tempfile.TemporaryFile() as temporary:
            download = _download_to_file(client, temporary, Path(tempfile.gettempdir()))
            temporary.seek(0)
            shutil.copyfileobj(temporary, file)
            return download
    return _download_to_file(client, file, path)


def _download_to_file(client: ApiClient, file: BinaryIO, path: Path) -> Download:
    readers: list[BackupReader] = []
    unread_gateways: list[str] = []

    def read_headers(headers: HTTPMessage) -> None:
        unread_gateways[:] = headers.get(UNREAD_GATEWAYS_HEADER, "").split()

    def write_reply(pieces: Iterator[bytes]) -> None:
        readers[:] = [reader := BackupReader("the cloud node's reply")]
        for piece in pieces:
            try:
                if not reader.size_bytes:
                    file.seek(0)
                    file.truncate()
                file.write(piece)
            except OSError as error:  # The client would take it for a failure of the node.
                raise InputError(f"{path}: cannot write the file: {error.strerror or error}") from error
            reader.add_data(piece)

    client.select_node()
    request = Request(
        "GET",
        "/v1/backup",
        read_reply=write_reply,
        read_headers=read_headers,
        min_reply_timeout_s=REPLY_TIMEOUT_S,
    )
    client.send_request(request)
    backup = readers[0].finish_backup()
    verified = decode_snapshot(backup.log)
    lost = sorted(verified.snapshot.hashes.keys() - {entry.index for entry in verified.entries})
    return Download(backup.version, readers[0].size_bytes, lost, unread_gateways)
