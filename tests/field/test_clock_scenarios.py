"""Clips in, alarms and labels out, for each history of clock_scenarios.py."""

import re

import pytest

from tests.field.clock_scenarios import ENDED, OPEN, RIGHT, SCENARIOS
from tests.field.recording_sensor import HOUR_S, INSTALLATION_HOUR, RecordingSensor, convert_hour


def run_scenario(sensor, scenario):
    """Return the last hour."""
    days = [(24 * day, letter) for day, letter in enumerate(scenario.nights)]
    clips = scenario.clips or {
        start + hour: letter for start, letter in days for hour in scenario.clip_hours if letter != " "
    }
    wakes = scenario.wakes or [start + hour for start, _ in days for hour in scenario.wake_hours]
    wakes = [INSTALLATION_HOUR, *(hour for hour in wakes if hour // 24 not in scenario.days_without_wake)]
    upgrades = dict([scenario.upgrade] if scenario.upgrade else [])
    if scenario.is_gateway_down:
        sensor.cluster.gateways[0].kill()
    for hour in sorted({*clips, *wakes, *upgrades}):
        sensor.clock_error_s = round(HOUR_S * scenario.error(hour))
        sensor.cluster.radio.loss_rate = float(hour // 24 in scenario.days_without_contact)
        if hour in upgrades:
            sensor.downgrade_state(upgrades[hour])
        if hour in clips:
            error_s = round(HOUR_S * (scenario.recorder_error or scenario.error)(hour))
            sensor.write_clip(hour, clips[hour], error_s, scenario.file_name)
        for _, file_hour, letter in (copy for copy in scenario.copies if copy[0] == hour):
            sensor.write_clip(file_hour, letter, name="copy{hour:g}.wav")
        if hour in wakes:
            # The sensor plans at most a day's sleep, so a longer time without power is unplanned.
            sensor.run_wake(hour, min([hour + 24, *(other for other in wakes if other > hour)]))
    return hour


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario.name + "-")
def test_alarms_and_labels_follow_the_true_times(tmp_path, monkeypatch, scenario):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    last_hour = run_scenario(sensor, scenario)
    if scenario.is_silent is not None:
        sensor.cluster.scheduler.run_for(12)  # A silence starts after two sweeps.
        silences = [bool(event.state) for event in sensor.list_alarm_events() if event.is_silence]
        assert any(silences[-1:]) == scenario.is_silent
    expected = sensor.import_labels(int(last_hour) // 24 + 1)
    labels = {name: value for name, value in sensor.fetch_labels(last_hour + 2).items() if value}
    ends = re.findall("LLL.*?(QQ|$)", scenario.nights.replace(" ", ""))
    events = [event for event in sensor.list_alarm_events() if not event.is_silence]
    states = scenario.states or [state for end in ends for state in (ENDED if end else OPEN)]
    assert [event.state.name for event in events] == states
    if events and scenario.start_hour is not None:  # Nothing measures the error of a recorder's own clock.
        tolerance_s = 60 if scenario.recorder_error in (None, RIGHT) else HOUR_S
        assert events[0].start_s == pytest.approx(convert_hour(scenario.start_hour), abs=tolerance_s)
    assert labels.items() <= expected.items() and len(labels) >= scenario.label_count
