"""A part that changes by patches reads like one that is replaced whole."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.consensus import patched_parts
from maskvote.consensus.chain import create_entry
from maskvote.consensus.patched_parts import PatchedParts
from tests.protocol.test_byte_patches import EDITS, RANDOM, apply_edits


class PartHistory:
    """`stored` has only what the last entry names, as a node's disk does."""

    def __init__(self, data):
        self.entry, self.stored = create_entry(None, 0, b"", {"table": data, "other": b"other"})
        self.parts = PatchedParts(self.entry.part_hashes, self.stored)

    def commit_part(self, data):
        """Return the bytes that the entry adds."""
        is_removal = data is None
        changes = (
            self.parts.replace_part("table", None) if is_removal else self.parts.patch_part("table", data, 0)
        )
        self.entry, added = create_entry(self.entry, self.entry.index + 1, b"", changes)
        self.stored = {key: (self.stored | added)[key] for key in self.entry.part_hashes.values()}
        self.parts = PatchedParts(self.entry.part_hashes, self.stored, self.parts)
        return sum(map(len, added.values()))


@settings(deadline=None)
@given(st.lists(EDITS | st.none(), max_size=30))
def test_running_and_restarted_nodes_read_the_last_value(steps):
    history = PartHistory(data := RANDOM[:20_000])
    contents = {}
    for edits in steps:
        data = data if edits is None else apply_edits(data, edits)
        history.commit_part(None if edits is None else data)
        restarted = PatchedParts(history.entry.part_hashes, history.stored)
        expected = {"other": b"other"} | ({} if edits is None else {"table": data})
        assert dict(history.parts) == dict(restarted) == expected and restarted.hashes == history.parts.hashes
        if edits is None:
            assert list(history.entry.part_hashes) == ["other"]
        else:
            assert contents.setdefault(restarted.hashes["table"], data) == data


def test_unchanged_part_keeps_its_hash():
    history = PartHistory(RANDOM)
    history.commit_part(RANDOM + b"added")
    hashes = history.parts.hashes
    assert history.commit_part(RANDOM + b"added") == 0 and history.parts.hashes == hashes


def test_each_of_many_insertions_has_a_bounded_cost_until_the_part_is_stored_whole(monkeypatch):
    monkeypatch.setattr(patched_parts, "SEALED_PATCH_SIZE_BYTES", sealed_size_bytes := 4096)
    history, generator, sizes_bytes = PartHistory(data := RANDOM), np.random.default_rng(0), []
    while not sizes_bytes or sizes_bytes[-1] < len(RANDOM):
        data = apply_edits(data, [(generator.random(), 0, generator.bytes(100))])
        sizes_bytes.append(history.commit_part(data))
        assert len(history.entry.part_hashes) <= 2 + patched_parts.MAX_PATCH_COUNT
    assert len(sizes_bytes) > 700 and max(sizes_bytes[:-1]) < 2 * sealed_size_bytes
    assert history.parts["table"] == data and len(history.entry.part_hashes) == 2
