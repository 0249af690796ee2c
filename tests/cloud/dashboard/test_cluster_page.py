"""The cluster page's duty cycle, and the causes and remedies of its warnings."""

import pytest
from msgspec.structs import replace

from maskvote.cli.status import format_status
from maskvote.cloud.api.dashboard.page import render_dashboard
from maskvote.cloud.api.status import build_status
from maskvote.cloud.field.stage_monitor import TIMEOUT_SLEEP_COUNT
from maskvote.cloud.state import commands
from tests.cloud.dashboard.large_fleet import create_overview
from tests.cloud.test_stages import StagedCluster
from tests.field.alarm_harness import AlarmCluster


def render_page(**status_fields):
    overview = create_overview()
    return render_dashboard(replace(overview, status=replace(overview.status, **status_fields)))


def test_the_page_shows_the_highest_measured_duty_cycle_against_its_limit():
    radio = replace(create_overview().status.radio, duty_cycles={3: 0.0088, 5: 0.012}, gateway_duty_cycle=0.1)
    complete = replace(radio, partial_gateway_count=0)
    assert "(gateway-5), last hour</span><b>1.20% of 10%" in render_page(radio=complete)


def test_after_a_restart_no_gateway_is_named_as_the_busiest():
    status = build_status(AlarmCluster().leader)
    radio = replace(
        status.radio, duty_cycles={0: 0.0, 1: 0.012}, partial_gateway_count=1, partial_gateways=[0]
    )
    text = render_page(radio=radio, gateways=status.gateways)
    assert "busiest gateway, last hour</span><b>at least 1.20%" in text and "Restart any" not in text
    assert "Restart any" in render_page(radio=radio, gateways=[replace(status.gateways[0], state="down")])
    assert "the busiest gateway transmitted at least 1.20%" in format_status(replace(status, radio=radio))


@pytest.mark.parametrize(("count", "prefix"), [(3, "3 ("), (40, "40 (including ")])
def test_the_warning_of_a_partial_count_names_the_gateways(count, prefix):
    radio = replace(build_status(AlarmCluster().leader).radio, partial_gateway_count=count)
    assert f"{prefix}gateway-0, gateway-1, gateway-2)." in render_page(radio=radio)


def test_the_page_explains_the_counts_after_a_revocation_in_an_open_round():
    cluster, note = StagedCluster(), "takes effect with the next version"
    assert note not in render_page(progress=build_status(cluster.leader).progress)
    cluster.run_command(commands.Retrain())
    cluster.run_command(commands.RevokeSensors([cluster.sensors[0].name]))
    assert note in render_page(progress=build_status(cluster.leader).progress)


def test_an_overdue_stage_has_advice():
    cluster = StagedCluster()
    cluster.stage_release()
    assert not build_status(cluster.leader).advice
    cluster.scheduler.run_for(TIMEOUT_SLEEP_COUNT * cluster.state.cohort.plan.max_sleep_s + 2)
    status = build_status(cluster.leader)
    assert "maskvote releases show" in render_page(health=status.health, advice=status.advice)
    assert status.health == "degraded" and status.reason.startswith("the staged release needs")
