"""The checker can fail: each test alters one aspect of a true history."""

import os
import re
import shutil
import time
import zlib
from contextlib import closing

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.aggregation import tally
from maskvote.aggregation.rounds import LearningState
from maskvote.errors import InputError
from maskvote.protocol.bitmaps import decode_bitmap, encode_bitmap
from maskvote.protocol.entries import decode_record, encode_record
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.simulation.history import files, records
from maskvote.simulation.history.checker import check_history
from maskvote.simulation.history.loading import History, load_history
from maskvote.simulation.history.radio_checks import measure_airtime
from maskvote.training.vote import decode_votes
from tests.simulation.scenario_runs import run_command, run_scenario_keys

SENSOR_COUNT = 20
UNREACHABLE, WAITING, DELIVERED, OVER_BUDGET = records.RolloutResult


@pytest.fixture(scope="module")
def true_history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    fleet = {"sensors": SENSOR_COUNT, "districts": 5}
    run_scenario_keys(directory, rounds=3, fleet=fleet, availability={"miss_rate": 0.0})
    return directory / "run" / "history"


@pytest.fixture
def history(true_history, tmp_path):
    return shutil.copytree(true_history, tmp_path / "history")


def alter_records(history, record_type, alter, process_prefix=""):
    """Replace each record of `record_type` with `alter(record)`, or drop it if that is None."""
    for name, path in files.list_history_files(history, ".records"):
        if name.startswith(process_prefix):
            originals = [record for _, record in files.read_records(path)]
            path.unlink()
            writer = files.HistoryWriter(history, name)
            for record in originals:
                if (altered := alter(record) if isinstance(record, record_type) else record) is not None:
                    writer.append_record(altered)
            writer.close()
    if record_type is not records.HistoryClosed:  # A rewritten file may be shorter.
        alter_records(history, records.HistoryClosed, lambda _: None, files.CONTROLLER_NAME)


def alter_entry(history, index, alter, process_prefix=""):
    def alter_record(record):
        if record.index != index:
            return record
        entry = alter(decode_record(record.record))
        return replace(record, record=encode_record(entry))

    alter_records(history, records.EntryCommitted, alter_record, process_prefix)


def alter_round(history, index, alter):
    alter_entry(
        history, index, lambda entry: replace(entry, round=replace(entry.round, **alter(entry.round)))
    )


def alter_table(history, table, round_number, alter):
    def alter_batch(batch):
        if batch.round_number != round_number or table not in batch.tables:
            return batch
        rows = np.frombuffer(batch.tables[table], records.SENSOR_ROW_TYPES[table]).copy()
        return replace(batch, tables=batch.tables | {table: alter(rows).tobytes()})

    alter_records(history, records.SensorBatch, alter_batch)


def set_column(name, value):
    def alter_rows(rows):
        rows[name][0] = value
        return rows

    return alter_rows


def remove_counted_vote(history, index=3):
    alter_round(
        history,
        index,
        lambda record: {"counted": encode_bitmap(decode_bitmap(record.counted)[1:], SENSOR_COUNT)},
    )


def drop_vote_silently(history, index=3):
    remove_counted_vote(history, index)
    alter_table(history, "outcomes", index + 1, lambda rows: rows[rows["sensor"] != 0])


def record_lost_vote(history, round_number):
    writer = files.HistoryWriter(history, "gateway-0")
    writer.append_record(records.VotesUncounted(time.time(), [UncountedVote(round_number, 0, Outcome.LOST)]))
    writer.close()


def drop_records(history, record_type, process_prefix=""):
    alter_records(history, record_type, lambda _: None, process_prefix)


def list_violations(history):
    return [str(violation) for violation in check_history(history).violations]


def drop_entry(history):
    alter_records(history, records.EntryCommitted, lambda record: None if record.index == 2 else record)


def alter_payloads(history, alter):
    alter_records(
        history, records.VotePayloads, lambda record: alter(record) if record.round_number == 2 else record
    )


def alter_score_history(checkpoint):
    learning = msgspec.msgpack.decode(checkpoint.learning, type=LearningState)
    altered = replace(learning, rule_state=b"") if checkpoint.index == 3 else learning
    return replace(checkpoint, learning=msgspec.msgpack.encode(altered))


def restart_node(history, name, position, voters):
    writer = files.HistoryWriter(history, name)
    writer.append_record(records.DiskContents(time.time(), position, voters))
    writer.close()


def replay_old_version(history):
    held = []

    def append_first(record):
        held.append(record)
        return replace(held[1], time_s=record.time_s) if record.version_number == 3 else record

    alter_records(history, records.VersionHeld, append_first, "gateway-1")


