"""A backup's validated pages on this node's disk, where nothing reads them unless their restore commits."""

from collections.abc import Sequence

import msgspec

from maskvote.cloud.reports.backup_pages import extend_pages_hash
from maskvote.errors import DamagedRowError
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import scan_intact_rows

PAGE_TABLE, HEADER_TABLE = "staged_pages", "staged_pages_header"
DELETED_PAGES_PER_STEP = 32


class _Header(msgspec.Struct):
    """Invariant: the stored pages have the keys from `oldest_key` to before `stop_key`.

    Those before `next_key` are merged or discarded. `pages_hash` covers the `page_count` last ones.
    """

    pages_hash: bytes = b""
    page_count: int = 0
    oldest_key: int = 0
    next_key: int = 0
    stop_key: int = 0


class StagedPages:
    def __init__(self, host: Host) -> None:
        self._host = host
        for table in (PAGE_TABLE, HEADER_TABLE):
            migrate_table(host.store, table)
        rows, damaged_keys = scan_intact_rows(host.store, HEADER_TABLE)
        self._header = msgspec.msgpack.decode(rows[0][1], type=_Header) if rows else _Header()
        if damaged_keys:
            host.store.delete(PAGE_TABLE)
            self.write_header()

    @property
    def pages_hash(self) -> bytes:
        return self._header.pages_hash

    @property
    def page_count(self) -> int:
        return self._header.page_count

    @property
    def unmerged_count(self) -> int:
        return self._header.stop_key - self._header.next_key

    def append_pages(self, pages: Sequence[bytes]) -> None:
        header = self._header
        for page in pages:
            self._host.store.put(PAGE_TABLE, header.stop_key, page)
            header.pages_hash = extend_pages_hash(header.pages_hash, page)
            header.page_count += 1
            header.stop_key += 1
        self.write_header()

    def discard_pages(self) -> None:
        header = self._header
        header.pages_hash, header.page_count, header.next_key = b"", 0, header.stop_key
        self.write_header()

    def read_next_page(self) -> bytes | None:
        """A damaged page discards all, so that the operator's command sends them again."""
        try:
            page = self._host.store.get(PAGE_TABLE, self._header.next_key)
        except DamagedRowError:
            record_damage(self._host, PAGE_TABLE, self._header.next_key)
            page = None
        if page is None:
            self.discard_pages()
        return page

    def mark_page_merged(self) -> None:
        self._header.next_key += 1
        self.write_header()

    def delete_unused_pages(self) -> bool:
        """Delete some of the merged or discarded pages. Return True if more remain."""
        header = self._header
        if header.oldest_key < (stop_key := min(header.next_key, header.oldest_key + DELETED_PAGES_PER_STEP)):
            self._host.store.delete(PAGE_TABLE, header.oldest_key, stop_key)
            header.oldest_key = stop_key
            self.write_header()
        return header.oldest_key < header.next_key

    def write_header(self) -> None:
        self._host.store.put(HEADER_TABLE, 0, msgspec.msgpack.encode(self._header))
        self._host.call_after_sync(lambda: None)
