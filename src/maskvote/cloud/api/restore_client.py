"""The client's side of restoring a backup's reports: it sends the pages, and waits for their second copy."""

import itertools
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import BinaryIO

import msgspec

from maskvote.cloud.api.backup import encode_backup
from maskvote.cloud.api.backup_reader import BackupReader
from maskvote.cloud.api.client import RETRY_DELAY_S, STATUS_TIMEOUT_S, ApiClient, Request, UnavailableError
from maskvote.cloud.api.recovery_client import RestoreOptions
from maskvote.cloud.reports.backup_pages import extend_pages_hash
from maskvote.cloud.restore.report_restorer import RestoreProgress
from maskvote.errors import InputError, StalledError
from maskvote.file_format import READ_SIZE_BYTES

BATCH_PAGE_COUNT, BATCH_SIZE_BYTES = 32, 8 * 2**20
BATCH_TIMEOUT_S = 120.0  # for its transfer, and for its validation on one busy core
MIN_STALL_TIMEOUT_S, POLL_INTERVAL_S = 20.0, 0.2

ProgressCallback = Callable[[str], object]


def is_batch_full(pages: Sequence[bytes]) -> bool:
    return len(pages) >= BATCH_PAGE_COUNT or sum(map(len, pages)) >= BATCH_SIZE_BYTES


class BackupFile:
    """A verified backup whose pages stay in the seekable `file`. `backup` has its other fields.

    `prefix_hashes[n]` identifies the first n pages.
    """

    def __init__(self, file: BinaryIO, source: object) -> None:
        self._file, self._source, reader = file, source, BackupReader(source)
        self.prefix_hashes = list(
            itertools.accumulate(self._read_pages(reader), extend_pages_hash, initial=b"")
        )
        self.backup = reader.finish_backup()

    @property
    def pages_hash(self) -> bytes:
        return self.prefix_hashes[-1]

    def encode_without_pages(self) -> bytes:
        return b"".join(encode_backup(self.backup, [self.backup.log], 0, iter(())))

    def iterate_batches(self, start_index: int) -> Iterator[list[bytes]]:
        batch = []
        pages = itertools.islice(self._read_pages(BackupReader(self._source)), start_index, None)
        for previous_hash, pages_hash in itertools.pairwise(self.prefix_hashes[start_index:]):
            batch.append(next(pages, b""))
            if extend_pages_hash(previous_hash, batch[-1]) != pages_hash:
                raise InputError(f"{self._source}: the backup has changed during the restore")
            if is_batch_full(batch) or pages_hash == self.pages_hash:
                yield batch
                batch = []

    def _read_pages(self, reader: BackupReader) -> Iterator[bytes]:
        try:
            self._file.seek(0)
            while data := self._file.read(READ_SIZE_BYTES):
                yield from reader.add_data(data)
        except OSError as error:
            raise InputError(f"{self._source}: cannot read the backup: {error.strerror}") from error


@contextmanager
def open_backup(path: Path) -> Iterator[BackupFile]:
    """The pages are read twice, so a pipe's content is copied to a temporary file."""
    with ExitStack() as files:
        try:
            file: BinaryIO = files.enter_context(path.open("rb"))
            if not file.seekable():
                pipe, file, reader = file, files.enter_context(tempfile.TemporaryFile()), BackupReader(path)
                while data := pipe.read(READ_SIZE_BYTES):
                    reader.add_data(data)
                    file.write(data)
        except OSError as error:
            raise InputError(f"{path}: cannot read the backup: {error.strerror}") from error
        yield BackupFile(file, path)


def find_unfinished_restore(client: ApiClient, head_hash: bytes, pages_hash: bytes) -> int | None:
    """Return the entry of a committed restore of this backup that still awaits its pages."""
    for answer in _fetch_progress(client, {}).values() if pages_hash else ():
        if (answer.head_hash, answer.pending_hash) == (head_hash, pages_hash):
            return answer.restore_index
    return None