def set_rollout_wakes(history, wakes):
    """Give sensor 7 the `wakes`, as (hours after the schedule's end, result), in a rollout of 40 hours."""
    start_s = load_history(history).find_record(records.RolloutEnded).start_s
    alter_records(history, records.RolloutEnded, lambda ended: replace(ended, end_s=start_s + 40 * 3600))
    alter_table(history, "rollout_wakes", 4, lambda rows: rows[rows["sensor"] != 7])
    rows = np.array(
        [(7, start_s + 3600 * hours, result) for hours, result in wakes], records.ROLLOUT_WAKE_ROW
    )
    with closing(files.HistoryWriter(history, "sensors-9")) as writer:
        writer.append_record(records.SensorBatch(time.time(), 4, {"rollout_wakes": rows.tobytes()}))


def withhold_release(history, wakes):
    alter_table(history, "releases", 4, lambda rows: rows[rows["sensor"] != 7])
    set_rollout_wakes(history, wakes)


def withhold_release_between_unreachable_wakes(history):
    """Sensor 7 is answered every 6 hours, and is unreachable 6 minutes after each answer."""
    hours = range(1, 40, 6)
    withhold_release(
        history, [wake for hour in hours for wake in ((hour, WAITING), (hour + 0.1, UNREACHABLE))]
    )
    start_s = load_history(history).find_record(records.RolloutEnded).start_s
    rows = np.array([(7, start_s + 3600 * hour, 3) for hour in hours], records.CONTACT_ROW)
    with closing(files.HistoryWriter(history, "sensors-8")) as writer:
        writer.append_record(records.SensorBatch(time.time(), 4, {"contacts": rows.tobytes()}))


