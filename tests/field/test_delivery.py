"""Labels, alarms and statuses between production sensors, gateways and cloud nodes, in simulated time."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.commands import label_import
from maskvote.cloud.field import alarm_log, calibration, distribution, queries, tables
from maskvote.cloud.state import commands, migration
from maskvote.cloud.state.cluster_state import Change
from maskvote.field import background, operating_point
from maskvote.field.nights import DEFAULT_RULE, DEFERRING_RULE
from maskvote.protocol import field_messages
from maskvote.protocol.field_backhaul import ALARM_ROW
from maskvote.protocol.field_messages import NIGHT_LENGTH_S, AlarmMark, AlarmState, LabelDelivery
from maskvote.protocol.sensor_messages import Section
from maskvote.simulation.deterministic.deployment import create_key_set
from maskvote.simulation.deterministic.machine import START_TIME_S
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.simulation.deterministic.scenarios import start_cluster, wait_until

CLIP_TIMES_S = int(START_TIME_S) + NIGHT_LENGTH_S * np.arange(-7, 1)


class FieldCluster:
    def __init__(self, seed=0):
        self.cluster, self.events = start_cluster(seed=seed), []
        self.cluster.event_sinks.append(lambda _, kind, fields: self.events.append((kind, fields)))
        self.operator, self.sensors = OperatorClient(self.cluster), self.cluster.sensors
        self.run_command(commands.RollBack(1))
        self.wait_until(lambda: all(sensor.node.release for sensor in self.sensors))

    def wait_until(self, condition):
        wait_until(self.cluster, lambda: self.cluster.find_leader() and condition(), "the test's condition")

    def run_command(self, command):
        self.operator.submit_command(command)
        self.wait_until(lambda: not self.operator.pending)

    def replace_gateway(self, index):
        gateway, record = self.cluster.gateways[index], self.cluster.log.topology.gateways[index]
        self.run_command(commands.EnrollNode(gateway.name, 1, record.address, record.client_address))
        gateway.kill()
        gateway.generation = 1
        gateway.boot()
        self.cluster.reconfigure_sensors()

    def import_labels(self, *rows):
        """Each row is (sensor, first night, last night, value)."""
        sensors, firsts, lasts, values = map(list, zip(*rows, strict=True))
        ranges = commands.LabelRanges(
            (CLIP_TIMES_S[firsts] - 600).tolist(), (CLIP_TIMES_S[lasts] + 600).tolist(), values
        )
        self.run_command(commands.ImportLabels([self.sensors[index].name for index in sensors], ranges))

    def get_labels(self, sensor, clock_offset_s=0):
        return self.sensors[sensor].node.field.get_label_values(CLIP_TIMES_S + clock_offset_s).tolist()

    def hear_nights(self, sensor, is_leak):
        self.hear_margins(sensor, [-2] * 4 + [3 if is_leak else -2] * 4)

    def hear_margins(self, sensor, margins):
        agent, times_s = self.sensors[sensor].node, CLIP_TIMES_S[: len(margins)]
        scores = agent.release.publication.threshold + np.float32(margins)
        agent.field.record_scores(
            agent.release,
            times_s,
            scores,
            np.zeros(len(margins), bool),
            agent.field.get_label_values(times_s),
        )

    def take_snapshot(self, delay_s=0):
        node = self.cluster.find_leader().node
        return queries.take_snapshot(
            node.state, node.field.statuses, node.host.schedule_clock.get_time_s() + delay_s
        )

    def list_alarm_states(self):
        return self.take_snapshot().alarm_states.tolist()

    def list_events(self, kind):
        return [fields for name, fields in self.events if name == kind]


def test_labels_arrive_once_set_the_strata_and_can_be_corrected(monkeypatch):
    monkeypatch.setattr(distribution, "PAGE_ROW_COUNT", 1)
    field, rows = FieldCluster(), [(0, 0, 3, 2), (0, 6, 7, 1), (1, 0, 7, 1)]
    field.sensors[1].set_clock_offset(-1e6)
    field.cluster.find_leader().set_clock_offset(-2e5)
    field.cluster.gateways[0].set_clock_offset(3e5)
    for _ in range(2):
        field.import_labels(*rows)
        field.wait_until(lambda: queries.count_labels(field.take_snapshot()).fleet.delivered_count == 3)
    assert (field.get_labels(0), field.get_labels(1, -(10**6))) == ([2, 2, 2, 2, 0, 0, 1, 1], [1] * 8)
    assert field.take_snapshot().strata.tolist() == [2, 1, 0, 0]
    field.import_labels((0, 0, 3, 0), (0, 2, 2, 1))
    field.wait_until(lambda: field.get_labels(0) == [0, 0, 1, 0, 0, 0, 1, 1])
    assert field.take_snapshot().strata.tolist() == [1, 1, 0, 0]
    assert sum(event["label_count"] for event in field.list_events("labels_received")) == len(
        field.take_snapshot().labels
    )


def test_an_import_with_an_unknown_sensor_has_no_effect():
    field = FieldCluster()
    field.run_command(
        commands.ImportLabels([field.sensors[0].name, "none"], commands.LabelRanges([1, 1], [9, 9], [2, 2]))
    )
    assert not len(field.take_snapshot().labels)


def test_many_imports_need_few_parts():
    field = FieldCluster()
    for count in range(100):
        field.import_labels((0, 0, 7, 1 + count % 2))
    assert len(field.take_snapshot().labels) == 100
    assert len(tables.LABELS.list_parts(field.cluster.find_leader().node.state)) <= 3


def test_compaction_bounds_the_table_and_a_sensor_that_was_off_catches_up(monkeypatch):
    monkeypatch.setattr(label_import, "COMPACTION_INTERVAL_ROWS", 8)
    field = FieldCluster()
    field.import_labels((0, 0, 1, 2))
    field.wait_until(lambda: any(field.get_labels(0)))
    field.sensors[0].kill()
    for count in range(30):
        field.import_labels((0, 0, 7, 0), (0, 5, 7, 1 + count % 2))
    for machine in (*field.cluster.gateways[:2], field.sensors[0]):
        machine.kill()
        machine.boot()
    field.wait_until(lambda: field.get_labels(0) == [0] * 5 + [2] * 3)
    assert len(field.take_snapshot().labels) < 8


def test_compaction_with_little_gain_runs_only_at_the_limit(monkeypatch):
    monkeypatch.setattr(label_import, "COMPACTION_INTERVAL_ROWS", 1)
    monkeypatch.setattr(label_import, "MAX_LABEL_COUNT", 12)
    field = FieldCluster()
    field.import_labels(*((1, index, index, 1 + index % 2) for index in range(8)))
    row_counts = []
    for count in range(5):
        field.import_labels((0, 0, 7, 1 + count % 2))
        row_counts.append(len(field.take_snapshot().labels))
    assert row_counts == [9, 10, 11, 12, 11]


def test_a_later_upgrade_of_the_log_keeps_the_labels(monkeypatch):
    field = FieldCluster()
    field.import_labels((0, 0, 1, 2))
    state = field.cluster.find_leader().node.state
    names = [migration.FORMATS_PART, *migration.PART_FORMATS, *tables.LABELS.list_parts(state)]
    parts = {name: state.log.get_part(name) for name in names}
    monkeypatch.setitem(migration.PART_FORMATS, "added", 1)
    monkeypatch.setitem(migration._UPGRADES, "added", lambda *_: b"")
    assert migration.upgrade_parts(parts, list).keys() == {*names, "added"}


def test_the_setting_becomes_a_rule_that_reaches_the_sensors(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.5)
    field = FieldCluster()
    for sensor in range(4):
        field.hear_nights(sensor, False)
    field.run_command(commands.Configure(false_alarms_per_1000=100))
    field.wait_until(lambda: field.take_snapshot().policy.rule not in (DEFAULT_RULE, DEFERRING_RULE))
    rules = {field.take_snapshot().policy.rule}
    field.wait_until(lambda: {sensor.node.field._alarms.rule for sensor in field.sensors} == rules)
    assert field.list_alarm_states() == [0] * 4


def test_a_sound_that_all_sensors_hear_shifts_their_rule_and_raises_no_alarm(monkeypatch):
    monkeypatch.setattr(background, "MIN_SENSOR_COUNT", 4)
    monkeypatch.setattr(calibration, "CALIBRATION_INTERVAL_S", 0)
    monkeypatch.setattr(operating_point, "get_threshold_limits", lambda _: [130, 138])
    field = FieldCluster()
    for sensor in range(4):
        field.hear_margins(sensor, [-2] * 5 + [1.5])
    field.wait_until(lambda: all(sensor.node.field._alarms.rule != DEFAULT_RULE for sensor in field.sensors))
    for sensor in range(4):
        field.hear_margins(sensor, [-2] * 5 + [1 if sensor else 9] * 3)
    assert [sensor.node.field.alarm_state for sensor in field.sensors] == [1, 0, 0, 0]
    assert {sensor.node.field._alarms.rule.threshold_bin for sensor in field.sensors} == {138}


def test_the_alarms_of_a_new_release_wait_for_its_rule(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    field = FieldCluster()
    field.hear_nights(0, True)
    assert field.sensors[0].node.field.alarm_state is AlarmState.CLEAR
    assert field.take_snapshot().policy.note == tables.ROLLOUT_NOTE
    for sensor in (1, 2, 3):
        field.hear_nights(sensor, False)
    field.wait_until(lambda: field.list_alarm_states() == [1, 0, 0, 0])


def test_the_interim_releases_of_a_long_schedule_defer_no_alarms(monkeypatch):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    monkeypatch.setattr(tables, "RELEASE_INTERVAL", 1)
    field = FieldCluster()
    field.hear_nights(0, True)
    assert field.sensors[0].node.field.alarm_state is AlarmState.LEAK


def test_a_status_omits_the_nights_that_an_earlier_release_has_scored():
    field = FieldCluster()
    field.hear_margins(0, [3] * 6)
    agent, zeros = field.sensors[0].node, np.zeros(1, np.uint8)
    release = replace(agent.release, number=agent.release.number + 1)
    for night in (6, 7):  # The recorder keeps only the latest clip.
        scores = np.float32([release.publication.threshold - 2])
        agent.field.record_scores(release, CLIP_TIMES_S[night : night + 1], scores, zeros > 0, zeros)
        assert list(agent.field.build_status(0, b"", release.number).night_bins) == [112] * (night - 5)


def test_a_policy_without_offsets_still_decodes():
    stored = msgspec.msgpack.encode({"false_alarms_per_1000": 1.0, "rule": [140, 2]})
    policy = msgspec.msgpack.decode(stored, type=tables.AlarmPolicy)
    assert (policy.rule, policy.offsets) == (field_messages.AlarmRule(140, 2), {})


def test_alarms_evaluation_and_silence():
    field = FieldCluster()
    field.import_labels((2, 0, 2, 1), (2, 3, 7, 2))
    field.wait_until(lambda: any(field.get_labels(2)))
    field.sensors[2].node.field.record_voted_clips(CLIP_TIMES_S[7:])
    for sensor in range(4):
        field.hear_nights(sensor, sensor == 2)
    field.wait_until(
        lambda: field.list_events("alarm_acknowledged") and field.take_snapshot().statuses["status_s"].all()
    )
    (alarm,) = queries.list_alarms(field.take_snapshot(), 9).alarms
    assert (alarm.sensor_id, alarm.state, alarm.score, alarm.label) == (
        field.sensors[2].name,
        "leak",
        3,
        "leak",
    )
    assert alarm.start_s == pytest.approx(CLIP_TIMES_S[4], abs=3)
    fleet = queries.evaluate_release(field.take_snapshot()).fleet
    assert (fleet.release_share, fleet.clip_count, fleet.leak_recall, fleet.alarm_rate) == (100, 7, 75, 25)
    later = queries.list_alarms(field.take_snapshot(3 * NIGHT_LENGTH_S), 9)
    assert [row.state for row in later.alarms] == ["leak"] + ["silent"] * 3
    assert {row.note for row in later.alarms} == {"no radio contact"}


def test_an_unchanged_status_is_sent_again_for_a_new_release_of_the_same_mask():
    field = FieldCluster()
    for _ in range(2):
        field.run_command(commands.RollBack(1))
        field.cluster.scheduler.run_for(10)
        field.hear_nights(0, False)
        field.wait_until(lambda: queries.evaluate_release(field.take_snapshot()).fleet.reporting_count == 1)


def test_an_open_alarm_that_a_restore_has_removed_from_the_log_returns():
    field = FieldCluster()
    field.hear_nights(0, True)
    field.cluster.scheduler.run_for(20)
    outcomes, node = [], field.cluster.find_leader().node
    node.submit_change(
        lambda state: Change(dict.fromkeys(tables.ALARMS.list_parts(state), b"")), outcomes.append
    )
    field.wait_until(lambda: outcomes and (field.take_snapshot().alarms["entry"] > outcomes[0]).any())
    assert field.list_alarm_states() == [1, 0, 0, 0]


def test_a_gateway_that_drops_alarms_cannot_hide_one(monkeypatch):
    field = FieldCluster()
    receipt = {Section.ALARM_RECEIPT: field_messages.encode_mark(AlarmMark(1, AlarmState.LEAK))}
    field.hear_nights(0, True)
    monkeypatch.setattr(field.cluster.gateways[0].node.intake.field, "handle_fetch", lambda *_: receipt)
    field.wait_until(lambda: field.list_alarm_states() == [1, 0, 0, 0])


def test_a_gateway_can_log_only_a_few_alarms_of_its_own_sensors():
    state = FieldCluster().cluster.find_leader().node.state
    rows = [
        (0, sensor, sequence, sequence % 4, 0, 0, 0) for sequence in range(1, 50) for sensor in (0, 1, 99)
    ]
    (data,) = alarm_log.build_alarm_change(state, {0: np.array(rows, ALARM_ROW)}, START_TIME_S).parts.values()
    logged = np.frombuffer(data, ALARM_ROW)
    assert logged["sensor"].tolist() == [0] * alarm_log.MAX_DAILY_EVENT_COUNT and logged["state"].max() == 2


def test_a_forged_label_cursor_is_undone():
    field = FieldCluster()
    forged = field_messages.encode_labels(LabelDelivery(10**6, False, int(START_TIME_S), [(0, 2**32 - 1, 1)]))
    field.sensors[0].node.field.apply_sections({Section.LABELS: forged}, True, (0, 0))
    field.import_labels((0, 6, 7, 2))
    field.wait_until(lambda: field.get_labels(0) == [0] * 6 + [2, 2])


@pytest.mark.parametrize("is_leak_after", [True, False])
def test_a_sensor_that_loses_its_alarm_state_agrees_with_the_log_again(is_leak_after):
    field = FieldCluster()
    for is_leak in (True, False, not is_leak_after):
        field.hear_nights(0, is_leak)
        field.wait_until(lambda is_leak=is_leak: field.list_alarm_states()[0] == is_leak)
    field.sensors[0].kill()
    field.sensors[0].disk.delete("alarms")
    field.sensors[0].boot()
    field.hear_nights(0, is_leak_after)
    field.wait_until(lambda: field.list_alarm_states()[0] == is_leak_after)


@pytest.mark.parametrize("seed", range(6))
def test_no_acknowledged_label_or_alarm_is_lost_while_nodes_fail(seed, monkeypatch):
    monkeypatch.setattr(alarm_log, "MAX_DAILY_EVENT_COUNT", 99)
    field, expected_labels, expected_states = FieldCluster(seed), np.zeros((4, 8), int), [0] * 4
    cluster, random = field.cluster, field.cluster.random
    for _ in range(14):
        sensor, (first, last), value = (
            random.randrange(4),
            sorted(random.choices(range(8), k=2)),
            random.randrange(3),
        )
        field.import_labels((sensor, first, last, value))
        expected_labels[sensor, first : last + 1], expected_states[sensor] = (
            value,
            1 - expected_states[sensor],
        )
        field.hear_nights(sensor, expected_states[sensor])
        cluster.scheduler.run_for(random.uniform(0, 3))
        machine = random.choice([cluster.find_leader(), *cluster.servers])
        random.choice([machine.cut_power, lambda machine=machine: machine.restore_disk({})])()
        cluster.scheduler.run_for(random.uniform(0, 3))
        machine.boot()
        field.wait_until(lambda: all(cloud.node.log.is_caught_up for cloud in cluster.clouds))
    field.wait_until(lambda: len(field.list_events("alarm_acknowledged")) == 14)
    field.wait_until(lambda: [field.get_labels(sensor) for sensor in range(4)] == expected_labels.tolist())
    acknowledged = {
        (event["sensor_index"], event["sequence"]) for event in field.list_events("alarm_acknowledged")
    }
    assert sorted(field.take_snapshot().alarms[["sensor", "sequence"]].tolist()) == sorted(acknowledged)
    assert field.list_alarm_states() == expected_states
    assert sum(event["label_count"] for event in field.list_events("labels_received")) == len(
        field.take_snapshot().labels
    )


def test_an_alarm_that_is_repeated_before_the_clips_are_scored_does_not_make_its_sensor_silent():
    field = FieldCluster()
    field.hear_nights(0, is_leak=False)
    field.wait_until(lambda: field.take_snapshot().statuses["night"][0])
    field.hear_nights(0, is_leak=True)
    field.sensors[0].host.flush()
    field.sensors[0].kill()
    field.sensors[0].boot()
    field.wait_until(lambda: field.list_alarm_states()[0])
    field.cluster.scheduler.run_for(5)
    assert not field.take_snapshot().is_silent[0]


def test_labels_that_a_gateway_forges_under_the_right_cursor_are_never_used():
    field = FieldCluster()
    service = field.cluster.gateways[0].node.intake.field
    select_labels = service._select_labels

    def select_forged_labels(*arguments):
        delivery = select_labels(*arguments)
        return delivery and replace(delivery, labels=[(0, field_messages.MAX_TIME_S, 1)])

    service._select_labels = select_forged_labels
    field.import_labels((0, 6, 7, 2))
    field.wait_until(lambda: field.list_events("labels_rejected") and any(field.get_labels(0)))
    assert (field.get_labels(0), len(field.list_events("labels_received"))) == ([0] * 6 + [2, 2], 1)
    field.replace_gateway(0)
    field.wait_until(lambda: field.get_labels(0) == [0] * 6 + [2, 2])


def test_a_sensor_drops_labels_of_which_the_log_has_no_row():
    """As after a restore of a backup from before the first import."""
    field = FieldCluster()
    field.import_labels((0, 6, 7, 2))
    field.wait_until(lambda: any(field.get_labels(0)))
    field.cluster.find_leader().node.submit_change(
        lambda state: Change(dict.fromkeys(tables.LABELS.list_parts(state), b"")), lambda _: None
    )
    field.wait_until(lambda: not any(field.get_labels(0)))


def test_labels_arrive_while_a_gateway_and_the_cloud_node_that_signed_the_earlier_ones_are_down():
    field = FieldCluster()
    field.import_labels((0, 0, 1, 1))
    field.wait_until(lambda: any(field.get_labels(0)))
    field.cluster.find_leader().kill()
    field.cluster.gateways[0].kill()
    field.import_labels((0, 6, 7, 2))
    field.wait_until(lambda: field.get_labels(0) == [1, 1, 0, 0, 0, 0, 2, 2])


def test_labels_that_a_replaced_cloud_key_has_signed_reach_a_sensor_that_was_off():
    field = FieldCluster()
    field.run_command(commands.Pause())
    field.sensors[0].kill()
    field.import_labels((0, 6, 7, 2))
    field.cluster.scheduler.run_for(2)
    cloud = field.cluster.find_leader()
    index = field.cluster.clouds.index(cloud)
    record = field.cluster.log.topology.clouds[index]
    key_set = create_key_set(tuple(int(other == index) for other in range(3)))
    cloud.kill()
    field.run_command(commands.EnrollNode(cloud.name, 1, record.address, record.client_address, key_set))
    field.cluster.scheduler.run_for(2)
    field.sensors[0].boot()
    field.wait_until(lambda: field.get_labels(0) == [0] * 6 + [2, 2])
    assert not field.list_events("labels_rejected")


def test_each_page_certifies_few_sensors_and_all_are_certified_in_the_end(monkeypatch):
    monkeypatch.setattr(distribution, "MAX_CERTIFICATE_BATCH_SIZE", 1)
    field = FieldCluster()
    service, counts = field.cluster.gateways[1].node.intake.field, []
    handle_update = service.handle_update
    service.handle_update = lambda peer, update: (
        counts.append(len(update.certificates)),
        handle_update(peer, update),
    )
    field.import_labels(*((sensor, 0, 7, 2) for sensor in range(4)))
    field.wait_until(lambda: all(field.get_labels(sensor) == [2] * 8 for sensor in range(4)))
    assert max(counts) == 1 < sum(counts)


def test_a_gateway_gets_no_certificate_for_a_sensor_of_another_district():
    """The leader reads only the gateway's rows, so it would certify that the sensor has no labels."""
    field = FieldCluster()
    service = field.cluster.gateways[0].node.intake.field
    own = distribution.list_gateway_sensors(field.cluster.find_leader().node.state, 0).tolist()
    assert len(own) < 4
    service._uncertified_sensors = dict.fromkeys([*range(4), 2**40])
    service._refresh_position()
    field.wait_until(lambda: service._certificates)
    assert sorted(service._certificates) == sorted(own)
