"""The formats of parts and records. tests/upgrade runs the migration on a stored cluster."""

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.aggregation.round_state import RoundDiagnostics
from maskvote.cloud.state.migration import FORMATS_PART, PART_FORMATS, upgrade_parts
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART
from maskvote.errors import InputError
from maskvote.protocol.bitmaps import encode_bitmap
from maskvote.protocol.entries import RECORD_FORMAT, EntryRecord, RoundRecord, decode_record, encode_record
from maskvote.protocol.level_diffs import decode_level_diff, encode_level_diff
from maskvote.simulation.deterministic.deployment import create_deployment


def test_genesis_has_exactly_the_versioned_parts():
    parts = msgspec.msgpack.decode(create_deployment(3, (0, 1, 2), 2.0).genesis)["parts"]
    assert parts.keys() == {FORMATS_PART, REPORT_KEYS_PART, *PART_FORMATS}  # That name has its format.
    assert upgrade_parts(parts, lambda: iter(())) is parts


@pytest.mark.parametrize("name", ["fleet", "unknown"])
def test_part_of_a_later_release_is_refused(name):
    parts = {FORMATS_PART: msgspec.msgpack.encode(PART_FORMATS | {name: 9})}
    with pytest.raises(InputError, match=f"part '{name}' of the log has format 9"):
        upgrade_parts(parts, lambda: iter(()))


def test_record_of_a_later_release_is_refused():
    with pytest.raises(InputError, match=f"has format {RECORD_FORMAT + 1}"):
        decode_record(msgspec.msgpack.encode(EntryRecord(0.0, 0, format=RECORD_FORMAT + 1)))


def test_record_size_follows_the_voters_and_not_the_fleet():
    counted = encode_bitmap(np.random.default_rng(0).choice(10**6, 600), 10**6)
    record = EntryRecord(0.0, 1, round=RoundRecord(0, False, counted, None, {}, RoundDiagnostics(90.0, b"")))
    assert len(encode_record(record)) < 4 * 600
    assert decode_record(encode_record(record)).round == record.round


@given(st.lists(st.tuples(st.integers(0, 7), st.integers(0, 7)), min_size=1))
def test_level_diff_round_trips_and_fits_only_its_base(pairs):
    levels, base = map(bytes, zip(*pairs, strict=True))
    diff = encode_level_diff(levels, base)
    assert decode_level_diff(diff, base) == levels
    for other_base in (base[1:], base + b"\0"):
        with pytest.raises(ValueError, match="levels of its base"):
            decode_level_diff(diff, other_base)