TAMPERINGS = {
    "accepted a release 3 that was not committed": lambda history: alter_table(
        history, "releases", 4, set_column("hash_prefix", 1)
    ),
    "P2: gateway-0 had a release 3 that was not committed": lambda history: alter_records(
        history, records.ReleaseHeld, lambda record: replace(record, time_s=record.time_s - 60)
    ),
    "waited over 12 h for release 3; sensor 7 waited 40.0 h": lambda history: withhold_release(
        history, [(1, WAITING), (13, WAITING)]
    ),
    "sensor 7 waited 12.1 h": lambda history: set_rollout_wakes(history, [(1, WAITING), (12.1, DELIVERED)]),
    "sensor 7 waited 13.0 h": lambda history: set_rollout_wakes(history, [(13, DELIVERED)]),
    "sensor 7 waited 14.0 h": lambda history: set_rollout_wakes(
        history, [(1, UNREACHABLE), (2, WAITING), (15, DELIVERED)]
    ),
    "sensor 7 waited 13.7 h": lambda history: set_rollout_wakes(
        history, [*((hour, OVER_BUDGET) for hour in range(1, 14)), (13.7, DELIVERED)]
    ),
    "sensor 7 waited 40.0 h": lambda history: withhold_release(history, [(1, UNREACHABLE)]),
    "sensor 7 waited 23.0 h": lambda history: set_rollout_wakes(history, [(1, UNREACHABLE), (23, DELIVERED)]),
    "P10: sensor 7 ended its wait without": lambda history: withhold_release(history, [(1, DELIVERED)]),
    "P10: sensor 7 reached its gateway after 24 h": withhold_release_between_unreachable_wakes,
    "P10: sensor 7 did not wake": lambda history: withhold_release(history, []),
    "P1: the log forked": lambda history: alter_entry(
        history, 2, lambda entry: replace(entry, time_s=0.0), "cloud-1"
    ),
    "P1: entry 1 was committed while 0 of 3": lambda history: alter_records(
        history, records.EntryAccepted, lambda record: replace(record, time_s=record.time_s + 60)
    ),
    "P1: entry 1 was committed while 1 of 3": lambda history: [
        alter_records(history, records.EntryAccepted, lambda record: None, name)
        for name in ("cloud-1", "cloud-2")
    ],
    "P1: the entries between index 1 and index 3 are lost": drop_entry,
    "P1: the run reached version 3": lambda history: alter_records(
        history, records.EntryCommitted, lambda record: None if record.index >= 3 else record
    ),
    "P2: gateway-1 went from version 2 to 1": replay_old_version,
    "P2: gateway-0 had a version 0 that was not committed": lambda history: alter_records(
        history, records.VersionHeld, lambda record: replace(record, version_hash=bytes(32)), "gateway-0"
    ),
    "P2: gateway-0 had a version 1 that was not committed": lambda history: alter_records(
        history, records.VersionHeld, lambda record: replace(record, time_s=record.time_s - 60), "gateway-0"
    ),
    "accepted a version 1 that was not committed": lambda history: alter_table(
        history, "versions", 2, set_column("hash_prefix", 1)
    ),
    "went from version 1 to 1": lambda history: alter_table(
        history, "versions", 2, lambda rows: np.repeat(rows, 2)
    ),
    "P3: the votes that round 2 counted, each taken once, do not give version 2": lambda history: (
        alter_payloads(history, lambda record: replace(record, payloads=bytes(len(record.payloads))))
    ),
    "do not give the learning state of version 3": lambda history: alter_records(
        history, records.LearningCheckpoint, alter_score_history
    ),
    "had different learning states at index 3": lambda history: alter_records(
        history, records.LearningCheckpoint, alter_score_history, "cloud-2"
    ),
    "P3: no cloud node recorded the learning state of version 3": lambda history: drop_records(
        history, records.LearningCheckpoint
    ),
    "P3: a vote was counted that was never sent": lambda history: alter_payloads(
        history, lambda record: None
    ),
    "P3: an acknowledged vote was neither counted nor reported: sensor 0 in round 3": drop_vote_silently,
    "P3: a vote was reported as counted, but is not: sensor 0 in round 3": remove_counted_vote,
    "P3: a counted vote was reported as late or lost": lambda history: alter_table(
        history, "outcomes", 2, set_column("outcome", Outcome.LOST)
    ),
    "P3: a vote was acknowledged with more copies": lambda history: (history / "gateway-3.0.votes").unlink(),
    "P3: round 2 counted a sensor that is in none of its reports": lambda history: alter_round(
        history, 2, lambda record: {"reporters": {0: 0, 1: 1, 2: 2, 3: 3}}
    ),
    "P4: round 2 was committed with reports from 2 of 5": lambda history: alter_round(
        history, 2, lambda record: {"reporters": {0: 1, 1: 1, 2: 3, 3: 3, 4: 2}}
    ),
    "P4: round 3 was committed with reports from 0 of 5": lambda history: [
        alter_round(history, 3, lambda record: {"empty_reporters": record.reporters, "abstention_count": 5}),
        alter_records(
            history, records.ReportRequested, lambda record: None if record.round_number == 3 else record
        ),
    ],
    "P4: round 1 was committed with reports from 0 of 5": lambda history: alter_records(
        history, records.ReportRequested, lambda record: None
    ),
    "P6: 1 sensors exceeded the budget of 30 s": lambda history: alter_table(
        history, "datagrams", 2, lambda rows: np.repeat(set_column("size_bytes", 1000)(rows)[:1], 75)
    ),
    "P13: gateway 99 transmitted for 10.003% of one hour": lambda history: alter_table(
        history,
        "transmissions",
        2,
        lambda rows: np.array(
            [(99, 4.19 * index, 1000) for index in range(859)] * (0 in rows["gateway"]), rows.dtype
        ),
    ),
    "nonce: gateway 0 encrypted two replies": lambda history: alter_records(
        history,
        records.SensorBatch,
        lambda batch: replace(batch, tables=batch.tables | {"second_replies": bytes(6)}),
    ),
    "P1: cloud-0 had synced position 4, but restarted at 2": lambda history: restart_node(
        history, "cloud-0", 2, []
    ),
    "P3: gateway-0 restarted without a vote that it had synced: sensor 3 in round 3": lambda history: (
        restart_node(history, "gateway-0", 2, [0, 1, 2])
    ),
    "nonce: sensor": lambda history: alter_table(
        history, "nonces", 2, lambda rows: np.concatenate([rows, rows[:1]])
    ),
}


def test_true_history_passes_also_when_it_is_spread_over_directories(history):
    alter_records(history, records.Record, lambda record: record)
    for number, path in enumerate(list(history.iterdir())):
        (history / f"machine-{number % 3}").mkdir(exist_ok=True)
        path.rename(history / f"machine-{number % 3}" / path.name)
    verdict = check_history(history)
    assert verdict.violations == verdict.uncompared_rounds == []
    assert verdict.votes.counted == verdict.votes.acknowledged == 3 * SENSOR_COUNT


@pytest.mark.parametrize("expected", TAMPERINGS)
def test_tampered_history_is_caught(history, expected):
    TAMPERINGS[expected](history)
    violations = list_violations(history)
    assert any(expected in violation for violation in violations), violations


