import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.cloud.api.dashboard import charts
from maskvote.cloud.api.dashboard.page import list_trusted_accuracies, render_dashboard
from maskvote.protocol.incarnations import INCARNATION_ENTRY_COUNT
from tests.cloud.dashboard.large_fleet import create_overview


def test_ticks_are_round_numbers_that_span_the_range():
    assert charts.compute_ticks(61.5, 92.0, 1) == [60, 70, 80, 90, 100]
    assert charts.compute_ticks(3, 3, 1) == [3, 4]
    assert charts.build_chart({"empty": []}, 1) is None


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 2**32), st.floats(0, 100)), min_size=1, max_size=5))
def test_points_stay_inside_the_plot(points):
    for x, y in charts.build_chart({"series": points}, 1).series["series"]:
        assert charts.LEFT <= x <= charts.RIGHT and charts.TOP <= y <= charts.BOTTOM


@pytest.mark.parametrize(("skipped_count", "point_count"), [(10, 30), (INCARNATION_ENTRY_COUNT, 5)])
def test_chart_separates_the_versions_after_a_restore(skipped_count, point_count):
    overview = create_overview()
    restored = [replace(row, version=row.version + skipped_count) for row in overview.versions[-5:]]
    points = list_trusted_accuracies(replace(overview, versions=[*overview.versions[:-5], *restored]))
    chart = charts.build_chart({"accuracy": points}, 1)
    assert len({x for x, _ in chart.series["accuracy"]}) == len(points) == point_count


def test_version_table_keeps_the_accuracies_before_a_restore():
    overview = create_overview()
    earlier = replace(overview.versions[-2], trusted_accuracy=61.7)
    restored = replace(overview.versions[-1], version=INCARNATION_ENTRY_COUNT)
    page = render_dashboard(replace(overview, versions=[earlier, restored]))
    assert "61.7%" in page.partition('id="versions"')[2]
