from benchmarks.field import nights, soundscape


def test_a_week_on_real_nodes_that_fail_loses_nothing_and_notices_the_season(tmp_path, monkeypatch):
    monkeypatch.setattr(soundscape, "SEASON_GAIN_DB", 6.0)
    monkeypatch.setattr(soundscape, "LEAKS_PER_1000", 20)
    monkeypatch.setattr(nights, "SURVEY_SHARE", 0.4)
    arguments = "--seed 1 --sensors 60 --districts 3 --nights 5 --season-night 1 --retraining-delay-nights 2"
    # Two rounds of 60 sensors with hardly any leak do not improve on version 0, so the gate's verdict varies.
    arguments += " --overrule-gate"
    options = nights.parse_options(f"{arguments} --rounds 2 --width 4 --test-clips 50 --step-s 10800".split())
    result = nights.Month(options, tmp_path).run_nights()
    assert result["faults"] == ["leader killed", "gateway wiped"]
    assert result["listed_alarms"] > 0 == result["lost_alarms"] == result["sensors_with_wrong_labels"]
    assert result["labels"] >= result["confirmed_labels"] > 0
    assert result["drift_alert_nights"][0] == 2 and len(result["accuracy_by_release"]) == 2
    assert all("trusted " in note for note in result["gate_notes"].values())
    assert result["are_muted_sensors_listed"]
