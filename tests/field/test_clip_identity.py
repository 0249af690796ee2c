"""A recording counts exactly once, whatever happens to its files and their names."""

import csv
import os
import shutil
from pathlib import Path

import numpy as np
import pytest

from maskvote.cloud.field.queries import evaluate_release
from maskvote.cloud.field.sensor_nights import build_nights, date_journal, group_scored_batches
from maskvote.cloud.state import commands
from maskvote.field.night_calendar import load_calendar
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import THRESHOLD_BIN, BatchSource
from maskvote.sensor import clip_history, local_clips, rescoring
from maskvote.sensor.clip_import import import_clips
from tests.field.file_operations import FILE_OPERATIONS, apply_file_operation, import_with_alarms
from tests.field.recording_sensor import RecordingSensor, convert_hour


def list_entries(sensor):
    return sensor.process._agent.journal.entries


def count_recorded_clips(sensor):
    """The first scan's clips count too."""
    return sum(entry.batch.clip_count for entry in list_entries(sensor) if not entry.batch.is_imported)


def deploy_release(sensor, hour):
    previous_number = sensor.process._agent.release.number
    sensor.run_command(commands.RollBack(1))
    sensor.cluster.scheduler.run_for(5)
    sensor.run_wake(hour, hour + 1)
    sensor.run_wake(hour + 1)
    assert sensor.process._agent.release.number > previous_number
    return sensor.process._agent.release.number


@pytest.mark.parametrize(("is_moved", "has_hashes"), [(False, True), (True, True), (False, False)])
def test_clips_count_once_after_their_features_are_rounded_differently(
    tmp_path, monkeypatch, is_moved, has_hashes
):
    """A change of permissions decodes a file again, here as another processor would. 0.5.0 had no hashes."""
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    with monkeypatch.context() as patch:
        if not has_hashes:
            patch.setattr(local_clips, "_read_file_hash", lambda _: b"")
        sensor.run_nights(["QLL"], wake_hour=9)
    analyze_file = local_clips.analyze_file

    def analyze_with_other_rounding(*arguments):
        analysis = analyze_file(*arguments)
        analysis.features[...] = np.nextafter(analysis.features, np.float32(np.inf))
        return analysis

    monkeypatch.setattr(local_clips, "analyze_file", analyze_with_other_rounding)
    paths = list(sensor.directory.iterdir())
    (sensor.directory / "moved").mkdir()
    for path in paths:
        path.chmod(0o600)
        if is_moved:
            path.rename(sensor.directory / "moved" / path.name)
    for hour in (10, 20, 34):
        sensor.run_wake(hour)
    assert count_recorded_clips(sensor) == len(sensor.process._history.clips.names) == 3


@pytest.mark.parametrize("operation", FILE_OPERATIONS)
def test_copies_count_once_in_scores_outcomes_and_votes(tmp_path, monkeypatch, operation):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights(["QLL"], wake_hour=9)
    for index in range(2):
        apply_file_operation(operation, min(sensor.directory.glob("*.wav")), f"copy{index}.wav")
    names = [str(path.relative_to(sensor.directory)) for path in sensor.directory.rglob("*.wav")]
    (sensor.directory / "labels.csv").write_text("path,label\n" + "".join(f"{name},leak\n" for name in names))
    sensor.run_wake(10)
    deploy_release(sensor, 11)
    (entry,) = list_entries(sensor)
    assert (entry.batch.clip_count, entry.batch.positive_count, entry.batch.outcomes) == (3, 2, (0, 1, 0, 2))
    assert sensor.process._history.get_label_values().tolist() == [LabelValue.LEAK] * 3
    with (tmp_path / "state/scores.csv").open() as file:
        assert {row["path"] for row in csv.DictReader(file)} == set(names) - {"latest.wav"}