@pytest.mark.parametrize(
    ("round_number", "is_recorded", "is_finished", "is_pending"),
    [
        pytest.param(3, True, False, True, id="no_later_round"),
        pytest.param(2, True, False, True, id="only_the_open_round_committed"),
        pytest.param(1, True, False, False, id="log_not_stalled"),
        pytest.param(3, False, False, False, id="no_gateway_recorded_the_loss"),
        pytest.param(3, True, True, False, id="run_finished"),
    ],
)
def test_unanswered_vote_is_pending_only_if_a_gateway_recorded_it_and_the_log_stalled(
    history, round_number, is_recorded, is_finished, is_pending
):
    drop_vote_silently(history, round_number)
    if is_recorded:
        record_lost_vote(history, round_number)
    if not is_finished:
        drop_records(history, records.RunFinished)
    verdict = check_history(history)
    assert (verdict.votes.pending, verdict.votes.unaccounted) == (is_pending, not is_pending)
    assert ("neither counted nor reported" in str(verdict.violations)) is not is_pending


@pytest.mark.parametrize("is_behind_batch", [False, True])
def test_lost_vote_must_be_in_the_entry_that_uses_its_gateways_next_report(history, is_behind_batch):
    """Gateway 0 records the loss just before its report for round 3, after which the log stalls."""
    drop_vote_silently(history, 2)
    drop_records(history, records.RunFinished)
    requests = load_history(history).iterate_records(records.ReportRequested)
    time_s = min(request.time_s for _, request in requests if request.round_number == 3) - 1e-6
    earlier = UncountedVote(1, SENSOR_COUNT, Outcome.LOST)
    batches = [earlier] * is_behind_batch + [UncountedVote(2, 0, Outcome.LOST)]
    if is_behind_batch:
        alter_entry(history, 3, lambda entry: replace(entry, uncounted=(earlier,)))
    with (history / "gateway-0.0.records").open("ab") as file:
        for vote in batches:
            body = msgspec.msgpack.encode(records.VotesUncounted(time_s, [vote]))
            file.write(files.FRAME_HEADER.pack(len(body), zlib.crc32(body)) + body)
    votes = check_history(history).votes
    assert (votes.pending, votes.unaccounted) == (is_behind_batch, not is_behind_batch)


def test_time_in_which_a_sensor_is_unreachable_is_no_release_delay(history):
    set_rollout_wakes(history, [(11, UNREACHABLE), (20, UNREACHABLE), (30, WAITING), (30.9, DELIVERED)])
    assert list_violations(history) == []


def test_vote_of_a_stalled_run_is_not_pending_once_its_sensor_has_an_outcome(history):
    drop_records(history, records.RunFinished)
    remove_counted_vote(history)
    record_lost_vote(history, 3)
    alter_table(history, "outcomes", 4, set_column("outcome", Outcome.UNKNOWN))
    votes = check_history(history).votes
    assert (votes.pending, votes.unaccounted) == (0, 1)


@pytest.mark.parametrize("survivor", range(3))
def test_any_one_cloud_node_suffices_to_compare_the_learning_state(history, survivor):
    for index in {0, 1, 2} - {survivor}:
        drop_records(history, records.LearningCheckpoint, f"cloud-{index}")
    assert list_violations(history) == []
    alter_records(history, records.LearningCheckpoint, alter_score_history)
    assert list_violations(history) == ["P3: the counted votes do not give the learning state of version 3"]


def test_verify_lists_the_rounds_of_an_unfinished_run_that_no_checkpoint_follows(history):
    drop_records(history, records.RunFinished)
    drop_records(history, records.LearningCheckpoint)
    process = run_command("verify", history)
    assert process.returncode == 0 and "No checkpoint follows rounds 1, 2, 3:" in process.stdout


def test_other_rounding_is_no_violation_but_wrong_votes_still_are(tmp_path, monkeypatch):
    run_scenario_keys(tmp_path, rounds=5, fleet={"sensors": 40, "districts": 2})
    history = tmp_path / "run" / "history"
    alter_records(history, records.DiskContents, lambda record: replace(record, arithmetic="another"))
    monkeypatch.setenv("OPENBLAS_CORETYPE", "Nehalem")
    process = run_command("verify", history)
    assert process.returncode == 0 and "round differently" in process.stdout
    alter_records(history, records.VotePayloads, lambda votes: replace(votes, payloads=votes.payloads[::-1]))
    violations = list_violations(history)
    assert "do not give version 4" in str(violations) and len(violations) == 5


