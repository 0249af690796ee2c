"""A gateway keeps delivering labels while a new leader signs its own pages."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.field.label_publisher import LabelPublisher
from maskvote.cloud.reports.label_pages import PageDistributor
from maskvote.gateway.label_page_store import LabelPageStore
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.log_messages import Ballot
from maskvote.protocol.report_backhaul import LabelPages, LeaderPosition, SensorPages
from tests.field.alarm_harness import AlarmCluster


def create_position(commit_index, ballot_counter):
    return LeaderPosition(commit_index, Ballot(ballot_counter, ballot_counter % 3, bytes(8)))


def create_pages(cursor):
    return SensorPages(b"", 0, [(cursor, b"")])


def test_labels_arrive_before_the_new_leader_has_signed_them(monkeypatch):
    cluster = AlarmCluster()
    cluster.report_nights(0, "L" * 8)
    cluster.import_labels((0, -20, 1, LabelValue.LEAK))
    cluster.wait_for(lambda: cluster.get_label_section(0))
    monkeypatch.setattr(LabelPublisher, "publish_pages", lambda *_: None)
    monkeypatch.setattr(PageDistributor, "mark_complete", lambda *_: None)
    leader = cluster.find_leader()
    leader.cut_power()
    cluster.scheduler.run_for(5)
    assert cluster.find_leader() not in (None, leader)
    assert cluster.fetch_labels(0) == [LabelValue.LEAK] * 8


@pytest.mark.parametrize("has_late_message", [False, True])
def test_a_returning_leader_brings_back_no_corrected_page(has_late_message):
    store, wrong, corrected = LabelPageStore(), create_pages(1), create_pages(2)
    store.add_pages(LabelPages(create_position(1, 1), True, {0: wrong}, 1))
    store.add_pages(LabelPages(create_position(1, 2), True, {0: corrected}, 1))
    if has_late_message:
        store.add_pages(LabelPages(create_position(1, 1), False, {0: wrong}, 1))
    assert store.get_pages(0) == corrected
    store.add_pages(LabelPages(create_position(1, 4), True, {}, None))
    assert store.get_pages(0) == corrected


def test_a_restored_log_replaces_the_pages_of_a_higher_ballot():
    store = LabelPageStore()
    store.add_pages(LabelPages(create_position(9, 50), True, {0: create_pages(1), 1: create_pages(1)}, 9))
    store.add_pages(LabelPages(create_position(2**24, 1), True, {0: create_pages(2)}, 2**24))
    assert [store.get_pages(0), store.get_pages(1)] == [create_pages(2), None]


@given(st.lists(st.lists(st.sets(st.integers(0, 3)), min_size=1, max_size=3), min_size=1), st.data())
def test_the_last_leaders_pages_prevail_in_any_order_of_the_links(leaderships, data):
    """Each leadership sends its batches of sensors, and only the last batch completes its set."""
    store, links = LabelPageStore(), [[], [], []]
    for counter, batches in enumerate(leaderships, 1):
        for index, sensors in enumerate(batches):
            pages, is_last = dict.fromkeys(sensors, create_pages(counter)), index == len(batches) - 1
            position = create_position(counter // 2, counter)
            links[counter % 3].append(LabelPages(position, index == 0, pages, 1 if is_last else None))
    highest_cursors = [0] * 4
    while any(links):
        store.add_pages(data.draw(st.sampled_from([link for link in links if link])).pop(0))
        for sensor in range(4):
            if (pages := store.get_pages(sensor)) is not None:
                assert pages.pages[0][0] >= highest_cursors[sensor]
                highest_cursors[sensor] = pages.pages[0][0]
    labelled = set().union(*leaderships[-1])
    expected = [create_pages(len(leaderships)) if sensor in labelled else None for sensor in range(4)]
    assert [store.get_pages(sensor) for sensor in range(4)] == expected
    store.add_pages(LabelPages(create_position(len(leaderships), len(leaderships) + 1), True, {}, None))
    assert [store.get_pages(sensor) for sensor in range(4)] == expected
