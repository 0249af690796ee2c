"""A rollout delays only faint leaks, for a limited time, and no change of the trusted clips moves a rule."""

import random

import numpy as np
import pytest

from maskvote.cloud.field import rollout_rules
from maskvote.cloud.field.tables import AlarmPolicy, TrustedScores
from maskvote.cloud.state import commands
from maskvote.field import background, operating_point
from maskvote.field.nights import THRESHOLD_BIN, AlarmRule, shift_rule
from maskvote.model.clips import LabelledClips, encode_clips
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.reports.report_harness import restart_machines

LIMIT_BIN = THRESHOLD_BIN + 15  # between the harness's faint and loud nights


@pytest.fixture(autouse=True)
def score_clips_by_their_features(monkeypatch):
    """The harness's model scores every clip near 0. Its leak clips' features are around 1, the others' 0."""

    def predict_clips(model, features):
        return model.publication.threshold + np.where(features.mean(axis=(1, 2)) > 0.5, 2.0, -3.0), None

    monkeypatch.setattr(rollout_rules, "predict_clips", predict_clips)


def start_rollout(monkeypatch):
    """Return a cluster whose seven sensors have reported, so that it has a rule for the earlier release."""
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.005)
    cluster = AlarmCluster(3, 7)
    for sensor in range(7):
        cluster.report_nights(sensor, "QQ", -3)
    cluster.wait_for(lambda: cluster.take_snapshot().policy.release_number == 0)
    cluster.deploy_release()
    return cluster


def list_histories(cluster, sensor):
    return [
        cluster.list_history(sensor, index) for index, cloud in enumerate(cluster.clouds) if cloud.is_running
    ]


@pytest.mark.parametrize("has_release", [False, True])
@pytest.mark.parametrize("fault", ["none", "restart", "lone node"])
def test_a_loud_leak_alarms_on_its_third_night_during_a_rollout(monkeypatch, has_release, fault):
    cluster = start_rollout(monkeypatch)
    cluster.scripts[0].release = cluster.take_snapshot().release_number * has_release
    if fault == "restart":
        restart_machines(*cluster.clouds)
    for cloud in cluster.clouds[1:] if fault == "lone node" else []:
        cloud.kill()
    cluster.scheduler.run_for(10)
    cluster.report_nights(1, "FFF")
    cluster.report_nights(0, "LLL")
    assert cluster.take_snapshot(0).policy.rule == AlarmRule(LIMIT_BIN, 3, is_provisional=True)
    assert all(history == ["1 leak"] for history in list_histories(cluster, 0))
    assert not any(list_histories(cluster, 1))


@pytest.mark.parametrize("has_release", [False, True])
@pytest.mark.parametrize("later_release_count", [0, 3])
def test_a_faint_leak_alarms_within_two_longest_sleeps(monkeypatch, has_release, later_release_count):
    cluster = start_rollout(monkeypatch)
    deadline_s = cluster.now_s + 2 * cluster.leader.state.cohort.plan.max_sleep_s
    cluster.scripts[0].release = cluster.take_snapshot().release_number * has_release
    cluster.report_nights(0, "FFF")
    for _ in range(later_release_count):
        cluster.scheduler.run_for(40)
        cluster.deploy_release()
    assert not any(list_histories(cluster, 0))
    cluster.scheduler.run_for(deadline_s - cluster.now_s)
    assert list_histories(cluster, 0) == [["1 leak"]] * 3


def test_an_alarm_ends_once_the_provisional_threshold_becomes_final(monkeypatch):
    monkeypatch.setattr(operating_point, "KEPT_LEAK_SHARES", (0.7, 0.7))
    cluster = start_rollout(monkeypatch)
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)  # It keeps the highest threshold.
    cluster.report_nights(0, "LLL", -2, clip_count=3)
    cluster.report_nights(0, "QQ", clip_count=3)
    assert cluster.list_history() == ["1 leak"]
    cluster.scheduler.run_for(2 * cluster.leader.state.cohort.plan.max_sleep_s)
    assert cluster.take_snapshot().policy.rule == AlarmRule(LIMIT_BIN, 3)
    assert cluster.list_history() == ["1 leak", "1 clear"]


def draw_policy(rng, scores):
    offsets = {district: rng.randint(-20, 20) for district in range(3)}
    return AlarmPolicy(rule=AlarmRule(rng.randint(112, 170), 3), offsets=offsets, trusted_scores=scores)


def list_thresholds(policy):
    return np.array(
        [shift_rule(policy.rule, policy.offsets.get(index, 0)).threshold_bin for index in range(3)]
    )