def upload_pages(
    client: ApiClient, options: RestoreOptions, file: BackupFile, on_progress: ProgressCallback
) -> bool:
    """Give one cloud node all pages, continuing on the one that has the most. Return False if it has them."""
    deadline_s, reasons = time.monotonic() + client.timeout_s, dict[str, str]()
    page_counts = {pages_hash: count for count, pages_hash in enumerate(file.prefix_hashes)}
    best_count = 0
    while True:
        answers = _fetch_progress(client, reasons)
        if not file.pages_hash or any(_has_pages(answer, file.pages_hash) for answer in answers.values()):
            return False
        counts = {address: page_counts.get(answer.staged_hash, 0) for address, answer in answers.items()}
        for address in sorted(counts, key=lambda address: (-counts[address], address)):
            try:
                for count in _send_pages(client, address, options, file, counts[address]):
                    on_progress(f"A cloud node has validated {count:,} of {len(page_counts) - 1:,} pages.")
                    if count > best_count:
                        best_count, deadline_s = count, time.monotonic() + client.timeout_s
                return True
            except UnavailableError as error:
                reasons[address] = str(error)
        if time.monotonic() >= deadline_s:
            lines = (f"  {address}: {reason}" for address, reason in reasons.items())
            raise StalledError("\n".join(["no cloud node could store the backup's reports:", *lines]))
        time.sleep(RETRY_DELAY_S)


def wait_for_reports(
    client: ApiClient,
    restore_index: int,
    on_progress: ProgressCallback,
    upload_again: Callable[[], bool],
) -> None:
    """Return once two cloud nodes have the reports of that restore. Only a lack of progress is a timeout.

    `upload_again` is called if no node has the pages, and returns whether it has sent any.
    """
    timeout_s, previous = max(client.timeout_s, MIN_STALL_TIMEOUT_S), None
    deadline_s = time.monotonic() + timeout_s
    while True:
        answers = [
            item for item in _fetch_progress(client, {}).values() if item.restore_index >= restore_index
        ]
        if any(not answer.pending_hash for answer in answers):
            return
        has_pages = any(_has_pages(answer, answer.pending_hash) for answer in answers)
        if answers and not has_pages and upload_again():
            deadline_s = time.monotonic() + timeout_s
        if has_pages and (description := _describe_progress(answers)) != previous:
            on_progress(previous := description)
            deadline_s = time.monotonic() + timeout_s
        if time.monotonic() >= deadline_s:
            state = previous if has_pages else "No cloud node that answers has them."
            raise StalledError(
                f"entry {restore_index} has restored the log, but copying the backup's reports to two cloud "
                f"nodes has made no progress for {timeout_s:g} s. {state}\nStart all cloud nodes, and repeat "
                "`maskvote restore FILE --after-disk-loss`; it continues where this command has stopped."
            )
        time.sleep(POLL_INTERVAL_S)


def _has_pages(progress: RestoreProgress, pages_hash: bytes) -> bool:
    return progress.staged_hash == pages_hash or (
        progress.is_complete and progress.pending_hash == pages_hash
    )


def _describe_progress(answers: list[RestoreProgress]) -> str:
    if any(answer.is_complete for answer in answers):
        count = sum(answer.required_bucket_count for answer in answers if not answer.is_complete)
        return f"One cloud node has the reports; the others have {count:,} buckets left to copy."
    staged = (answer for answer in answers if answer.staged_hash == answer.pending_hash)
    return f"A cloud node has {min(answer.unmerged_page_count for answer in staged):,} pages left to merge."


def _fetch_progress(client: ApiClient, reasons: dict[str, str]) -> dict[str, RestoreProgress]:
    """Return the answers by address, and add the other nodes to `reasons`."""
    answers = {}
    for address in client.addresses:
        try:
            reply = client.send_to_node(address, Request("GET", "/v1/recovery-progress"), STATUS_TIMEOUT_S)
            answers[address] = msgspec.json.decode(reply, type=RestoreProgress)
        except UnavailableError as error:
            reasons[address] = str(error)
    return answers


def _send_pages(
    client: ApiClient, address: str, options: RestoreOptions, file: BackupFile, page_count: int
) -> Iterator[int]:
    """Send all but the first `page_count` pages, and yield the number that the node has after each batch."""
    for batch in file.iterate_batches(page_count):
        query = {
            "options": msgspec.json.encode(options).decode(),
            "previous_hash": file.prefix_hashes[page_count].hex(),
        }
        request = Request("POST", "/v1/recovery-pages", query, msgspec.msgpack.encode(batch))
        reply = client.send_to_node(address, request, max(client.timeout_s, BATCH_TIMEOUT_S))
        page_count += len(batch)
        if msgspec.json.decode(reply, type=RestoreProgress).staged_hash != file.prefix_hashes[page_count]:
            raise UnavailableError("it holds the pages of another restore")
        yield page_count
