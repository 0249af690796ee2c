"""Review rounds on production cloud nodes, gateways and sensor agents, whose votes are random bits."""

import msgspec
import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.rule_state import decode_rule_state
from maskvote.aggregation.weights import compute_vote_weights, count_invited_votes
from maskvote.cloud.gateways.publisher import get_round_plan
from maskvote.cloud.state import commands
from maskvote.cloud.state.trusted_clips import get_shared_clip_groups
from maskvote.gateway.reporter import Reporter
from maskvote.gateway.wakes import WakePlanner
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.protocol import review_messages
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.level_diffs import replace_teacher_levels
from maskvote.simulation.deterministic.deployment import create_key_set
from tests.cloud.review_harness import ReviewCluster
from tests.simulation.deterministic.scenarios import commit_rounds


def start_review(retained_entry_count=1000, **options):
    """Return a cluster in its second review round, after several labelled rounds of 2 of its 9 sensors."""
    cluster = ReviewCluster(labelled=(0, 1), rounds=40, **options)
    for cloud in cluster.clouds:
        cloud.node.log.retained_entry_count = retained_entry_count
    cluster.import_labels((0, 1), is_immediate=True)
    cluster.wait_until(lambda: None if "review" in cluster.list_kinds() else "no review round", 200)
    return cluster


@pytest.mark.parametrize(("is_imported", "review_count"), [(False, 2), (True, 0)])
def test_complete_labels_need_no_review_round_once_their_leaks_are_imported(is_imported, review_count):
    cluster = ReviewCluster(labelled=range(9), rounds=6)
    if is_imported:
        cluster.import_labels(range(9))
    cluster.finish_schedule()
    assert cluster.list_kinds() == ["labelled"] * (6 - review_count) + ["review"] * review_count


def test_every_sensor_votes_with_the_teacher_of_the_labelled_rounds():
    cluster = start_review()
    teacher = cluster.state.review.teacher
    cluster.finish_schedule()
    kinds = cluster.list_kinds()
    assert (
        len(kinds) == 40
        and kinds == sorted(kinds)
        and kinds.count("labelled") == teacher.publication.step > 5
    )
    assert cluster.state.find_retained_version(teacher.number).publication == teacher.publication
    for kind, record in zip(kinds, cluster.list_rounds(), strict=True):
        assert decode_bitmap(record.counted).tolist() == ([0, 1] if kind == "labelled" else list(range(9)))
    assert {publication for publication in cluster.used_teachers.values() if publication} == {
        teacher.publication
    }
    assert len(cluster.events["teacher_accepted"]) == 9
    assert cluster.state.review.teacher is None


@pytest.mark.parametrize("version", [0, 2])
def test_idle_sensors_keep_their_poll_interval_after_a_rollback_to_a_labelled_round(monkeypatch, version):
    cluster, sleeps_s, plan_wake = start_review(), [], WakePlanner.plan_wake
    cluster.finish_schedule()
    cluster.run_command(commands.RollBack(version))
    max_sleep_s = cluster.state.cohort.plan.max_sleep_s
    cluster.scheduler.run_for(max_sleep_s)

    def record_sleep(*arguments, **options):
        sleeps_s.append((plan := plan_wake(*arguments, **options)).sleep_s)
        return plan

    monkeypatch.setattr(WakePlanner, "plan_wake", record_sleep)
    cluster.scheduler.run_for(max_sleep_s)
    assert min(sleeps_s) > 0 and len(sleeps_s) <= 6 * len(cluster.sensors)


def test_a_fleet_without_labels_trains_from_version_0():
    cluster = ReviewCluster(labelled=(), rounds=6)
    cluster.finish_schedule()
    assert cluster.list_kinds() == ["review"] * 6
    assert set(cluster.used_teachers.values()) == {cluster.deployment.enrollment.genesis.publication}


def test_a_few_voters_without_imported_labels_do_not_shape_the_teacher():
    cluster = ReviewCluster(labelled=(0, 1), rounds=6)
    cluster.finish_schedule()
    assert cluster.list_kinds() == ["labelled"] + ["review"] * 5
    assert set(cluster.used_teachers.values()) == {None, cluster.deployment.enrollment.genesis.publication}


def test_local_labels_of_many_sensors_train_the_teacher():
    cluster = ReviewCluster(labelled=range(4), rounds=10)
    cluster.finish_schedule()
    assert cluster.list_kinds()[:3] == ["labelled"] * 3 and cluster.list_kinds()[-1] == "review"


@pytest.mark.parametrize("rounds", [20, None])
def test_labels_that_arrive_during_an_unlabelled_review_get_their_rounds(rounds):
    cluster = ReviewCluster(labelled=(), rounds=rounds)
    commit_rounds(cluster, 3)
    cluster.import_labels((0, 1))
    cluster.finish_schedule()
    kinds = cluster.list_kinds()
    assert kinds[:3] == kinds[-3:] == ["review"] * 3 and kinds.count("labelled") > 5
    assert len(kinds) == 20 if rounds else len(kinds) > 30
    assert len({record.teacher_number for record in cluster.list_rounds()} - {None}) == 2


