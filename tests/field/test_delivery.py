"""Labels and alarms between production sensors, gateways and cloud nodes, in simulated time."""

from itertools import pairwise

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.commands import label_import
from maskvote.cloud.field import calibration, queries, tables
from maskvote.cloud.reports import label_pages
from maskvote.cloud.state import commands, migration
from maskvote.cloud.state.cluster_state import Change
from maskvote.field import background, operating_point
from maskvote.field.night_calendar import DAY_S
from maskvote.field.nights import DEFAULT_RULE, AlarmRule, AlarmState
from maskvote.protocol.label_pages import decode_label_page, encode_label_page
from maskvote.protocol.reports import THRESHOLD_BIN
from maskvote.simulation.deterministic.deployment import create_key_set
from maskvote.simulation.deterministic.machine import START_TIME_S
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.field.alarm_harness import create_batch
from tests.simulation.deterministic.scenarios import start_cluster, wait_until

CLIP_TIMES_S = int(START_TIME_S) + DAY_S * np.arange(-7, 1)


class FieldCluster:
    def __init__(self, seed=0):
        self.cluster, self.events = start_cluster(seed=seed), []
        self.cluster.event_sinks.append(lambda _, kind, fields: self.events.append((kind, fields)))
        self.operator, self.sensors = OperatorClient(self.cluster), self.cluster.sensors
        self.run_command(commands.RollBack(1))
        self.wait_until(lambda: all(sensor.node.release for sensor in self.sensors))
        for sensor in self.sensors:
            for time_s in CLIP_TIMES_S.tolist():  # These batches have no score, and take the labels.
                sensor.node.journal.add_batch(create_batch("-", time_s), 0)
            sensor.host.flush()
        self.wait_until(lambda: len(self.cluster.find_leader().node.reports.records.list_keys()) == 4)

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

    def get_labels(self, sensor):
        return [self.sensors[sensor].node.journal.get_label(number) for number in range(len(CLIP_TIMES_S))]

    def hear_nights(self, sensor, is_leak):
        self.hear_margins(sensor, [-2] * 4 + [3 if is_leak else -2] * 4)

    def hear_margins(self, sensor, margins, first_night=0):
        """Nights count from the first of CLIP_TIMES_S."""
        agent = self.sensors[sensor].node
        for night, margin in enumerate(margins, first_night):
            batch = create_batch("L" if margin > 0 else "Q", int(CLIP_TIMES_S[0]) + night * DAY_S)
            score_bin = THRESHOLD_BIN + round(8 * margin)
            agent.journal.add_batch(replace(batch, score_bin=score_bin), agent.release.number)
        self.sensors[sensor].host.flush()

    def take_snapshot(self):
        return self.cluster.find_leader().node.field.take_snapshot()

    def list_alarm_states(self):
        return self.take_snapshot().latest_events["state"].tolist()

    def list_events(self, kind):
        return [fields for name, fields in self.events if name == kind]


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


def test_a_policy_without_offsets_still_decodes():
    stored = msgspec.msgpack.encode({"false_alarms_per_1000": 1.0, "rule": [140, 2]})
    policy = msgspec.msgpack.decode(stored, type=tables.AlarmPolicy)
    assert (policy.rule, policy.offsets) == (AlarmRule(140, 2), {})


def test_unchanged_scores_count_again_for_a_new_release_of_the_same_mask():
    field = FieldCluster()
    for _ in range(2):
        field.run_command(commands.RollBack(1))
        field.cluster.scheduler.run_for(10)
        field.hear_nights(0, False)
        field.wait_until(lambda: queries.evaluate_release(field.take_snapshot()).fleet.reporting_count == 1)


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


