"""An overview of 400 districts that has every kind of finding, a long name and hostile names."""

import numpy as np

from maskvote.cloud.api import views
from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field.alarm_events import AlarmEvent, encode_events
from maskvote.cloud.field.alarm_history import LATEST_EVENT_ROW
from maskvote.cloud.field.snapshot import FieldSnapshot
from maskvote.cloud.field.summaries import SUMMARY_ROW
from maskvote.cloud.field.tables import AlarmPolicy
from maskvote.cloud.state.operators import RadioBudget
from maskvote.field.nights import THRESHOLD_BIN, AlarmState
from maskvote.protocol.field_messages import LABEL_ROW, NIGHT_LENGTH_S
from maskvote.protocol.report_backhaul import CONTACT_ROW
from tests.cloud.dashboard.browser import HOSTILE_NAMES

TIME_S, RELEASE_NUMBER, DISTRICT_SIZE = 1_900_000_000, 20, 50
DISTRICT_NAMES = ["W" * 150, *HOSTILE_NAMES, *(f"district-{index}" for index in range(5, 400))]
DRIFT_INDEX, UNCOVERED_INDEX = 300, 399


def create_snapshot():
    """200 sensors have a leak alarm, 20 an uncertain one, and 40 are silent."""
    districts = np.repeat(np.arange(len(DISTRICT_NAMES)), DISTRICT_SIZE)
    summaries, contacts, alarms, silences = (
        np.zeros(len(districts), row) for row in (SUMMARY_ROW, CONTACT_ROW, *[LATEST_EVENT_ROW] * 2)
    )
    contacts["contact_s"], start_s = TIME_S, TIME_S - 3 * NIGHT_LENGTH_S
    contacts["release"] = summaries["release"] = RELEASE_NUMBER
    summaries["night"] = TIME_S // NIGHT_LENGTH_S
    summaries["night_bins"], summaries["alarm_night_count"] = THRESHOLD_BIN - 20, 3
    summaries["evaluation"], summaries["uncertain_nights"] = (9, 0, 1, 3), districts == DRIFT_INDEX
    contacts["release"][::4] = 0
    contacts["contact_s"][2::500] -= 5 * NIGHT_LENGTH_S
    alarms["number"], alarms["score_bin"], alarms["start_s"] = 1, THRESHOLD_BIN + 20, start_s
    alarms["state"][::100], alarms["state"][1::1000] = AlarmState.LEAK, AlarmState.UNCERTAIN
    silences["number"], silences["start_s"] = 1, contacts["contact_s"]
    silences["state"][2::500] = AlarmState.SILENT
    leak_events = encode_events([AlarmEvent(False, 1, 1, start_s, 1, AlarmState.LEAK)])
    return FieldSnapshot(
        time_s=TIME_S,
        genesis_s=TIME_S - 30 * NIGHT_LENGTH_S,
        sensor_names=[f"sensor-{index}" for index in range(len(districts))],
        district_names=DISTRICT_NAMES,
        rosters=list(np.arange(len(districts)).reshape(-1, DISTRICT_SIZE)),
        districts=districts,
        home_districts=districts,
        is_next_active=districts >= 0,
        next_strata=np.zeros(len(districts), np.uint8),
        summaries=summaries,
        contacts=contacts,
        latest_events=alarms,
        latest_silences=silences,
        label_entries=np.zeros(len(districts), np.uint32),
        encoded_events=dict.fromkeys(range(0, len(districts), 100), leak_events),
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
        is_current=True,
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
        build_field_overview(DispatchSnapshot(create_snapshot()), 100),
    )
