import numpy as np
import pytest

from maskvote import api
from maskvote.model.model_file import predict_clips, save_model
from maskvote.recordings.audio import load_clip_features
from tests.recordings.clip_files import create_model, generate_samples, write_clip, write_manifest


def test_waveform_file_and_manifest_give_the_same_prediction(tmp_path):
    save_model(tmp_path / "model.maskvote", create_model())
    model, samples = api.load_model(str(tmp_path / "model.maskvote")), generate_samples(1, 16000, 1)
    path = write_clip(tmp_path / "a.wav", samples, 16000, "FLOAT")
    (tmp_path / "clips.csv").write_text("path\na.wav\n")
    scores, is_leak = predict_clips(model, load_clip_features(path)[None])
    expected = [api.Prediction(scores.item(), is_leak.item(), path)]
    assert (
        api.predict_files(model, [str(path)])
        == api.predict_manifest(model, tmp_path / "clips.csv")
        == expected
    )
    for waveform in (samples, samples.tolist(), np.stack([samples, -samples], 1)):
        assert api.predict_waveform(model, waveform, 16000) == api.Prediction(scores.item(), is_leak.item())


@pytest.mark.parametrize(
    ("samples", "sample_rate_hz", "message"),
    [
        (np.ones(8000, np.int16), 8000, "dtype int16"),
        (np.zeros(8000), 8000, "is silent"),
        (np.ones((2, 8000)), 8000, r"shape \(2, 8000\)"),
        (generate_samples(1), 8, "sample_rate_hz is 8"),
    ],
)
def test_unusable_waveforms_are_refused(samples, sample_rate_hz, message):
    with pytest.raises(api.InputError, match=message):
        api.predict_waveform(create_model(), samples, sample_rate_hz)


def test_a_sample_rate_below_the_model_warns():
    with pytest.warns(UserWarning, match="1 of 1 clips"):
        api.predict_waveform(create_model(), generate_samples(1, 4000), 4000)


def test_export_accepts_only_known_formats(tmp_path):
    assert api.export_model(create_model(), str(tmp_path), "onnx") == [tmp_path / "model.onnx"]
    with pytest.raises(api.InputError, match="format is 'tflite'"):
        api.export_model(create_model(), tmp_path, ["tflite"])


def test_scenario_on_recordings_gives_a_model_that_matches_its_summary(tmp_path):
    splits = ["train"] * 120 + ["validation"] * 60 + ["test"] * 40
    rows = [
        (f"{index}.wav", f"s{index % 15}", f"d{index % 3}", ["leak", "no_leak"][index % 2], split)
        for index, split in enumerate(splits)
    ]
    scenario = {"rounds": 3, "availability": {"miss_rate": 0.0}, "model": {"width": 6}}
    result = api.run_scenario(scenario, tmp_path / "run", recordings=write_manifest(tmp_path, rows), seed=2)
    assert (result.summary["committed_rounds"], result.summary["violations"]) == (3, [])
    predictions = api.predict_files(result.model, [tmp_path / row[0] for row in rows[-40:]])
    accuracy = np.mean(
        [prediction.is_leak == (index % 2 == 0) for index, prediction in enumerate(predictions)]
    )
    assert result.summary["balanced_accuracy"] == pytest.approx(100 * accuracy, abs=0.06)


def test_invalid_scenario_raises_the_message_of_the_command(tmp_path):
    with pytest.raises(api.InputError, match=r"^\S*scenario\.toml: .*roundz"):
        api.run_scenario({"roundz": 3}, tmp_path / "run")


@pytest.mark.parametrize("rate", [np.array(8000), np.array([[8000.0]]), np.int16(8000)])
def test_sample_rate_may_come_from_numpy(rate):
    model, samples = create_model(), generate_samples(1, 8000, 1)
    assert api.predict_waveform(model, samples, rate) == api.predict_waveform(model, samples, 8000)
    with pytest.raises(api.InputError, match="expected one number"):
        api.predict_waveform(model, samples, "8000")


def test_recordings_of_a_mapping_are_relative_to_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "manifest.csv").write_text("path\n")
    with pytest.raises(api.InputError, match="has no column 'sensor_id'"):
        api.run_scenario({"signals": {"recordings": "manifest.csv"}}, "run")