def test_labels_arrive_once_set_the_strata_and_can_be_corrected(monkeypatch):
    monkeypatch.setattr(label_pages, "MESSAGE_SIZE_BYTES", 1)
    field, rows = FieldCluster(), [(0, 0, 3, 2), (0, 6, 7, 1), (1, 0, 7, 1)]
    field.sensors[1].set_clock_offset(-1e6)
    field.cluster.find_leader().set_clock_offset(-2e5)
    field.cluster.gateways[0].set_clock_offset(3e5)
    for _ in range(2):
        field.import_labels(*rows)
        field.wait_until(lambda: queries.count_labels(field.take_snapshot()).fleet.delivered_count == 3)
    assert (field.get_labels(0), field.get_labels(1)) == ([2, 2, 2, 2, 0, 0, 1, 1], [1] * 8)
    assert field.take_snapshot().strata.tolist() == [2, 1, 0, 0]
    field.import_labels((0, 0, 3, 0), (0, 2, 2, 1))
    field.wait_until(lambda: field.get_labels(0) == [0, 0, 1, 0, 0, 0, 1, 1])
    assert field.take_snapshot().strata.tolist() == [1, 1, 0, 0]
    field.cluster.scheduler.run_for(5)
    assert len(field.list_events("labels_received")) == 3


def test_a_gateway_gets_the_pages_of_only_its_own_sensors():
    field = FieldCluster()
    field.import_labels(*((sensor, 0, 7, 2) for sensor in range(4)))
    field.wait_until(lambda: all(field.get_labels(sensor) == [2] * 8 for sensor in range(4)))
    relay = field.cluster.gateways[0].node.intake.reports
    assert [sensor for sensor in range(4) if relay.find_label_page(sensor, 0, 0)] == [0, 3]


def test_labels_that_a_gateway_forges_under_the_right_cursor_are_never_used():
    field = FieldCluster()
    relay = field.cluster.gateways[0].node.intake.reports
    find_page = relay.find_label_page

    def find_forged_page(*arguments):
        data = find_page(*arguments)
        return data and encode_label_page(replace(decode_label_page(data), boundaries=((0, 0, 1), (8, 0, 0))))

    relay.find_label_page = find_forged_page
    field.import_labels((0, 6, 7, 2))
    field.wait_until(lambda: field.list_events("labels_rejected") and field.list_events("labels_received"))
    assert (field.get_labels(0), len(field.list_events("labels_received"))) == ([0] * 6 + [2, 2], 1)
    field.hear_nights(0, True)
    field.replace_gateway(0)
    field.wait_until(lambda: queries.evaluate_release(field.take_snapshot()).fleet.clip_count == 2)
    assert field.get_labels(0) == [0] * 6 + [2, 2]


def test_an_unknown_label_cursor_is_replaced_although_the_leader_fails():
    field = FieldCluster()
    journal = field.sensors[0].node.journal
    journal._labels = replace(journal._labels, cursor=10**6)
    field.cluster.find_leader().cut_power()
    field.wait_until(lambda: field.sensors[0].node.journal.label_cursor != 10**6)
    field.import_labels((0, 6, 7, 2))
    field.wait_until(lambda: field.get_labels(0) == [0] * 6 + [2, 2])


def test_a_sound_that_all_sensors_hear_shifts_their_rule_and_raises_no_alarm(monkeypatch):
    monkeypatch.setattr(background, "MIN_SENSOR_COUNT", 4)
    monkeypatch.setattr(calibration, "CALIBRATION_INTERVAL_S", 0)
    monkeypatch.setattr(operating_point, "get_threshold_limits", lambda _: [130, 138])
    field = FieldCluster()
    for sensor in range(4):
        field.hear_margins(sensor, [-2] * 5 + [1.5])

    def get_threshold_bin():
        policy = field.take_snapshot().policy
        return policy.rule.threshold_bin + policy.offsets.get(0, 0)

    field.wait_until(lambda: get_threshold_bin() != DEFAULT_RULE.threshold_bin)
    assert get_threshold_bin() == 138
    for sensor in range(4):
        field.hear_margins(sensor, [1 if sensor else 9] * 2, 6)
    field.cluster.scheduler.run_for(20)
    assert field.list_alarm_states() == [1, 0, 0, 0]