def test_vote_counted_twice_is_caught_with_other_rounding(tmp_path, monkeypatch):
    def decode_doubled_vote(settings, round_number, sensor_indexes, payloads):
        factors = np.where((sensor_indexes == 7) & (round_number == 2), 2, 1).astype(np.float32)
        return factors[:, None] * decode_votes(settings, round_number, sensor_indexes, payloads)

    with monkeypatch.context() as patch:
        patch.setattr(tally, "decode_votes", decode_doubled_vote)
        fleet = {"sensors": 150, "districts": 2}
        run_scenario_keys(
            tmp_path, rounds=3, fleet=fleet, availability={"miss_rate": 0.0}, aggregation={"rule": "mean"}
        )
    history = tmp_path / "run" / "history"
    alter_records(history, records.DiskContents, lambda record: replace(record, arithmetic="another"))
    monkeypatch.setenv("OPENBLAS_CORETYPE", "Nehalem")
    process = run_command("verify", history)
    assert process.returncode == 1 and "round 2 did not count the vote of sensor 7 once" in process.stdout


def test_clock_skew_is_tolerated_only_up_to_the_stated_bound(history):
    alter_records(
        history, records.Record, lambda record: replace(record, time_s=record.time_s - 60), "gateway"
    )
    assert check_history(history, clock_skew_s=61).violations == []
    assert check_history(history, clock_skew_s=1).violations != []


def test_partial_last_frame_of_a_killed_process_is_ignored(history):
    with (history / "gateway-0.0.records").open("ab") as file:
        file.write(files.FRAME_HEADER.pack(100, 0) + b"partial")
    (history / "gateway-0.1.records").write_bytes(files.FILE_MAGIC[:5])
    assert check_history(history).violations == []


@pytest.mark.parametrize("name", ["cloud-1.0.records", "gateway-4.0.records", "gateway-4.0.votes"])
def test_missing_or_truncated_file_is_a_violation(history, name):
    size_bytes = (history / name).stat().st_size
    os.truncate(history / name, size_bytes - 1)
    assert f"files: {name} has {size_bytes - 1} of" in str(check_history(history).violations[0])
    (history / name).unlink()
    assert f"files: {name} has 0 of" in str(check_history(history).violations[0])


def test_history_of_0_4_0_is_refused_with_advice(history):
    """Its rounds have another threshold arithmetic, so recomputing them would report false violations."""
    path = history / "gateway-0.0.records"
    path.write_bytes(b"maskvote history 2\n" + path.read_bytes().removeprefix(files.FILE_MAGIC))
    with pytest.raises(InputError, match="the release of maskvote that wrote it"):
        check_history(history)


def test_directory_without_a_history_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match="no history files"):
        check_history(tmp_path)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(position=st.floats(0, 1, exclude_max=True), mask=st.integers(1, 255))
def test_damaged_file_never_yields_an_altered_record(true_history, tmp_path_factory, position, mask):
    original, damaged = (
        true_history / "gateway-0.0.records",
        tmp_path_factory.getbasetemp() / "damaged.0.records",
    )
    data = bytearray(original.read_bytes())
    data[int(position * len(data))] ^= mask
    damaged.write_bytes(data)
    with pytest.raises(InputError, match=re.escape(str(damaged))):
        list(files.read_records(damaged))


@pytest.mark.parametrize("frame", [0, 5, -1])
@pytest.mark.parametrize("byte", [2, 3])
def test_damaged_frame_size_hides_no_later_record(history, frame, byte):
    path = history / "gateway-0.0.records"
    offset, data = list(files.read_records(path))[frame][0], bytearray(path.read_bytes())
    data[offset + byte] ^= 1
    path.write_bytes(data)
    with pytest.raises(InputError, match=f"offset {offset} has the damaged size"):
        check_history(history)


def test_every_truncation_yields_the_complete_records_before_it(history):
    path = history / "gateway-0.0.records"
    expected = list(files.read_records(path))
    for size_bytes in reversed(range(path.stat().st_size)):
        os.truncate(path, size_bytes)
        complete_count = max(0, sum(offset <= size_bytes for offset, _ in expected) - 1)
        assert list(files.read_records(path)) == expected[:complete_count]


@settings(derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(st.integers(0, 2), st.integers(0, 12).map(lambda step: 900.0 * step), st.integers(0, 1024))
    )
)
def test_worst_hour_matches_a_naive_scan(datagrams):
    history = History(
        None,
        tables={
            "datagrams": np.array([(*row, 0) for row in datagrams[::2]], records.DATAGRAM_ROW),
            "listening": np.array(
                [(*row[:2], row[2] + 48) for row in datagrams[1::2]], records.LISTENING_ROW
            ),
        },
    )
    expected = [
        max(
            sum(
                size + 48
                for owner, time_s, size in datagrams
                if owner == sensor and start_s <= time_s <= start_s + 3600
            )
            for start_s in range(0, 12_000, 300)
        )
        for sensor in range(3)
    ]
    assert measure_airtime(history, 8.0, 3).worst_hour.tolist() == expected