def test_labels_that_complete_the_fleet_cancel_the_review():
    cluster = ReviewCluster(labelled=(0, 1), rounds=20)
    cluster.import_labels((0, 1), is_immediate=True)
    commit_rounds(cluster, 2)
    assert cluster.state.parameters.settings.review_round_count
    cluster.import_labels(range(2, 9))
    cluster.finish_schedule()
    assert cluster.list_kinds() == ["labelled"] * 20


def test_the_review_starts_once_no_labelled_sensor_answers():
    cluster = ReviewCluster(labelled=(0, 1), rounds=20)
    cluster.import_labels((0, 1), is_immediate=True)
    commit_rounds(cluster, 3)
    cluster.stop_sensors((0, 1))
    cluster.finish_schedule()
    assert len(cluster.list_kinds()) == 20 and cluster.list_kinds().count("labelled") in (3, 4)


def test_a_review_round_needs_a_third_of_its_invited_sensors():
    cluster = start_review()
    cluster.stop_sensors(range(2, 9))
    cluster.scheduler.run_for(6)
    version = cluster.state.version
    cluster.scheduler.run_for(40)
    assert cluster.state.version == version
    assert "2 of 9 invited sensors answered" in cluster.leader.get_status().wait_reason


def test_a_rarely_online_district_keeps_its_weight_in_a_review_round():
    """P7. Two of district 2's three sensors stop; it has no labelled one."""
    cluster = start_review()
    cluster.stop_sensors((2, 5))
    commit_rounds(cluster, 12)
    context = get_round_plan(cluster.state).context
    records = decode_rule_state(
        context.rule_state, cluster.state.parameters.settings.vote_bit_count
    ).districts
    voters = {0: np.array([0, 3, 6]), 1: np.array([1, 4, 7]), 2: np.array([8])}
    weights = compute_vote_weights(RuleConfig(), context, count_invited_votes(context), records, voters)
    sensor_weights = weights.cells.ravel()[context.sensor_cells]
    assert weights.masses[2] > 0.8 * weights.masses[0]
    assert sensor_weights[0] == sensor_weights[3]


def test_sensors_without_clips_abstain_in_a_review_round():
    cluster = start_review(without_clips=range(2, 9))
    record = cluster.list_rounds()[-1]
    assert (decode_bitmap(record.counted).tolist(), record.abstention_count) == ([0, 1], 7)
    assert {fields["sensor_index"] for fields in cluster.events["teacher_accepted"]} == {0, 1}


def fail_over(cluster):
    cluster.find_leader().kill()


def wipe_gateways(cluster):
    for gateway in cluster.gateways[:2]:
        gateway.restore_disk({})
        gateway.boot()
        commit_rounds(cluster, 2)


def replace_cloud_key(cluster):
    cluster.run_command(
        commands.EnrollNode("cloud-2", 1, "cloud-2:1", "cloud-2:2", create_key_set((0, 0, 1)))
    )
    cluster.clouds[2].kill()


def compact_log(cluster):
    commit_rounds(cluster, 6)
    assert cluster.state.find_version_record(cluster.state.review.teacher.number) is None


def lose_cloud_disks(cluster):
    backup = cluster.take_backup()
    commit_rounds(cluster, 2)
    cluster.restore_after_disk_loss(backup)


@pytest.mark.parametrize(
    "apply_fault", [fail_over, wipe_gateways, replace_cloud_key, compact_log, lose_cloud_disks]
)
def test_a_sensor_with_an_empty_disk_gets_the_same_teacher_after(apply_fault):
    cluster = start_review(4 if apply_fault is compact_log else 1000)
    teacher = cluster.state.review.teacher
    apply_fault(cluster)
    commit_rounds(cluster, 1)
    cluster.sensors[3].restore_disk({})
    cluster.sensors[3].boot()
    commit_rounds(cluster, 3)
    assert cluster.state.review.teacher == teacher
    assert 3 in decode_bitmap(cluster.list_rounds()[-1].counted)
    assert len(cluster.events["teacher_accepted"]) == 10
    assert set(cluster.used_teachers.values()) == {None, teacher.publication}


def test_restore_resumes_a_finished_review_with_its_teacher():
    cluster = start_review()
    teacher, log = cluster.state.review.teacher, cluster.leader.log
    names = ("learning", "trusted", "retired_shared_clips", "releases", "release_jobs")
    command = commands.Restore(cluster.state.version.number, *map(log.get_part, names))
    cluster.finish_schedule()
    cluster.import_labels(range(9))
    cluster.run_command(commands.Retrain())
    assert cluster.state.parameters.settings.review_round_count == 0
    cluster.used_teachers.clear()
    cluster.run_command(command)
    cluster.finish_schedule()
    assert teacher.publication in cluster.used_teachers.values() and cluster.list_kinds()[-1] == "review"


def test_a_rollback_withdraws_the_teacher():
    cluster = start_review()
    teacher = cluster.state.review.teacher
    # A few rounds of two votes may change no level, and would then repeat the teacher.
    versions = map(cluster.state.find_retained_version, range(teacher.number - 3, 0, -1))
    target = next(version for version in versions if version.publication.levels != teacher.publication.levels)
    cluster.run_command(commands.RollBack(target.number))
    assert cluster.state.review.teacher is None
    first_round = cluster.state.version.number + 1
    cluster.finish_schedule()
    used = {
        publication for (number, _), publication in cluster.used_teachers.items() if number >= first_round
    }
    assert len(used) == 2 and None in used and teacher.publication not in used


