"""A gateway keeps delivering labels while a new leader signs its own pages."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.field.label_publisher import LabelPublisher
from maskvote.cloud.reports.label_pages import PageDistributor
from maskvote.gateway.label_page_store import LabelPageStore
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.report_backhaul import LabelPages, SensorPages
from tests.field.alarm_harness import AlarmCluster

CLOUDS = st.sampled_from(["cloud-0", "cloud-1", "cloud-2"])
MESSAGES = st.tuples(CLOUDS, st.booleans(), st.sets(st.integers(0, 3)), st.sampled_from([None, 1]))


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
    store, wrong, corrected = (
        LabelPageStore(),
        SensorPages(b"", 0, [(1, b"")]),
        SensorPages(b"", 0, [(2, b"")]),
    )
    for cloud, pages in (("cloud-0", wrong), ("cloud-1", corrected)):
        store.set_leader(cloud)
        store.add_pages(cloud, LabelPages(True, {0: pages}, 1))
    if has_late_message:
        store.add_pages("cloud-0", LabelPages(False, {}, 1))
    store.set_leader("cloud-0")
    assert store.get_pages(0) == corrected
    store.add_pages("cloud-0", LabelPages(True, {}, None))
    assert store.get_pages(0) == corrected


@given(st.lists(CLOUDS | MESSAGES), CLOUDS, CLOUDS, st.booleans())
def test_only_the_leaders_pages_remain_once_they_are_complete(events, leader, successor, is_reset):
    store, expected = LabelPageStore(), SensorPages(b"latest", 0, [])
    for event in events:
        if isinstance(event, str):
            store.set_leader(event)
        else:
            cloud, is_reset, sensors, entry_index = event
            pages = dict.fromkeys(sensors, SensorPages(b"earlier", 0, []))
            store.add_pages(cloud, LabelPages(is_reset, pages, entry_index))
    store.set_leader(successor)  # Otherwise it could have sent a complete set ahead of its election.
    store.set_leader(leader)
    store.add_pages(leader, LabelPages(True, {0: expected}, None))
    assert store.get_pages(0) == expected
    store.add_pages(leader, LabelPages(False, {}, 1))
    assert [store.get_pages(sensor) for sensor in range(4)] == [expected, None, None, None]
    store.set_leader(successor)
    if is_reset:
        store.add_pages(successor, LabelPages(True, {}, None))
    assert [store.get_pages(sensor) for sensor in range(4)] == [expected, None, None, None]
