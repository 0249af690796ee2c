import csv
import os
import subprocess
import sys
import time
from contextlib import suppress

import numpy as np
import psutil
import pytest

from maskvote.cli.predict import run_predict_command
from maskvote.errors import InputError
from maskvote.model.model_file import predict_clips, save_model
from maskvote.recordings.audio import load_features
from tests.recordings.clip_files import create_model, generate_samples, write_clip


def test_prints_one_row_per_clip_in_manifest_order(tmp_path, capsys):
    model, names = create_model(), [f"{9 - index}, x.flac" for index in range(9)]
    save_model(tmp_path / "model.maskvote", model)
    paths = [
        write_clip(tmp_path / name, generate_samples(seed, 8000, 0.6)) for seed, name in enumerate(names)
    ]
    (tmp_path / "clips.csv").write_text("path;label\n" + "".join(f"{name};unknown\n" for name in names))
    run_predict_command(tmp_path / "model.maskvote", tmp_path / "clips.csv")
    header, *rows = csv.reader(capsys.readouterr().out.splitlines())
    scores, is_leak = predict_clips(model, load_features(paths))
    assert header == ["path", "score", "label", "uncertain"]
    assert [(path, np.float32(score), label) for path, score, label, _ in rows] == list(
        zip(names, scores, np.where(is_leak, "leak", "no_leak"), strict=True)
    )


def test_a_sample_rate_below_the_model_is_scored_with_a_warning(tmp_path, capsys):
    save_model(tmp_path / "model.maskvote", create_model())
    for rate in (8000, 4000, 48000):
        write_clip(tmp_path / f"{rate}.wav", generate_samples(1, rate), rate)
    (tmp_path / "clips.csv").write_text("path\n8000.wav\n4000.wav\n48000.wav\n")
    run_predict_command(tmp_path / "model.maskvote", tmp_path / "clips.csv")
    output = capsys.readouterr()
    assert len(output.out.splitlines()) == 4
    assert f"1 of 3 clips (first: {tmp_path / '4000.wav'})" in output.err


def test_prints_nothing_if_a_clip_is_unusable(tmp_path, capsys):
    save_model(tmp_path / "model.maskvote", create_model())
    write_clip(tmp_path / "a.wav", generate_samples(1))
    write_clip(tmp_path / "b.wav", np.zeros(4000))
    (tmp_path / "clips.csv").write_text("path\na.wav\nb.wav\n")
    with pytest.raises(InputError, match=r"clips\.csv: line 3: column 'path': value 'b\.wav' is silent"):
        run_predict_command(tmp_path / "model.maskvote", tmp_path / "clips.csv")
    assert capsys.readouterr().out == ""


def test_an_uncertain_clip_is_marked_and_its_cause_is_named(tmp_path, capsys):
    save_model(tmp_path / "model.maskvote", create_model())
    samples = generate_samples(1, 8000, 0.6)
    write_clip(tmp_path / "a.wav", samples)
    write_clip(tmp_path / "b.wav", 32768 * samples, subtype="FLOAT")
    (tmp_path / "clips.csv").write_text("path\na.wav\nb.wav\n")
    run_predict_command(tmp_path / "model.maskvote", tmp_path / "clips.csv")
    output = capsys.readouterr()
    assert [row["uncertain"] for row in csv.DictReader(output.out.splitlines())] == ["false", "true"]
    assert output.err.count("\n") == 1 and "b.wav) are uncertain (level)" in output.err


def test_names_outside_the_locale_s_encoding_are_found_and_printed(tmp_path):
    save_model(tmp_path / "model.maskvote", create_model())
    name = "\u0142\u0105ka.wav".encode()
    write_clip(tmp_path / "a.wav", generate_samples(1)).rename(tmp_path / os.fsdecode(name))
    (tmp_path / "clips.csv").write_bytes(b"path\n" + name)
    command = [sys.executable, "-m", "maskvote", "predict", "model.maskvote", "clips.csv"]
    environment = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert subprocess.check_output(command, cwd=tmp_path, env=environment).splitlines()[1].startswith(name)


def test_clip_in_place_of_the_manifest_is_named_as_such(tmp_path):
    save_model(tmp_path / "model.maskvote", create_model())
    with pytest.raises(InputError, match="this is a clip; expected a CSV file"):
        run_predict_command(tmp_path / "model.maskvote", write_clip(tmp_path / "a.WAV", generate_samples(1)))


@pytest.mark.skipif(sys.platform != "linux" or len(os.sched_getaffinity(0)) < 2, reason="needs workers")
@pytest.mark.parametrize("killed", ["command", "worker"])
def test_all_processes_end_when_one_is_killed(tmp_path, killed):
    save_model(tmp_path / "model.maskvote", create_model())
    write_clip(tmp_path / "a.wav", generate_samples(1))
    (tmp_path / "clips.csv").write_text("path\n" + "a.wav\n" * 100_000)
    cores = sorted(os.sched_getaffinity(0))[:2]
    process = psutil.Popen(
        [sys.executable, "-m", "maskvote", "predict", "model.maskvote", "clips.csv"],
        cwd=tmp_path,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    )
    while len(workers := process.children()) < 2:
        assert process.poll() is None
        time.sleep(0.02)
    try:
        (process if killed == "command" else workers[0]).kill()
        output, errors = process.communicate(timeout=120)  # A remaining worker would keep the pipes open.
    finally:
        for remaining in (process, *workers):
            with suppress(psutil.NoSuchProcess):
                remaining.kill()
    assert output == b""
    if killed == "worker":
        assert process.returncode == 3 and b"was killed" in errors and b"Traceback" not in errors
