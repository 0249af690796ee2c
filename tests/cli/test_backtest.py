"""`maskvote backtest` on an archive of WAV files."""

import csv
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from tests.upgrade import clips

NIGHT_COUNT, ONSET_NIGHTS = 16, {"A": 10, "B": 10, "C": 0, "Q": 99}
FLEET = "sensor_id,district_id,latitude,longitude\nA,D,59.9,10.7\nB,D,59.901,10.7\nC,D,59.95,10.7\nQ,D,,\n"


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    """A and its neighbor B hear a leak from 2031-03-11 on, and C another one throughout."""
    directory = tmp_path_factory.mktemp("archive")
    with tarfile.open(Path(__file__).parents[1] / "upgrade/release-0.5.0.tar.xz") as release:
        (directory / "model").write_bytes(release.extractfile("model.maskvote").read())
    clips.write_clips(directory / "clips", 102, [8000] * 2)
    rows = [
        f"clips/{int(night >= onset)}.wav,{name},2031-03-{1 + night:02}T02:00:00"
        for night in range(NIGHT_COUNT)
        for name, onset in ONSET_NIGHTS.items()
    ]
    (directory / "fleet.csv").write_text(FLEET)
    return directory, rows


def run_backtest(archive, rows, *options):
    directory = archive[0]
    (directory / "nights.csv").write_text("\n".join(["path,sensor_id,recorded_at", *rows]) + "\n")
    command = [sys.executable, "-m", "maskvote", "backtest", "model", "nights.csv", "--fleet", "fleet.csv"]
    return subprocess.run([*command, *map(str, options)], cwd=directory, capture_output=True, text=True)


def read_visits(result, *columns):
    assert result.returncode == 0, result.stderr
    return [tuple(map(row.get, columns)) for row in csv.DictReader(result.stdout.splitlines())]


def test_each_leak_gets_one_visit_in_the_local_morning(archive):
    result = run_backtest(archive, archive[1], "--time-zone", "Europe/Oslo")
    assert read_visits(result, "sensor_id", "queued_at", "reason", "group_size") == [
        ("C", "2031-03-07T05:00:00+01:00", "survey", "1"),
        ("A", "2031-03-13T05:00:00+01:00", "rise", "2"),
    ]
    shuffled = [row.replace(",A,", ",a,") for row in (*archive[1][::-1], *archive[1][:9])]
    assert run_backtest(archive, shuffled, "--time-zone", "Europe/Oslo").stdout == result.stdout


def test_orders_give_the_outcomes_and_totals(archive, tmp_path):
    (tmp_path / "orders.csv").write_text(
        "sensor_id,start,end,label\nB,2031-03-11,2031-03-20,leak\nC,2031-01-01,2031-03-02,leak\n"
    )
    result = run_backtest(archive, archive[1], "--orders", tmp_path / "orders.csv")
    assert read_visits(result, "sensor_id", "outcome") == [("C", "no_leak"), ("A", "leak")]
    assert "1 closed as leak, and 1 as no_leak" in result.stderr


def test_short_archive_says_why_it_has_no_visit(archive):
    result = run_backtest(archive, archive[1][:8])
    assert read_visits(result) == [] and "needs 6 nights" in result.stderr


@pytest.mark.parametrize(
    ("row", "options", "message"),
    [
        ("clips/0.wav,Z,2031-03-01T02:00:00", (), "'Z' is not in the fleet file"),
        ("clips/0.wav,A,never", (), "recorded_at"),
        ("clips/9.wav,A,2031-03-01T03:00:00", (), "clips/9.wav"),
        ("", ("--visits-per-day", "1e999999999"), "--visits-per-day '1e999999999'"),
        ("", ("--visits-per-day", "0"), "--visits-per-day '0'"),
    ],
)
def test_bad_input_is_named(archive, row, options, message):
    result = run_backtest(archive, [*archive[1], row], *options)
    assert (result.returncode, result.stdout) == (2, "") and message in result.stderr
