"""Assembles a fetch reply from byte ranges that arrive in any order."""

import msgspec

from maskvote.protocol.coap import Block

MIN_BLOCK_SIZE_BYTES = 16  # bounds the exchanges that a gateway can spend on one download
MAX_DOWNLOAD_BYTES = 2**20 - 1  # the largest offset of a byte range


class PartialDownload(msgspec.Struct, frozen=True, array_like=True):
    """The first blocks of a fetch reply; `etag` is a hash of the update in it."""

    etag: bytes
    data: bytes


class DownloadBuffer:
    """`prefix` is worth storing across reboots. The blocks after a gap are from one burst, and are not."""

    __slots__ = ("_later_blocks", "prefix")

    def __init__(self, prefix: PartialDownload | None = None) -> None:
        self.prefix = prefix
        self._later_blocks: list[tuple[bytes, Block, bytes]] = []  # (ETag, block, payload)

    @property
    def has_gap(self) -> bool:
        return bool(self._later_blocks)

    def get_missing_offset(self) -> int:
        return 0 if self.prefix is None else len(self.prefix.data)

    def add_block(self, etag: bytes, block: Block, payload: bytes) -> bytes | None:
        """Return the whole reply once it is complete. `etag` must be that of `prefix`, if there is one."""
        if block.has_more and len(payload) < MIN_BLOCK_SIZE_BYTES:
            raise ValueError(f"a block has {len(payload)} bytes, expected {MIN_BLOCK_SIZE_BYTES} or more")
        if block.offset + len(payload) > MAX_DOWNLOAD_BYTES:
            raise ValueError(f"the block at offset {block.offset} ends after {MAX_DOWNLOAD_BYTES} bytes")
        blocks = [entry for entry in self._later_blocks if entry[0] == etag] + [(etag, block, payload)]
        blocks.sort(key=lambda entry: entry[1].offset)
        data = b"" if self.prefix is None else self.prefix.data
        while blocks and blocks[0][1].offset <= len(data):
            _, block, payload = blocks.pop(0)
            data += payload[len(data) - block.offset :]
            if not block.has_more:
                self.prefix, self._later_blocks = None, []
                return data
        if len(data) > self.get_missing_offset():
            self.prefix = PartialDownload(etag, data)
        self._later_blocks = blocks
        return None