def test_a_copy_that_appears_with_its_stamped_original_takes_its_date(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_wake(0)
    (sensor.directory / "night").mkdir()
    clip = sensor.write_clip(0, "Q", name="night/clip.wav")
    Path(f"{clip}.stamp").write_text(f"1\n{int(sensor.machine.host.clock.get_time_s())}.00 0.00\n")
    shutil.copy2(clip, sensor.directory / "archived.wav")
    (sensor.directory / "latest.wav").symlink_to(clip)
    sensor.run_wake(1)
    assert [(entry.batch.source, entry.batch.clip_count) for entry in list_entries(sensor)] == [
        (BatchSource.STAMPS, 1)
    ]
    assert set(sensor.process._history.listed_rows) == {"night/clip.wav", "archived.wav"}


@pytest.mark.parametrize("mode", ["stamps_once", "once"])
def test_each_night_counts_although_every_boot_repeats_the_name_and_file_time(tmp_path, monkeypatch, mode):
    sensor, hours = RecordingSensor(tmp_path, monkeypatch, mode), [24 * day + 2 for day in range(6)]
    sensor.run_wake(-12, 2)
    for hour, letter in zip(hours, "QQQLLL", strict=True):
        error_s = -86400 * (hour // 24) + hour // 24  # Its clock restarts with a second of jitter.
        sensor.clock_error_s = error_s
        sensor.record_clip(hour, letter, error_s, "20310101T020000Z.wav")
        sensor.run_wake(hour + 4)
    assert count_recorded_clips(sensor) == 6
    assert sensor.list_states() == ["LEAK"]


def test_a_new_stamp_is_a_new_recording_even_with_the_same_audio_name_and_time(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    for day in range(3):
        sensor.run_wake(24 * day)
        clip = sensor.write_clip(0, "L")
        Path(f"{clip}.stamp").write_text(f"1\n{int(sensor.machine.host.clock.get_time_s())}.00 0.00\n")
        sensor.run_wake(24 * day + 6)
    assert count_recorded_clips(sensor) == len(sensor.process._history.clips.names) == 3


@pytest.mark.parametrize("stamp_format", ["current", "current_unscanned", "0.4.0"])
def test_a_ring_buffer_keeps_raising_alarms_after_its_import(tmp_path, monkeypatch, stamp_format):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-80, -12)
    clips = [sensor.write_clip(24 * day + 2, "Q", name=f"slot-{day % 2}.wav") for day in (-3, -2)]
    import_clips([sensor.directory], sensor.directory)
    for clip in clips * (stamp_format == "0.4.0"):
        Path(f"{clip}.stamp").write_bytes(b"import\n")
    if stamp_format != "current_unscanned":
        sensor.run_wake(-12, 6)
    for day in range(5):
        sensor.write_clip(24 * day + 2, "L", name=f"slot-{day % 2}.wav")
        sensor.run_wake(24 * day + 6)
    assert count_recorded_clips(sensor) == 5
    assert sensor.list_states() == ["LEAK"]


@pytest.mark.parametrize("is_imported", [False, True])
def test_a_release_rescores_the_last_nights_after_hundreds_of_old_ones_arrive(
    tmp_path, monkeypatch, is_imported
):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QQQ", kept_count=1)
    old_clips = [sensor.write_clip(-24 * age, "Q") for age in range(10, 310)]
    if is_imported:
        import_clips(old_clips, sensor.directory)
    sensor.run_wake(60)
    number = deploy_release(sensor, 70)
    assert [entry.release for entry in list_entries(sensor)] == [number] * (303 if is_imported else 4)


def test_a_release_rescores_recorded_nights_whose_clips_were_imported_later(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights("QQQ")
    import_clips([sensor.directory], sensor.directory)
    sensor.run_wake(60)
    number = deploy_release(sensor, 70)
    assert [entry.release for entry in list_entries(sensor)] == [number] * 3
    assert len(sensor.process._history.clips.names) == 3


def test_an_import_does_not_displace_the_deleted_clips_of_the_last_nights(tmp_path, monkeypatch):
    monkeypatch.setattr(clip_history, "MAX_KEPT_CLIP_COUNT", 8)
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QQQ", kept_count=1)
    old_clips = [sensor.write_clip(-24 * age, "Q") for age in range(10, 30)]
    import_clips(old_clips, sensor.directory)
    sensor.run_wake(60)
    for clip in old_clips:
        clip.unlink()
    sensor.run_wake(61)
    assert {"2.wav", "26.wav", "50.wav"} <= set(sensor.process._history.clips.names)


def test_deleted_clips_keep_their_imported_labels_beyond_the_rescored_nights(tmp_path, monkeypatch):
    monkeypatch.setattr(clip_history, "MIN_KEPT_CLIP_COUNT", 0)
    monkeypatch.setattr(clip_history, "DELETION_GRACE_MINUTES", 0)
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QQQQ", kept_count=1)
    sensor.import_labels(4)
    sensor.fetch_labels(100)
    assert sensor.process._history.get_label_values().tolist() == [1, 2, 1, 2]
    monkeypatch.setattr(rescoring, "EVALUATED_NIGHT_COUNT", 0)
    monkeypatch.setattr(rescoring, "RESCORED_NIGHT_COUNT", 0)
    sensor.run_nights("Q", first_day=5)
    assert sensor.process._history.get_label_values().tolist() == [1, 2, 1, 2, 0]


def test_the_same_model_keeps_uncertain_nights_although_imports_have_changed_the_history(
    tmp_path, monkeypatch
):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights(["QQQ"] * 5 + ["MMM"] * 3)
    batches = [entry.batch for entry in list_entries(sensor)]
    import_clips([sensor.write_clip(-24 - index / 60, "M") for index in range(30)], sensor.directory)
    number = deploy_release(sensor, 180)
    assert [(entry.batch, entry.release) for entry in list_entries(sensor)[: len(batches)]] == [
        (batch, number) for batch in batches
    ]
    assert sensor.list_states() == ["UNCERTAIN"]


def test_a_stamp_beside_a_links_target_dates_the_clip(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_wake(0)
    clip = sensor.write_clip(0, "Q", name="../outside.wav")
    os.utime(clip, (convert_hour(-500),) * 2)
    Path(f"{clip}.stamp").write_text(f"1\n{int(sensor.machine.host.clock.get_time_s())}.00 0.00\n")
    (sensor.directory / "link.wav").symlink_to(clip)
    sensor.run_wake(1)
    assert [entry.batch.source for entry in list_entries(sensor)] == [BatchSource.STAMPS]


def test_a_file_that_is_completed_after_its_batch_was_reported_corrects_that_night(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "scans")
    sensor.run_wake(-12)
    for hour in range(2, 5 * 24, 24):
        partial = sensor.record_clip(hour, "U")
        sensor.run_wake(hour + 0.02)
        sensor.write_clip(hour + 0.03, "L", name=partial.name).write_text(
            f"[{3 + hour / 1e5}, 0, 1]".ljust(60)
        )
        os.utime(partial, (convert_hour(hour + 0.03),) * 2)
        sensor.run_wake(hour + 0.04)
        sensor.run_wake(hour + 5)
    assert [(entry.batch.positive_count, entry.batch.is_uncertain) for entry in list_entries(sensor)] == [
        (1, False)
    ] * 5
    assert sensor.list_states() == ["LEAK"]


@pytest.mark.parametrize("mode", ["stamps", "once"])
def test_a_directory_that_is_copied_without_its_times_adds_no_clip(tmp_path, monkeypatch, mode):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.write_clip(-500, "Q", name="{time:%Y%m%dT%H%M%SZ}.wav")
    sensor.write_clip(-400, "Q", name="{time:%Y-%m-%d}.wav")
    sensor.run_nights("QQQQLL")
    times_s = sensor.process._history.clips.times_s.tolist()
    for hour in (130, 134):
        shutil.copytree(sensor.directory.rename(tmp_path / f"card_{hour}"), sensor.directory)
        for path in sensor.directory.iterdir():
            os.utime(path, (convert_hour(hour),) * 2)
        sensor.run_wake(hour + 1, hour + 5)
    assert sensor.process._history.clips.times_s.tolist() == times_s
    sensor.run_nights("L", first_day=6)
    assert (count_recorded_clips(sensor), sensor.list_states()) == (9, ["LEAK"])


def test_a_scan_before_the_directory_is_mounted_forgets_no_clip(tmp_path, monkeypatch):
    monkeypatch.setattr(clip_history, "MIN_KEPT_CLIP_COUNT", 0)
    monkeypatch.setattr(rescoring, "RESCORED_NIGHT_COUNT", 1)
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights("LLQQQQ")
    for hour in (130, 600):
        unmounted = sensor.directory.rename(tmp_path / "unmounted")
        sensor.directory.mkdir()
        sensor.run_wake(hour, hour + 1)
        unmounted.replace(sensor.directory)
        sensor.run_wake(hour + 1, hour + 470)
    assert count_recorded_clips(sensor) == 6


def test_a_long_recording_that_two_distant_scans_see_is_one_clip(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12)
    sensor.write_clip(2, "U", name="night.wav")
    sensor.run_wake(2.1, 4)
    (clip := sensor.directory / "night.wav").write_text("[3, 0, 1]".ljust(90))
    os.utime(clip, (convert_hour(3),) * 2)
    sensor.run_wake(4, 9)
    sensor.run_wake(9)
    (entry,) = list_entries(sensor)
    assert (entry.batch.clip_count, entry.batch.positive_count, entry.batch.is_uncertain) == (1, 1, False)


def test_a_second_import_with_alarms_reports_each_clip_once(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    clip = sensor.write_clip(-22, "L")
    for hour, raises_alarms in enumerate((False, True)):
        (import_with_alarms if raises_alarms else import_clips)([clip], sensor.directory)
        sensor.run_wake(hour, hour + 1)
    assert sum(entry.batch.clip_count for entry in list_entries(sensor) if entry.batch.score_bin) == 1


@pytest.mark.parametrize("first_step", ["scan", "import", "import_with_alarms"])
@pytest.mark.parametrize("repeated_count", [1, 3])
def test_evaluate_counts_a_clip_once_after_further_imports(tmp_path, monkeypatch, first_step, repeated_count):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12, 6)
    clips = [sensor.write_clip(hour, "Q") for hour in (2, 3, 4)]
    if first_step != "scan":
        (import_with_alarms if first_step == "import_with_alarms" else import_clips)(clips, sensor.directory)
    sensor.run_wake(6, 7)
    for hour, raises_alarms in enumerate((False, True, False), 7):
        (import_with_alarms if raises_alarms else import_clips)(clips[:repeated_count], sensor.directory)
        sensor.run_wake(hour, hour + 1)
    sensor.import_labels(1)
    sensor.fetch_labels(12)
    sensor.cluster.scheduler.run_for(6)
    snapshot = sensor.cluster.clouds[0].node.field.take_snapshot()
    assert evaluate_release(snapshot).fleet.clip_count == len(clips)


@pytest.mark.parametrize("hours", [[3], [2.5, 3.5], [1, 3]])
def test_evaluate_counts_new_imported_clips_from_between_scanned_ones(tmp_path, monkeypatch, hours):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12, 6)
    for hour in (2, 4):
        sensor.write_clip(hour, "Q")
    sensor.run_wake(6, 7)
    import_clips([sensor.write_clip(hour, "Q", name="../{hour:g}.wav") for hour in hours], sensor.directory)
    sensor.run_wake(7, 8)
    sensor.import_labels(1)
    sensor.fetch_labels(12)
    sensor.cluster.scheduler.run_for(6)
    snapshot = sensor.cluster.clouds[0].node.field.take_snapshot()
    assert evaluate_release(snapshot).fleet.clip_count == 2 + len(hours)


def import_clips_of_three_nights(directory, monkeypatch, letters, imported, is_scanned=True):
    """Return the dated journals. Unless `is_scanned`, no scan has seen the `imported` clips of each night."""
    sensor, clips = RecordingSensor(directory, monkeypatch), []
    (directory / "card").mkdir()
    sensor.run_wake(-12, 8)
    for day in range(3):
        paths = [sensor.write_clip(hour, letter) for hour, letter in enumerate(letters, 24 * day - 4)][
            imported
        ]
        clips += paths if is_scanned else [path.rename(directory / "card" / path.name) for path in paths]
        sensor.run_wake(24 * day + 8, 24 * day + 32 if day < 2 else 61)
    sensor.run_wake(61, 66)
    import_with_alarms(clips, sensor.directory)
    for hour in (66, 71):
        sensor.run_wake(hour, hour + 5)
    return read_journals(sensor, 72)


def summarize_nights(journals):
    nights = build_nights(journals, [], load_calendar(), convert_hour(72)).nights
    return [(night.clip_count, night.score_bin > THRESHOLD_BIN) for night in nights]


@pytest.mark.parametrize("imported", [slice(2, 9), slice(0, 12), slice(5, 6)])
def test_an_import_of_some_scanned_clips_changes_no_evaluated_count(tmp_path, monkeypatch, imported):
    journals = import_clips_of_three_nights(tmp_path, monkeypatch, "QQQLLLLLQQQQ", imported)
    groups = group_scored_batches(journals, is_for_alarms=False)
    assert sum(stored.batch.clip_count for group in groups.values() for stored, _ in group) == 36


@pytest.mark.parametrize("imported", [slice(2, 9), slice(0, 12), slice(5, 6)])
def test_an_import_of_some_scanned_clips_changes_no_night(tmp_path, monkeypatch, imported):
    journals = import_clips_of_three_nights(tmp_path, monkeypatch, "QQQLLLLLQQQQ", imported)
    assert summarize_nights(journals) == [(12, False)] * 3


def read_journals(sensor, hour):
    sensor.cluster.scheduler.run_for(6)
    journals = sensor.cluster.clouds[0].node.reports.read_journals(0)
    return [date_journal(journal, load_calendar(), convert_hour(hour)) for journal in journals]


@pytest.mark.parametrize("is_journal_replaced", [False, True])
def test_an_import_counts_clips_that_a_scan_found_after_their_night(
    tmp_path, monkeypatch, is_journal_replaced
):
    """The copies appear in a sleep that ends early, so their file times lie within the planned one."""
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_wake(-12, 8)
    own = sensor.write_clip(2, "Q")
    sensor.run_wake(8, 32)
    copies = [sensor.write_clip(hour, "L") for hour in (3, 4)]
    sensor.run_wake(13, 14)
    import_with_alarms([own, *copies], sensor.directory)
    sensor.run_wake(14, 15)
    if is_journal_replaced:
        sensor.machine.boot()
        sensor.machine.node.reporter.replace_journal("the test")
    for hour in (15, 16):
        sensor.run_wake(hour, hour + 1)
    assert summarize_nights(read_journals(sensor, 17))[0] == (3, True)


def test_an_import_of_a_first_scans_clips_counts_each_clip_once(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    clips = [sensor.write_clip(hour, letter) for hour, letter in enumerate("QQQLL")]
    sensor.run_wake(8, 9)
    for hour, imported in enumerate((clips[3:], clips), 9):
        import_with_alarms(imported, sensor.directory)
        sensor.run_wake(hour, hour + 1)
    sensor.run_wake(11, 12)
    assert summarize_nights(read_journals(sensor, 12)) == [(5, False)]


def test_imported_clips_between_scanned_ones_count_in_their_nights(tmp_path, monkeypatch):
    journals = import_clips_of_three_nights(tmp_path, monkeypatch, "QLLLQLQLLLQL", slice(1, 10, 2), False)
    assert summarize_nights(journals) == [(12, True)] * 3
