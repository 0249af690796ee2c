import pytest

from tests.field.random_histories import check_history
from tests.field.recording_sensor import RecordingSensor


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 6, 30])
def test_stamped_clips_give_the_right_alarms_and_no_wrong_label(tmp_path, monkeypatch, seed):
    result = check_history(RecordingSensor(tmp_path, monkeypatch), seed, "stamps", False)
    assert result["right_labels_of_1_days"]
    assert not any(count for name, count in result.items() if name.startswith("wrong"))


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 30752])
def test_a_continuing_leak_raises_its_alarm_without_stamps(tmp_path, monkeypatch, seed):
    assert check_history(RecordingSensor(tmp_path, monkeypatch), seed, "generated", True) == {
        "missed_leaks": False
    }


@pytest.mark.parametrize("seed", [20105, 20203, 20433, 20787, 30695])
def test_unmeasured_clock_steps_cause_no_wrong_label(tmp_path, monkeypatch, seed):
    result = check_history(RecordingSensor(tmp_path, monkeypatch), seed, "generated", False)
    assert result["right_labels_of_1_days"]
    assert not any(count for name, count in result.items() if name.startswith("wrong"))


@pytest.mark.parametrize(("mode", "seed"), [*(("stamps", seed) for seed in range(5)), ("generated", 1)])
def test_copies_links_imports_and_reused_names_change_no_alarm_or_label(tmp_path, monkeypatch, mode, seed):
    result = check_history(RecordingSensor(tmp_path, monkeypatch), seed, mode, False, changes_files=True)
    assert result["right_labels_of_1_days"]
    assert not any(count for name, count in result.items() if name.startswith("wrong"))