def test_the_rules_of_a_rollout_are_as_strict_as_both_releases_need_and_no_stricter():
    rng = random.Random(1)
    for _ in range(500):
        limit_bin = rng.randint(THRESHOLD_BIN, 180)
        scores = TrustedScores(1, bytes([limit_bin + 1] * 10), bytes([100]))
        previous, derived = draw_policy(rng, scores), draw_policy(rng, scores)
        provisional = rollout_rules.build_provisional_policy(previous, 1)
        assert (list_thresholds(provisional) == np.maximum(list_thresholds(previous), limit_bin)).all()
        expected = np.maximum(list_thresholds(derived), np.minimum(list_thresholds(previous), limit_bin))
        assert (list_thresholds(rollout_rules.keep_stricter_thresholds(previous, derived)) == expected).all()


@pytest.mark.parametrize("mistake", ["swapped labels", "some wrong labels", "louder clips"])
@pytest.mark.parametrize("event", ["none", "restart", "rollback"])
def test_mistaken_trusted_clips_start_no_alarm_with_the_deployed_release(monkeypatch, mistake, event):
    monkeypatch.setattr(background, "MIN_SENSOR_COUNT", 3)
    cluster = AlarmCluster()
    cluster.deploy_release()
    for sensor in range(3):
        cluster.scripts[sensor].release = cluster.take_snapshot().release_number
        cluster.report_nights(sensor, "QQQQ")
    cluster.wait_for(lambda: cluster.take_snapshot().policy.offsets)
    expected, trusted = list_thresholds(cluster.take_snapshot().policy), cluster.leader.state.trusted
    if mistake == "swapped labels":
        mistaken = LabelledClips(trusted.features + np.float32(0.01), ~trusted.labels)
    elif mistake == "some wrong labels":  # Most `no_leak` clips are leaks, and the accuracy is still 71%.
        leaks = np.random.default_rng(1).normal(1, 1, (11, *trusted.features.shape[1:]))
        features = np.concatenate([trusted.features, leaks.astype(np.float32)])
        mistaken = LabelledClips(features, np.append(trusted.labels, [False] * 11))
    else:
        mistaken = LabelledClips(trusted.features + np.float32(1), trusted.labels)
    cluster.run_command(commands.Retrain(encode_clips(mistaken), True))
    if event == "restart":
        restart_machines(*cluster.clouds)
    elif event == "rollback":
        cluster.deploy_release()
        for sensor in range(3):
            cluster.rescore_nights(sensor, "QQQQ")
    cluster.run_command(commands.Configure(false_alarms_per_1000=0.2))  # It starts a derivation.
    cluster.scheduler.run_for(20)
    assert [cluster.list_history(sensor) for sensor in range(3)] == [[]] * 3
    assert list_thresholds(cluster.take_snapshot().policy).tolist() == expected.tolist()


@pytest.mark.parametrize("fault", ["none", "restart", "empty disk"])
def test_a_later_release_raises_no_alarm_from_the_nights_of_a_finished_rollout(fault):
    with patch_cloud_nodes():
        cluster = ModelCluster((0, 1000))
        cluster.add_night(0, "QQ")
        cluster.start_rollout()
        for day in range(1, 5):
            cluster.add_night(day, "QQ")
        cluster.set_threshold(0)
        cluster.wait_until_settled()
        if fault == "restart":
            cluster.restart_servers()
            cluster.wait_until_settled()
        elif fault == "empty disk":
            cluster.stop_cloud(0, "empty")
            cluster.end_fault()
        cluster.deploy_release()
        cluster.rescore_nights(0, "LLLQ")
        cluster.rescore_nights(1, "QLLL")
        cluster.wait_until_settled()
        assert (list_histories(cluster, 0), list_histories(cluster, 1)) == ([[]] * 3, [["1 leak"]] * 3)


def test_the_end_of_a_rollout_keeps_the_cursor_before_withheld_batches():
    with patch_cloud_nodes():
        cluster = ModelCluster((0, 1000))
        cluster.report_nights(0, "Q", -6)
        cluster.start_rollout()
        nights = enumerate("LLLQQQ", -5)
        cluster.scripts[0].batches += [create_batch(letter, get_time_s(day)) for day, letter in nights]
        cluster.run_fetch(0, 4)
        cluster.set_threshold(0)
        cluster.wait_until_settled()
        cluster.run_fetch(0, 1)
        assert [event for event in cluster.list_history() if event[0] != "s"] == ["1 leak", "1 clear"]