def test_a_longer_schedule_keeps_the_teacher_and_retrain_starts_without_one():
    cluster = start_review()
    teacher = cluster.state.review.teacher
    cluster.run_command(commands.Configure(rounds=60))
    commit_rounds(cluster, 2)
    assert (cluster.state.review.teacher, cluster.state.parameters.settings.round_count) == (teacher, 60)
    cluster.run_command(commands.Retrain())
    assert (
        cluster.state.review.teacher is None and 0 < cluster.state.parameters.settings.review_round_count < 60
    )


def test_a_sensor_refuses_a_teacher_that_its_gateway_has_changed(monkeypatch):
    encode_teacher = review_messages.encode_teacher

    def forge_teacher(certified, settings, bases):
        return encode_teacher(replace_teacher_levels(certified, bases[0]), settings, bases)

    monkeypatch.setattr(review_messages, "encode_teacher", forge_teacher)
    cluster = ReviewCluster(labelled=(0, 1), rounds=10)
    cluster.import_labels((0, 1), is_immediate=True)
    cluster.scheduler.run_for(40)
    assert cluster.state.review.teacher and set(cluster.used_teachers.values()) == {None}
    assert all(sensor.host.counters["rejected_certificate"] for sensor in cluster.sensors)


def test_changed_trusted_clips_reach_each_reviewing_sensor_once():
    cluster = start_review()
    labels, scaling = np.arange(40) % 2 == 0, cluster.state.trusted.features.shape[1:]
    features = np.random.default_rng(1).normal(size=(40, *scaling)) + labels[:, None, None]
    assert all(sensor.node.review.downloaded_clips is None for sensor in cluster.sensors)
    cluster.run_command(commands.AddTrusted(encode_clips(LabelledClips(np.float32(features), labels)), True))
    commit_rounds(cluster, 5)
    groups, used_bytes = get_shared_clip_groups(cluster.state), cluster.radio.metered_bytes["sensor-4"]
    assert [sensor.node.review.downloaded_clips for sensor in cluster.sensors] == groups[:9]
    cluster.sensors[4].kill()
    cluster.sensors[4].boot()
    commit_rounds(cluster, 1)
    assert cluster.radio.metered_bytes["sensor-4"] - used_bytes < len(groups[4])


def test_the_statistics_of_counted_votes_move_the_threshold_offset():
    """The checker recomputes each round, with the offset, from the payloads that the sensors sent."""
    offsets = []
    for statistic in (-6.0, None):
        cluster = ReviewCluster(labelled=(), rounds=4, statistic=statistic)
        cluster.finish_schedule()
        offsets.append(cluster.state.learning.optimizer.threshold_offset)
    assert offsets[0] < -0.5 and offsets[1] == 0


def test_a_report_with_too_few_statistics_is_rejected(monkeypatch):
    cluster, build_report = start_review(), Reporter.build_report
    monkeypatch.setattr(
        Reporter, "build_report", lambda *call: msgspec.structs.replace(build_report(*call), statistics=b"\0")
    )
    round_count = len(cluster.list_rounds())
    cluster.scheduler.run_for(8)
    assert (
        len(cluster.list_rounds()) == round_count
        and cluster.leader.host.counters["rejected_malformed_report"]
    )


def test_sleeping_sensors_wake_for_the_first_review_round():
    cluster = ReviewCluster(labelled=range(12), rounds=20, sensor_count=120, cohort_size=16)
    cluster.import_labels(range(12), is_immediate=True)
    cluster.finish_schedule()
    entries = [record for record in cluster.log.records.values() if record.round]
    reviews = [record.round for record in entries if record.round.teacher_number is not None]
    assert np.diff([record.time_s for record in entries]).max() < 2.5
    assert all(len(decode_bitmap(record.counted)) == record.invited_count for record in reviews)
    vote_counts = np.bincount(
        np.concatenate([decode_bitmap(record.counted) for record in reviews]), minlength=120
    )
    assert vote_counts.max() - vote_counts.min() <= 1 and vote_counts.sum() > 80


def test_a_round_waits_for_sleeping_sensors_if_the_review_starts_sooner_than_they_were_told():
    cluster = ReviewCluster(labelled=range(12), rounds=40, sensor_count=120, cohort_size=16)
    cluster.import_labels(range(12), is_immediate=True)
    cluster.wait_until(lambda: None if cluster.list_rounds() else "the first round waits", 200)
    cluster.run_command(commands.Configure(rounds=14))
    commit_rounds(cluster, 1)
    assert cluster.state.open_round.wait_s >= cluster.state.cohort.plan.max_sleep_s
    cluster.finish_schedule()
    reviews = [record for record in cluster.list_rounds() if record.teacher_number is not None]
    assert reviews and all(len(decode_bitmap(record.counted)) == record.invited_count for record in reviews)
