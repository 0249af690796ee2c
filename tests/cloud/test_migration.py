"""The formats of parts and records. tests/upgrade runs the migration on a stored cluster."""

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.aggregation.round_state import RoundDiagnostics
from maskvote.cloud.state.cluster_state import OpenRound
from maskvote.cloud.state.cohort_parts import PLAN_PART, StoredPlan
from maskvote.cloud.state.migration import FORMATS_PART, PART_FORMATS, upgrade_parts
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART
from maskvote.errors import InputError
from maskvote.model.phases import build_phases
from maskvote.protocol.bitmaps import encode_bitmap
from maskvote.protocol.entries import RECORD_FORMAT, EntryRecord, RoundRecord, decode_record, encode_record
from maskvote.protocol.level_diffs import decode_level_diff, encode_level_diff
from maskvote.simulation.deterministic.deployment import ROUND_COUNT, create_deployment


def test_genesis_has_exactly_the_versioned_parts():
    parts = msgspec.msgpack.decode(create_deployment(3, (0, 1, 2), 2.0).genesis)["parts"]
    assert parts.keys() == {FORMATS_PART, REPORT_KEYS_PART, *PART_FORMATS}  # That name has its format.
    assert upgrade_parts(parts, lambda: iter(())) is parts


def upgrade_released_parts(version_fields, **released):
    """Return the upgrade of a state with review rounds from step 3, and `released` parts of 0.5.0."""
    decode, encode = msgspec.msgpack.decode, msgspec.msgpack.encode
    parts = decode(create_deployment(3, (0, 1, 2), 2.0, 3).genesis)["parts"]
    version = decode(parts["version"])
    version["is_training"], version["publication"]["step"] = (
        version_fields["is_training"],
        version_fields["step"],
    )
    released = {PLAN_PART: {"plan": create_plan_fields(1), "inputs_digest": bytes(32)}} | released
    released |= {"version": version, FORMATS_PART: PART_FORMATS | {PLAN_PART: 1, "open_round": 2}}
    return upgrade_parts(parts | {name: encode(part) for name, part in released.items()}, lambda: iter(()))


def create_plan_fields(key):
    return {"key": key, "cells": b"cells", "poll_interval_s": 88.0, "extension_step": 1}


@pytest.mark.parametrize(("step", "keys"), [(2, [1, 2]), (3, [1]), (ROUND_COUNT, [1])])
def test_announced_plans_become_the_remaining_phases(step, keys):
    plan, review_plan = create_plan_fields(1), create_plan_fields(2) if step < 3 else None
    stored = {"plan": plan, "inputs_digest": bytes(32), "review_plan": review_plan, "review_step": 3}
    parts = upgrade_released_parts(
        {"is_training": step < ROUND_COUNT, "step": step}, cohort_plan=stored, open_round={"wait_s": 0.0}
    )
    phases = msgspec.msgpack.decode(parts[PLAN_PART], type=StoredPlan).phases
    assert [planned.phase for planned in phases] == list(
        build_phases(ROUND_COUNT, ROUND_COUNT - 3)[-len(keys) :]
    )
    assert [msgspec.structs.asdict(planned.plan) for planned in phases] == list(map(create_plan_fields, keys))


@pytest.mark.parametrize(
    ("is_training", "expected"),
    [
        (False, OpenRound(earlier_sleep_s=96.0)),
        (True, OpenRound(True, 96.0, moved_share=0.1, unwoken_s=5.0, earlier_sleep_s=50.0)),
    ],
)
def test_open_round_keeps_its_wait_and_the_earlier_sleeps(is_training, expected):
    fields = {"is_waking": True, "wait_s": 96.0, "missed_share": 0.1, "key_index": 7}
    fields |= {"unwoken_s": 5.0, "earlier_sleep_s": 50.0}
    parts = upgrade_released_parts(
        {"is_training": is_training, "step": 0}, open_round=fields, next_cohort=None
    )
    assert msgspec.msgpack.decode(parts["open_round"], type=OpenRound) == expected
    assert "next_cohort" not in parts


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