@pytest.mark.parametrize("is_interim", [False, True])
def test_a_new_release_has_a_provisional_rule_unless_it_is_interim(monkeypatch, is_interim):
    monkeypatch.setattr(operating_point, "MIN_EXPECTED_ALARM_COUNT", 0.003)
    if is_interim:
        monkeypatch.setattr("maskvote.cloud.field.calibration.RELEASE_INTERVAL", 1)
    field = FieldCluster()
    field.hear_nights(0, True)
    field.cluster.scheduler.run_for(20)
    assert field.list_alarm_states() == [1, 0, 0, 0]
    assert field.take_snapshot().policy.rule.is_provisional != is_interim
    for sensor in (1, 2, 3):
        field.hear_nights(sensor, False)
    field.wait_until(lambda: not field.take_snapshot().policy.rule.is_provisional)
    assert field.list_alarm_states() == [1, 0, 0, 0]


def test_a_gateway_that_confirms_and_drops_reports_cannot_hide_an_alarm():
    field = FieldCluster()
    queue = field.cluster.gateways[0].node.intake.reports.queue
    queue.read_reports = lambda *_: ([], queue.end_sequence)
    field.hear_nights(0, True)
    field.wait_until(lambda: field.list_alarm_states() == [1, 0, 0, 0])


@pytest.mark.parametrize("is_leak_after", [True, False])
def test_the_alarm_follows_a_sensor_that_has_lost_its_state(is_leak_after):
    field = FieldCluster()
    for index, is_leak in enumerate((True, False, not is_leak_after, is_leak_after)):
        if index == 3:
            field.sensors[0].restore_disk({})
            field.sensors[0].boot()
            field.wait_until(lambda: field.sensors[0].node.release)
        field.hear_margins(0, [3 if is_leak else -2] * 4, 4 * index - 8)
        field.wait_until(lambda is_leak=is_leak: (field.list_alarm_states()[0] == AlarmState.LEAK) == is_leak)


@pytest.mark.parametrize("seed", range(6))
def test_no_acknowledged_label_or_alarm_is_lost_while_nodes_fail(seed):
    field, expected_labels, expected_states = FieldCluster(seed), np.zeros((4, 8), int), [[], [], [], []]
    cluster, random = field.cluster, field.cluster.random
    for _ in range(14):
        sensor, value, (first, last) = (
            random.randrange(4),
            random.randrange(3),
            sorted(random.choices(range(8), k=2)),
        )
        field.import_labels((sensor, first, last, value))
        expected_labels[sensor, first : last + 1], states = value, expected_states[sensor]
        states.append(1 - len(states) % 2)
        field.hear_margins(sensor, [3 if states[-1] else -2] * 4, 4 * len(states) - 60)
        cluster.scheduler.run_for(random.uniform(0, 3))
        machine = random.choice([cluster.find_leader(), *cluster.servers])
        random.choice([machine.cut_power, lambda machine=machine: machine.restore_disk({})])()
        cluster.scheduler.run_for(random.uniform(0, 3))
        machine.boot()
        field.wait_until(lambda: all(cloud.node.log.is_caught_up for cloud in cluster.clouds))

    def list_states(cloud):
        histories = map(cloud.node.field.monitor.read_events, range(4))
        return [[event.state for event in events if not event.is_silence] for events in histories]

    field.wait_until(lambda: [field.get_labels(sensor) for sensor in range(4)] == expected_labels.tolist())
    cluster.scheduler.run_for(20)
    assert list(map(list_states, cluster.clouds)) == [expected_states] * 3
    assert len(field.list_events("labels_received")) <= 14
    for sensor in range(4):  # No sensor downloads a page that it holds.
        events = [event for event in field.list_events("labels_received") if event["sensor_index"] == sensor]
        assert all(first["cursor"] != second["cursor"] for first, second in pairwise(events))
