"""An overview of 400 districts that has every kind of finding, a long name and hostile names."""

import numpy as np

from maskvote.cloud.api import views
from maskvote.cloud.field.queries import FieldSnapshot, build_field_overview
from maskvote.cloud.field.tables import AlarmPolicy
from maskvote.cloud.state.operators import RadioBudget
from maskvote.field.nights import THRESHOLD_BIN
from maskvote.protocol.field_backhaul import ALARM_ROW, STATUS_ROW
from maskvote.protocol.field_messages import LABEL_ROW, NIGHT_LENGTH_S, AlarmState
from tests.cloud.dashboard.browser import HOSTILE_NAMES

TIME_S, RELEASE_NUMBER, DISTRICT_SIZE = 1_900_000_000, 20, 50
DISTRICT_NAMES = ["W" * 150, *HOSTILE_NAMES, *(f"district-{index}" for index in range(5, 400))]
DRIFT_INDEX, UNCOVERED_INDEX = 300, 399


def create_snapshot():
    """200 sensors have a leak alarm, 20 an uncertain one, and 40 are silent."""
    districts = np.repeat(np.arange(len(DISTRICT_NAMES)), DISTRICT_SIZE)
    statuses, alarms = np.zeros(len(districts), STATUS_ROW), np.zeros(len(districts), ALARM_ROW)
    statuses["contact_s"] = statuses["status_s"] = TIME_S
    statuses["release"] = statuses["status_release"] = RELEASE_NUMBER
    statuses["night"], statuses["night_bins"] = TIME_S // NIGHT_LENGTH_S, THRESHOLD_BIN - 20
    statuses["evaluation"], statuses["uncertain_nights"] = (9, 0, 1, 3), districts == DRIFT_INDEX
    statuses["release"][::4] = 0
    statuses["contact_s"][2::500] -= 5 * NIGHT_LENGTH_S
    alarms["sensor"], alarms["score_bin"] = np.arange(len(districts)), THRESHOLD_BIN + 20
    alarms["start_s"] = alarms["logged_s"] = TIME_S - 3 * NIGHT_LENGTH_S
    alarms["state"][::100], alarms["state"][1::1000] = AlarmState.LEAK, AlarmState.UNCERTAIN
    return FieldSnapshot(
        time_s=TIME_S,
        cluster_age_s=30 * NIGHT_LENGTH_S,
        sensor_names=[f"sensor-{index}" for index in range(len(districts))],
        district_names=DISTRICT_NAMES,
        rosters=list(np.arange(len(districts)).reshape(-1, DISTRICT_SIZE)),
        districts=districts,
        strata=np.zeros(len(districts), np.uint8),
        statuses=statuses,
        latest_alarms=alarms,
        alarms=alarms[alarms["state"] > 0],
        labels=np.zeros(0, LABEL_ROW),
        reported_districts=np.ones(len(DISTRICT_NAMES), np.bool_),
        release_number=RELEASE_NUMBER,
        policy=AlarmPolicy(),
    )


def create_overview(withheld_reason=""):
    """Version 20 is deployed with an accuracy of 85%, and the latest version, 30, has 90%."""
    note = withheld_reason and f"version 30 is not released: {withheld_reason}"
    status = views.Status(
        node="cloud-0",
        is_from_leader=True,
        is_caught_up=True,
        health="healthy",
        reason="round 31 collects votes",
        leader="cloud-0",
        required_gateways=240,
        clouds=[
            views.NodeRow(f"cloud-{index}", "up" if index else "leader", 0, "", "") for index in range(3)
        ],
        gateways=[views.NodeRow(f"gateway-{index}", "up", 0, "", "") for index in range(400)],
        progress=views.RoundProgress(
            30, False, 31, "collect", 0, 60, 30, 70, 20_000, 0, False, RELEASE_NUMBER, None, note
        ),
        radio=views.RadioSummary(RadioBudget(), 0.2, 0.5, 0.4, 3.5, {7: 0.3}),
        cloud_registry=None,
    )
    versions = [
        views.VersionRow(
            number,
            TIME_S,
            "round",
            number == RELEASE_NUMBER,
            "",
            800,
            80,
            400,
            False,
            75 + number / 2,
            withheld_reason * (number == 30),
        )
        for number in range(1, 31)
    ]
    districts = [
        views.DistrictRow(index, name, index, (index + 1) % 400, DISTRICT_SIZE, 2, 0.04, 0.9)
        for index, name in enumerate(DISTRICT_NAMES)
    ]
    suspects = views.Suspects(
        2000,
        [
            views.SuspectRow(f"sensor-{index}", index, name, 0.9, 14, 9)
            for index, name in enumerate(DISTRICT_NAMES[:100])
        ],
        [
            views.SuspectDistrictRow(name, 0.5, "40% of its sensors' recent votes were outliers")
            for name in DISTRICT_NAMES[:135]
        ],
        [views.SuspectDistrictRow(DISTRICT_NAMES[UNCOVERED_INDEX], 0.1, "")],
    )
    release = views.DeployedRelease(RELEASE_NUMBER, 200, 85, 80, 10)
    return views.Overview(
        status,
        TIME_S,
        versions,
        districts,
        suspects,
        release,
        note,
        build_field_overview(create_snapshot(), 100),
    )
