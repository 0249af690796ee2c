"""Alarms and events that are late or wrong (README.md#known-issues). Each first case is a control."""

import numpy as np
import pytest

from maskvote.cloud.api import webhook_delivery
from maskvote.cloud.state import commands
from maskvote.field import background
from maskvote.model.clips import LabelledClips, encode_clips
from tests.dispatch import test_webhook_delivery as delivery
from tests.field import test_rollout_rules
from tests.field.alarm_harness import AlarmCluster

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
clock, harness = delivery.clock, delivery.harness
score_clips_by_their_features = test_rollout_rules.score_clips_by_their_features


@pytest.mark.parametrize("wrong_label_count", [0, 3, pytest.param(30, marks=known_issue)])
def test_the_threshold_follows_a_season_despite_wrong_trusted_labels(monkeypatch, wrong_label_count):
    """The whole fleet scores slightly above 0, without a leak."""
    monkeypatch.setattr(background, "MIN_SENSOR_COUNT", 3)
    cluster = AlarmCluster()
    trusted = cluster.state.trusted
    leaks = np.random.default_rng(1).normal(1, 1, (wrong_label_count, *trusted.features.shape[1:]))
    features = np.concatenate([trusted.features, leaks.astype(np.float32)])
    labels = np.append(trusted.labels, np.zeros(wrong_label_count, np.bool_))
    cluster.run_command(commands.Retrain(encode_clips(LabelledClips(features, labels)), True))
    cluster.deploy_release()
    for sensor in range(3):
        cluster.scripts[sensor].release = cluster.take_snapshot().release_number
        cluster.report_nights(sensor, "QQQF")
    cluster.wait_for(lambda: cluster.take_snapshot().policy.offsets)
    for day in (1, 2):
        cluster.set_time(day)
        for sensor in range(3):
            cluster.report_nights(sensor, "F", day)
    assert cluster.list_alarms().leak_count == 0


@pytest.mark.parametrize("refusal_delay_s", [0, 20])
def test_a_slowly_refused_event_delays_no_other_alarm(harness, refusal_delay_s):
    harness.webhook.refused = {"A:1", "B:1"}
    harness.webhook.hanging = {"A:1", "B:1"}
    harness.add_events("A:1")
    harness.run_for(0.1 + refusal_delay_s)
    message = harness.outbox.find_next_message("A")
    harness.deliverer._record_outcome(webhook_delivery.Outcome(message, "HTTP status 504"))
    harness.add_events("B:1", "C:1")
    harness.run_for(10)
    assert harness.webhook.accepted == ["C:1"]
