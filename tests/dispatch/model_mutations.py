"""Each mutation puts one cause of earlier bugs back, to show that the model test detects it."""

from unittest.mock import patch

from msgspec.structs import replace

from maskvote.cloud.dispatch import records
from maskvote.cloud.dispatch.service import DispatchService
from maskvote.cloud.field import alarm_changes, calibration, monitor
from maskvote.cloud.field.alarm_checkpoints import AlarmCheckpoints
from maskvote.cloud.field.alarm_events import get_latest_event
from maskvote.field.nights import DEFAULT_RULE, DEFERRING_RULE


def _append_silence_without_other_alarm(events, event, append_event=monitor.append_event, **options):
    if not get_latest_event(events).state:
        append_event(events, event, **options)


MUTATIONS = {
    "local_cursors": lambda: patch.object(AlarmCheckpoints, "find_evaluated_night", lambda *_: 0),
    "start_rule_after_reinstatement": lambda: patch.object(
        alarm_changes, "resume_revoked_alarm", lambda *_: None
    ),
    "loud_above_zero": lambda: patch.object(records, "shift_rule", lambda *_: DEFAULT_RULE),
    "one_alarm_per_sensor": lambda: patch.object(
        monitor, "append_event", _append_silence_without_other_alarm
    ),
    "ignored_revisions": lambda: patch.object(DispatchService, "_require_revisions", lambda *_: None),
    "deferring_rollout": lambda: patch.object(
        calibration, "build_provisional_policy", lambda policy, _: replace(policy, rule=DEFERRING_RULE)
    ),
}
